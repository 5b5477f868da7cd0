package main

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// These are the plain versions, which look at every host's ledger and labels anew for each question.

func (f *Fleet) plainOperands(expr string, t Millis) (all [][]*Host) {
	if root, err := promParser.ParseExpr(expr); err == nil && !aboutPresence(expr) {
		for _, matchers := range parser.ExtractSelectors(root) {
			s, _ := f.plainScope(Query{Start: f.epoch, End: t, Step: f.interval}.with(&parser.VectorSelector{LabelMatchers: matchers}))
			all = append(all, s.hosts)
		}
	}
	return all
}

// plainCauseOf is the most innocent cause that any operand gives.
func (f *Fleet) plainCauseOf(r refusal, operands [][]*Host, outages [][2]Millis) cause {
	why := nobodyMissing
	for _, catchingUp := range []bool{false, true} {
		// Hosts that catch up are dear to find, and give no cause more innocent than a backlog.
		if catchingUp && (!r.catchingUp || why <= inBacklog) {
			break
		}
		for _, hosts := range operands {
			if why > heldBack {
				why = min(why, f.plainCauseAmong(r, hosts, outages, catchingUp))
			}
		}
	}
	return why
}

// plainCauseAmong asks whether enough of one operand's hosts were behind. To refuse is to withhold every group at every
// step, and if each group is under min_coverage from its first step, so are all their hosts together.
func (f *Fleet) plainCauseAmong(r refusal, hosts []*Host, outages [][2]Millis, countCatchingUp bool) cause {
	sent, done := Millis(r.sent.UnixMilli()), Millis(r.done.UnixMilli())
	var behind [nobodyMissing]int
	all := 0
	for _, h := range hosts {
		acked := h.ackedBy(r.sent)
		unheard := acked <= h.first && h.sentBy(r.done) == h.first
		if unheard || f.timeOf(h, h.first) > r.End || acked > h.last {
			continue // It has not come yet, or has gone.
		}
		firstStep := min(max(r.Start, f.timeOf(h, h.first))+r.Step, r.End)
		all++
		due := f.dueBy(h, min(done, firstStep+f.interval))
		catchesUp := false
		if countCatchingUp {
			from, may := f.plainCatchesUpFrom(h, r.sent, r.done)
			catchesUp = may && from < due
		}
		if acked >= due && !catchesUp {
			continue
		}
		until, oldest := h.excusedUntil(done, outages), f.timeOf(h, acked)
		awaitsFlush := h.feeds != nil && oldest > max(until, sent-h.feeds[0].Flush) // It has caught up otherwise.
		switch {
		case acked < due && acked == int(h.end.Load()):
			behind[heldBack]++
		case acked < due && !awaitsFlush:
			behind[causeAfter(until, sent)]++
		case catchesUp:
			behind[max(inBacklog, causeAfter(until, sent-Millis(longestCatchUp.Milliseconds())))]++
		}
	}
	missing, least := 0, r.param("min_coverage", 0.9)
	for why := heldBack; why < nobodyMissing && least > 0; why++ {
		if missing += behind[why]; missing > 0 && !covered(all-missing, missing, least) {
			return why
		}
	}
	return nobodyMissing
}

// plainCatchesUpFrom returns the first scrape of a backlog for which an answer may still name a host.
func (f *Fleet) plainCatchesUpFrom(h *Host, sent, done time.Time) (scrape int, may bool) {
	for _, push := range h.history { // It is a backlog too, if it came late enough.
		if sent.Sub(push.acked) < longestCatchUp && f.timeOf(h, push.from).Time().Add(overdue).Before(push.acked) {
			return push.from, true
		}
	}
	for n := h.ackedBy(sent.Add(-longestCatchUp)); n < h.sentBy(done); n++ {
		if absentAt := f.timeOf(h, n).Time().Add(overdue); absentAt.Before(done) && h.ackedBy(absentAt) <= n {
			return n, true
		}
	}
	return 0, false
}

// plainSelected calls visit for every host and series that can match. Matchers on the labels that
// vary within a family (its `labels` and churn) are left to the caller.
func (f *Fleet) plainSelected(matchers []*labels.Matcher, visit func(fam *family, st *stream, part int, hosts []*Host)) {
	matching := f.filter(f.hosts, matchers)
	for _, fam := range f.families {
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
			return m.Name == "__name__" && m.Type == labels.MatchEqual && !strings.HasPrefix(m.Value, fam.Name)
		}) {
			continue
		}
		var hosts []*Host
		for i := range fam.streams {
			for part, slots := range fam.streams[i].series {
				if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
					i := slices.IndexFunc(slots, func(s slot) bool { return s.name == m.Name })
					return i < 0 && !m.Matches("") || i >= 0 && slots[i].from < 0 && !m.Matches(slots[i].fixed)
				}) {
					continue
				}
				if hosts == nil {
					hosts = slices.DeleteFunc(slices.Clone(matching), func(h *Host) bool { return !fam.on[h.id] })
				}
				visit(fam, &fam.streams[i], part, hosts)
			}
		}
	}
}

func (f *Fleet) plainScope(q Query) (s scope, err error) {
	expr, err := promParser.ParseExpr(q.Expr)
	if err == nil {
		expr, err = promql.PreprocessExpr(expr, q.Start.Time(), q.End.Time(), q.Step.Duration())
	}
	if err != nil {
		return s, err
	}
	from, to := promql.FindMinMaxTime(&parser.EvalStmt{Expr: expr, Start: q.Start.Time(), End: q.End.Time(),
		Interval: q.Step.Duration(), LookbackDelta: lookback})
	s.from, s.to = max(f.epoch, Millis(from)), Millis(to)
	seen := make([]bool, len(f.hosts))
	for _, matchers := range parser.ExtractSelectors(expr) {
		f.plainSelected(matchers, func(fam *family, st *stream, part int, hosts []*Host) {
			s.series += len(hosts)
			s.samples += len(hosts) * int((s.to-s.from)/f.interval)
			for _, h := range hosts {
				if seen[h.id] || h.stillborn() {
					continue
				}
				spans := f.spans(h, fam, f.dueBy(h, s.from-1), f.dueBy(h, s.to))
				if slices.ContainsFunc(spans, func(sp span) bool { return spanMatches(&sp, st.series[part], matchers) }) {
					s.hosts, seen[h.id] = append(s.hosts, h), true
				}
			}
		})
	}
	return s, nil
}

func (c *Certificate) plainWithholds(l labels.Labels, t Millis) bool {
	return slices.ContainsFunc(c.Withheld, func(w Withheld) bool {
		return hasAll(l, w.Labels) && fromSeconds(w.From) <= t && t <= fromSeconds(w.To)
	})
}
