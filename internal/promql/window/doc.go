// Package window evaluates functions such as rate and max_over_time from aggregates of samples, so
// that a step costs about the same whatever the length of its window.
//
// The edges of a query's windows cut time into panes, each of which is wholly inside or outside any one
// window. For rate(x[3h]) at 12:00 and 12:30:
//
//	9:00   9:30                          12:00  12:30
//	  |  a  |               b              |  c  |        12:00 is a+b, and 12:30 is b+c
//
// A Series is filled with an Aggregate for each pane. The raw store has them ready for whole hours and
// days, and decodes samples only where an edge falls. A Call then slides its window along them.
//
// What must hold is that the result has the same bits however the samples were grouped:
//
//   - Ends, counts and extremes merge without arithmetic.
//   - Prometheus adds a counter's value before each reset to its increase, one by one, and rounds each
//     time. So an aggregate for rate never spans a reset, and we add the same numbers in the same order.
//     For histograms, its own function is given the samples around each reset, and skips only the rest.
//   - Prometheus's sums, means and variances over time depend on the order of every addition. Ours are
//     exact until one last rounding, from samples too, so they may differ from its in the last bit.
package window
