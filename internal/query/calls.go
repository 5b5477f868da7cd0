package query

import (
	"context"
	"errors"

	"vouch/internal/query/spread"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/shard"
)

// A depot's hosts lie in every shard, a few in each, and a call to another server costs more than evaluating those. So the
// shards that one server holds share a call, as long as that stays too short to be worth several of its cores.

// A distantShard is one whose raw samples other servers hold.
type distantShard interface{ Raw() *remoteraw.Client }

// callsFor divides the sources among calls. Each that is here has one to itself.
func (a *attempt) callsFor(from sources) (calls []sources) {
	open := map[string]int{} // each owner's last
	for _, s := range from {
		if distant, ok := s.Reader.(distantShard); ok && distant.Raw() != nil && !a.inReading() {
			owner := distant.Raw().Owner(s.index)
			if i, has := open[owner]; has && calls[i].cost()+s.cost() < a.scatterCost {
				calls[i] = append(calls[i], s)
				continue
			}
			open[owner] = len(calls)
		}
		calls = append(calls, sources{s})
	}
	return calls
}

// evaluate runs a piece on the sources of one call, each at its position.
func (call sources) evaluate(ctx context.Context, one PieceEvaluator, piece shard.Evaluation) (r PieceResult, err error) {
	piece.Position = call[0].position
	if len(call) == 1 {
		return one(ctx, call[0].index, piece)
	}
	var others []shard.Place
	for _, s := range call[1:] {
		others = append(others, shard.Place{Shard: s.index, Position: s.position})
	}
	r.Matrix, r.Annotations, err = call[0].Reader.(distantShard).Raw().Evaluate(ctx, call[0].index, piece, others...)
	if !errors.Is(err, remoteraw.ErrApart) {
		return r, err
	}
	apart := make([]PieceResult, len(call))
	err = spread.Do(ctx, len(call), func(int) bool { return true }, nil, func(ctx context.Context, i int) (err error) {
		apart[i], err = call[i:i+1].evaluate(ctx, one, piece)
		return err
	})
	return joinResults(apart), err
}

func joinResults(results []PieceResult) (all PieceResult) {
	for _, r := range results {
		all.Matrix = append(all.Matrix, r.Matrix...)
		all.Annotations.Merge(r.Annotations)
	}
	return all
}
