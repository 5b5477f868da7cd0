// Package usage says what each team and metric costs, what reads it, and what would change without it.
//
// The cluster already knows all its rules, its declared dashboards and the queries that it has lately been asked. Each is a [Reader].
// [Measure] sets them beside the series in the rosters' catalogs, and reads no sample. [Effect] finds the readers of a selector's series,
// also through recording rules:
//
//	drop  errors_total{code="500"}
//	      recording  job:errors:rate5m   sum by (job) (rate(errors_total[5m]))
//	      alert      ManyErrors          job:errors:rate5m > 1                   via job:errors:rate5m
//
// Effect errs towards listing a reader. It leaves one out only if it reads other metrics, or if its matchers contradict the selector's.
package usage
