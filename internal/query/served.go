package query

import (
	"context"
	"errors"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/query/unconfirmed"
	"vouch/internal/sched/admission"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// A query never computes a planned view's missing steps, and never reads raw samples because those are late: either would take the cores from the
// shard's writer, which is the only one that can end the delay. It waits for that writer instead, briefly. So it does for steps that are too stale to mend.
const (
	servedWait = 2 * time.Second
	// freshWait is the part of that for which a query holds out for steps that its max_staleness could do without.
	// It does so only if the plan is so small that a new step takes no time.
	freshWait = 200 * time.Millisecond
	// firstRetry is the pause before a second attempt. Each further one is twice as long, up to longestRetry.
	// An attempt costs as much as an answer, so those who wait must not take the cores from what they wait for.
	firstRetry, longestRetry = 4 * time.Millisecond, 512 * time.Millisecond
)

// A waitState is how a request waits for summaries. It goes from one of its attempts to the next. The zero value does not wait.
type waitState struct {
	left  time.Duration
	chair admission.Chair
	// arrived is what the cut must cover, if the cut is not to be the newest. It is then at the served positions, where those are later.
	arrived []uint64
	// stopBefore, if not 0, is a step that the views behind some recording rule are about to have.
	stopBefore int64
	// fixed means that no other cut is to be had, so raw samples may stand in for summaries that do not hold at this one.
	fixed bool
	// retries counts the attempts that have ended in a lateError. sameCut says that the last one's cut is worth keeping:
	// the replicas that it reads may be just behind the one that has told of it, and would be behind a newer one too.
	retries int
	sameCut bool
}

// A lateError ends an attempt whose summaries lack a step that they will soon have.
type lateError struct {
	step  int64
	delay slabs.Delay
}

var errLate = refusal.New(refusal.Overloaded, "the summaries are still taking in late samples, or have fallen behind; retry shortly, or ask with source=exact")

func (lateError) Error() string { return errLate.Message }
func (lateError) Unwrap() error { return errLate }

// attemptUntilServed returns the last attempt at a request.
func (e *Engine) attemptUntilServed(ctx context.Context, req Request) (*attempt, error) {
	wait := waitState{left: servedWait, fixed: req.Cut != ""}
	var a *attempt
	defer func() { a.wait.chair.Leave() }()
	for began := time.Now(); ; {
		a = e.newAttempt(req)
		a.doubt = unconfirmed.DoubtOf(ctx)
		a.wait = wait
		a.resumeWait()
		err := a.run(ctx)
		a.noteArrival(err)
		if l, isLoading := errors.AsType[*load](err); isLoading {
			if err := a.awaitLoad(ctx, l); err != nil {
				return a, err
			}
			req.loaded, wait, began = l, a.wait, time.Now()
			continue
		}
		late, isLate := errors.AsType[lateError](err)
		if !isLate || a.wait.left <= 0 && !a.mayWaitOn(ctx) {
			return a, err
		}
		if e.cfg.Summarize == nil {
			a.wait.left = servedWait - time.Since(began)
		}
		a.wait.sameCut = late.delay == slabs.Late
		if a.wait.arrived == nil || a.wait.sameCut {
			a.wait.arrived = a.cut.Positions
		}
		stopsShort := a.query.rules != nil && !a.req.Pins && late.step >= a.mayDefer(plan.BaseStep.Milliseconds()) && late.step <= a.grid.End
		if stopsShort {
			a.wait.stopBefore = late.step
		} else if err := a.pause(ctx, a.retryAfter()); err != nil {
			return a, err
		}
		wait = a.wait
		wait.retries++
	}
}

// retryAfter is longer in a crowd, whose retries would take more of the cores than the work that it waits for.
func (a *attempt) retryAfter() time.Duration {
	after := min(firstRetry<<min(a.wait.retries, 8), longestRetry)
	if a.req.isClients() && a.cfg.Gate.HasMany() {
		return 4 * after
	}
	return after
}

// pause comes between two attempts.
func (a *attempt) pause(ctx context.Context, length time.Duration) error {
	if a.cfg.Summarize != nil {
		a.cfg.Summarize()
		a.wait.left -= firstRetry
		return nil
	}
	began := time.Now()
	pause.For(ctx, length)
	a.wait.left -= time.Since(began)
	return ctx.Err()
}

// newCut returns the positions for a request that has named none.
func (a *attempt) newCut() []uint64 {
	positions := a.positions()
	for i, least := range a.wait.arrived {
		served := least
		if !a.wait.sameCut {
			served = max(least, a.shards[i].Served())
		}
		if served < positions[i] && a.shards[i].Roster().Keeps(served) {
			positions[i] = served
		}
	}
	return positions
}

// mayDefer returns the first step that the answer may stop short of, if instants are aligned to a grain.
func (a *attempt) mayDefer(grain int64) int64 {
	holdsOut := len(a.plan.Entries) < manyViews && (a.wait.left > servedWait-freshWait || a.req.isWatched())
	if a.req.Cut != "" || a.wait.fixed || holdsOut {
		return batch.Forever
	}
	return a.evidence.Asked - a.evidence.MaxStaleness.Milliseconds() + grain
}

// worthWaiting reports whether the attempt should end, rather than fail its checks and go on to raw samples.
func (a *attempt) worthWaiting(delay slabs.Delay) bool {
	switch delay {
	case slabs.Coming:
		return a.wait.left > 0
	case slabs.Late:
		return a.wait.left > 0 || !a.wait.fixed
	case slabs.Superseded:
		return !a.wait.fixed
	}
	return false
}
