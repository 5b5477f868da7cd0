package alert

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/ruler/rule"
)

const maxCorrections = 1000

// An Outcome is what a rule's condition was taken to be for one series at one step.
type Outcome string

// The outcomes.
const (
	True    Outcome = "true"
	False   Outcome = "false"
	Unknown Outcome = "unknown" // it was not true, at a step at which the rule could not see everything
)

// A Correction says that late samples have shown some decisions to be wrong, or one that was unknown
// to be true. The decisions stand: a page cannot be taken back. An episode that they lack is a [Missed].
type Correction struct {
	Rule   rule.ID
	Name   string
	Series labels.Labels
	Span
	Was, Is Outcome
	FoundAt int64
}

// Review compares the decisions on g's steps with the rule's answer on them as it is now.
func (s *State) Review(r *rule.Rule, g engine.Grid, answer promql.Matrix, withheld []coverage.Withheld) (found []Correction) {
	type track struct {
		series  labels.Labels
		was, is []Span
	}
	tracks := map[string]*track{}
	of := func(l labels.Labels) *track {
		if tracks[l.String()] == nil {
			tracks[l.String()] = &track{series: l}
		}
		return tracks[l.String()]
	}
	for _, run := range s.runs() {
		of(run.Series).was = append(of(run.Series).was, run.Span)
	}
	for _, series := range answer {
		t := of(series.Metric)
		for _, p := range series.Floats {
			t.is = append(t.is, Span{p.T, p.T})
		}
		for _, p := range series.Histograms {
			t.is = append(t.is, Span{p.T, p.T})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(tracks)) {
		t := tracks[key]
		first := len(found)
		for step := g.Start; step <= g.End; step += g.Step {
			c := Correction{Rule: r.ID, Name: r.Name, Series: t.series, Span: Span{step, step}, Was: False, Is: True}
			hides := func(w coverage.Withheld) bool { return w.From <= step && step <= w.To && w.Covers(t.series) }
			switch was, is := anyHas(t.was, step), anyHas(t.is, step); {
			case was == is || slices.ContainsFunc(withheld, hides):
				continue
			case was:
				c.Was = True
				c.Is = False
			case anyHas(s.Unsure, step):
				c.Was = Unknown
			}
			if last := len(found) - 1; last >= first && found[last].Was == c.Was && found[last].To == step-g.Step {
				found[last].To = step
			} else {
				found = append(found, c)
			}
		}
	}
	return found
}

// Released returns the unknown steps in which a result was last held back, if they are recent and none is held back now. The state may be nil.
func (s *State) Released() (_ Span, found bool) {
	if s == nil || s.LastHeldBack == s.Last {
		return Span{}, false
	}
	i := slices.IndexFunc(s.Unsure, func(unsure Span) bool { return unsure.has(s.LastHeldBack) })
	if i < 0 {
		return Span{}, false
	}
	return Span{s.Unsure[i].From, s.LastHeldBack}, true
}

func (s *State) runs() []TrueSpan {
	runs := slices.Clip(s.Runs)
	for _, a := range s.Alerts {
		if a.TrueSince != 0 {
			runs = append(runs, TrueSpan{a.Series, Span{a.TrueSince, s.Last}})
		}
	}
	return runs
}

func anyHas(spans []Span, t int64) bool {
	return slices.ContainsFunc(spans, func(s Span) bool { return s.has(t) })
}

// correct joins a correction to one that it overlaps or adjoins: a replay is found piece by piece,
// and perhaps by several servers.
func (l *Ledger) correct(c Correction, e *Effects) {
	r := l.rules.Alerting[c.Rule]
	if r == nil {
		return
	}
	i := slices.IndexFunc(l.Corrections, func(o Correction) bool {
		return o.Rule == c.Rule && o.Was == c.Was && labels.Equal(o.Series, c.Series) &&
			c.From <= o.To+r.Group.Interval && o.From <= c.To+r.Group.Interval
	})
	if i < 0 {
		c.FoundAt = l.Now
		l.Corrections = append(l.Corrections[max(0, len(l.Corrections)-maxCorrections+1):], c)
		e.Corrected = append(e.Corrected, c)
	} else if old := l.Corrections[i].Span; c.From < old.From || c.To > old.To {
		l.Corrections = slices.Clone(l.Corrections)
		l.Corrections[i].Span = Span{min(old.From, c.From), max(old.To, c.To)}
	}
}
