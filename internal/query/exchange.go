package query

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/storage"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/sched/exact"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// For a reading, a fleet's raw samples need not be read. Summaries are merged from what each producer gives alone. So
// the share of those that lack samples is taken out again, and their share in the reading is put in.

// smallExchange is how many samples of this server's own shards may be read for that without a turn in the exact budget.
const smallExchange = 50_000

// An exchange is that for one placeholder.
type exchange struct {
	kind   summary.Kind
	shares []map[string]*groupShare // by step, and by the group's key
}

// A groupShare is what the producers with gaps give to one group at one step.
type groupShare struct{ saved, filled summary.State }

// exchanges returns those for the request's reading, by the placeholders' names, or nil if it needs none.
func (a *attempt) exchanges(ctx context.Context) (map[string]*exchange, error) {
	expr, err := a.layReading()
	if err != nil || a.overlay == nil {
		return nil, err
	}
	// This split has the same placeholders, but for siblings. Its selectors have the query's own lists, and say which see no made-up sample.
	v := a.variant.query.Variant
	own, err := plan.SplitVariant(expr, a.cfg.ProducerLabel, plan.Variant{Exact: v.Exact, Ranks: v.Ranks})
	if err != nil {
		return nil, err
	}
	placeholders := slices.DeleteFunc(slices.Clone(a.variant.Placeholders), func(h *plan.Placeholder) bool { return h.Sibling })
	if !slices.EqualFunc(placeholders, own.Placeholders, func(h, o *plan.Placeholder) bool { return h.Part.Merge.Kind == o.Part.Merge.Kind }) {
		a.evidence.Inexact = "an estimate of a count cannot do without the missing producers"
		return nil, errCheck
	}
	holding, cost := a.holding(a.overlay.Producers()), a.overlay.Cost()
	if cost > smallExchange || holding.anyElsewhere() {
		if a.req.Source == certificate.Summary {
			return nil, refusal.New(refusal.Unplanned, "the reading has to wait for the missing producers' raw samples; use source=auto")
		}
		if err := a.metered.Meter.Admit(ctx, cost); err != nil {
			return nil, err
		}
		ctx = exact.WithClaim(ctx, a.claim(cost/int64(len(holding))))
	}
	saved := a.overlay.Theirs(a.rawAtCut(holding))
	all := map[string]*exchange{}
	for i, h := range own.Placeholders {
		if all[placeholders[i].Name], err = newExchange(ctx, h.Part, h.Grid(a.grid), saved, a.overlay.On(saved)); err != nil {
			return nil, a.expired(err)
		}
	}
	return all, nil
}

// holding returns the shards that have some producers.
func (a *attempt) holding(producers []string) (found sources) {
	has := make([]bool, len(a.shards))
	for _, id := range producers {
		if i := batch.ShardOf(id, len(a.shards)); !has[i] {
			has[i] = true
			found = append(found, source{Reader: a.shards[i], position: a.cut.positions[i], elsewhere: elsewhere(a.shards[i])})
		}
	}
	return found
}

func newExchange(ctx context.Context, part *plan.Part, g engine.Grid, saved, filled storage.Queryable) (*exchange, error) {
	x := &exchange{kind: part.Merge.Kind, shares: make([]map[string]*groupShare, g.Len())}
	err := x.add(ctx, part, g, saved, func(s *groupShare) *summary.State { return &s.saved })
	if err == nil {
		err = x.add(ctx, part, g, filled, func(s *groupShare) *summary.State { return &s.filled })
	}
	return x, err
}

// add evaluates a part on some producers' samples, and adds its results to one side of the exchange.
func (x *exchange) add(ctx context.Context, part *plan.Part, g engine.Grid, from storage.Queryable, side func(*groupShare) *summary.State) error {
	expr, err := engine.Parse(part.Text)
	if err != nil || g.Len() == 0 {
		return err
	}
	value, _, err := engine.Eval(ctx, expr, g, engine.Input{Raw: from, MaxSamples: maxExactSamples})
	for _, s := range samplesOf(value) {
		step, key := (s.T-g.Start)/max(g.Step, 1), partial.Key(part.Merge.Group(s.Metric))
		if x.shares[step] == nil {
			x.shares[step] = map[string]*groupShare{}
		}
		share := x.shares[step][key]
		if share == nil {
			share = new(groupShare)
			share.saved.Reset(x.kind)
			share.filled.Reset(x.kind)
			x.shares[step][key] = share
		}
		if s.H == nil {
			side(share).Add(s.F)
		} else {
			side(share).AddHistogram(s.H)
		}
	}
	return err
}

// groups yields the keys of the groups that it changes. x may be nil.
func (x *exchange) groups(yield func(string) bool) {
	for i := 0; x != nil && i < len(x.shares); i++ {
		for key := range x.shares[i] {
			if !yield(key) {
				return
			}
		}
	}
}

// apply changes the groups' states at a step. x may be nil. It reports false if a share cannot be taken out:
// a minimum that was a missing producer's does not tell that of the others.
func (x *exchange) apply(step int, stateOf func(key string) *summary.State) bool {
	if x == nil {
		return true
	}
	for key, share := range x.shares[step] {
		s := stateOf(key)
		if x.kind == summary.Value { // A series is one producer's alone, and a threshold may have kept it out.
			s.Reset(x.kind)
			s.Include(&share.filled)
			continue
		}
		s.Include(&share.filled) // This comes first, since it may give an extreme that the other does not take away.
		if !share.saved.Empty() && !s.Retract(share.saved.AppendTo(nil)) {
			return false
		}
	}
	return true
}
