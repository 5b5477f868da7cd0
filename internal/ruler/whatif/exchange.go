package whatif

import (
	"context"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/certificate"
	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/finish"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/query"
	"vouch/internal/query/fill"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif/overlay"
	"vouch/internal/ruler/whatif/still"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// For a reading, a fleet's raw samples need not be read. Summaries are merged from what each producer gives alone. So
// the share of those that lack samples is taken out again, and their share in the reading is put in.

const (
	// smallExchange is how many samples of this server's own shards may be read for that without a slot in the exact budget.
	smallExchange = 50_000
	// tinyExchange is how many a rule may. Thousands of rules can need some at the same step.
	tinyExchange = 5_000
)

var errNeedsRaw = refusal.New(refusal.Unplanned, "the reading has to wait for the missing producers' raw samples; use source=auto")

// An exchange is that for one placeholder.
type exchange struct {
	kind   summary.Kind
	shares []map[string]*groupShare // by step, and by the group's key
	more   *exchange                // of other producers; it may be nil, or shared with other queries
	// staysOut, if not nil, reports whether a group is no result if its extreme is no further out than some value.
	staysOut func(extreme float64) bool
}

// A groupShare is what the producers with gaps give to one group at one step.
type groupShare struct{ saved, filled summary.State }

func (g *groupShare) add(side still.Side, s promql.Sample) {
	state := &g.saved
	if side == still.Filled {
		state = &g.filled
	}
	if s.H == nil {
		state.Add(s.F)
	} else {
		state.AddHistogram(s.H)
	}
}

// A markedPlaceholder is one of a marked expression. Its selectors have the query's own lists, and say which see no made-up sample.
type markedPlaceholder struct {
	*plan.Placeholder
	expr     parser.Expr                // of its part
	staysOut func(extreme float64) bool // as in an exchange
}

// staysOutOf is for a query that only compares a maximum or a minimum with a number, as in max(x) > 900. For others it returns nil.
func staysOutOf(split *plan.Split) func(extreme float64) bool {
	operand, limit, isAbove := overlay.Compared(split.Expr)
	if _, isPlaceholder := operand.(*parser.VectorSelector); !isPlaceholder || len(split.Placeholders) != 1 {
		return nil
	}
	switch number, ok := finish.Constant(limit); {
	case ok && isAbove && split.Placeholders[0].Op == parser.MAX:
		return func(extreme float64) bool { return extreme < number }
	case ok && !isAbove && split.Placeholders[0].Op == parser.MIN:
		return func(extreme float64) bool { return extreme > number }
	}
	return nil
}

// markedPlaceholders returns those that stand for the variant's, without siblings. It returns none if they do not correspond.
func (a *assumption) markedPlaceholders() (all []markedPlaceholder, _ error) {
	m := a.marked()
	if known, ok := m.placeholders.Load(a.Variant()); ok {
		return known.([]markedPlaceholder), nil
	}
	v := a.Variant().Query.Variant
	own, err := plan.SplitVariant(m.expr, a.producerLabel(), plan.Variant{Exact: v.Exact, Ranks: v.Ranks})
	if err != nil {
		return nil, err
	}
	planned := slices.DeleteFunc(slices.Clone(a.Variant().Placeholders), func(h *plan.Placeholder) bool { return h.Sibling })
	if !slices.EqualFunc(planned, own.Placeholders, func(h, o *plan.Placeholder) bool { return h.Part.Merge.Kind == o.Part.Merge.Kind }) {
		return nil, nil
	}
	for i, h := range own.Placeholders {
		expr, err := engine.Parse(h.Part.Text)
		if err != nil {
			return nil, err
		}
		h.Name = planned[i].Name
		all = append(all, markedPlaceholder{h, expr, staysOutOf(own)})
	}
	m.placeholders.Store(a.Variant(), all)
	return all, nil
}

// Exchanges implements [query.Assumption].
func (a *assumption) Exchanges(ctx context.Context) (map[string]fill.Exchange, error) {
	a.overlay = nil
	a.leftSaved = a.expectsNothing && a.MayLackProducers() && a.marked().mayOnlyLoseResults(a.reading.Kind)
	if a.leftSaved {
		return nil, nil
	}
	fleet, silent, changing := a.divideReading()
	if changing == nil && len(silent) == 0 {
		return nil, nil
	}
	placeholders, err := a.markedPlaceholders()
	if err != nil {
		return nil, err
	} else if placeholders == nil {
		return nil, fill.ErrCheck
	}
	all := map[string]fill.Exchange{}
	for _, h := range placeholders {
		x := newExchange(h, h.Grid(a.Grid()))
		x.staysOut = h.staysOut
		for _, alike := range silent {
			if err := a.addStill(ctx, x, h, fleet, alike); err != nil {
				return nil, err
			}
		}
		if changing != nil {
			if x.more, err = a.sharedExchange(ctx, h, changing); err != nil {
				return nil, err
			}
		}
		all[h.Name] = x
	}
	return all, nil
}

// divideReading returns the missing producers whose shares can be kept, and the overlay for the others, which may be nil.
func (a *assumption) divideReading() (fleet *overlay.Fleet, silent []stillProducers, changing *overlay.Overlay) {
	if !a.MayLackProducers() || !a.mayKeepShares() {
		a.lay()
		return nil, nil, a.overlay
	}
	if a.reading.Kind == reading.Unreachable { // Its answer lists the series that are away.
		a.lay()
	}
	fleet = a.fleet()
	silent, others := a.findStill(fleet)
	if len(others) > 0 {
		changing = overlay.Lay(a.reading, a.marked().expr, a.readSoFar(), fleet.Only(others), nil)
	}
	return fleet, silent, changing
}

// admitExchange waits for a slot in the exact budget, unless the samples are few and at hand. The overlay may be nil.
func (a *assumption) admitExchange(ctx context.Context, laid *overlay.Overlay) (context.Context, error) {
	if laid == nil {
		return ctx, nil
	}
	cost := laid.Cost()
	holding := a.holding(laid.Producers())
	isElsewhere := func(index int) bool { return query.AnyElsewhere(a.Shards()[index : index+1]) }
	few := int64(smallExchange)
	if a.watch != nil {
		few = tinyExchange
	}
	if cost <= few && !slices.ContainsFunc(holding, isElsewhere) {
		return ctx, nil
	}
	if a.Options().Source == certificate.Summary {
		return nil, errNeedsRaw
	}
	return a.Claim(ctx, cost/int64(len(holding))), meter.Of(ctx).Admit(ctx, cost)
}

// holding returns the indexes of the shards that have some producers.
func (a *assumption) holding(producers iter.Seq[string]) (indexes []int) {
	has := make([]bool, len(a.Shards()))
	for id := range producers {
		if i := batch.ShardOf(id, len(has)); !has[i] {
			has[i] = true
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// A takeResult is given each of a part's series, with the key of its group.
type takeResult func(group string, _ still.Side, _ promql.Series)

// evaluateSides evaluates a part on the producers that an overlay changes, first as they are saved and then as it has them.
func (a *assumption) evaluateSides(ctx context.Context, h markedPlaceholder, g engine.Grid, laid *overlay.Overlay, take takeResult) error {
	ctx, err := a.admitExchange(ctx, laid)
	if err != nil || g.Len() == 0 {
		return err
	}
	if !plan.Local(h.expr, a.producerLabel()) {
		return a.evaluateBatch(ctx, h, g, laid, take)
	}
	for some := range laid.Batches() {
		if err := a.evaluateBatch(ctx, h, g, some, take); err != nil {
			return err
		}
	}
	return nil
}

func (a *assumption) evaluateBatch(ctx context.Context, h markedPlaceholder, g engine.Grid, laid *overlay.Overlay, take takeResult) error {
	sides, err := laid.Sides(a.RawOf(a.holding(laid.Producers())))
	if err != nil {
		return err
	}
	defer sides.Release(ctx)
	groupOf := groupKeys(h.Part.Merge)
	for side, from := range [...]storage.Queryable{still.Saved: sides.Saved, still.Filled: sides.Filled} {
		value, _, err := engine.Eval(ctx, h.expr, g, engine.Input{Raw: from, MaxSamples: query.MaxExactSamples})
		if err != nil {
			return err
		}
		for _, s := range engine.ToMatrix(value) {
			take(groupOf(s.Metric), still.Side(side), s)
		}
	}
	return nil
}

// groupKeys returns a function for the key of a result's group, which builds that of a `by` only once.
func groupKeys(m plan.Merge) func(labels.Labels) string {
	build := func(l labels.Labels) string { return cells.Key(m.Group(l)) }
	if m.Without || m.Kind == summary.Value {
		return build
	}
	names, known := slices.Sorted(slices.Values(m.Grouping)), map[string]string{}
	var kept []byte
	return func(l labels.Labels) string {
		kept = l.BytesWithLabels(kept, names...)
		key, ok := known[string(kept)]
		if !ok {
			key = build(l)
			known[string(kept)] = key
		}
		return key
	}
}

// computeExchange returns that for an overlay.
func (a *assumption) computeExchange(ctx context.Context, h markedPlaceholder, laid *overlay.Overlay) (*exchange, error) {
	g := h.Grid(a.Grid())
	x := newExchange(h, g)
	return x, a.evaluateSides(ctx, h, g, laid, func(group string, side still.Side, series promql.Series) {
		for _, s := range samplesOf(promql.Matrix{series}) {
			x.shareOf(int((s.T-g.Start)/max(g.Step, 1)), group).add(side, s)
		}
	})
}

func newExchange(h markedPlaceholder, g engine.Grid) *exchange {
	return &exchange{kind: h.Part.Merge.Kind, shares: make([]map[string]*groupShare, g.Len())}
}

func (x *exchange) shareOf(step int, group string) *groupShare {
	if x.shares[step] == nil {
		x.shares[step] = map[string]*groupShare{}
	}
	share := x.shares[step][group]
	if share == nil {
		share = new(groupShare)
		share.saved.Reset(x.kind)
		share.filled.Reset(x.kind)
		x.shares[step][group] = share
	}
	return share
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

// Groups yields the keys of the groups that it changes. x may be nil.
func (x *exchange) Groups(yield func(string) bool) {
	for step := 0; step < len(x.shares); step++ {
		for key := range x.at(step) {
			if !yield(key) {
				return
			}
		}
	}
}

// at yields the shares at a step. A group may have two.
func (x *exchange) at(step int) iter.Seq2[string, *groupShare] {
	return func(yield func(string, *groupShare) bool) {
		for part := x; part != nil; part = part.more {
			for key, share := range part.shares[step] {
				if !yield(key, share) {
					return
				}
			}
		}
	}
}

// Apply changes the groups' states at a step. x may be nil. It reports false if a share cannot be taken out:
// a minimum that was a missing producer's does not tell that of the others. It does bound it, which may be enough.
func (x *exchange) Apply(step int, stateOf func(key string) *summary.State) bool {
	// All is put in first, since that may give an extreme which nothing takes away.
	for key, share := range x.at(step) {
		s := stateOf(key)
		if x.kind == summary.Value { // A series is one producer's alone, and a threshold may have kept it out.
			s.Reset(x.kind)
		}
		s.Include(&share.filled)
	}
	for key, share := range x.at(step) {
		s := stateOf(key)
		isNoResult := x.staysOut != nil && s.Floats() > 0 && x.staysOut(s.Extreme())
		if x.kind == summary.Value || share.saved.Empty() || isNoResult {
			continue
		} else if !s.Retract(share.saved.AppendTo(nil)) {
			return false
		}
	}
	return true
}
