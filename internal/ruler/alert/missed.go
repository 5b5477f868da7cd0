package alert

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler/rule"
)

// A Missed is an episode that only late samples have shown, once it was over. It pages nobody by itself, and is listed in [MissedName].
type Missed struct {
	Rule                       rule.ID
	Series                     labels.Labels
	Labels                     labels.Labels `json:",omitzero"` // of its alert
	ActiveAt, FiredAt, EndedAt int64
}

// Episodes returns those that a rule would have had by some corrections of it, with a step that was not decided to be true.
// Each ends at a step that has been decided. Those of one series are in order.
func (s *State) Episodes(r *rule.Rule, corrections []Correction) (all []Missed) {
	type track struct {
		series               labels.Labels
		decided, added, gone []Span
	}
	tracks := map[string]*track{}
	for _, c := range corrections {
		key := c.Series.String()
		t := cmp.Or(tracks[key], &track{series: c.Series})
		tracks[key] = t
		if c.Is == True {
			t.added = append(t.added, c.Span)
		} else {
			t.gone = append(t.gone, c.Span)
		}
	}
	for _, run := range s.runs() {
		if t := tracks[run.Series.String()]; t != nil {
			t.decided = append(t.decided, run.Span)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(tracks)) {
		t := tracks[key]
		m, isCorrected := Missed{Rule: r.ID, Series: t.series}, false
		for step := r.Next(max(s.Since, s.Last-RecheckFor)); step <= s.Last; step += r.Group.Interval {
			isAdded := anyHas(t.added, step)
			if isAdded || (anyHas(t.decided, step) && !anyHas(t.gone, step)) {
				m.ActiveAt, isCorrected = cmp.Or(m.ActiveAt, step), isCorrected || isAdded
				if m.FiredAt == 0 && step-m.ActiveAt >= r.For {
					m.FiredAt = step
				}
				continue
			}
			if m.FiredAt != 0 && isCorrected {
				m.EndedAt = step
				all = append(all, m)
			}
			m, isCorrected = Missed{Rule: r.ID, Series: t.series}, false
		}
	}
	return all
}

// Unheard returns those of a rule's episodes of which nobody has been told, or is about to be.
// An alert that has fired since one began stands for it, as when its hosts are steadily late.
func (l *Ledger) Unheard(id rule.ID, episodes []Missed) []Missed {
	s := l.States[id]
	if s == nil || len(episodes) == 0 {
		return nil
	}
	isOpen := map[uint64]bool{}
	for i := range s.Alerts {
		isOpen[s.Alerts[i].Series.Hash()] = true
	}
	ended := map[uint64][]*Occurrence{}
	for _, e := range l.Ended {
		if e.Rule == id && e.FiredAt != 0 {
			ended[e.Series.Hash()] = append(ended[e.Series.Hash()], e)
		}
	}
	return slices.DeleteFunc(slices.Clone(episodes), func(m Missed) bool {
		standsFor := func(e *Occurrence) bool { return e.EndedAt > m.ActiveAt && (!e.Missed || e.ActiveAt < m.EndedAt) }
		return isOpen[m.Series.Hash()] || slices.ContainsFunc(ended[m.Series.Hash()], standsFor)
	})
}

// list puts episodes of one rule into the outbox, unless another server has.
func (l *Ledger) list(episodes []Missed, e *Effects) {
	r := l.rules.Alerting[episodes[0].Rule]
	if r == nil || r.Shadow {
		return
	}
	for _, m := range l.Unheard(r.ID, episodes) {
		o := OccurrenceOf(r, Alert{Instance: Instance{Series: m.Series, Labels: m.Labels}, ActiveAt: m.ActiveAt, FiredAt: m.FiredAt, Held: true, Raised: l.Position})
		o.EndedAt, o.ResolvedAt, o.Missed = m.EndedAt, l.Now, true
		l.Ended, l.endedBytes = append(l.Ended, o), l.endedBytes+o.Size()
		l.Outbox.Raised = l.Position
		e.Listed++
	}
}
