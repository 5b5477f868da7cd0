package spread

import (
	"context"
	"slices"

	"vouch/internal/sched/exact"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// A Union is raw stores that have no series in common, such as those of the shards.
type Union []Member

// A Member that is elsewhere selects in the background, and has its own server's budget to wait for.
type Member struct {
	storage.Queryable
	Elsewhere bool
}

func (u Union) Querier(mint, maxt int64) (storage.Querier, error) {
	return u.QuerierWith(nil, mint, maxt)
}

// QuerierWith lists labels on the cores that a budget, which may be nil, can spare.
func (u Union) QuerierWith(helper *exact.Budget, mint, maxt int64) (storage.Querier, error) {
	var queriers []storage.Querier
	for _, q := range u {
		querier, err := q.Querier(mint, maxt)
		if err != nil {
			for _, opened := range queriers {
				opened.Close()
			}
			return nil, err
		}
		queriers = append(queriers, querier)
	}
	return unionQuerier{storage.NewMergeQuerier(queriers, nil, storage.ChainedSeriesMerge), u, queriers, helper}, nil
}

// unionQuerier saves the sorting that Prometheus's merge would do for series that cannot clash,
// and does not wait for one server before it asks the next.
type unionQuerier struct {
	storage.Querier
	members Union
	each    []storage.Querier
	helper  *exact.Budget
}

func (q unionQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if sorted {
		return q.Querier.Select(ctx, sorted, hints, matchers...)
	}
	set := &chain{}
	for _, querier := range q.each {
		set.rest = append(set.rest, querier.Select(ctx, false, hints, slices.Clone(matchers)...))
	}
	return set
}

func (q unionQuerier) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return q.list(ctx, hints, func(ctx context.Context, one storage.Querier) ([]string, annotations.Annotations, error) {
		return one.LabelNames(ctx, hints, slices.Clone(matchers)...)
	})
}

func (q unionQuerier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return q.list(ctx, hints, func(ctx context.Context, one storage.Querier) ([]string, annotations.Annotations, error) {
		return one.LabelValues(ctx, name, hints, slices.Clone(matchers)...)
	})
}

func (q unionQuerier) list(ctx context.Context, hints *storage.LabelHints, ask func(context.Context, storage.Querier) ([]string, annotations.Annotations, error)) ([]string, annotations.Annotations, error) {
	lists := make([][]string, len(q.each))
	job := func(ctx context.Context, i int) (err error) {
		lists[i], _, err = ask(ctx, q.each[i])
		return err
	}
	if err := Do(ctx, len(lists), func(i int) bool { return q.members[i].Elsewhere }, q.helper, job); err != nil {
		return nil, nil, err
	}
	all := slices.Concat(lists...)
	slices.Sort(all)
	all = slices.Compact(all)
	if hints != nil && hints.Limit > 0 {
		all = all[:min(len(all), hints.Limit)]
	}
	return all, nil, nil
}

// Chain gives one series set after another.
func Chain(sets []storage.SeriesSet) storage.SeriesSet { return &chain{rest: sets} }

type chain struct {
	rest     []storage.SeriesSet
	err      error
	warnings annotations.Annotations
}

func (c *chain) Next() bool {
	for ; len(c.rest) > 0 && c.err == nil; c.rest = c.rest[1:] {
		if c.rest[0].Next() {
			return true
		}
		c.err = c.rest[0].Err()
		c.warnings.Merge(c.rest[0].Warnings())
	}
	return false
}

func (c *chain) At() storage.Series                { return c.rest[0].At() }
func (c *chain) Err() error                        { return c.err }
func (c *chain) Warnings() annotations.Annotations { return c.warnings }
