package slabs

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
)

// collectorReach is the most history that a collector is asked to hold.
const collectorReach = 3600_000

// A step from samples costs a server by the series that it reads, and one from partials by their rows, which it also has to
// replicate. See journal/decisions/summaries/partials-that-pay.md.
const (
	// seriesPerRow is how many series a row must spare the server.
	seriesPerRow = 2
	// freeRows take a few hundred bytes. They cost too little to measure, and spare the server a host's samples in memory.
	freeRows = 48
)

// ViewsFor returns what the collector of some series should evaluate. That is nothing unless it saves the servers work.
func (s *Summaries) ViewsFor(series []labels.Labels) (version uint64, sent []*plan.View) {
	s.mu.RLock()
	p := s.views.plan
	left := s.views.budget.CollectorSeries
	s.mu.RUnlock()
	if p == nil {
		return 0, nil
	}
	matches := p.Index().Match(series)
	var offered, kept []plan.Match
	s.mu.RLock()
	for _, m := range matches {
		switch v := s.views.byID[m.View.ID]; {
		case v == nil || v.closed:
		case len(m.Series) <= left && m.View.Def.Reach <= collectorReach:
			offered = append(offered, m)
			left -= len(m.Series)
		default:
			kept = append(kept, m)
		}
	}
	s.mu.RUnlock()
	if !partialsPay(series, offered, kept) {
		return p.Version, nil
	}
	for _, m := range offered {
		sent = append(sent, m.View)
	}
	return p.Version, sent
}

// partialsPay judges the offered views together, since a server reads a series once for all. So it is not spared those of the views that it keeps.
func partialsPay(series []labels.Labels, offered, kept []plan.Match) bool {
	spared := make([]bool, len(series))
	for n, m := range slices.Concat(offered, kept) {
		for _, i := range m.Series {
			spared[i] = n < len(offered)
		}
	}
	rowsLeft := freeRows + len(slices.DeleteFunc(spared, func(so bool) bool { return !so }))/seriesPerRow
	groups := map[uint64]bool{}
	for _, m := range offered {
		if rowsLeft -= countRows(series, m, groups); rowsLeft < 0 {
			return false
		}
	}
	return true
}

// countRows guesses those of a view's partial. groups is scratch.
func countRows(series []labels.Labels, m plan.Match, groups map[uint64]bool) int {
	def := m.View.Def
	if m.View.Filter.Op != 0 { // Few series are past a threshold.
		return 0
	}
	clear(groups)
	scratch := make([]byte, 0, 256)
	for _, i := range m.Series {
		var group uint64
		if def.Merge.Kind == summary.Value || def.Merge.Without {
			group = def.Merge.Group(def.Project(series[i])).Hash()
		} else {
			group, _ = series[i].HashForLabels(scratch, def.Merge.Grouping...)
		}
		groups[group] = true
	}
	return len(groups)
}
