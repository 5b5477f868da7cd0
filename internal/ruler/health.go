package ruler

import (
	"context"
	"errors"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/refusal"
)

const (
	healthEvery = time.Second
	// healthRest keeps the checks to a twentieth of one core, however many rules there are.
	healthRest = 20
)

// Health is how a recording rule fared when this server last evaluated it.
type Health struct {
	Known bool
	Error string
	Took  time.Duration

	step int64
}

// A healthKey is all that a recording rule's outcome depends on, so that it outlasts edits to other rules.
type healthKey struct{ name, expr, labels string }

func keyOf(r *rule.Rule) healthKey { return healthKey{r.Name, r.Expr, r.Labels.String()} }

// Health reports on a recording rule.
func (r *Ruler) Health(recording *rule.Rule) Health {
	found, _ := r.health.Load(keyOf(recording))
	h, _ := found.(Health)
	if why, failing := r.unarchived.Load(recording.Name); failing && h.Error == "" {
		h.Known, h.Error = true, why.(string)
	}
	return h
}

// checkRecordings evaluates recording rules only to see whether they fail, for nothing is ever recorded.
func (r *Ruler) checkRecordings(ctx context.Context) {
	loaded := func(l *alert.Ledger) bool { return len(l.Files) > 0 }
	for r.await(ctx, loaded) == nil && pause.For(ctx, healthEvery) {
		current := map[healthKey]bool{}
		for _, each := range r.rules.Load().Rules {
			if each.Records && ctx.Err() == nil {
				current[keyOf(each)] = true
				pause.For(ctx, healthRest*r.checkRecording(ctx, each))
			}
		}
		for key := range r.health.Range {
			if !current[key.(healthKey)] {
				r.health.Delete(key)
			}
		}
	}
}

// checkRecording evaluates a rule's newest step, if it has not yet, and returns how long that took.
func (r *Ruler) checkRecording(ctx context.Context, recording *rule.Rule) time.Duration {
	step := recording.Next(r.cfg.Engine.Now()) - recording.Group.Interval
	if r.Health(recording).step == step {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, evalTimeout)
	defer cancel()
	req := query.Request{Expr: recording.Own(), Grid: engine.Grid{Start: step, End: step}, Options: r.cfg.Options, Quiet: true}
	req.MinCoverage = 0
	began := time.Now()
	_, err := r.cfg.Engine.Query(ctx, req)
	h := Health{Known: true, Took: time.Since(began), step: step}
	if refused, ok := errors.AsType[*refusal.Error](err); query.Failed(err) || ok && refused.Final {
		h.Error = err.Error()
	} else if err != nil {
		return min(h.Took, healthEvery) // That says nothing of the rule.
	}
	r.health.Store(keyOf(recording), h)
	return min(h.Took, healthEvery)
}
