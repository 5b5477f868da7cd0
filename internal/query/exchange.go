package query

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
)

// To confirm an alert, a fleet's raw samples need not be read. Summaries are merged from what each producer gives alone. So
// the share of the few that have gaps is taken out again, and what they would have given without the gaps is put in.

var errNoExchange = errors.New("the summaries cannot do without the missing producers")

// An exchange is that for one placeholder.
type exchange struct {
	kind   summary.Kind
	shares []map[string]*groupShare // by step, and by the group's key
	// rough says that the outcome may differ from that of the raw samples. A sketch has its error, and a minimum that
	// was a missing producer's does not tell that of the others. They are then left out of it.
	rough bool
}

// A groupShare is what the producers with gaps give to one group at one step.
type groupShare struct{ saved, filled summary.State }

// summarizeFilled is evaluateFilled from the summaries that have just answered the query.
func (a *attempt) summarizeFilled(ctx context.Context, expr parser.Expr, f *filling) (_ promql.Vector, rough bool, _ error) {
	expr, filled := f.apply(expr, f.theirs)
	// This split has the same placeholders, but for siblings. Its selectors have the query's own lists, and say which see no made-up sample.
	v := a.variant.query.Variant
	own, err := plan.SplitVariant(expr, a.cfg.ProducerLabel, plan.Variant{Exact: v.Exact, Ranks: v.Ranks})
	if err != nil {
		return nil, false, err
	}
	placeholders := slices.DeleteFunc(slices.Clone(a.variant.Placeholders), func(h *plan.Placeholder) bool { return h.Sibling })
	if !slices.EqualFunc(placeholders, own.Placeholders, func(h, o *plan.Placeholder) bool { return h.Part.Merge.Kind == o.Part.Merge.Kind }) {
		return nil, false, errNoExchange
	}
	all := map[string]*exchange{}
	for i, h := range own.Placeholders {
		if all[placeholders[i].Name], err = newExchange(ctx, h.Part, h.Grid(a.grid), f.theirs, filled); err != nil {
			return nil, false, err
		}
	}
	r, err := a.evaluate(ctx, false, all)
	for _, x := range all {
		rough = rough || x.rough
	}
	return samplesOf(r.value), rough || r.bounds != nil, err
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

// apply changes the groups' states at a step. x may be nil.
func (x *exchange) apply(step int, stateOf func(key string) *summary.State) error {
	if x == nil {
		return nil
	}
	for key, share := range x.shares[step] {
		s := stateOf(key)
		s.Include(&share.filled) // This comes first, since it may give an extreme that the other does not take away.
		if x.kind != summary.Value && (share.saved.Empty() || s.Retract(share.saved.AppendTo(nil))) {
			continue
		}
		extreme := x.kind == summary.Min || x.kind == summary.Max
		if x.kind != summary.Value && !extreme { // A series is one producer's alone, and a threshold may have kept it out.
			return errNoExchange
		}
		x.rough = x.rough || extreme
		s.Reset(x.kind)
		s.Include(&share.filled)
	}
	return nil
}
