package query

import (
	"context"
	"errors"
	"sync"
	"time"

	"vouch/internal/sched/admission"
)

// AddGate gives the engine the gate of a server with one core.
func (e *Engine) AddGate() *admission.Gate {
	e.cfg.Gate = admission.NewGate(1)
	return e.cfg.Gate
}

// HoldFirstLoads has as many wait for other servers as may.
func (e *Engine) HoldFirstLoads() (release func()) {
	gate, asked, released := e.AddGate(), make(chan struct{}), make(chan struct{})
	var loads sync.WaitGroup
	for range 4 {
		loads.Go(func() {
			pass, _ := gate.Enter(context.Background(), admission.FirstLoad, 0)
			defer pass.Leave()
			_ = pass.Aside(func() error { asked <- struct{}{}; <-released; return nil })
		})
		<-asked
	}
	return func() { close(released); loads.Wait() }
}

// FillWithWaiters gives the engine a gate that has no room for another query that would wait.
func (e *Engine) FillWithWaiters() {
	e.cfg.Gate = admission.NewGate(1)
	for e.cfg.Gate.CheckRoom() == nil {
		e.cfg.Gate.Arrive()
	}
}

// ShrinkRoom leaves so much memory to all requests together.
func ShrinkRoom(e *Engine, bytes int64) { e.room.Bytes = bytes }

// StepsRead answers a request, and returns how many of its steps did not come from the results cache, and how often it had to retry.
// It fails if that cache has ever sent away the viewers who were waiting for it.
func (e *Engine) StepsRead(ctx context.Context, req Request) (steps, retries int, _ error) {
	a, err := e.attemptUntilServed(ctx, req)
	if err == nil {
		if m := a.resultsCache(a.variant); m != nil && m.failures.Load() > 0 {
			err = errors.New("the results cache has counted a failure")
		}
	}
	return a.evidence.ReadSteps, a.wait.retries, err
}

// FirstRetry is how long a request would wait for summaries before its second attempt.
func (e *Engine) FirstRetry(req Request) time.Duration { return e.newAttempt(req).retryAfter() }
