package oracle

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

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
// Only a retirement's marker may go, and only for an earlier value that has come since.
func (o *Oracle) Erased(id string, span batch.Span, position uint64, stored []promql.Series) error {
	for _, in := range o.producer(id).series {
		for _, x := range slices.Clone(in.shown) {
			isLeft := func(s promql.Series) bool {
				return labels.Equal(s.Metric, in.labels) && slices.ContainsFunc(s.Floats, func(p promql.FPoint) bool { return p.T == x.t })
			}
			if !x.retires || x.t <= span.From || x.t > span.To || slices.ContainsFunc(stored, isLeft) {
				continue
			}
			refutes := func(y sample) bool { return y.position >= x.position && !y.marker() && y.t < x.t }
			if !slices.ContainsFunc(in.kept, refutes) {
				return fmt.Errorf("%s has lost its stale marker of %d without cause", in.labels, x.t)
			}
			in.shown = slices.DeleteFunc(in.shown, func(y sample) bool { return y.t == x.t })
			in.withdrawn = append(in.withdrawn, withdrawal{x, position})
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

// HasWithdrawn reports whether a marker has left a shard after a position. No cut from before that can be repeated.
func (o *Oracle) HasWithdrawn(shard int, after uint64) bool {
	for _, p := range o.producers {
		for _, s := range p.series {
			if p.shard == shard && slices.ContainsFunc(s.withdrawn, func(w withdrawal) bool { return w.at > after }) {
				return true
			}
		}
	}
	return false
}
