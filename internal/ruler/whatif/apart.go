package whatif

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/ruler/whatif/overlay"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// On the exact path too, the complete producers give the same to every reading. So each shard evaluates a piece for those
// once, where their samples are. Only the producers that lack something are read again for a further reading.

func (a *assumption) Pieces(isCostly bool) (query.PieceEvaluator, error) {
	apart, err := a.setApart(isCostly)
	return func(ctx context.Context, index int, piece shard.Evaluation) (query.PieceResult, error) {
		return a.evaluateApart(ctx, index, apart[index], piece)
	}, err
}

// complete returns where the complete producers' results are kept for further readings, or nil if none can follow.
func (a *assumption) complete() *sync.Map {
	if a.answer == nil {
		return nil
	}
	return a.answer.complete
}

// setApart returns, by shard, a matcher for the producers that a reading may change. It has none for a shard that is to be read whole.
func (a *assumption) setApart(isCostly bool) (_ map[int]*labels.Matcher, err error) {
	worthKeeping := isCostly && a.complete() != nil
	if a.overlay == nil && !worthKeeping {
		return nil, nil
	}
	ids := map[int][]string{}
	for p := range a.Completeness().Absent {
		i := batch.ShardOf(p.ID, len(a.Shards()))
		ids[i] = append(ids[i], p.ID)
	}
	apart := map[int]*labels.Matcher{}
	for i := range ids {
		if apart[i], err = overlay.Among(a.producerLabel(), ids[i]); err != nil {
			return nil, err
		}
	}
	return apart, nil
}

// evaluateApart runs a piece on the shard with an index, in the reading. apart may be nil.
func (a *assumption) evaluateApart(ctx context.Context, index int, apart *labels.Matcher, piece shard.Evaluation) (r query.PieceResult, err error) {
	s := a.Shards()[index]
	if apart == nil {
		r.Matrix, r.Annotations, err = s.Evaluate(ctx, piece)
		return r, err
	}
	if r, err = a.evaluateComplete(ctx, index, apart, piece); err != nil {
		return r, err
	}
	theirs, annos, err := piece.On(ctx, overlay.Narrowed(a.overlay.On(s.At(piece.Position, piece.Through)), apart))
	return query.PieceResult{Matrix: slices.Concat(r.Matrix, theirs), Annotations: annos.Merge(maps.Clone(r.Annotations))}, err
}

// evaluateComplete runs a piece on the shard's other producers, unless an earlier reading has.
func (a *assumption) evaluateComplete(ctx context.Context, index int, apart *labels.Matcher, piece shard.Evaluation) (r query.PieceResult, _ error) {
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
	k := key{shard.Place{Shard: index, Position: piece.Position}, piece.Expr.String(), piece.Grid, piece.Condense}
	complete := a.complete()
	if complete != nil {
		if known, ok := complete.Load(k); ok {
			return known.(query.PieceResult), nil
		}
	}
	r.Matrix, r.Annotations, err = a.Shards()[index].Evaluate(ctx, piece)
	if err == nil && complete != nil {
		complete.Store(k, r)
	}
	return r, err
}
