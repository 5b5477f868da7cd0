package stage

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/internal/wire/holdup"
)

// A cluster is the servers, as senders see them.
type cluster struct {
	stage *stage

	mu     sync.Mutex     // guards the rest against collectors, which are at rest while the stage asks
	rig    *querytest.Rig // the one that serves
	backup *querytest.Rig // gets the same records until the backup is made, and takes over at the restore
}

func newCluster(s *stage) *cluster {
	c := &cluster{stage: s, rig: s.newRig()}
	if s.Restore != 0 {
		c.backup = s.newRig()
	}
	return c
}

func (s *stage) newRig() *querytest.Rig {
	rig := querytest.New(s.t, 1+s.Via, s.millis(0))
	if s.Planned == 1 {
		rig.Declare(plan.Query{Expr: s.plannedExpr(), Step: plannedStep * time.Second, Range: time.Hour})
	}
	return rig
}

// each applies a record.
func (c *cluster) each(apply func(*querytest.Rig)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.backup != nil && c.stage.due() <= c.stage.Backup {
		apply(c.backup)
	}
	apply(c.rig)
}

func (c *cluster) tick(now int) {
	s := c.stage
	c.each(func(rig *querytest.Rig) {
		if s.Restart != 0 && now%s.Restart == 0 {
			rig.Restart()
		}
		rig.Jump(s.millis(now))
	})
}

func (c *cluster) restore() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rig = c.backup
	for _, shard := range c.rig.Shards {
		shard.Restored(time.Now().UnixMilli())
	}
}

func (c *cluster) delete() {
	s := c.stage
	c.each(func(rig *querytest.Rig) {
		rig.Delete(s.selector(s.Metric()), batch.Span{From: batch.Never, To: s.millis(s.UpTo)})
	})
}

// relay does the servers' work in the background.
func (c *cluster) relay() {
	c.each(func(rig *querytest.Rig) {
		rig.MatchFailures()
		if c.stage.Planned == 1 {
			rig.Backfill()
		}
	})
}

func (c *cluster) Send(_ context.Context, encoded [][]byte) ([]batch.Verdict, error) {
	verdicts := make([]batch.Verdict, len(encoded))
	c.each(func(rig *querytest.Rig) {
		for i, e := range encoded {
			if h, _ := batch.HeaderOf(e); batch.IsProbe(h, e) {
				verdicts[i].Outcome = batch.Saved
				continue
			}
			var b batch.Batch
			c.stage.must(b.Decode(slices.Clone(e)))
			verdicts[i] = rig.Send(&b)
		}
	})
	return verdicts, nil
}

func (c *cluster) Plan(_ context.Context, producer string) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return plan.Encode(c.rig.ShardOf(producer).Views(producer)), nil
}

func (c *cluster) Format() int             { return format.Current }
func (c *cluster) ProducersPerServer() int { return 0 }
func (c *cluster) ProducerLabel() string   { return querytest.Label }
func (c *cluster) HeldUp(holdup.Sender)    {}
func (c *cluster) Clock() *clock.Clock     { return nil }
