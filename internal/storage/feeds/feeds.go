package feeds

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/program"
	"vouch/internal/promql/shape"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// Config gives access to a shard's raw samples. Any goroutine may call its functions.
type Config struct {
	ProducerLabel string
	Roster        *rosterview.View // for its deletions
	// Samples reads a producer's series as they were at a position. It keeps refs up to date, and need not notice deletions.
	Samples func(position uint64, producer string, names shape.List, refs []storage.SeriesRef) (Samples, error)
	// Series lists those of a producer's that may have samples in a span, and pass any matchers.
	Series func(producer string, span batch.Span, matchers ...*labels.Matcher) ([]labels.Labels, error)
	// CountSeries may be nil.
	CountSeries engine.SeriesCounter
}

// Samples are one producer's, as they were at a position.
type Samples = program.Source

// Feeds are those of one shard. The goroutine that applies the log calls Added, Offered, Observe
// and Publish, none of which waits for any work. Any goroutine may call the rest.
type Feeds struct {
	// Stopwatch measures what work costs. No result depends on it. A test may replace it.
	Stopwatch func() time.Duration

	cfg       Config
	opened    int64
	now       atomic.Pointer[Publication]
	changeLog changeLog
	unlisted  []changeEntry // see ListChanges
	roster    changedProducers
	lineages  atomic.Uint64
	inputs    inputs
	index     producerIndex
	fed       fedIndex

	auditDraw   func() float64 // the wait for an audit, as a multiple of the mean
	disputes    sync.Map       // a Dispute by producer
	keeping     sync.Map       // its keys are the desks at which something is kept
	columnBytes atomic.Int64
	counts      struct{ accepted, rejected, evaluated, mended, tried, fed atomic.Uint64 }
}

// A Publication is a published position, and the log's time there.
type Publication struct {
	Position uint64
	Clock    int64
}

// New returns the feeds of a shard that stands at a position.
func New(cfg Config, position uint64, clock int64) *Feeds {
	began := time.Now()
	f := &Feeds{Stopwatch: func() time.Duration { return time.Since(began) }, auditDraw: rand.ExpFloat64, cfg: cfg, opened: clock}
	f.inputs.byID = map[plan.ID]*Input{}
	f.index.byLabel = map[string]*postings{}
	f.index.unsettled = map[*Input]bool{}
	f.changeLog.start = position
	f.roster.horizon = batch.Forever
	f.Publish(position, clock)
	return f
}

// Publish lets work begin at a position. The raw samples and the roster must be readable there.
func (f *Feeds) Publish(position uint64, clock int64) {
	f.ListChanges()
	f.now.Store(&Publication{position, clock})
}

// ListChanges lets searches find the current record's. It must come before anybody can read at its position. They are listed
// together, since each would otherwise wait for a search to end, and a backlog would drain at the pace of its own repairs.
func (f *Feeds) ListChanges() {
	if len(f.unlisted) > 0 {
		f.changeLog.addAll(f.unlisted, f.Clock())
		f.unlisted = f.unlisted[:0]
	}
}

// Now is what was last published.
func (f *Feeds) Now() Publication { return *f.now.Load() }

// Clock is the log's time at the published position.
func (f *Feeds) Clock() int64 { return f.now.Load().Clock }

// Evaluations counts the partials that were taken and refused, and how often a view was evaluated from a producer's samples.
func (f *Feeds) Evaluations() (accepted, rejected, evaluated uint64) {
	return f.counts.accepted.Load(), f.counts.rejected.Load(), f.counts.evaluated.Load()
}

// Searches counts how often a producer was tried with an input, and how often it had series for it.
func (f *Feeds) Searches() (tried, fed uint64) { return f.counts.tried.Load(), f.counts.fed.Load() }

// Mended counts how often a reader has evaluated one view from a producer's samples.
func (f *Feeds) Mended() uint64 { return f.counts.mended.Load() }

// horizonMargin lets tasks that are under way read from a little before what the views need now.
// Under churn, the labels of every series that has ended in that time stay in memory.
const horizonMargin = 15 * 60_000

// SharedReach is how far back the lists of series go that all inputs share. An input that reads older samples has its own, or else one
// look at last month would have every view bind and evaluate a month of ended series.
const SharedReach = 26 * 3600_000

// ReachBack has an input's series listed as far as they have samples in the last so many milliseconds.
func (f *Feeds) ReachBack(in *Input, reach int64) {
	_, horizon, _ := f.roster.since(-1)
	if reach > SharedReach {
		in.reach.Store(max(in.reach.Load(), reach))
		f.leave(in, false)
	} else if from := f.Clock() - reach; from < horizon {
		f.roster.reachBack(from - horizonMargin)
	}
}

// Forget frees what has gone unused. reach is the longest that is still needed, up to SharedReach. It must not run beside ReachBack.
func (f *Feeds) Forget(reach int64) {
	clock := f.Clock()
	f.sweepKept(clock)
	needed := clock - reach - horizonMargin
	if _, horizon, _ := f.roster.since(-1); needed > horizon {
		f.roster.reachBack(needed)
	}
}

// AppendSeals appends, for each producer, the time up to which it is complete. That is batch.Forever unless it is waited for.
func (f *Feeds) AppendSeals(seals []int64) []int64 {
	all, _, _ := f.roster.since(-1)
	seals = slices.Grow(seals, len(all))
	for _, p := range all {
		if p == nil {
			seals = append(seals, batch.Forever)
		} else {
			seals = append(seals, p.seal.Load())
		}
	}
	return seals
}

// Helped has a bit for each producer whose collector's partials were enough for its newest steps.
func (f *Feeds) Helped() []byte {
	all, _, _ := f.roster.since(-1)
	bits := make([]byte, (len(all)+7)/8)
	for i, p := range all {
		if p != nil && p.helped.Load() {
			bits[i/8] |= 1 << (i % 8)
		}
	}
	return bits
}

// SetHelped takes the Helped of the replica that evaluates.
func (f *Feeds) SetHelped(bits []byte) {
	all, _, _ := f.roster.since(-1)
	for i, p := range all[:min(len(all), 8*len(bits))] {
		if p != nil {
			p.helped.Store(bits[i/8]>>(i%8)&1 == 1)
		}
	}
}
