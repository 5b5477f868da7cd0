// Package finish evaluates, at one step, what is left of a query once summaries have given its aggregations.
//
// Of sum(rate(errors[5m])) / sum(rate(requests[5m])) > 0.01, that is a division and a comparison. Prometheus's engine takes
// some 40 µs to set itself up for those, and every rule and every panel needs them at every step. A [Program] is compiled once.
//
// It knows the operators between floats, the set operators, histogram_quantile over classic buckets, absent and vector.
// It never fails and never annotates: wherever the engine would, or the input has a native histogram, it declines,
// and its caller asks the engine.
package finish
