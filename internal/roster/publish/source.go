package publish

import (
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// Hidden returns the labels under which a sender's samples of a series are kept while they are not published.
func Hidden(series labels.Labels, sender string) labels.Labels {
	return labels.NewBuilder(series).Set(engine.SenderLabel, sender).Labels()
}

// A Lane numbers one of a producer's senders. It is less than LaneNumbers, and is never MaxLanes.
type Lane uint16

const (
	// MaxLanes bounds a producer's lanes in format 8. From then on, replicas do not count against it.
	MaxLanes = 64
	// LaneNumbers bounds them all.
	LaneNumbers = 128
)

// nobody stands for no lane.
const nobody Lane = MaxLanes

// A Sender is who writes a lane.
type Sender struct {
	// Name is on its hidden series. It is not empty, and no two lanes of one series have the same.
	Name string
	// Scrapes says that its samples are readings of a target, which another sender may read too.
	Scrapes bool
	// Exports says that it is one OTLP resource, whose points are of no other.
	Exports bool
	// Collects says that it is a collector.
	Collects bool
	// Imports says that it brings the history of a Prometheus, which may be one of the other senders.
	Imports bool
	// Claimed says that it has let its targets go, and another collector is about to scrape them. Its markers wait for that.
	Claimed bool
	// Live says that some of its series are on time.
	Live bool
	// Heard is the log time of its last news.
	Heard int64
	// Complete is just short of the first sample for which its lane waits.
	Complete int64
}

// A Standing is what one lane has said of one series so far.
type Standing struct {
	First, Last int64    // the times of its oldest and newest samples. Last is batch.Never if it has none
	Interval    int64    // 0 if it is not known
	Gaps        [2]int64 // the last two between its samples, the newer first. They show a longer interval before Interval does
	Delay       int64    // from a sample's time to its arrival, as a rule
	Marker      bool     // the newest sample is a stale marker
	Dated       bool     // its target is known to date its samples
	Stray       bool     // its samples were only pushed into another sender's series, and promise nothing
	AwaitsUp    bool     // its one sample may be of a scrape whose up is another producer's, and has yet to be relayed
	Open        bool     // more values are owed: it has not ended or lapsed, and its target is not failing
	Delayed     bool     // it is on time, but comes so late that only some requests wait for it
	Lacking     bool     // it is overdue, or its target is failing
}

// goesOn reports whether the lane has not let go of the series.
func (s Standing) goesOn() bool { return s.Lacking || s.Open && !s.Marker }

// isAwaited reports whether the series is on time.
func (s Standing) isAwaited() bool { return s.Open && !s.Lacking }

// A Source is a producer, as its Splice sees it.
type Source interface {
	Clock() Clock

	Labels(column int32) labels.Labels
	// Member is the same for the series of one job, member and shard of senders, and for no others.
	Member(column int32) uint64
	// Target returns the up that a series surely belongs to, or else the series itself.
	Target(column int32) int32
	Metric(column int32) string
	Type(column int32) model.MetricType

	// IsTooSeldom reports whether a lane pushes a series at no steady interval, and more seldom than another has it.
	IsTooSeldom(lane, other Lane, column int32) bool

	// Lanes lists those that the producer has.
	Lanes() []Lane
	Sender(Lane) Sender
	Standing(lane Lane, column int32) Standing
	// Complete is just short of the next sample that a lane awaits of a series.
	Complete(lane Lane, column int32) int64
	// Unheld is where the lanes alone would have the two seals of Splice.Hold.
	Unheld() (seal, lateSeal int64)
	// Claim takes a pass over all of a lane's series. Failures is the part of it that takes none.
	Claim(Lane) *Claim
	Failures(lane Lane, up int32) []batch.Span

	// Stored bounds the times of a published series' samples.
	Stored(column int32) batch.Span
	// Forgotten bounds the times of the samples of the series that the producer has forgotten.
	Forgotten() batch.Span
	// Kept is the time from which every replica has all samples.
	Kept() int64
	// Read returns the stored samples of a sender's hidden series in a span, in order, or those of the published
	// series if sender is empty. The caller keeps them.
	Read(column int32, sender string, span batch.Span) []Sample
	// ReadAll is Read for several columns, all within one ReadWidth. It costs little more than for one.
	ReadAll(columns []int32, sender string, span batch.Span) [][]Sample
	// Publish adds to the published series. A value takes the place of a stale marker.
	Publish([]Point)
	// Name has answers name a series for a span, for good.
	Name(column int32, span batch.Span, reason absence.Reason)
}

// ReadWidth divides a producer's columns into blocks that are read together.
const ReadWidth = 64

// A Point is a sample of one of a producer's series.
type Point struct {
	Column int32
	Sample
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

func markerAt(t int64) Sample { return Sample{T: t, F: math.Float64frombits(value.StaleNaN)} }
