package query

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/scopes"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A gateway gives the label prometheus_shard to the totals of an Operator's later shards, and not to their hosts' series.
// A join of hosts with totals then matches on a label that its author has never seen, and loses series in silence.

var hasShardLabel = labels.MustNewMatcher(labels.MatchNotEqual, batch.SenderShardLabel, "")

// A shardJoin has, for each operand of such a join, the series that would bring the label to it. An operand that cannot has nil.
type shardJoin [2]*scopes.State

// shardJoins finds the joins that match on every label but a few, and may set hosts against totals.
func shardJoins(expr parser.Expr, states *scopes.States) (joins []shardJoin) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		b, isBinary := node.(*parser.BinaryExpr)
		if !isBinary || b.VectorMatching == nil || b.VectorMatching.On || slices.Contains(b.VectorMatching.MatchingLabels, batch.SenderShardLabel) {
			return nil
		}
		ignoresHosts := slices.Contains(b.VectorMatching.MatchingLabels, model.InstanceLabel)
		oneIsTotalled := (selectorsKeeping(model.InstanceLabel, b.LHS) == nil) != (selectorsKeeping(model.InstanceLabel, b.RHS) == nil)
		bothSelect := len(parser.ExtractSelectors(b.LHS)) > 0 && len(parser.ExtractSelectors(b.RHS)) > 0
		if bothSelect && (ignoresHosts || oneIsTotalled) {
			joins = append(joins, shardJoin{shardTotalsIn(b.LHS, states), shardTotalsIn(b.RHS, states)})
		}
		return nil
	})
	return joins
}

func shardTotalsIn(operand parser.Expr, states *scopes.States) *scopes.State {
	var selectors []rosterview.Selector
	for _, s := range selectorsKeeping(batch.SenderShardLabel, operand) {
		selectors = append(selectors, producersOf(append(slices.Clip(s.LabelMatchers), hasShardLabel)))
	}
	if selectors == nil {
		return nil
	}
	return states.Of(selectors)
}

// selectorsKeeping returns an operand's selectors from whose series no aggregation or inner join takes a label away.
func selectorsKeeping(label string, operand parser.Expr) (keeping []*parser.VectorSelector) {
	drops := func(node parser.Node) bool {
		switch n := node.(type) {
		case *parser.AggregateExpr:
			onlyChooses := n.Op == parser.TOPK || n.Op == parser.BOTTOMK || n.Op == parser.LIMITK || n.Op == parser.LIMIT_RATIO
			return !onlyChooses && slices.Contains(n.Grouping, label) == n.Without
		case *parser.BinaryExpr:
			m := n.VectorMatching
			return m != nil && m.Card == parser.CardOneToOne && slices.Contains(m.MatchingLabels, label) != m.On
		case *parser.Call:
			return n.Type() == parser.ValueTypeScalar
		}
		return false
	}
	parser.Inspect(operand, func(node parser.Node, path []parser.Node) error {
		if s, isSelector := node.(*parser.VectorSelector); isSelector && !slices.ContainsFunc(path, drops) {
			keeping = append(keeping, s)
		}
		return nil
	})
	return keeping
}

func (a *attempt) warnOfShardJoins() {
	for _, join := range cmp.Or(a.query.written, a.query).shardJoins {
		if a.readsSeriesOf(join[0]) != a.readsSeriesOf(join[1]) {
			a.answer.Warnings = append(a.answer.Warnings, "Vouch: one side of a join has the label "+batch.SenderShardLabel+
				", which gateways give to the totals of an Operator's shards, so series may be missing or wrongly matched. Sum over that label first.")
			return
		}
	}
}

func (a *attempt) readsSeriesOf(state *scopes.State) bool {
	if state == nil {
		return false
	}
	from, to := engine.Span(a.query.Expr, a.req.Grid, a.req.Lookback)
	for i, scope := range state.ByShard(len(a.shards))[:len(a.shards)] {
		if !a.shards[i].Roster().Series(scope, batch.Span{From: from - 1, To: to}, func(labels.Labels) bool { return false }) {
			return true
		}
	}
	return false
}
