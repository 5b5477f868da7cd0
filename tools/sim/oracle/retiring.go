package oracle

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/wire/batch"
)

// A withdrawal is a retirement's stale marker that a backlog has refuted at a position.
type withdrawal struct {
	sample
	at uint64
}

// retires reports whether a marker ends a value that would come back, once its sender has been silent for long enough.
// That value may be a stray one which somebody has pushed since.
func (o *Oracle) retires(in *series, before, marker sample, log []moment) bool {
	last, heard := before, log[before.position].clock
	for _, x := range in.kept {
		if x.t == before.t && x.sameSender(before) {
			heard = min(heard, log[x.position].clock)
		} else if before.pushed && !x.pushed && x.t < marker.t {
			last = x
		}
	}
	heard = min(heard, log[last.position].clock)
	return heard+o.limits.Retire < marker.t && marker.t <= log[marker.position].clock && marker.t <= before.t+lookback
}

// Erased takes a span in which a record has deleted samples of a producer, and all that is left there.
// Only a retirement's marker may go, and only for a value that has come since, and shows that the series went on.
func (o *Oracle) Erased(id string, span batch.Span, position uint64, stored []promql.Series) error {
	for _, in := range o.producer(id).series {
		for _, x := range slices.Clone(in.shown) {
			isLeft := func(s promql.Series) bool {
				return labels.Equal(s.Metric, in.labels) && slices.ContainsFunc(s.Floats, func(p promql.FPoint) bool { return p.T == x.t })
			}
			if !x.retires || x.t <= span.From || x.t > span.To || slices.ContainsFunc(stored, isLeft) {
				continue
			}
			_, longest := in.steps(x)
			refutes := func(y sample) bool { return y.position >= x.position && in.refutes(y, x, longest) }
			if !slices.ContainsFunc(in.kept, refutes) {
				return fmt.Errorf("%s has lost its stale marker of %d without cause", in.labels, x.t)
			}
			in.shown = slices.DeleteFunc(in.shown, func(y sample) bool { return y.t == x.t })
			in.withdrawn = append(in.withdrawn, withdrawal{x, position})
		}
	}
	return nil
}

// steps returns the least and the most that a series may be thought to take from one value to the next, with half of that for slack.
// The silence around a marker is no step.
func (s *series) steps(marker sample) (shortest, longest int64) {
	shortest, longest = firstRhythm, firstRhythm
	for i := 1; i < len(s.kept); i++ {
		from, to := s.kept[i-1].t, s.kept[i].t
		if gap := to - from; gap > 0 && (marker.t < from || to < marker.t) {
			shortest, longest = min(shortest, gap), max(longest, gap)
		}
	}
	return shortest * 3 / 2, longest * 3 / 2
}

// refutes reports whether a marker lies within one step after a value, or between that and the value one step before.
func (s *series) refutes(y, marker sample, step int64) bool {
	if y.marker() {
		return false
	} else if y.t < marker.t {
		return marker.t <= y.t+step
	}
	i, _ := search(s.shown, marker.t)
	return i > 0 && !s.shown[i-1].marker() && y.t <= s.shown[i-1].t+step
}

// checkWithdrawn follows the storing of a sample. No retirement's marker that it refutes may be left.
func (s *series) checkWithdrawn(t int64) error {
	for _, x := range s.shown {
		if !x.retires {
			continue
		}
		shortest, _ := s.steps(x)
		refutes := func(y sample) bool { return y.t == t && y.position > x.position && s.refutes(y, x, shortest) }
		if slices.ContainsFunc(s.kept, refutes) {
			return fmt.Errorf("%s keeps its stale marker of %d, which its value of %d refutes", s.labels, x.t, t)
		}
	}
	return nil
}

// shownAt returns the samples that queries read at a position.
func (s *series) shownAt(position uint64) []sample {
	shown := slices.DeleteFunc(slices.Clone(s.shown), func(x sample) bool { return x.position > position })
	for _, w := range s.withdrawn {
		if i, had := search(shown, w.t); !had && w.position <= position && position < w.at {
			shown = slices.Insert(shown, i, w.sample)
		}
	}
	return shown
}

// HasWithdrawn reports whether a marker that a query may read up to a time has left its shard after a cut. That cannot be repeated.
func (o *Oracle) HasWithdrawn(query string, end int64, cut []uint64) bool {
	expr, err := language.ParseExpr(query)
	if err != nil {
		return false
	}
	selectors := parser.ExtractSelectors(expr)
	for _, p := range o.producers {
		wasRead := func(w withdrawal) bool { return w.at > cut[p.shard] && w.t <= end }
		for _, s := range p.series {
			if slices.ContainsFunc(s.withdrawn, wasRead) && selected(selectors, s.labels) {
				return true
			}
		}
	}
	return false
}
