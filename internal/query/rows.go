package query

import (
	"errors"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/storage/shard"
	"vouch/internal/summary"
)

// rows is the read responses of a placeholder and its siblings, and what it takes to merge them.
type rows struct {
	placeholder int
	grid        engine.Grid
	responses   []shard.ReadResponse

	merger, thinner partial.Merger
	thinned         partial.Rows

	// Where groups were kept apart: what became of each, and the labels of those that they became.
	picks map[uint64]pick
	names map[uint64]labels.Labels
}

type pick struct {
	group  uint64
	listed bool
}

var errUnnamed = errors.New("a group has no labels")

// mergeCell adds one shard's rows for a step to the merger.
func (a *attempt) mergeCell(r *rows, cell partial.Rows) error {
	h := a.variant.Placeholders[r.placeholder]
	if h.Part.Merge.Kind == summary.Ranks { // The shard may have done this already, or not yet.
		r.thinner.Reset(summary.Ranks)
		if err := r.thinner.Add(cell); err != nil {
			return err
		}
		r.thinner.Thin()
		r.thinned = r.thinner.AppendTo(r.thinned[:0])
		cell = r.thinned
	}
	if h.Apart == nil {
		return r.merger.Add(cell)
	}
	if r.picks == nil {
		r.picks, r.names = map[uint64]pick{}, map[uint64]labels.Labels{}
	}
	var unnamed error
	err := r.merger.AddAs(cell, func(group uint64) (uint64, bool) {
		p, ok := r.picks[group]
		if !ok {
			l, named := r.labels(group)
			if !named {
				unnamed = errUnnamed
			}
			merged := h.Regroup.Group(l)
			p = pick{partial.GroupKey(merged), a.query.lists.picks(l, h.Apart)}
			r.picks[group], r.names[p.group] = p, merged
		}
		return p.group, p.listed
	})
	return errors.Join(err, unnamed)
}

// mergedLabels returns the labels of one of the merger's groups.
func (r *rows) mergedLabels(group uint64) (labels.Labels, bool) {
	if r.names != nil {
		return r.names[group], true
	}
	return r.labels(group)
}

func (r *rows) labels(group uint64) (l labels.Labels, ok bool) {
	for i := 0; i < len(r.responses) && !ok; i++ {
		l, ok = r.responses[i].Labels(group)
	}
	return l, ok
}
