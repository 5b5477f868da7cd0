package evaluate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/ownseries"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/refusal"
)

const (
	// BehindAfter is the age of its next step at which a rule is catching up, and no longer live.
	BehindAfter = 60_000
	// A stride is the steps that one query catches up. It grows beyond the first only while queries
	// are quick, since a live rule may be waiting for the same slot of the exact path.
	FirstStride, maxStride = 16, 512
	quickStride            = time.Second
)

var errTooFar = errors.New("the steps cannot be decided together")

// Behind reports whether a rule is catching up.
func Behind(r *rule.Rule, s *alert.State, now int64) bool {
	return now-r.Group.Offset-s.StalenessBound-r.Next(s.Last) > BehindAfter
}

// Advance decides a rule's next step or, if it is behind, as many as it can. Its errors are those of decide.
func (e *Evaluator) Advance(ctx context.Context, task *Task, s *alert.State, source certificate.Source, now int64) ([]alert.Decision, error) {
	if d, ok := e.forgotten(ctx, task, s); ok {
		return []alert.Decision{d}, nil
	}
	if Behind(task.Rule, s, now) {
		if found, err := e.catchUp(ctx, task, s, source, now); !errors.Is(err, errTooFar) {
			return found, err
		}
	}
	d, err := e.Decide(ctx, task, s, source)
	return []alert.Decision{d}, err
}

// forgotten makes unknown the steps of a rule on presence that lie before what this server remembers.
// It would see only the hosts that are still absent, and take their depots for dark.
func (e *Evaluator) forgotten(ctx context.Context, task *Task, s *alert.State) (_ alert.Decision, ok bool) {
	if !task.Watch.Reads(ownseries.ProducerUp) && !task.Watch.Reads(ownseries.ProducerAbsent) {
		return alert.Decision{}, false
	}
	r := task.Rule
	var since int64
	shards, _ := e.engine.Shards(ctx) // The query meets the same refusal.
	for _, shard := range shards {
		since = max(since, shard.Roster().Remembers())
	}
	first := since + task.Watch.Shift // of the steps that read no earlier time
	return alert.Decision{
		Rule: r.ID, After: s.Last, Step: r.Next(first-1) - r.Group.Interval,
		Refused: "who was absent is remembered only from " + timeText(since),
	}, r.Next(s.Last) < first
}

// catchUp shortens its stride until the query works. What fails at a single step is left to decide.
func (e *Evaluator) catchUp(ctx context.Context, task *Task, s *alert.State, source certificate.Source, now int64) ([]alert.Decision, error) {
	r := task.Rule
	expr, err := engine.Parse(r.Expr)
	if err != nil {
		return nil, errTooFar
	}
	if d, ok := e.lost(ctx, r, expr, s, now); ok {
		return []alert.Decision{d}, nil
	}
	if engine.DependsOnGrid(expr) {
		return nil, errTooFar // `@ end()` and the like mean something else in a range.
	}
	if task.Watch.Reads(ownseries.Alerts) {
		return nil, errTooFar // Each step must see what was made of the one before.
	}
	for task.stride = cmp.Or(task.stride, FirstStride); task.stride > 1; task.stride = max(1, task.stride/4) {
		began := time.Now()
		g := engine.Grid{Start: r.Next(s.Last), Step: r.Group.Interval}
		g.End = min(g.Start+(task.stride-1)*g.Step, now-r.Group.Offset)
		found, err := e.decideRange(ctx, task, s, g, source)
		if err == nil && (task.stride < FirstStride || time.Since(began) < quickStride) {
			task.stride = min(2*task.stride, maxStride)
		}
		if !errors.Is(err, errTooFar) {
			return found, err
		} else if ctx.Err() != nil {
			task.stride = max(1, task.stride/4)
			return nil, ErrNotYet
		}
	}
	task.stride = 2
	return nil, errTooFar
}

// lost passes over the steps that would read samples which retention has dropped.
func (e *Evaluator) lost(ctx context.Context, r *rule.Rule, expr parser.Expr, s *alert.State, now int64) (_ alert.Decision, ok bool) {
	var horizon int64
	shards, _ := e.engine.ShardsAtHand(ctx) // The query meets the same refusal.
	for _, shard := range shards {
		horizon = max(horizon, shard.Status().Horizon)
	}
	step := r.Next(s.Last)
	from, to := engine.Span(expr, engine.Grid{Start: step, End: step}, 0)
	if horizon == 0 || from > to {
		return alert.Decision{}, false
	}
	// A rule that reads further back than half of what is kept must make do with less, as it does when live.
	oldest := min(horizon+min(step-from, (now-horizon)/2), now-r.Group.Offset)
	return alert.Decision{
		Rule: r.ID, After: s.Last, Step: r.Next(oldest-1) - r.Group.Interval, Lost: true,
		Refused: fmt.Sprintf("steps before %s cannot be caught up: their samples are beyond the retention", timeText(oldest)),
	}, step < oldest
}

// decideRange decides g's steps from one answer, as far as its watermark and as fit in a record.
func (e *Evaluator) decideRange(ctx context.Context, task *Task, s *alert.State, g engine.Grid, source certificate.Source) (found []alert.Decision, _ error) {
	r, began := task.Rule, time.Now()
	answer, seen, err := e.see(ctx, task, s, g, source)
	if err != nil {
		return nil, rangeFailure(err, source)
	}
	took := time.Since(began).Microseconds() / int64(g.Len())
	size, bytes := 0, 0
	for i := range g.Len() {
		if certificate.Seconds(g.At(i)) > answer.Certificate.Watermark || size >= MaxRecord || bytes >= MaxRecordBytes {
			break
		}
		at, err := seen.observation(ctx, i, s)
		if err != nil && found == nil {
			return nil, rangeFailure(err, source)
		} else if err != nil {
			break
		}
		d := alert.Decision{Rule: r.ID, After: s.Last, Step: g.At(i), Took: took, StalenessBound: e.stalenessBound(answer)}
		if err := e.Observe(ctx, r, s, at, &d); err != nil {
			d.Refuse(err)
		}
		s, size, bytes = s.After(r, &d), size+len(d.True), bytes+d.Size()
		if last := len(found) - 1; last >= 0 && found[last].Calm() && d.Calm() {
			found[last].Step = d.Step
		} else {
			found = append(found, d)
		}
	}
	if found == nil && e.stalenessBound(answer) != s.StalenessBound {
		return nil, errTooFar
	} else if found == nil {
		return nil, ErrNotYet
	}
	return found, nil
}

func rangeFailure(err error, source certificate.Source) error {
	switch refused, isRefusal := errors.AsType[*refusal.Error](err); {
	case errors.Is(err, context.Canceled):
		return ErrNotYet
	case !isRefusal, refused.Reason == refusal.Stale, refused.Reason == refusal.Incomplete:
		return errTooFar
	case refused.Reason == refusal.Overloaded && !refused.Final: // Summaries that are late are waited for.
		return ErrNotYet
	case source == certificate.Summary:
		return ErrNeedsExact
	case refused.Final:
		return errTooFar
	}
	return ErrNotYet
}

func timeText(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
