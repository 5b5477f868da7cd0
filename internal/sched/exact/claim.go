package exact

import (
	"context"

	"vouch/internal/sched/turns"
)

// A Claim is what a query asks of a budget. It travels in the context of a read, so that a server
// which does the read on another's behalf can queue it as the asker would.
type Claim struct {
	Class     Class
	FirstTime bool
	Samples   int64
}

// InTurns returns a context whose evaluations take turns with the server's other long work. b may be nil.
func (b *Budget) InTurns(ctx context.Context, c Claim) context.Context {
	if b == nil {
		return ctx
	}
	return b.scheduler.Turns.Context(ctx, c.turnClass())
}

func (c Claim) turnClass() turns.Class {
	switch {
	case c.Class == Alert:
		return turns.Alerts
	case c.FirstTime:
		return turns.OneOff
	}
	return turns.Recurring
}

type claimKey struct{}

// WithClaim returns a context whose reads make this claim.
func WithClaim(ctx context.Context, c Claim) context.Context {
	return context.WithValue(ctx, claimKey{}, c)
}

// ClaimOf returns the context's claim, or else that of a person's cheap query.
func ClaimOf(ctx context.Context) Claim {
	c, _ := ctx.Value(claimKey{}).(Claim)
	return c
}
