package dispatch

import (
	"context"
	"errors"

	"vouch/internal/clock"
	"vouch/internal/log/shardlog"
	"vouch/internal/query"
	"vouch/internal/query/control"
	"vouch/internal/ruler"
	"vouch/internal/server/api/call"
	"vouch/internal/server/capacity"
	"vouch/internal/storage/store"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/format"
	"vouch/internal/wire/holdup"
	"vouch/internal/wire/refusal"
)

// A Node is the server that the API speaks for.
type Node interface {
	// Backend is nil while the server is starting.
	Backend() *Backend
	// Ready is false while a peer would answer better.
	Ready() bool
	// Peers lists the other servers that are ready, in a random order.
	Peers() []Peer
	Status() apiv1.Status
}

// A Backend is the parts of a server that has started.
type Backend struct {
	Engine   *query.Engine
	Control  *control.Control
	Store    *store.Store
	Log      *shardlog.Log
	Capacity *capacity.Keeper
	Keepers  shardlog.StateMachines
	Ruler    *ruler.Ruler
	Clock    *clock.Clock
	InUse    *format.InUse
	HoldUps  holdup.Set
	Teams    team.Limiter
}

// ConfirmPlan comes before the plan is shown. No lease covers it, and a client that has changed it through one server asks another next.
func (b *Backend) ConfirmPlan(ctx context.Context) error {
	if !b.Control.Ready() {
		return call.ErrStarting
	} else if err := b.Control.Confirm(ctx); err != nil {
		return refusal.New(refusal.Unavailable, "this server cannot confirm that its plan is current (%v); retry, or ask another", err)
	}
	return nil
}

// SubmitFailed turns an error of the store into a refusal.
func (b *Backend) SubmitFailed(err error) error {
	if errors.Is(err, store.ErrOverloaded) && b.Store.Ready() {
		return refusal.New(refusal.Overloaded, "%v", err)
	}
	return refusal.New(refusal.Unavailable, "%v", err)
}

// OwnState is that of the server which has given a status.
func OwnState(status apiv1.Status) (state apiv1.State) {
	for _, s := range status.Servers {
		if s.Name == status.Self {
			state = s.State
		}
	}
	return state
}
