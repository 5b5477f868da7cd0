// Package mirrortest joins real mirrors to real shards in one process, with no network between them.
package mirrortest

import (
	"context"
	"strconv"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/storage/mirror"
	"vouch/internal/storage/shard"
)

// A Mirror takes its roster from deltas, and its raw samples straight from the shard.
type Mirror struct {
	*mirror.Shard
	holder func() *shard.Shard
}

// New returns a mirror of whichever copy holder gives at the time.
func New(producerLabel string, holder func() *shard.Shard) *Mirror {
	status := func() shard.Status { return holder().Status() }
	return &Mirror{mirror.New(mirror.Config{ProducerLabel: producerLabel, Status: status}), holder}
}

// CatchUp applies the deltas that a copy has for it.
func (m *Mirror) CatchUp(from *shard.Shard) error {
	deltas, _ := from.Roster().Deltas(nil, m.Position())
	for _, d := range deltas {
		if err := m.Apply(d); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mirror) At(position uint64, through int64) storage.Queryable {
	return m.holder().At(position, through)
}

func (m *Mirror) Budget() shard.Budget { return m.holder().Budget() }

func (m *Mirror) Latest() storage.Queryable { return m.holder().Latest() }

func (m *Mirror) Evaluate(ctx context.Context, e shard.Evaluation) (promql.Matrix, annotations.Annotations, error) {
	return m.holder().Evaluate(ctx, e)
}

// Client reads excerpts through their encoding, as if every four shards in a row had one holder.
func Client(holder func(shard int) *shard.Shard) *mirror.Client {
	return &mirror.Client{
		Holders: func(shard int) []string { return []string{strconv.Itoa(shard / 4)} },
		Exchange: func(_ context.Context, _ string, request []byte) ([]byte, error) {
			h := mirror.Holder{Open: func(p shard.Place) *shard.Shard { return holder(p.Shard) }}
			return h.Reply(nil, request)
		},
	}
}
