package publish

import (
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// Hidden returns the labels under which a sender's samples of a series are kept while they are not published.
func Hidden(series labels.Labels, sender string) labels.Labels {
	return labels.NewBuilder(series).Set(engine.SenderLabel, sender).Labels()
}

// A Lane numbers one of a producer's senders. It is less than MaxLanes.
type Lane uint8

// MaxLanes bounds a producer's lanes.
const MaxLanes = 64

// nobody stands for no lane.
const nobody Lane = MaxLanes

// A Sender is who writes a lane.
type Sender struct {
	// Name is on its hidden series. It is not empty, and no two lanes of one series have the same.
	Name string
	// Scrapes says that its samples are readings of a target, which another sender may read too.
	Scrapes bool
	// Replica says that it is one of several Prometheus servers with a replica label.
	Replica bool
	// Exports says that it is one OTLP resource, whose points are of no other.
	Exports bool
	// Collects says that it is a collector.
	Collects bool
	// Imports says that it brings the history of a Prometheus, which may be one of the other senders.
	Imports bool
	// Claimed says that it has let its targets go, and another collector is about to scrape them. Its markers wait for that.
	Claimed bool
	// Gone says that it is a collector that has fallen silent. None of its scrapes is worth waiting for.
	Gone bool
	// HeldUp is the log time at which the cluster last kept its samples waiting.
	HeldUp int64
}

// A Standing is what one lane has said of one series so far.
type Standing struct {
	First, Last int64 // the times of its oldest and newest samples. Last is batch.Never if it has none
	Interval    int64 // 0 if it is not known
	Slowing     bool  // its newest gap is longer than Interval, which may have been raised
	Delay       int64 // from a sample's time to its arrival, as a rule
	Marker      bool  // the newest sample is a stale marker
	Dated       bool  // its target is known to date its samples
	Stray       bool  // its samples were only pushed into another sender's series, and promise nothing
	AwaitsUp    bool  // its one sample may be of a scrape whose up is another producer's, and has yet to be relayed
	Open        bool  // more values are owed: it has not ended or lapsed, and its target is not failing
	Count       Count
}

// A Source is a producer, as its Splice sees it.
type Source interface {
	Labels(column int32) labels.Labels
	// Group is the same for the series of one metric and target, and for no others.
	Group(column int32) uint64
	// Target returns the up that a series surely belongs to, or else the series itself.
	Target(column int32) int32
	Metric(column int32) string
	Type(column int32) model.MetricType
	Sender(Lane) Sender
	Standing(lane Lane, column int32) Standing
	// EndedBy reports whether a lane's scrape of a series' target succeeded at just the time of a stale marker.
	EndedBy(lane Lane, column int32, marker int64) bool
	// Read returns the stored samples of a sender's hidden series in a span, in order, or those of the published
	// series if sender is empty. The caller keeps them.
	Read(column int32, sender string, span batch.Span) []Sample
}

// A Sample is a value or a stale marker.
type Sample struct {
	T int64
	F float64
	H *histogram.FloatHistogram
}

// IsMarker reports whether it is a stale marker.
func (s Sample) IsMarker() bool {
	if s.H != nil {
		return value.IsStaleNaN(s.H.Sum)
	}
	return value.IsStaleNaN(s.F)
}

// SameValue reports whether two samples say the same, whatever their times.
func (s Sample) SameValue(o Sample) bool {
	switch {
	case s.IsMarker() || o.IsMarker():
		return s.IsMarker() && o.IsMarker()
	case s.H != nil && o.H != nil: // Storage pads buckets to the shape of their neighbours.
		return s.H.Copy().Compact(0).Equals(o.H.Copy().Compact(0))
	}
	return s.H == o.H && math.Float64bits(s.F) == math.Float64bits(o.F)
}

// An Action is what a Decision asks of the roster.
type Action uint8

// The actions. They are to be taken in order.
const (
	Publish   Action = iota // add the sample to the published series
	Withhold                // name the span: a lane has the series then, and the published series does not show that
	Fill                    // take the span out of what was withheld
	LeaveOpen               // look at Splice.Unpublished again
	Conflict                // name the span, in which two sources have written the series by turns
	Split                   // name the span, in which the series' histogram has buckets of two senders. No Fill takes that back
)

// A Decision is about one published series.
type Decision struct {
	Action Action
	Column int32
	Lane   Lane
	Sample
	Span batch.Span
}
