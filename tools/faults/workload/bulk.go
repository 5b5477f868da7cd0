package workload

import (
	"fmt"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// The bulk fleet is large enough for what the usual one never causes: a run of summaries that is repaired in part or
// fetched from a peer, a query that is summarized on the spot, and a window that is read from stored aggregates.
const (
	BulkProducers = 32
	BulkSeries    = 30
	BulkInterval  = 5000 // in milliseconds
	BulkHistory   = 3 * time.Hour
)

// A BulkProducer pushes small whole numbers, so that their sums need no rounding.
type BulkProducer int

// ID is the value of its producer label.
func (p BulkProducer) ID() string { return "bulk-" + strconv.Itoa(int(p)) }

// Depot is the group that it feeds in every bulk query.
func (p BulkProducer) Depot() string { return "b" + strconv.Itoa(int(p)%4) }

// Series returns the labels of one of its series. Late samples go to the first.
func (p BulkProducer) Series(i int) labels.Labels {
	return labels.FromStrings("__name__", "bulk_total", "instance", p.ID(), "depot", p.Depot(), "n", strconv.Itoa(i))
}

// Time is the timestamp of its nth scrape, if the fleet began at origin.
func (p BulkProducer) Time(origin int64, n int) int64 {
	return origin + int64(p)*137 + int64(n)*BulkInterval
}

// Value is that of one of its series in the nth scrape.
func (p BulkProducer) Value(series, n int) float64 {
	x := uint64(p)<<40 | uint64(series)<<32 | uint64(n)
	x = (x ^ x>>31) * 0x9e3779b97f4a7c15
	return float64((x ^ x>>29) * 0xbf58476d1ce4e5b9 >> 44)
}

// BulkPanel is an aggregation of a function over a window, for the last twenty minutes.
func BulkPanel(aggregation, function string, window time.Duration) Query {
	expr := fmt.Sprintf("%s by (depot) (%s(bulk_total[%dms]))", aggregation, function, window.Milliseconds())
	return Query{expr, 15 * time.Second, 20 * time.Minute}
}

// BulkPanels are declared. The first is the one that a crowd watches.
var BulkPanels = []Query{
	BulkPanel("sum", "sum_over_time", time.Minute),
	BulkPanel("sum", "count_over_time", 5*time.Minute),
	BulkPanel("max", "max_over_time", 30*time.Second),
	BulkPanel("sum", "sum_over_time", 150*time.Minute),
	BulkPanel("sum", "rate", time.Minute),
	BulkPanel("avg", "increase", 2*time.Hour),
	BulkPanel("min", "min_over_time", time.Minute),
}

// UnplannedPanel returns the nth of the panels that nobody declares. No two share their work.
func UnplannedPanel(n int) Query {
	kind := [][2]string{{"sum", "sum_over_time"}, {"max", "max_over_time"}, {"sum", "rate"}}[n%3]
	return BulkPanel(kind[0], kind[1], time.Duration(70+n)*time.Second)
}
