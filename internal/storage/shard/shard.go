package shard

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/roster"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/quota"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/feeds"
	"vouch/internal/storage/history"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Raw is the store of raw samples.
type Raw interface {
	// Its appenders take a reference without labels, and return storage.ErrNotFound if that has lapsed.
	storage.Appendable
	storage.Queryable
	// Read sets into[i] to the samples of series i after a time and through another, in into[i]'s
	// memory. A reference is from Append, or zero.
	Read(into []promql.Series, names shape.List, refs []storage.SeriesRef, after []int64, through int64) error
	// Delete removes the matching series' samples from one time to another. If there are such series, it first shows them to announce.
	Delete(matchers []*labels.Matcher, first, last int64, announce func([]labels.Labels)) error
	// DeleteSamples removes one sample of each of some series, by its time.
	DeleteSamples(series []labels.Labels, times []int64) error
	// Horizon is the time before which retention may have dropped samples, and moves well before it does.
	Horizon() int64
	// WholeFrom is the time from which on no replica drops a sample, or zero. Unlike Horizon, it comes from the log.
	WholeFrom() int64
	// RaiseHorizon moves it to at least t, and drops nothing.
	RaiseHorizon(t int64)
}

// Limits are the limits that a shard applies.
type Limits = roster.Limits

// A Shard is the state of one log.
type Shard struct {
	Exemplars Exemplars
	// OnEffect, if not nil, is told of all that each record does. It is for simulations.
	OnEffect func(evidence.Effect)

	label     string
	roster    *roster.Roster
	raw       rawSamples
	summaries *slabs.Summaries
	position  atomic.Uint64
	halt      atomic.Value // a string
	err       error

	bucket *history.Bucket // see moving.go
	owner  history.Owner
	old    oldBatch

	batch       batch.Batch // see Decode
	unpublished bool
	collectors  collectors
	large       largeProducers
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
	s := &Shard{label: label, roster: r, raw: rawSamples{store: raw}}
	s.SetBucket(nil, 0, 1)
	s.raw.watch(r.Moving().Move)
	r.Attach(&s.raw, s.apply)
	if db, ok := raw.(*rawstore.DB); ok {
		db.SetForgotten(r.Forgotten)
		r.FindReferences(db.FindReferences)
		if r.Moving().Days != nil {
			db.NoteMoved()
		}
	}
	s.collectors.plans = map[*roster.Producer]uint64{}
	s.summaries = slabs.New(feeds.Config{ProducerLabel: label, Series: s.seriesOf, Roster: r.View(), CountSeries: s.CountSeries(context.Background()),
		Samples: func(position uint64, producer string, names shape.List, refs []storage.SeriesRef) (feeds.Samples, error) {
			samples, err := s.Samples(position, producer, names, refs)
			if err == nil { // The summaries look for deletions view by view, so this guard covers nothing.
				samples.mask.Guard = r.View().Guard(position, batch.Span{})
			}
			return samples, err
		}}, r.Position(), r.Clock())
	r.PrefetchEffects(s.summaries.Prefetch)
	s.show()
	return s
}

// Summaries are the shard's summaries.
func (s *Shard) Summaries() *slabs.Summaries { return s.summaries }

// Position is the last published one. Any goroutine may ask.
func (s *Shard) Position() uint64 { return s.position.Load() }

// Roster returns what the shard's roster has published.
func (s *Shard) Roster() *rosterview.View { return s.roster.View() }

// WorkingRoster returns the roster as the log is being applied to it.
func (s *Shard) WorkingRoster() *roster.Roster { return s.roster }

// Format is the one whose rules the shard goes by: the highest of its records. A checkpoint must keep it.
func (s *Shard) Format() int { return s.roster.Format() }

// SetFormat takes that of the checkpoint, or of the log's start. Without it a shard goes by the newest rules.
func (s *Shard) SetFormat(to int) {
	s.roster.SetFormat(to)
	s.summaries.SetTellsFirst(format.FirstSteps.IsOpenIn(to))
}

// RaiseFormat takes that of the current record.
func (s *Shard) RaiseFormat(to int) { s.SetFormat(max(s.Format(), to)) }

// Halt names the halt that the shard is in, or is empty. Any goroutine may ask.
func (s *Shard) Halt() string {
	name, _ := s.halt.Load().(string)
	return name
}

// SetHalt only notes that. The caller must then give the shard no batch and no time, and keep the name in its checkpoints.
func (s *Shard) SetHalt(name string) { s.halt.Store(name) }

// Checkpoint encodes what Restore needs. It must follow Publish.
func (s *Shard) Checkpoint() []byte { return s.roster.Checkpoint() }

// Begin starts a log record. It publishes the one before, so that every replica can read at every
// position, however it happened to fetch them.
func (s *Shard) Begin(position uint64, logTime int64) {
	if s.Publish() == nil {
		s.roster.SetRetained(s.floor(), s.raw.store.WholeFrom())
		s.roster.Begin(position, logTime)
		if horizon := s.roster.Horizon(); horizon > 0 {
			s.raw.store.RaiseHorizon(horizon)
		}
		s.unpublished = true
		s.err = s.roster.Err()
	}
}

// Restored comes before the first record after a backup or a recovery, with its time. What it changes belongs to
// that record, also on a replica that has replayed the one before and not yet published it.
func (s *Shard) Restored(logTime int64) {
	if s.Publish() == nil {
		s.roster.LoseUntil(logTime)
		s.AbandonMove()
	}
}

// Doubt is Restored for a loss that nothing shows to be real.
func (s *Shard) Doubt(logTime int64) {
	if s.Publish() == nil {
		s.roster.Doubt(logTime)
		s.AbandonMove()
	}
}

// Lose notes that samples which were acknowledged in a span of time are not in the log.
func (s *Shard) Lose(span batch.Span) { s.roster.Lose(span) }

// Tick applies a server's tick. A refusing server has lately turned producers away.
func (s *Shard) Tick(limits Limits, pauses bool) { s.roster.Tick(limits, pauses) }

// HearQuotas is [roster.Roster.HearQuotas].
func (s *Shard) HearQuotas(list quota.List) { s.roster.HearQuotas(list) }

// Attend is [roster.Roster.Attend].
func (s *Shard) Attend(hears bool) { s.roster.Attend(hears) }

// Admit decides on a batch of the current record. The verdict may be given only once every query
// node has published the position after, or has lost its lease.
func (s *Shard) Admit(b *batch.Batch) (v batch.Verdict, after uint64, err error) {
	if s.err == nil {
		s.err = s.makeWayForHistory(b)
	}
	if s.err != nil {
		return v, 0, s.err
	} else if !s.mayTakeOld(b) {
		return batch.Verdict{Outcome: batch.Busy}, 0, nil
	}
	p, v, after := s.roster.Admit(b)
	s.err = s.roster.Err()
	if s.err != nil {
		return batch.Verdict{}, 0, s.err
	} else if p == nil {
		return v, after, nil
	}
	for _, e := range b.Exemplars {
		if e.Series.Get(s.label) == p.ID { // Its sender may write no other producer's.
			e.Series = p.Separated(e.Series)
			s.Exemplars.Add(e)
		}
	}
	if p.IsGathering() {
		return v, after, nil
	}
	if b.Kind == batch.Sequenced {
		s.summaries.Offered(p, s.roster.Position(), b)
		s.collectors.plans[p] = b.Plan
	}
	p.SetRepaired(s.summaries.Repaired(p))
	_, generation := p.Names()
	v.PlanTag = s.summaries.Version()<<32 + generation
	return v, after, nil
}

// apply is how the summaries hear of samples.
func (s *Shard) apply(e evidence.Effect) {
	s.endMoveDuring(e.Span)
	if e.Kind == evidence.Published {
		s.summaries.Added(s.roster.Producers()[e.Producer], e.Position, e.Span)
	}
	if s.OnEffect != nil {
		s.OnEffect(e)
	}
}

// AdmitGathered stores the pieces that wait for the rest of their scrapes, as the current record.
func (s *Shard) AdmitGathered() error {
	if s.err == nil {
		s.roster.AdmitGathered()
		s.err = s.roster.Err()
	}
	return s.err
}

// Delete removes the matching series' samples in a span, as the current record. Who the producers are, and what
// they are expected to send, stays as it is.
func (s *Shard) Delete(matchers []*labels.Matcher, span batch.Span) error {
	if s.AdmitGathered() == nil {
		s.err = s.raw.flush()
	}
	if s.err == nil {
		// This must not depend on what the raw store finds, as replicas apply the retention at different times.
		s.roster.Distrust(span.To)
		s.apply(evidence.Effect{Position: s.roster.Position(), Producer: -1, Kind: evidence.Erased, Span: span, Late: true})
		s.summaries.DropOffers()
		s.Exemplars.delete(matchers, span)
		if span.From < s.raw.store.Horizon() { // Summaries may have series there that the raw store has dropped.
			s.roster.DeleteMatching(matchers, span)
		}
		s.roster.EraseMoved(matchers, span)
		s.err = s.raw.store.Delete(matchers, span.From+1, span.To, func(series []labels.Labels) { s.roster.Delete(series, span) })
		s.roster.Vacate(matchers, span)
		s.roster.ForgetDeleted(matchers, span)
	}
	return s.err
}

// Publish shows the records so far to queries.
func (s *Shard) Publish() error {
	if s.err != nil || !s.unpublished {
		return s.err
	}
	s.roster.EndRecord()
	s.endMoveIfWritten()
	s.err = cmp.Or(s.roster.Err(), s.raw.flush())
	if s.err == nil {
		s.show()
		s.unpublished = false
	}
	return s.err
}

func (s *Shard) show() {
	for _, p := range s.roster.Touched() {
		s.summaries.Observe(p)
		s.large.note(p.ID, p.Labels.Len())
	}
	s.summaries.ListChanges()
	s.roster.Publish()
	s.summaries.Publish(s.roster.Position(), s.roster.Clock())
	s.position.Store(s.roster.Position())
	s.collectors.count(s.summaries.Version(), s.roster.Clock())
}
