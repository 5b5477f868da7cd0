package stream

import (
	"context"
	"log/slog"
	"time"

	"vouch/internal/batch"
	"vouch/internal/collector/uplink"
	"vouch/internal/partial"
	"vouch/internal/plan"
)

const (
	// The window keeps what the slices reach back to, within these bounds. With minKeep, most
	// new definitions get partials at once; beyond maxKeep, the shard repairs.
	minKeep, maxKeep = 6 * time.Minute, time.Hour

	// fetchDelay spreads a fleet's requests for a new plan.
	fetchDelay = 2 * time.Second
	// refetchEvery covers a plan that came from a server which had not seen the change yet.
	refetchEvery = 10 * time.Minute
)

// A planner keeps a stream's part of the plan. Being behind costs the shard work, never correctness.
type planner struct {
	version   uint64
	evaluator *partial.Evaluator // nil if there is no plan
	reach     int64

	tag      uint64
	expires  time.Time
	fetching bool
	fetched  chan fetchedPlan
}

type fetchedPlan struct {
	tag     uint64
	encoded []byte
	err     error
}

// due reports whether to fetch the plan, given a verdict's tag. If so, the caller must send the result to fetched.
func (p *planner) due(tag uint64) bool {
	if p.fetching || tag == p.tag && time.Now().Before(p.expires) {
		return false
	}
	p.fetching = true
	return true
}

func fetchPlan(ctx context.Context, cluster Cluster, producer string, tag uint64) fetchedPlan {
	uplink.Sleep(ctx, uplink.Jitter(fetchDelay))
	encoded, err := cluster.Plan(ctx, producer)
	return fetchedPlan{tag, encoded, err}
}

func (p *planner) adopt(f fetchedPlan, logger *slog.Logger) {
	p.fetching = false
	if f.err != nil {
		logger.Debug("cannot fetch the plan", "err", f.err) // the next verdict prompts another try
		return
	}
	p.tag, p.expires = f.tag, time.Now().Add(uplink.Jitter(refetchEvery))
	version, slices, err := plan.Decode(f.encoded)
	if err != nil {
		logger.Warn("cannot run the plan; the cluster will summarize this producer's samples itself", "err", err)
		return
	}
	p.version, p.evaluator, p.reach = version, partial.NewEvaluator(slices), 0
	for _, s := range slices {
		if s.Def.Reach <= maxKeep.Milliseconds() {
			p.reach = max(p.reach, s.Def.Reach)
		}
	}
}

// keep is how far back from the seal the window has to reach, in milliseconds.
func (p *planner) keep() int64 { return max(minKeep.Milliseconds(), p.reach) }

func (p *planner) partials(w *window, after, through int64) []batch.Partial {
	if p.evaluator == nil || through == after {
		return nil
	}
	return p.evaluator.Partials(w.series, w.generation, w.since, after, through)
}
