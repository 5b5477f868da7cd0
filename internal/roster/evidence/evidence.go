// Package evidence has the few types that the parts of the roster's write side share with each other and with the shard.
//
// A batch is a piece of what one Sender says about one producer. The producer's series are numbered as Columns, which all of
// its senders share. Whatever a log record changes is listed as Effects, and the summaries see nothing else of it.
package evidence

import "vouch/internal/wire/batch"

// A Column is a series' place among those of its producer, in the order in which they first came. Columns move down only when
// the producer forgets series, and everything that keeps one is then told to renumber.
type Column = int32

// A SenderKind says how a sender is recognized, and so what it can be relied on to say.
type SenderKind uint8

// The kinds of sender.
const (
	Anonymous SenderKind = iota // remote write without a replica label. All such senders count as one
	Collector                   // states its scrapes and seals them
	Replica                     // remote write with a replica label
	Export                      // an OTLP resource
	Import                      // history, with stated intervals
)

// A Sender is whoever a batch came from, as far as that can be told.
type Sender struct {
	Kind SenderKind
	ID   uint32 // 0 for Anonymous and Import
}

// SenderOf returns a batch's sender.
func SenderOf(b *batch.Batch) Sender {
	switch {
	case b.Kind != batch.Push:
		return Sender{Collector, uint32(b.Stream)}
	case b.Imported:
		return Sender{Kind: Import}
	case b.HAReplica != 0:
		return Sender{Replica, uint32(b.HAReplica)}
	case b.Stream != 0:
		return Sender{Export, uint32(b.Stream)}
	}
	return Sender{Kind: Anonymous}
}

// An EffectKind says what a record did to some series.
type EffectKind uint8

// The kinds of effect.
const (
	Born      EffectKind = iota // they were added to their producer
	Kept                        // samples were stored under their sender only
	Published                   // samples were added to the series that queries read
	Named                       // what answers say is missing may have changed
	Erased                      // samples were deleted
)

// An Effect is one thing that a log record did to one producer. Effects are a pure function of the log.
type Effect struct {
	Position uint64
	Producer int // its index in the roster, or -1 for a deletion, which may concern any
	Kind     EffectKind
	Columns  []Column   // in order; nil for Named and Erased, which may concern any
	Span     batch.Span // of the samples
	// Late means that an answer which has been given may change, so the acknowledgement waits for every query node.
	// Only a late Published or Erased changes a value.
	Late bool
}

// A Grade says how well it is known when a producer's samples are due. The weakest comes first.
type Grade uint8

// The grades.
const (
	Inferred Grade = iota // from the times of each series' own samples
	Scraped               // from those of its target's up
	Attested              // a collector or an import has stated it
	Grades                // counts them
)

func (g Grade) String() string { return [...]string{"inferred", "scraped", "attested"}[g] }
