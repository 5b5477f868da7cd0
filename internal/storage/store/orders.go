package store

import (
	"context"
	"net/http"

	"vouch/internal/promql/plan"
	"vouch/internal/storage/mirror"
	"vouch/internal/storage/shard"
)

// OrderRepair asks a shard's writer to repair some views ahead of its next round, as of a place or later. It does not wait.
func (s *Store) OrderRepair(place shard.Place, views []plan.ID) *shard.Repair {
	return s.orderer.Order(place, views)
}

func (s *Store) sendOrders(ctx context.Context, name string, request []byte) ([]byte, error) {
	if name == s.cfg.Name {
		return s.fillOrders(ctx, request)
	}
	return s.exchange(ctx, name, http.MethodPost, "orders", request)
}

func (s *Store) fillOrders(ctx context.Context, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.closing, cancel)()
	return mirror.FillOrders(ctx, request, func(p shard.Place) *shard.Shard {
		if core := s.replicaAt(ctx, p, rawWait); core != nil && s.handles[p.Shard].replica.computing.Load() {
			return core
		}
		return nil
	})
}
