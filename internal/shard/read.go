package shard

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/batch"
	"vouch/internal/certificate"
	"vouch/internal/engine"
	"vouch/internal/partial"
	"vouch/internal/plan"
	"vouch/internal/roster"
)

// Everything in this file may be called from any goroutine.

// Inspect adds this shard's evidence on a slice over g, whose times must be among its steps, at a
// position. It appends the engine's annotations from there to notes.
func (s *Shard) Inspect(id plan.ID, g engine.Grid, position uint64, e *certificate.Part, notes []partial.Note) []partial.Note {
	s.mu.RLock()
	defer s.mu.RUnlock()
	t := s.tables[id]
	if t == nil || t.closed {
		if e.Dropped = true; t != nil {
			e.OverBudget = t.why
		}
		return notes
	}
	overlaps := func(span batch.Span) bool { return span.From < g.End && span.To >= g.Start }
	e.From, e.Stable, e.Failed = max(e.From, t.from), min(e.Stable, t.stable(position)), e.Failed || overlaps(t.failed)
	for note, span := range t.notes {
		if overlaps(span) && !slices.Contains(notes, note) {
			notes = append(notes, note)
		}
	}
	return notes
}

// Stable returns the first step of a slice that may have changed after a position.
func (s *Shard) Stable(id plan.ID, position uint64) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if t := s.tables[id]; t != nil && !t.closed && t.from != unwanted { // A new table knows nothing of what went before.
		return t.stable(position)
	}
	return batch.Never
}

// Rows fills in the slice's rows at each time of g, which never change afterwards. It reports
// false if any of them may not be as it was at the position.
func (s *Shard) Rows(id plan.ID, g engine.Grid, position uint64, rows []partial.Rows) bool {
	s.mu.RLock()
	t := s.tables[id]
	if t == nil || t.closed || g.Start < t.from || t.stable(position) <= g.End {
		s.mu.RUnlock()
		return false
	}
	for i := range rows {
		if rows[i] = nil; t.at(g.At(i)) != nil {
			rows[i] = t.at(g.At(i)).rows
		}
	}
	cold, first := t.cold, t.coldFirst()
	s.mu.RUnlock()

	var steps []partial.Rows
	for i, unpacked := 0, -1; i < len(rows); i++ {
		at := int((g.At(i) - first) / t.slice.Def.Step)
		if at >= len(cold)*blockSteps {
			break
		} else if at < 0 {
			continue
		}
		if at/blockSteps != unpacked {
			unpacked, steps = at/blockSteps, cold[at/blockSteps].Unpack(steps[:0])
		}
		rows[i] = steps[at%blockSteps]
	}
	return true
}

// GroupLabels returns the labels of a group in a slice's rows.
func (s *Shard) GroupLabels(id plan.ID, group uint64) (l labels.Labels, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if t := s.tables[id]; t != nil {
		l, ok = t.names[group]
	}
	return l, ok
}

// Slices returns what a producer's collector should evaluate.
func (s *Shard) Slices(producer string) (version uint64, sent []*plan.Slice) {
	s.mu.RLock()
	p, left := s.plan, s.budget.CollectorSeries
	s.mu.RUnlock()
	if p == nil {
		return 0, nil
	}
	catalog := s.roster.Catalog(producer)
	if catalog == nil {
		return p.Version, nil
	}
	matches := p.Index().Match(catalog.Names())
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, m := range matches {
		if t := s.tables[m.Slice.ID]; t != nil && !t.closed && len(m.Series) <= left && m.Slice.Def.Reach <= collectorReach {
			sent, left = append(sent, m.Slice), left-len(m.Series)
		}
	}
	return p.Version, sent
}

// collectorReach is the most history that a collector is asked to hold.
const collectorReach = 3600_000

// Status is how far a shard has come with the plan.
type Status struct {
	Plan             uint64
	Backfilling      bool
	Bytes            int64
	CollectorsBehind int // live, and on an older plan
}

// Status may be half a minute old in its counts, but not in Plan and Backfilling.
func (s *Shard) Status() Status {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.status
}

func (s *Shard) report() {
	if s.plan == nil {
		return
	}
	status := Status{Plan: s.plan.Version, Backfilling: s.busyLane() != nil, Bytes: s.bytes}
	for _, w := range s.workers {
		if w.hasCollector && w.collectorPlan < status.Plan && w.State() == roster.Live {
			status.CollectorsBehind++
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.status = status
}
