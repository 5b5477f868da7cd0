package exact

import "context"

// A Claim is what a query asks of a budget. It travels in the context of a read, so that a server
// which does the read on another's behalf can queue it as the asker would.
type Claim struct {
	Class     Class
	FirstTime bool
	Samples   int64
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
