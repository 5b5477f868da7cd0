package admission

import (
	"context"
	"time"
)

// A query that waits holds a connection, whatever it waits for, and clients and gateways have only so many. So if queries
// waited for as long as they like in a lasting overload, the open dashboards would not reach the server at all.
const (
	// A crowd is more than so many queries in the server. None of them then waits for longer than crowdedWait.
	crowd       = 256
	crowdedWait = 2 * time.Second
	longestWait = 10 * time.Second
	// With more than fullHouse, no query that would wait for raw samples or for a load is let in.
	fullHouse = 512
	// lookAgain is how often a query that has waited for crowdedWait looks whether a crowd has formed.
	lookAgain = 250 * time.Millisecond
)

// Arrive counts a person's query until Depart, with or without a pass, unless it has a Chair.
func (g *Gate) Arrive() {
	if g != nil {
		g.present.Add(1)
	}
}

// Depart follows Arrive.
func (g *Gate) Depart() {
	if g != nil {
		g.present.Add(-1)
	}
}

// HasCrowd reports whether so many queries are in the server that their waits are cut short. Those in chairs count once that has lasted.
func (g *Gate) HasCrowd() bool {
	return g.HasMany() && (g.present.Load() > crowd || !g.chairs.areFor(HeldRefresh))
}

// HasMany is HasCrowd with those that have a Chair.
func (g *Gate) HasMany() bool { return g != nil && g.present.Load()+int64(g.Seated()) > crowd }

// CheckRoom refuses a query that is sure to wait, if the server has far more than a crowd.
func (g *Gate) CheckRoom() error {
	if g != nil && g.present.Load() > fullHouse {
		return overloaded()
	}
	return nil
}

// MayWait reports whether a query that arrived at some time may go on waiting.
func (g *Gate) MayWait(arrived time.Time) bool {
	waited := time.Since(arrived)
	return waited < crowdedWait || g != nil && waited < longestWait && !g.HasCrowd()
}

// LimitWait returns a context for one wait. It ends, with a refusal as its cause, once that holds up a crowd. The caller calls done after the wait.
func (g *Gate) LimitWait(ctx context.Context, arrived time.Time) (_ context.Context, done func()) {
	if g == nil {
		return ctx, func() {}
	}
	return limitWait(ctx, arrived, g.HasCrowd)
}

func limitWait(ctx context.Context, arrived time.Time, mustEnd func() bool) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var look func()
	look = func() {
		if mustEnd() {
			cancel(overloaded())
		} else if ctx.Err() == nil {
			time.AfterFunc(lookAgain, look)
		}
	}
	first := time.AfterFunc(max(lookAgain, crowdedWait-time.Since(arrived)), look)
	return ctx, func() {
		first.Stop()
		cancel(nil)
	}
}
