// Package shard is the pure core: it applies a shard's log to its roster, its raw samples and its
// summaries. It has no clock, disk or network of its own.
//
// The invariant behind every summary answer: at each published position, a table's cell for a step
// is the merge, over every producer that is settled through that step, of its definition over
// that producer's saved samples. Summaries are derived from raw samples by that rule alone, so
// they are never checkpointed.
//
// One goroutine calls the methods that change a shard. After an error from one of them the shard
// is spoiled, and must be restored from its checkpoint.
package shard

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/roster"
	"vouch/internal/summary"
	"vouch/internal/wire/batch"
)

// Raw is the store of raw samples.
type Raw interface {
	storage.Appendable
	storage.Queryable
	// Read sets into[i] to the samples of series i after a time and through another, in into[i]'s
	// memory. A reference is from Append, or zero.
	Read(into []promql.Series, names []labels.Labels, refs []storage.SeriesRef, after []int64, through int64) error
	// Horizon is the time before which retention may have dropped samples, and moves well before it does.
	Horizon() int64
}

// Limits are the limits that a shard applies.
type Limits = roster.Limits

// A Shard is the state of one stream of the log.
type Shard struct {
	label    string
	roster   *roster.Roster
	raw      rawSamples
	position atomic.Uint64
	err      error

	unpublished   bool
	revising      bool // the current record may have changed steps that answers have covered
	intake        roster.Intake
	workers       []*worker // by producer
	evaluator     evaluator
	staged        map[cellKey]*cell
	rebuilds      map[*table]batch.Span
	loose         []cellKey // cells to merge down once their step is over
	urgent, usual lane      // of backfill
	bytes         int64
	plans         uint64 // counts those that were set
	tidied        int64
	work          workCounters
	sent          map[sentKey]*batch.Partial
	state         summary.State
	added         []batch.Span // by series, of the revision in hand
	merger        partial.Merger
	scratch       partial.Rows

	mu     sync.RWMutex // guards what follows, and the published fields of each table
	plan   *plan.Plan
	tables map[plan.ID]*table
	undo   undoLog
	budget Budget
	status Status
}

// New returns a shard at the start of its log.
func New(producerLabel string, raw Raw) *Shard {
	return open(producerLabel, raw, roster.New(producerLabel))
}

// Restore returns a shard at the position of a checkpoint. raw must hold exactly the samples up
// to that position.
func Restore(producerLabel string, raw Raw, checkpoint []byte) (*Shard, error) {
	r, err := roster.Restore(producerLabel, checkpoint)
	if err != nil {
		return nil, err
	}
	return open(producerLabel, raw, r), nil
}

func open(label string, raw Raw, r *roster.Roster) *Shard {
	s := &Shard{label: label, roster: r, raw: rawSamples{store: raw}, budget: DefaultBudget(),
		sent: map[sentKey]*batch.Partial{}, staged: map[cellKey]*cell{}, rebuilds: map[*table]batch.Span{}, tables: map[plan.ID]*table{}}
	s.status.Backfilling = true
	r.Publish()
	s.position.Store(r.Position())
	return s
}

// Position is the last published one. Any goroutine may ask.
func (s *Shard) Position() uint64 { return s.position.Load() }

// Roster is for reading only.
func (s *Shard) Roster() *roster.Roster { return s.roster }

// Checkpoint encodes what Restore needs. It must follow Publish.
func (s *Shard) Checkpoint() []byte { return s.roster.Checkpoint() }

// Begin starts a log record. It publishes the one before, so that every replica can read at every
// position, however it happened to fetch them.
func (s *Shard) Begin(position uint64, logTime int64) {
	if s.Publish() == nil {
		s.roster.Begin(position, logTime)
		s.unpublished = true
		for _, b := range s.roster.Handovers() {
			_, _, s.err = s.Admit(&b) // Its samples were acknowledged when they came.
		}
	}
}

// Restored comes before the first record after a backup or a recovery, with its time. What it changes belongs to
// that record, also on a replica that has replayed the one before and not yet published it.
func (s *Shard) Restored(logTime int64) {
	if s.Publish() == nil {
		s.roster.LoseUntil(logTime)
	}
}

// Tick applies a server's tick. A refusing server has lately turned producers away.
func (s *Shard) Tick(limits Limits, refusing bool) { s.roster.Tick(limits, refusing) }

// Admit decides on a batch of the current record. The verdict may be given only once every query
// node has published the position after, or has lost its lease.
func (s *Shard) Admit(b *batch.Batch) (v batch.Verdict, after uint64, err error) {
	if s.err != nil {
		return v, 0, s.err
	}
	p, v, after := s.roster.Check(b)
	if p != nil {
		if refusal := s.roster.Sort(&s.intake, p, b); refusal.Outcome != 0 {
			return refusal, after, nil
		}
		v, after, s.err = s.take(&s.intake, b)
		if s.plan != nil {
			_, generation := p.Names()
			v.PlanTag = s.plan.Version<<32 + generation
		}
	}
	return v, after, s.err
}

func (s *Shard) take(in *roster.Intake, b *batch.Batch) (v batch.Verdict, after uint64, err error) {
	p, w := in.Producer, s.worker(in.Producer)
	if err := s.settleDoubts(in); err != nil {
		return v, 0, err
	}
	save := func() { s.roster.Save(in, s.raw.put) }
	if span := in.Span(func(*roster.Sample) bool { return true }); span.From >= w.summarized {
		save()
	} else if err := s.revise(w, in.Samples, save); err != nil {
		return v, 0, err
	}
	if v, after = s.roster.Finish(in); after == s.roster.Position() {
		w.exposed = s.roster.Clock()
	}
	if b.Kind == batch.Sequenced {
		w.collectorPlan, w.hasCollector = b.Plan, true
		err = s.advance(p, b)
	}
	return v, after, err
}

// settleDoubts looks up the samples that may be replays.
func (s *Shard) settleDoubts(in *roster.Intake) error {
	span := in.Span(func(s *roster.Sample) bool { return s.Doubtful })
	if span.From >= span.To {
		return nil
	}
	names, _ := in.Producer.Names()
	want := s.raw.want(len(names))
	for _, sample := range in.Samples {
		if sample.Doubtful {
			want[sample.Series] = span.From
		}
	}
	saved, err := s.raw.read(in.Producer, names, span.To)
	if errors.Is(err, rawstore.ErrLost) { // Every replica gets what is left on any, so they all decide alike.
		err = nil
	}
	if err == nil {
		in.Settle(saved)
	}
	return err
}

// Publish shows the records so far to queries.
func (s *Shard) Publish() error {
	if s.err != nil || !s.unpublished {
		return s.err
	}
	s.roster.Unsettled(func(p *roster.Producer) {
		if s.err == nil {
			s.err = s.advance(p, nil)
		}
	})
	if s.err = errors.Join(s.err, s.rebuild(), s.raw.flush()); s.err != nil {
		return s.err
	}
	s.mergeDown(looseAtOnce)
	s.commit() // Before the position moves: a reader can tell, or undo, a cell that is ahead of its cut.
	s.roster.Publish()
	s.position.Store(s.roster.Position())
	s.unpublished = false
	s.tidy()
	return nil
}
