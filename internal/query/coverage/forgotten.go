package coverage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// Of a series that it has forgotten, a roster knows at most that something like it was missing. Without more, an old step is judged
// on the safe side: whoever may have been missing from a group is, and only known series make a producer complete. Lookups then
// take back what that withholds in excess: first those that say which groups lacked somebody, and then those that may make
// such groups complete. They go from the newest step back, and wherever their bound stops them, the rest stays withheld.

// A run is the steps from first through last.
type run struct{ first, last int64 }

// runIn returns the steps of g in a span, if there are some.
func runIn(g engine.Grid, span batch.Span) (_ run, some bool) {
	first, last := stepsIn(g, span.From, span.To)
	return run{g.At(first), g.At(last)}, first <= last
}

// An uncertainty is some steps at which it takes a lookup to say which groups lacked a producer.
type uncertainty struct {
	run
	questions []rosterview.Question
	withholds bool    // no count has allowed for it, so until they are answered,
	pattern   Pattern // these results are withheld
}

// withholdRecalling judges an operand for a report that can look forgotten series up.
func (o *operand) withholdRecalling(cache *Cache, r *rosterview.Completeness, by policy, g engine.Grid) (withheld []Withheld, blank bool) {
	judge := func(report *rosterview.Completeness) {
		counts, pairings := cache, cache
		if report != r { // Its copies of catalogs are of no use to the next.
			pairings = new(Cache)
		}
		if mostlyCopies(report) {
			counts = pairings
		}
		short, dark := counts.producerCount(o).withhold(report, func() *pairing { return pairings.pairing(report, o.producerLabel) }, by, g)
		rest, someShown := o.outnumber(short, r, by.least, g)
		withheld = rest
		blank = dark && !someShown
	}
	judge(r)
	uncertain := o.aboutPartners(r, g)
	uncertain = append(uncertain, o.aboutMissing(r, stepsInDoubt(withheld, uncertain), g)...)
	slices.SortStableFunc(uncertain, func(a, b uncertainty) int { return cmp.Compare(b.last, a.last) })
	var questions []rosterview.Question
	for _, u := range uncertain {
		questions = append(questions, u.questions...)
	}
	fuller, answered := r.Recall.Answer(r, questions)
	if fuller != r {
		judge(fuller)
	}
	if more := o.aboutGroups(r, withheld, by.least); len(more) > 0 {
		if fullest, n := r.Recall.Answer(r, append(questions[:answered], more...)); n > answered && fullest != r {
			judge(fullest)
		}
	}
	for _, u := range uncertain {
		if answered -= len(u.questions); answered < 0 && u.withholds {
			withheld = append(withheld, Withheld{Pattern: u.pattern, From: u.first, To: u.last})
		}
	}
	if answered < 0 {
		withheld = joinRuns(withheld, g.Step)
	}
	return withheld, blank
}

// mostlyCopies reports whether counting all members anew is less work than exchanging the copies in a count that is kept, and back again.
func mostlyCopies(r *rosterview.Completeness) bool {
	members := 0
	for _, list := range r.Lists {
		members += len(list.Catalogs)
	}
	return 4*len(r.Copies) > members
}

// putBack takes a report's copies of catalogs out again, with the pairing that was made of them. No budget has room for keeping them.
func (t *producerCount) putBack(r *rosterview.Completeness, was *pairing) {
	if t.fleet.used() || t.fleet.effort.overrun() { // Nothing else is kept.
		return
	}
	t.excuse(was)
	t.tidy(r.Plain, t.horizon)
	t.follow(r.Plain)
	maps.DeleteFunc(t.known, func(p part, _ *class) bool { return r.Copies[p.catalog] })
	for c := range r.Copies {
		if f := t.followed[c]; f != nil && !f.shared {
			t.followedBytes -= f.bytes()
		}
		delete(t.followed, c)
	}
}

// missedRun returns the steps of g at which something that an absentee lacks may count against a source's groups, if there are some.
func (s *source) missedRun(a *rosterview.Absentee, m rosterview.Missing, g engine.Grid) (_ run, some bool) {
	if down, some := downFor(a, m); some {
		m.To = down.To
	}
	m, _ = a.Unexcused(m)
	return runIn(g, s.steps(m.Span))
}

// stepsInDoubt returns, as union does, those at which anything is withheld, or may turn out to be.
func stepsInDoubt(withheld []Withheld, uncertain []uncertainty) (steps []batch.Span) {
	for _, w := range withheld {
		steps = append(steps, batch.Span{From: w.From - 1, To: w.To})
	}
	for _, u := range uncertain {
		steps = append(steps, batch.Span{From: u.first - 1, To: u.last})
	}
	return union(steps, batch.Forever)
}

// aboutMissing asks for the forgotten series that are missing at some steps, unless it is plain which group they feed.
func (o *operand) aboutMissing(r *rosterview.Completeness, steps []batch.Span, g engine.Grid) (all []uncertainty) {
	if len(steps) == 0 {
		return nil
	}
	r.EachForgotten(func(list int, a *rosterview.Absentee, m rosterview.Missing) {
		for i := range o.sources {
			s := &o.sources[i]
			missed, counts := s.missedRun(a, m, g)
			if counts && missed.meets(steps) && s.selector.SelectsRefused(m.Of) && !(o.merges && s.feedOneGroup(m.Of)) {
				all = append(all, uncertainty{run: missed, questions: o.aboutAbsence(list, a, m)})
				return
			}
		}
	})
	return all
}

// meets takes spans as union gives them.
func (r run) meets(spans []batch.Span) bool {
	i, _ := slices.BinarySearchFunc(spans, r.first, func(s batch.Span, t int64) int { return cmp.Compare(s.To, t) })
	return i < len(spans) && spans[i].From < r.last
}

// aboutAbsence asks for each source's series. The absence is settled only by the last answer.
func (o *operand) aboutAbsence(list int, a *rosterview.Absentee, m rosterview.Missing) (questions []rosterview.Question) {
	for _, s := range o.sources {
		questions = append(questions, s.selector.AboutOne(list, a, m.Around()))
	}
	questions[len(questions)-1].Settles = m.Of
	return questions
}

// feedOneGroup reports whether the unlisted series of an absence all have the same labels of those that the source picks.
func (s *source) feedOneGroup(a *rosterview.Absence) bool {
	values, more := s.selector.Refused(a)
	return s.by != nil && !slices.ContainsFunc(s.by, func(by labels.Label) bool {
		of, known := values[by.Name]
		return by.Value != "" && (known && len(of) != 1 || !known && more)
	})
}

// aboutGroups asks for the series that feed what is withheld, the newest first.
func (o *operand) aboutGroups(r *rosterview.Completeness, withheld []Withheld, least float64) (questions []rosterview.Question) {
	mayHaveSuccessor := func(list *rosterview.ProducerList) bool { return list.FirstSilent < r.Forgotten }
	makesGood := least < 1 || slices.ContainsFunc(r.Lists, mayHaveSuccessor)
	sources := o.sources
	if o.joins {
		sources = o.selected
	}
	var old []Withheld
	for _, w := range withheld {
		if (makesGood || w.Down) && readBefore(sources, w.From, r.Forgotten) && !o.owns(w.Pattern) {
			old = append(old, w)
		}
	}
	slices.SortFunc(old, func(a, b Withheld) int { return cmp.Or(cmp.Compare(b.To, a.To), byGroup(a, b)) })
	for _, w := range old {
		for i := range sources {
			span := sources[i].around(run{w.From, w.To})
			if span.To = min(span.To, r.Forgotten); span.From < span.To && len(questions) <= rosterview.MostQuestions {
				questions = append(questions, sources[i].about(w.Pattern, span))
			}
		}
	}
	return questions
}

// about returns the question for a source's series in a group.
func (s *source) about(group Pattern, span batch.Span) rosterview.Question {
	q := s.selector.About(span)
	q.Alike = s.by != nil && len(s.by) == len(group)
	for _, l := range group {
		if kept, _ := s.by.value(l.Name); s.plain() && (s.by == nil || kept != "") {
			q.Matchers = append(q.Matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
		}
	}
	return q
}

// around returns the times of the samples that show whether a source's series were there at some steps.
func (s *source) around(steps run) batch.Span {
	if s.pinned {
		steps = run{}
	}
	near := engine.Lookback.Milliseconds()
	return batch.Span{From: steps.first - s.lag - s.window - near, To: steps.last - s.lag + near}
}
