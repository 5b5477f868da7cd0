package query

import (
	"context"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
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

// A markedPlaceholder is one of a marked expression. Its selectors have the query's own lists, and say which see no made-up sample.
type markedPlaceholder struct {
	*plan.Placeholder
	expr parser.Expr // of its part
}

// markedPlaceholders returns those that stand for the variant's, without siblings. It returns none if they do not correspond.
func (a *attempt) markedPlaceholders() (all []markedPlaceholder, _ error) {
	m := a.query.forReadings()
	if known, ok := m.placeholders.Load(a.variant); ok {
		return known.([]markedPlaceholder), nil
	}
	v := a.variant.query.Variant
	own, err := plan.SplitVariant(m.expr, a.cfg.ProducerLabel, plan.Variant{Exact: v.Exact, Ranks: v.Ranks})
	if err != nil {
		return nil, err
	}
	planned := slices.DeleteFunc(slices.Clone(a.variant.Placeholders), func(h *plan.Placeholder) bool { return h.Sibling })
	if !slices.EqualFunc(planned, own.Placeholders, func(h, o *plan.Placeholder) bool { return h.Part.Merge.Kind == o.Part.Merge.Kind }) {
		return nil, nil
	}
	for i, h := range own.Placeholders {
		expr, err := engine.Parse(h.Part.Text)
		if err != nil {
			return nil, err
		}
		h.Name = planned[i].Name
		all = append(all, markedPlaceholder{h, expr})
	}
	m.placeholders.Store(a.variant, all)
	return all, nil
}

// exchanges returns those for the request's reading, by the placeholders' names, or nil if it needs none.
func (a *attempt) exchanges(ctx context.Context) (map[string]*exchange, error) {
	a.layReading()
	if a.overlay == nil {
		return nil, nil
	}
	placeholders, err := a.markedPlaceholders()
	if err != nil {
		return nil, err
	} else if placeholders == nil {
		a.evidence.Inexact = "an estimate of a count cannot do without the missing producers"
		return nil, errCheck
	}
	holding := a.holding(a.overlay.Producers())
	all := map[string]*exchange{}
	for _, h := range placeholders {
		all[h.Name], err = a.sharedExchange(ctx, h, holding, func() (*exchange, error) { return a.newExchange(ctx, h, holding) })
		if err != nil {
			return nil, a.expired(err)
		}
	}
	return all, nil
}

// admitExchange waits for a turn in the exact budget, unless the samples are few and at hand.
func (a *attempt) admitExchange(ctx context.Context, holding sources) (context.Context, error) {
	cost := a.overlay.Cost()
	if cost <= smallExchange && !holding.anyElsewhere() {
		return ctx, nil
	}
	if a.req.Source == certificate.Summary {
		return nil, refusal.New(refusal.Unplanned, "the reading has to wait for the missing producers' raw samples; use source=auto")
	}
	return exact.WithClaim(ctx, a.claim(cost/int64(len(holding)))), a.metered.Meter.Admit(ctx, cost)
}

// holding returns the shards that have some producers.
func (a *attempt) holding(producers iter.Seq[string]) (found sources) {
	has := make([]bool, len(a.shards))
	for id := range producers {
		if i := batch.ShardOf(id, len(a.shards)); !has[i] {
			has[i] = true
			found = append(found, source{Reader: a.shards[i], index: i, position: a.cut.positions[i], elsewhere: elsewhere(a.shards[i])})
		}
	}
	return found
}

func (a *attempt) newExchange(ctx context.Context, h markedPlaceholder, holding sources) (*exchange, error) {
	ctx, err := a.admitExchange(ctx, holding)
	if err != nil {
		return nil, err
	}
	saved, err := a.overlay.Theirs(a.rawAtCut(holding))
	if err != nil {
		return nil, err
	}
	g := h.Grid(a.grid)
	x := &exchange{kind: h.Part.Merge.Kind, shares: make([]map[string]*groupShare, g.Len())}
	if err := x.add(ctx, h, g, saved, func(s *groupShare) *summary.State { return &s.saved }); err != nil {
		return nil, err
	}
	return x, x.add(ctx, h, g, a.overlay.On(saved), func(s *groupShare) *summary.State { return &s.filled })
}

// bytes estimates the memory that it takes.
func (x *exchange) bytes() (n int64) {
	const fixed = 400
	var encoded []byte
	for _, step := range x.shares {
		for key, share := range step {
			encoded = share.filled.AppendTo(share.saved.AppendTo(encoded[:0]))
			n += int64(fixed + len(key) + 8*len(encoded))
		}
	}
	return n + fixed
}

// add evaluates a part on some producers' samples, and adds its results to one side of the exchange.
func (x *exchange) add(ctx context.Context, h markedPlaceholder, g engine.Grid, from storage.Queryable, side func(*groupShare) *summary.State) error {
	if g.Len() == 0 {
		return nil
	}
	value, _, err := engine.Eval(ctx, h.expr, g, engine.Input{Raw: from, MaxSamples: maxExactSamples})
	for _, s := range samplesOf(value) {
		step, key := (s.T-g.Start)/max(g.Step, 1), partial.Key(h.Part.Merge.Group(s.Metric))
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
