package main

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// indexHosts lists, for each of labelNames, the hosts of each value.
func (f *Fleet) indexHosts() {
	for i := range f.labelNames {
		byValue := map[string][]*Host{}
		for _, h := range f.hosts {
			byValue[h.labels[i]] = append(byValue[h.labels[i]], h)
		}
		f.byLabel = append(f.byLabel, byValue)
	}
}

// candidates are the hosts, in order, of the narrowest matcher that lists its values.
func (f *Fleet) candidates(matchers []*labels.Matcher) []*Host {
	fewest := f.hosts
	for _, m := range matchers {
		i := slices.Index(f.labelNames, m.Name)
		var hosts []*Host
		switch {
		case i >= 0 && m.Type == labels.MatchEqual:
			hosts = f.byLabel[i][m.Value]
		case i >= 0 && m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0:
			for _, v := range m.SetMatches() {
				hosts = append(hosts, f.byLabel[i][v]...)
			}
			slices.SortFunc(hosts, func(a, b *Host) int { return cmp.Compare(a.id, b.id) })
			hosts = slices.Compact(hosts)
		default:
			continue
		}
		if len(hosts) < len(fewest) {
			fewest = hosts
		}
	}
	return fewest
}

// selected calls visit for every host and series that can match. Matchers on the labels that
// vary within a family (its `labels` and churn) are left to the caller.
func (f *Fleet) selected(matchers []*labels.Matcher, visit func(fam *family, st *stream, part int, hosts []*Host)) {
	matching := sync.OnceValue(func() []*Host { return f.filter(f.candidates(matchers), matchers) })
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
					hosts = slices.DeleteFunc(slices.Clone(matching()), func(h *Host) bool { return !fam.on[h.id] })
				}
				visit(fam, &fam.streams[i], part, hosts)
			}
		}
	}
}

func spanMatches(sp *span, slots []slot, matchers []*labels.Matcher) bool {
	for _, m := range matchers {
		for _, s := range slots {
			if s.from >= 0 && s.name == m.Name && !m.Matches(s.value(sp)) {
				return false
			}
		}
	}
	return true
}

// scope is what a query reads, whatever has arrived so far.
type scope struct {
	hosts           []*Host
	from, to        Millis
	samples, series int // roughly
}

func (f *Fleet) scope(q Query) (s scope, err error) {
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
		var last *family
		f.selected(matchers, func(fam *family, st *stream, part int, hosts []*Host) {
			s.series += len(hosts)
			s.samples += len(hosts) * int((s.to-s.from)/f.interval)
			if fam == last {
				return // All series of a family have the same labels that vary by host.
			}
			last = fam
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
