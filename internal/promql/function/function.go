// Package function is what Vouch knows of each of PromQL's functions.
//
// The planner, the engine, coverage and the readings all treat some functions specially, and a function that one of them
// overlooks gives a wrong answer. So each asks here for a trait, and not for names. A test fails when Prometheus's parser
// has a function that the table lacks.
package function

import "github.com/prometheus/prometheus/promql/parser"

// A Trait is something that is true of a function. Traits combine with |.
type Trait uint32

// What a function reads.
const (
	// Pointwise: each result is computed from one float and some constants. Only the common ones say so, for kernels to do them.
	Pointwise Trait = 1 << iota
	// OfWindow: each result is computed from one series' window and some constants, and a scan can do that.
	OfWindow
	// OfCounter: it takes a drop for a reset.
	OfCounter
	// Extrapolates: it needs only the ends and the resets of a counter's window, and remarks on a name that is no counter's.
	Extrapolates
	// OfSlope: it asks how a gauge changes.
	OfSlope
	// OfVariation: it asks how much a series varies.
	OfVariation
	// GrowsWithWindow: more samples that are not negative can only raise it.
	GrowsWithWindow
	// AsksPresence: it asks only whether series are there.
	AsksPresence
	// AsksTime: it asks only when they had samples.
	AsksTime
	// StatsOnly: the engine reads the histograms beneath it without their buckets.
	StatsOnly
	// ReadsSelector: of an argument that is an instant selector, it takes the times or the matchers, and no value.
	ReadsSelector
	// ReadsLabels: it reads or makes up the values of labels.
	ReadsLabels
	// Selects: it finds further series while it runs, and may add any of their labels to its results.
	Selects
	// OfGrid: it gives the request's own start, end, step or range.
	OfGrid

	// What it gives.

	// Negates: it has a result just if its argument has none.
	Negates
	// Collapses: its result has none of the labels of its argument's series, and depends on them all.
	Collapses
	// SortsByValue and SortsByLabel: it changes only the order.
	SortsByValue
	SortsByLabel
	// WritesLabel: it sets the label that its second argument names.
	WritesLabel
	// MergesBuckets: it makes one result of the series that differ in `le`.
	MergesBuckets
	// GivesTime: its value is the time of the step or of a sample.
	GivesTime
	// KeepsName: its results still have the metric's name.
	KeepsName
)

// In reports whether a node is a call of a function that has any of the traits.
func (t Trait) In(n parser.Node) bool {
	call, ok := n.(*parser.Call)
	return ok && traits[call.Func.Name]&t != 0
}
