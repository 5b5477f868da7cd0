package control

import (
	"context"
	"time"

	"vouch/internal/pause"
)

const claimPoll = 2 * time.Millisecond

func (s *state) claim(claims map[string]int) {
	for producer, shard := range claims {
		if _, placed := s.Places[producer]; !placed {
			s.Places[producer] = shard
		}
	}
}

// Place returns a producer's shard, if this node has heard of a claim for it.
func (c *Control) Place(producer string) (shard int, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	shard, ok = c.state.Places[producer]
	return shard, ok
}

// Claim proposes shards for producers. Once it has succeeded, Place knows each of them, though
// perhaps by an earlier claim.
func (c *Control) Claim(ctx context.Context, shards map[string]int) error {
	position, err := c.append(ctx, record{Claims: shards})
	for err == nil && c.applied() < position {
		if !pause.For(ctx, claimPoll) {
			return ctx.Err()
		}
	}
	return err
}

func (c *Control) applied() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state.Position
}
