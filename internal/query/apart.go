package query

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/query/reading"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// On the exact path too, the complete producers give the same to every reading. So each shard evaluates a piece for those
// once, where their samples are. Only the producers that lack something are read again for a further reading.

// A pieceResult is what some producers give to a piece.
type pieceResult struct {
	matrix promql.Matrix
	annos  annotations.Annotations
}

// setApart returns, by shard, a matcher for the producers that a reading may change. It has none for a shard that is to be read whole.
func (a *attempt) setApart(from sources) (_ map[int]*labels.Matcher, err error) {
	worthKeeping := a.req.complete != nil && from.cost() >= a.scatterCost
	if a.overlay == nil && !worthKeeping {
		return nil, nil
	}
	ids := map[int][]string{}
	for p := range a.completeness.Absent {
		i := batch.ShardOf(p.ID, len(a.shards))
		ids[i] = append(ids[i], p.ID)
	}
	apart := map[int]*labels.Matcher{}
	for i := range ids {
		if apart[i], err = reading.Among(a.cfg.ProducerLabel, ids[i]); err != nil {
			return nil, err
		}
	}
	return apart, nil
}

// evaluateApart runs a piece on one shard, in the request's reading. apart may be nil.
func (a *attempt) evaluateApart(ctx context.Context, s source, apart *labels.Matcher, piece shard.Evaluation) (r pieceResult, err error) {
	if apart == nil {
		r.matrix, r.annos, err = s.Evaluate(ctx, piece)
		return r, err
	}
	if r, err = a.evaluateComplete(ctx, s, apart, piece); err != nil {
		return r, err
	}
	theirs, annos, err := piece.On(ctx, reading.Narrowed(a.overlay.On(s.At(piece.Position, piece.Through)), apart))
	return pieceResult{slices.Concat(r.matrix, theirs), annos.Merge(maps.Clone(r.annos))}, err
}

// evaluateComplete runs it on the shard's other producers, unless an earlier reading has.
func (a *attempt) evaluateComplete(ctx context.Context, s source, apart *labels.Matcher, piece shard.Evaluation) (r pieceResult, _ error) {
	others, err := apart.Inverse()
	if err != nil {
		return r, err
	}
	piece.Expr = engine.Clone(piece.Expr)
	parser.Inspect(piece.Expr, func(n parser.Node, _ []parser.Node) error {
		if selector, ok := n.(*parser.VectorSelector); ok {
			selector.LabelMatchers = append(selector.LabelMatchers, others)
		}
		return nil
	})
	type key struct {
		shard.Place
		expr     string
		grid     engine.Grid
		condense bool
	}
	k := key{shard.Place{Shard: s.index, Position: s.position}, piece.Expr.String(), piece.Grid, piece.Condense}
	if a.req.complete != nil {
		if known, ok := a.req.complete.Load(k); ok {
			return known.(pieceResult), nil
		}
	}
	r.matrix, r.annos, err = s.Evaluate(ctx, piece)
	if err == nil && a.req.complete != nil {
		a.req.complete.Store(k, r)
	}
	return r, err
}
