package coverage

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A missing series feeds the groups that its partners in a join put it in. Nothing in a roster shows that a partner has been
// forgotten, so wherever one may have been, the steps are in doubt until the partners are looked up.

const (
	// missedTogether is how close the starts of absences are whose partners in other producers are looked up together.
	missedTogether = 10 * 60_000
	// mostKeys is how many values of a matching label narrow such a lookup.
	mostKeys = 1024
)

// A missedSource is the series of one source that an absentee lacks.
type missedSource struct {
	*source
	list     int
	absentee *rosterview.Absentee
	absence  *rosterview.Absence
	run      run
	whole    run // that, and the steps just beside it that a finer grid would have, since [part.meets] goes by those
}

// eachMissed visits those that count at some steps of g, if any of some partners may be forgotten there.
func (s *source) eachMissed(r *rosterview.Completeness, g engine.Grid, partners []source, visit func(missedSource)) {
	if !readBefore(partners, g.Start, r.Forgotten) {
		return
	}
	selector := s.selector.Alone()
	for i, list := range r.Lists {
		for _, a := range list.Absentees {
			for _, m := range a.Missing {
				steps, counts := s.missedRun(a, m, g)
				if !counts {
					continue
				}
				whole := steps.widened(s.steps(m.Span))
				if !readBefore(partners, whole.first, r.Forgotten) {
					continue
				}
				if selector.Selects(a.Catalog, m.Of) || selector.SelectsRefused(m.Of) {
					visit(missedSource{s, i, a, m.Of, steps, whole})
				}
			}
		}
	}
}

// widened returns a run with as much of a span as is close to it.
func (r run) widened(span batch.Span) run {
	span = overlap(span, batch.Span{From: r.first - missedTogether, To: r.last + missedTogether})
	return r.with(run{span.From, span.To})
}

func (r run) with(o run) run { return run{min(r.first, o.first), max(r.last, o.last)} }

// readBefore reports whether, from a step on, some sources may have series that had ended by a time.
func readBefore(sources []source, step, t int64) bool {
	return slices.ContainsFunc(sources, func(s source) bool { return s.around(run{step, step}).From < t })
}

// aboutPartners returns the steps at which a missing series may have had a partner that is forgotten.
func (o *operand) aboutPartners(r *rosterview.Completeness, g engine.Grid) (all []uncertainty) {
	for i := range o.sources {
		s := &o.sources[i]
		if s.beside != nil {
			s.eachMissed(r, g, o.selected, func(m missedSource) {
				if !s.selector.Accompanied(m.absentee.Catalog, m.absence) {
					all = o.appendOwnPartners(all, m, o.selected)
				}
			})
		}
		for h := s.first; h != nil; h = h.next {
			switch {
			case h.join == nil:
			case h.join.within:
				s.eachMissed(r, g, h.join.partners, func(m missedSource) {
					if readBefore(h.join.partners, m.whole.first, m.absentee.Forgotten()) && !o.knowsPartner(m, h) {
						all = o.appendOwnPartners(all, m, h.join.partners)
					}
				})
			default:
				all = append(all, s.aboutOthersPartners(r, g, h)...)
			}
		}
	}
	return all
}

// appendOwnPartners asks for the partners among an absentee's own series, if it has forgotten any of that time.
func (o *operand) appendOwnPartners(all []uncertainty, m missedSource, partners []source) []uncertainty {
	u := uncertainty{run: m.run, withholds: true}
	for _, p := range partners {
		if span := p.around(m.whole); span.From < m.absentee.Forgotten() {
			u.questions = append(u.questions, p.selector.AboutOne(m.list, m.absentee, span))
		}
	}
	if u.questions == nil {
		return all
	}
	if !o.relabels {
		u.pattern = m.group(Pattern{{Name: o.producerLabel, Value: m.absentee.ID}})
	}
	return append(all, u)
}

// knowsPartner reports whether the roster has a partner for all the missed steps, beside which a further one would add no group.
// So it is with a host's metrics and its info series, however many other series the host has forgotten.
func (o *operand) knowsPartner(m missedSource, h *hop) bool {
	j := h.join
	c := m.absentee.Catalog
	if j.on == nil || len(j.partners) != 1 || !j.toOne && !o.groupsByOwnLabels(h) {
		return false
	}
	for _, name := range j.on {
		if !c.Common.Has(name) || !m.passes(name, h) || !j.partners[0].passes(name, j.other) {
			return false
		}
	}
	near := engine.Lookback.Milliseconds() // as in [part.meets]
	missed := []batch.Span{{From: m.whole.first - near, To: m.whole.last + near}}
	return len(except(missed, stepsReading(c, j.partners))) == 0
}

// groupsByOwnLabels takes the hop from the "one" side of a join, and reports whether that side gives the groups all their labels.
func (o *operand) groupsByOwnLabels(h *hop) bool {
	above := source{first: h.next}
	return o.grouped && above.plain() && !slices.ContainsFunc(o.by, func(name string) bool { return !h.keeps(name) })
}

// passes reports whether a label of a source's series gets to one of its hops as it is.
func (s *source) passes(name string, until *hop) bool {
	for h := s.first; h != until; h = h.next {
		if !h.keeps(name) {
			return false
		}
	}
	return true
}

func (h *hop) keeps(name string) bool {
	_, kept := h.up(Pattern{{Name: name}}).find(name)
	return kept && h.sets != name
}

// aboutOthersPartners asks for the partners in a join between producers, by the matching labels of the missing series.
func (s *source) aboutOthersPartners(r *rosterview.Completeness, g engine.Grid, h *hop) (all []uncertainty) {
	together := map[int64][]missedSource{}
	s.eachMissed(r, g, h.join.partners, func(m missedSource) {
		together[m.run.first/missedTogether] = append(together[m.run.first/missedTogether], m)
	})
	for _, start := range slices.Sorted(maps.Keys(together)) {
		missed := together[start]
		u := uncertainty{run: missed[0].run, withholds: true}
		whole := u.run
		for _, m := range missed {
			u.run = u.with(m.run)
			whole = whole.with(m.whole)
		}
		var keys []*labels.Matcher
		for _, name := range h.join.on {
			if s.passes(name, h) {
				keys = append(keys, engine.OneOf(name, valuesOf(name, missed), mostKeys)...)
			}
		}
		for _, p := range h.join.partners {
			q := p.selector.About(p.around(whole))
			for _, key := range keys {
				if p.passes(key.Name, h.join.other) {
					q.Matchers = append(q.Matchers, key)
				}
			}
			u.questions = append(u.questions, q)
		}
		all = append(all, u)
	}
	return all
}

// valuesOf returns, in order, those that a label has among some missing series, or nil if they are not known.
func valuesOf(name string, missed []missedSource) []string {
	values := map[string]bool{}
	for _, m := range missed {
		selector := m.selector.Alone()
		selector.Missing(m.absentee.Catalog, m.absence, func(l labels.Labels) { values[l.Get(name)] = true })
		if !selector.SelectsRefused(m.absence) {
			continue
		}
		unlisted := m.absence.Unlisted.WholeValuesOf(name)
		if unlisted == nil {
			return nil
		}
		for _, v := range unlisted {
			values[v] = true
		}
	}
	return slices.Sorted(maps.Keys(values))
}
