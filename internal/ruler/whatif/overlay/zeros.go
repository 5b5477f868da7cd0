package overlay

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A target that dies with its collector has no `up`, where a Prometheus would have recorded 0. What is here makes up those zeros.

var selectsUp = rosterview.NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up")})

// A silence is a time in which an `up` is 0.
type silence struct {
	rosterview.Silence
	ends bool // with a stale marker
}

// addZeros patches the selected targets that have a zero in what the query reads. A selector that asks about presence sees none.
func (o *Overlay) addZeros(ups []use, f *Fleet) {
	ups = slices.DeleteFunc(slices.Clone(ups), func(u use) bool { return u.marked })
	if len(ups) == 0 {
		return
	}
	for p := range f.Completeness.Absent {
		for _, m := range p.Missing {
			if !isSilence(p, m) {
				continue
			}
			s := f.silence(p, m)
			if s.From > min(s.To, o.reads.To) || s.To < o.reads.From {
				continue
			}
			for _, up := range silentUps(ups, p, m) {
				target := o.patchOf(p.ID, up)
				target.silences = append(target.silences, s)
			}
		}
	}
}

func whollySilent(p rosterview.Absentee) bool {
	return p.State == rosterview.Absent || p.State == rosterview.Down
}

// isSilence reports whether nothing comes of some series, or came for a time, though they have not ended.
func isSilence(p rosterview.Absentee, m rosterview.Missing) bool {
	if m.Of == nil {
		return whollySilent(p)
	}
	return !m.Of.Imported() && (m.Of.Cause == rosterview.Gap || m.Of.Cause == rosterview.Overdue && m.Of.Open())
}

// silentUps returns the selected `up` series of the targets of which nothing came.
func silentUps(ups []use, p rosterview.Absentee, m rosterview.Missing) (silent []labels.Labels) {
	selectsUp.Missing(p.Catalog, m.Of, func(up labels.Labels) {
		switch {
		case !slices.ContainsFunc(ups, func(u use) bool { return engine.Matches(u.matchers, up) }):
		case m.Of != nil && !m.Of.Open():
			if !carriedOn(p, up, m.Of) {
				silent = append(silent, up)
			}
		case m.Of == nil && overdueAlone(p, up): // It has its own times.
		case whollySilent(p) || !carriesOn(p, up):
			silent = append(silent, up)
		}
	})
	return silent
}

// targetOf selects the series that come with an `up`, and itself.
func targetOf(up labels.Labels) rosterview.Selector {
	var matchers []*labels.Matcher
	engine.DropName(up).Range(func(l labels.Label) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	return rosterview.NewSelector(matchers)
}

// overdueAlone reports whether an `up` stopped before the rest of its producer did.
func overdueAlone(p rosterview.Absentee, up labels.Labels) (found bool) {
	for _, absence := range p.Absences() {
		if absence.Open() && absence.Cause == rosterview.Overdue {
			selectsUp.Missing(p.Catalog, absence, func(l labels.Labels) { found = found || labels.Equal(l, up) })
		}
	}
	return found
}

// carriesOn reports whether any series of a target still comes. If so, its `up` is only in a queue that is stuck.
func carriesOn(p rosterview.Absentee, up labels.Labels) bool {
	target := targetOf(up)
	coming := 0
	target.Active(p.Catalog, func(labels.Labels) { coming++ })
	for _, absence := range p.Absences() {
		if absence.Open() && absence.Cause != rosterview.Delayed {
			target.Missing(p.Catalog, absence, func(labels.Labels) { coming-- })
		}
	}
	return coming > 0
}

// carriedOn is carriesOn for a gap. It goes by most of the series, since a target that is back may have new ones.
func carriedOn(p rosterview.Absentee, up labels.Labels, gap *rosterview.Absence) bool {
	target := targetOf(up)
	active := 0
	lacking := 0
	target.Active(p.Catalog, func(labels.Labels) { active++ })
	for _, absence := range p.Absences() {
		if absence.From < gap.To && gap.From < absence.To && absence.Cause != rosterview.Delayed {
			target.Missing(p.Catalog, absence, func(labels.Labels) { lacking++ })
		}
	}
	return 2*lacking <= active
}

// silence ends when the producer is replaced, and has nothing to say of the future.
func (f *Fleet) silence(p rosterview.Absentee, m rosterview.Missing) silence {
	s := silence{Silence: f.Silence(p, m)}
	if by, replaced := f.Replacements[p.Key()]; replaced && s.To == batch.Forever {
		s.To = by.From
		s.ends = true
	}
	if s.To > f.Now {
		s.To = f.Now
		s.ends = false
	}
	return s
}

// withZeros returns the samples of a target's `up`, with its zeros among them.
func (p *patch) withZeros(saved []promql.Sample, reads batch.Span) []promql.Sample {
	all := slices.Clip(saved)
	for _, s := range p.silences {
		first := s.From + max(0, reads.From-s.From)/s.Interval*s.Interval
		for at := first; at <= min(s.To, reads.To); at += s.Interval {
			// The roster merges gaps if it has too many, and then there are samples inside one.
			next, _ := slices.BinarySearchFunc(saved, promql.Sample{T: at + 1}, byTime)
			if next == 0 || at-saved[next-1].T > s.Interval+s.Interval/20 {
				all = append(all, promql.Sample{T: at})
			}
		}
		if s.ends && s.To < reads.To {
			all = append(all, marker(s.To+1))
		}
	}
	return inOrder(all)
}

func byTime(a, b promql.Sample) int { return cmp.Compare(a.T, b.T) }

// inOrder sorts samples, and keeps the first of those that share a time.
func inOrder(all []promql.Sample) []promql.Sample {
	rising := 1
	for rising < len(all) && all[rising-1].T < all[rising].T {
		rising++
	}
	if rising >= len(all) {
		return all
	}
	slices.SortStableFunc(all, byTime)
	return slices.CompactFunc(all, func(a, b promql.Sample) bool { return a.T == b.T })
}
