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
	"vouch/internal/storage/slabs"
)

// A Mirror takes its roster from deltas, and its raw samples straight from the shard.
type Mirror struct {
	*mirror.Shard
	owner func() *shard.Shard
}

// New returns a mirror of whichever copy owner gives at the time.
func New(producerLabel string, owner func() *shard.Shard) *Mirror {
	status := func() shard.Status { return owner().Status() }
	return &Mirror{mirror.New(mirror.Config{ProducerLabel: producerLabel, Status: status}), owner}
}

// CatchUp applies the deltas that a replica has for it.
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
	return m.owner().At(position, through)
}

func (m *Mirror) Budget() slabs.Budget { return m.owner().Budget() }

func (m *Mirror) Served() uint64 { return m.owner().Served() }

func (m *Mirror) Latest() storage.Queryable { return m.owner().Latest() }

func (m *Mirror) Evaluate(ctx context.Context, e shard.Evaluation) (promql.Matrix, annotations.Annotations, error) {
	return m.owner().Evaluate(ctx, e)
}

// Client reads read responses through their encoding, as if every four shards in a row had one owner.
func Client(owner func(shard int) *shard.Shard) *mirror.Client {
	return &mirror.Client{
		Owners: ownerOf,
		Exchange: func(ctx context.Context, _ string, request []byte) ([]byte, error) {
			h := mirror.Responder{Open: func(p shard.Place) *shard.Shard { return owner(p.Shard) }}
			return h.Reply(ctx, nil, request)
		},
	}
}

// Holders is Client for held views. The asker itself is the second of those owners.
func Holders(writer func(shard int) *shard.Shard) *mirror.Holders {
	return &mirror.Holders{
		Writers: ownerOf,
		Self:    "1",
		Open: func(context.Context) func(shard.Place) *shard.Shard {
			return func(p shard.Place) *shard.Shard { return writer(p.Shard) }
		},
		Exchange: func(ctx context.Context, _ string, request []byte) ([]byte, error) {
			h := mirror.Responder{Open: func(p shard.Place) *shard.Shard { return writer(p.Shard) }}
			return h.ReplyOnceBuilt(ctx, nil, request)
		},
	}
}

func ownerOf(shard int) []string { return []string{strconv.Itoa(shard / 4)} }
