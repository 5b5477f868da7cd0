// Package batch defines what a producer sends and what its shard answers.
//
// All times are Unix milliseconds.
package batch

import (
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/histogram"
)

// Never is a time before every sample. It leaves room to subtract any duration.
const Never int64 = math.MinInt64 / 2

// Forever is a time after every sample. It leaves room to add any duration.
const Forever = -Never

// ImportMargin is how far within the retention an import begins, so that its first samples do not grow too old on their way.
const ImportMargin = 5 * time.Minute

// ShardOf places a producer. Changing it would strand every saved sample.
func ShardOf(producer string, shards int) int {
	return int(xxhash.Sum64String(producer) % uint64(shards))
}

// Kind says how a shard is to treat a batch.
type Kind uint8

const (
	// Push carries samples that a third party sent. They may come through any gateway, any
	// number of times, and the shard infers the seal from their interval.
	Push Kind = iota
	// Open asks for a new epoch, which fences every earlier one of its stream.
	Open
	// Sequenced carries a collector's own samples, partials and seal under (Epoch, Seq).
	Sequenced
	// Resend carries a collector's samples from an earlier or fenced epoch. They are saved
	// like a Push, but say nothing about how far the producer is complete.
	Resend
	// Retire ends series: if Epoch is set, those of a collector that signs off, and else all, by an operator's order.
	Retire
)

// A Batch is one producer's unit of admission: all of it commits in one log record.
type Batch struct {
	Producer string
	Kind     Kind
	Epoch    uint64 // Sequenced and sign-off: as granted by Open
	Seq      uint64 // Sequenced: counts from 1 in each epoch. Open: a random nonce, so that a retry gets the same epoch

	Stream    Stream    // the collector or, for a Push that is a whole OTLP export, the resource
	HAReplica HAReplica // Push: which of several senders of the same series it came from
	Sender    string    // a name for people: the value of the replica label or, in an Open, the collector's host
	Interval  uint32    // Push: that at which the gateway has seen other targets of its job scraped, or 0
	Imported  bool      // Push: it is history from no replica, and may be as old as the retention
	Confined  bool      // its sender may write only one host, and so says nothing about other producers
	Oversized bool      // Push: it has no samples, and stands for some that a gateway has refused for their size
	Partial   bool      // Resend: it may lack some series of its scrapes, as one that was divided does

	Team string // if it is Oversized or has Metadata: the selector of the team whose token sent the push, or ""

	MarksStarts bool // Push: Samples.Starts has all the zeros that its gateway made up

	Origin  uint32  // Push: a hash of the token and the address that it came from, or 0. It is only a hint at who sent it
	Program uint16  // Push: a hash of its User-Agent, or 0. It tells some senders of one origin apart
	Machine Machine // Sequenced or Push: if the producer's name is one like localhost, what its sender means by that. Open: the collector's host and folder. Otherwise 0
	Turns   []Turn  // Push, from a server: scrapes of other producers' targets that may have series of this one. From a gateway: those whose up it has refused

	Import Import // of an Imported batch, if its importer says

	Samples   Samples
	Metadata  []Metadata
	Exemplars []Exemplar

	// The rest belongs to Sequenced batches.
	Seal     int64      // this epoch will send no further sample at or before this time. In an operator's Retire, by when that was asked for
	Held     int64      // how far a scrape that is due or in flight holds the seal back
	Running  bool       // the collector goes on, and will say when it stops in order. Those before 0.7 never set it
	Nonce    uint64     // that opened the epoch, or 0. Another cluster may have given out the same epoch
	Lost     []Span     // times whose samples the collector dropped unsent. In a server's Push, how long the failures that it told of have lasted
	Failing  []int64    // the times of the stale markers that scrapes left which are still failing. A Resend has them too. A gateway may say so in a Push
	Plan     uint64     // the plan version that the collector runs. In one that MayBeOld, the moved days that a server has compared it with
	Since    int64      // the partials saw every sample of this epoch that they read after this time
	Partials []Partials // in order, for steps after the previous batch's seal, up to this one's
}

// MayBeOld reports whether it is taken even for a day that has moved to a bucket.
func (b *Batch) MayBeOld() bool { return Header{Kind: b.Kind, Imported: b.Imported}.MayBeOld() }

// UnknownTarget is last in a collector's Failing while it has a target that it has not reached since it
// started, and whose series may be any producer's. Nothing that it sends then shows that a series has gone.
const UnknownTarget = Forever

// SenderShardLabel keeps apart the totals of Prometheus servers that divide their targets, and differ only in their replica label.
const SenderShardLabel = "prometheus_shard"

// UnreadPush is the producer of an Oversized batch whose samples may have been anybody's. Answers show this name.
const UnreadPush = "the sender of a push that was too large"

// An Import describes the whole job that a batch is part of.
type Import struct {
	From int64 // the time at which it begins, or 0 if that is not stated
	Cut  bool  // its source has older samples, which were left out for the retention
}

// A Stream tells one of a producer's senders from the others. Each collector has epochs of its own.
type Stream uint32

// A HAReplica stands for a value of the replica label. It is zero for a sender that has none.
type HAReplica uint32

// JoinReplicas adds the value of a further replica label. Where a pair federates from a pair, each way that a sample takes is a sender.
func JoinReplicas[T string | []byte](sofar, value T) T {
	if len(sofar) == 0 {
		return value
	} else if len(value) == 0 {
		return sofar
	}
	return T(string(sofar) + "." + string(value))
}

// HAReplicaOf returns the Replica for a value of the replica label.
func HAReplicaOf(value []byte) HAReplica {
	if len(value) == 0 {
		return 0
	}
	return max(1, HAReplica(xxhash.Sum64(value)))
}

// A Span is the times after From, up to and including To.
type Span struct{ From, To int64 }

// Samples holds series in columns. Series i has the samples [Ends[i-1], Ends[i]), in any order.
type Samples struct {
	// SeriesList is the series' label sets. A producer mostly repeats it, so it may be left out
	// once the shard has accepted it, in which case Digest stands for it.
	SeriesList SeriesList
	Digest     Digest
	// Sublists, if there are any, make up the series instead, and SeriesList has only those that are in no earlier list.
	// The shard then keeps the whole list under Digest, unless that is zero.
	Sublists []Sublist

	Ends       []uint32
	Times      []int64
	Floats     []float64
	Histograms []*histogram.FloatHistogram // nil, or as long as Times with nil for each float
	// Starts has the places in the columns, in order, of the zeros that a gateway has made up for the times at which counters began.
	// Each is followed by the point that gave that time.
	Starts []uint32

	Notes []Note // from a collector or an import; those on one series are in order of time
}

// A SeriesList is a list of label sets, encoded.
type SeriesList []byte

// A Digest identifies a SeriesList.
type Digest [16]byte

// Metadata describes a metric family.
type Metadata struct {
	Metric, Type, Unit, Help string
	Team                     string // a shard takes this from its batch
}

// Partials are one producer's results for its views at one step. A replica looks into them only if
// it computes that step; package partial has their format.
type Partials struct {
	Step int64
	// ViewList names the views and groups that Rows refers to by position. It seldom changes, so it is
	// mostly left out, and Digest stands for it. A replica that has missed it does without the partials.
	ViewList []byte
	Digest   uint64
	Rows     []byte
}

// Outcome is a shard's decision on a batch.
type Outcome uint8

const (
	// Saved acknowledges the batch, now or as a replay, but for the samples in Verdict.Refused.
	Saved Outcome = iota + 1
	// Unknown is never the shard's own word: no verdict came in time. Send the batch again.
	Unknown
	// UnknownSeriesList took nothing. Send the batch again with its Layout.
	UnknownSeriesList
	// Gap took nothing, because an earlier sequence number is missing. Verdict.Seq is the last one saved.
	Gap
	// Fenced took nothing, because a newer epoch has been opened.
	Fenced
	// Invalid took nothing and never will. Verdict.Detail says why.
	Invalid
	// Busy is a server's word: the batch had to make way for other producers'. Send it again later, and not elsewhere.
	Busy
	// Held is a server's word, to a sender that asked for prompt verdicts: this one has to wait, perhaps for a dead
	// server's lease, and would keep the others of its request waiting. Send the batch again, without asking that.
	Held
)

// A Verdict answers one batch.
type Verdict struct {
	Outcome    Outcome
	Epoch, Seq uint64    // the producer's position after the batch
	Refused    int       // samples that were not taken, and never will be
	RefusedAt  SampleSet // which those are, if the batch is a Push
	Detail     string    // which samples or what was wrong, for a person to read

	// PlanTag changes whenever the part of the plan that can match the producer may have.
	PlanTag uint64
	// FailsElsewhere says that, after a Sequenced batch, one of the producer's ups is 0 by another sender's word.
	FailsElsewhere bool
	// Ambiguous says that another collector means another machine by the producer's name; see Batch.Machine.
	Ambiguous bool
	// Succeeded says that, after a sign-off, another sender has the producer.
	Succeeded bool

	// HeldSince is when the batch was first submitted, if its sender was then told Held. It does not leave the server.
	HeldSince int64
}
