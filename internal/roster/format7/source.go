package format7

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// These are the same in format 8.
type (
	Lane   = publish.Lane
	Sample = publish.Sample
	spans  = publish.Spans
)

// nobody stands for no lane.
const nobody Lane = publish.MaxLanes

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
	publish.Standing
	Slowing bool // its newest gap is longer than Interval, which may have been raised
	Count   Count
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
