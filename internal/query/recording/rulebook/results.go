package rulebook

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/coverage"
	"vouch/internal/query/recording/tile"
)

// labelled returns a result's labels with the rule's name and labels.
func (r *Rule) labelled(l labels.Labels) labels.Labels {
	b := labels.NewBuilder(l).Set(model.MetricNameLabel, r.Name)
	r.Labels.Range(func(l labels.Label) { b.Set(l.Name, l.Value) })
	return b.Labels()
}

// Relabel makes the rule's series of its query's results. It fails if two become the same at one step.
// Whatever its expression, a team's rule makes no series of another's.
func (r *Rule) Relabel(results promql.Matrix) (promql.Matrix, error) {
	places := make(map[labels.Labels]int, len(results))
	all := results[:0]
	for _, s := range results {
		s.Metric = r.labelled(s.Metric)
		if !r.Team().Owns(s.Metric) {
			continue
		}
		place, seen := places[s.Metric]
		if !seen {
			places[s.Metric] = len(all)
			all = append(all, s)
		} else if !interleave(&all[place], s) {
			return nil, fmt.Errorf("two results become the same series, %s; keep a label that tells them apart", s.Metric)
		}
	}
	return all, nil
}

// interleave adds to a series the points of another, where it has none. It reports whether that was all of them.
func interleave(into *promql.Series, other promql.Series) (all bool) {
	has := map[int64]bool{}
	for _, p := range into.Floats {
		has[p.T] = true
	}
	for _, p := range into.Histograms {
		has[p.T] = true
	}
	floats := slices.DeleteFunc(slices.Clone(other.Floats), func(p promql.FPoint) bool { return has[p.T] })
	histograms := slices.DeleteFunc(slices.Clone(other.Histograms), func(p promql.HPoint) bool { return has[p.T] })
	into.Floats, into.Histograms = slices.Concat(into.Floats, floats), slices.Concat(into.Histograms, histograms)
	slices.SortFunc(into.Floats, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
	slices.SortFunc(into.Histograms, func(a, b promql.HPoint) int { return cmp.Compare(a.T, b.T) })
	return len(floats)+len(histograms) == len(other.Floats)+len(other.Histograms)
}

// Complement returns some series with the points of others added, wherever they have none.
func Complement(series, others promql.Matrix) promql.Matrix {
	places := make(map[labels.Labels]int, len(series))
	for i, s := range series {
		places[s.Metric] = i
	}
	for _, s := range others {
		if place, seen := places[s.Metric]; seen {
			interleave(&series[place], s)
		} else {
			series = append(series, s)
		}
	}
	return series
}

// Failure returns the notes for a step at which the rule fails.
func (r *Rule) Failure(err error, step int64) []tile.Noted {
	return []tile.Noted{
		{Note: tile.Note{Kind: tile.Failed, Text: err.Error(), Labels: r.labelled(labels.EmptyLabels()), Hash: r.Version}, From: step, To: step},
		{Note: tile.Note{Kind: tile.Unknown}, From: step, To: step},
	}
}

// RelabelNotes gives the rule's labels to what is unknown of its query's results.
func (r *Rule) RelabelNotes(notes []tile.Noted) []tile.Noted {
	for i := range notes {
		if n := &notes[i]; n.Kind == tile.Unknown {
			n.Labels = labels.New(r.Pattern(PatternOf(n.Labels))...)
		}
	}
	return notes
}

// Pattern returns what is known of the rule's series, given what is of its query's results.
func (r *Rule) Pattern(of coverage.Pattern) coverage.Pattern {
	p := slices.DeleteFunc(slices.Clone(of), func(l labels.Label) bool { return l.Name == model.MetricNameLabel || r.Labels.Has(l.Name) })
	p = append(p, PatternOf(r.Labels)...)
	slices.SortFunc(p, func(a, b labels.Label) int { return cmp.Compare(a.Name, b.Name) })
	return p
}

// AppendPatterns appends what is withheld of the rule's series, given what is of its query's results.
func (r *Rule) AppendPatterns(dst, withheld []coverage.Withheld) []coverage.Withheld {
	for _, w := range withheld {
		w.Pattern = r.Pattern(w.Pattern)
		w.Bare = false
		dst = append(dst, w)
	}
	return dst
}

// PatternOf returns the pattern of the series that have some labels.
func PatternOf(l labels.Labels) (p coverage.Pattern) {
	l.Range(func(l labels.Label) { p = append(p, l) })
	return p
}

// FailsIn reports whether a note is of the failure of the rule itself.
func (r *Rule) FailsIn(n tile.Note) bool { return n.Kind == tile.Failed && n.Hash == r.Version }
