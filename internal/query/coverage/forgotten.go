package coverage

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// Of a series that it has forgotten, a roster knows at most that something like it was missing. An old step is judged as it
// was before by having such series looked up, and only those that can change the verdict: first the ones that
// say which groups lacked somebody, and then the ones that may have made those groups complete.

// withholdRecalling takes a strict operand. It reports false if too much would have to be looked up.
func (o *operand) withholdRecalling(cache *Cache, r *roster.Completeness, least float64, g engine.Grid) (withheld []Withheld, blank, ok bool) {
	judge := func(report *roster.Completeness) {
		counts, pairings := cache, cache
		if report != r { // Its copies of catalogs are of no use to the next.
			pairings = new(Cache)
		}
		if mostlyCopies(report) {
			counts = pairings
		}
		withheld, blank = counts.producerCount(o).withhold(report, func() *pairing { return pairings.pairing(report, o.producerLabel) }, least, g)
	}
	questions := append(o.aboutMissing(r, g), o.aboutPartners(r, g)...)
	fuller := r.Recall(questions)
	if fuller == nil {
		return nil, false, false
	}
	judge(fuller)
	if more := o.aboutGroups(r, withheld, least); len(more) > 0 {
		if fuller = r.Recall(append(questions, more...)); fuller != nil && fuller != r {
			judge(fuller)
		}
	}
	return withheld, blank, fuller != nil
}

// mostlyCopies reports whether counting all members anew is less work than exchanging the copies in a count that is kept, and back again.
func mostlyCopies(r *roster.Completeness) bool {
	members := 0
	for _, list := range r.Lists {
		members += len(list.Catalogs)
	}
	return 4*len(r.Copies) > members
}

// putBack takes a report's copies of catalogs out again, with the pairing that was made of them. No budget has room for keeping them.
func (t *producerCount) putBack(r *roster.Completeness, start int64, was *pairing) {
	if t.fleet.used() || t.fleet.effort.overrun() { // Nothing else is kept.
		t.pairing = was
		return
	}
	t.excuse(was)
	t.follow(r.Plain, start)
	maps.DeleteFunc(t.known, func(p part, _ *class) bool { return r.Copies[p.catalog] })
}

// aboutMissing asks for the forgotten series that are missing at a step, unless it is plain which group they feed.
func (o *operand) aboutMissing(r *roster.Completeness, g engine.Grid) (questions []roster.Question) {
	r.EachForgotten(func(list int, a *roster.Absentee, m roster.Missing) bool {
		inDoubt := func(s source) bool {
			steps := s.steps(m.Span)
			if first, last := stepsIn(g, steps.From, steps.To); first > last || !s.selector.SelectsRefused(m.Of) {
				return false
			} else if !o.merges || s.by == nil {
				return true
			}
			values, more := s.selector.Refused(m.Of)
			return slices.ContainsFunc(s.by, func(by labels.Label) bool {
				of, known := values[by.Name]
				return by.Value != "" && (known && len(of) != 1 || !known && more)
			})
		}
		if slices.ContainsFunc(o.sources, inDoubt) {
			for _, s := range o.sources {
				questions = append(questions, s.selector.AboutMissing(list, a, m))
			}
		}
		return len(questions) <= roster.MostQuestions
	})
	return questions
}

// aboutPartners asks for all the series of a join at the old steps that lack anybody. A forgotten partner may have put a missing one in any group.
func (o *operand) aboutPartners(r *roster.Completeness, g engine.Grid) (questions []roster.Question) {
	old := func(s source) bool { return s.around(batch.Span{From: g.Start, To: g.End}).From < r.Forgotten }
	if !o.joins || !slices.ContainsFunc(o.selected, old) {
		return nil
	}
	read := batch.Span{From: batch.Forever, To: batch.Never}
	for i := range o.sources {
		read = hull(read, o.sources[i].around(batch.Span{From: g.Start, To: g.End}))
	}
	var missing []batch.Span
	for _, list := range r.Lists {
		for _, a := range list.Absentees {
			for _, m := range a.Missing {
				if m.From < read.To && m.To > read.From {
					missing = append(missing, m.Span)
				}
			}
		}
	}
	var steps []batch.Span
	for _, span := range union(missing, batch.Forever) {
		for i := range o.sources {
			steps = append(steps, o.sources[i].steps(span))
		}
		if len(steps) > roster.MostQuestions { // Asking for more time than is needed does no harm.
			steps = []batch.Span{always}
			break
		}
	}
	for _, span := range union(steps, batch.Forever) {
		for i := range o.selected {
			if first, last := stepsIn(g, span.From, span.To); first <= last {
				questions = o.selected[i].ask(questions, r, Withheld{From: g.At(first), To: g.At(last)})
			}
		}
	}
	return questions
}

// aboutGroups asks for the series that feed what is withheld.
func (o *operand) aboutGroups(r *roster.Completeness, withheld []Withheld, least float64) (questions []roster.Question) {
	if o.joins || least == 1 { // They are all known already, or can make nothing good.
		return nil
	}
	for _, w := range withheld {
		for i := 0; i < len(o.sources) && !o.owns(w.Pattern); i++ {
			questions = o.sources[i].ask(questions, r, w)
		}
	}
	return questions
}

// ask appends the question for a source's series in a group, unless its steps are too recent for any to be forgotten, or there are too many already.
func (s *source) ask(questions []roster.Question, r *roster.Completeness, w Withheld) []roster.Question {
	span := s.around(batch.Span{From: w.From, To: w.To})
	if span.To = min(span.To, r.Forgotten); span.From >= span.To || len(questions) > roster.MostQuestions {
		return questions
	}
	q := s.selector.About(span)
	q.Alike = s.by != nil && len(s.by) == len(w.Pattern)
	for _, l := range w.Pattern {
		if kept, _ := s.by.value(l.Name); s.plain() && (s.by == nil || kept != "") {
			q.Matchers = append(q.Matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
		}
	}
	return append(questions, q)
}

// around returns the times of the samples that show whether a source's series were there at some steps.
func (s *source) around(steps batch.Span) batch.Span {
	if s.pinned {
		steps = batch.Span{}
	}
	near := engine.Lookback.Milliseconds()
	return batch.Span{From: steps.From - s.lag - s.window - near, To: steps.To - s.lag + near}
}
