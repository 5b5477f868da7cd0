package lease

import (
	"context"
	"time"
)

type askedKey struct{}

// AskedAt says when the request came that ctx is for, unless it says so already. Whatever has confirmed this node
// since then will do for all of its reads, so that they wait for one echo between them.
func AskedAt(ctx context.Context, at time.Time) context.Context {
	if ctx.Value(askedKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, askedKey{}, at)
}

// Asked returns the time of AskedAt, or else the present.
func Asked(ctx context.Context) time.Time {
	if at, ok := ctx.Value(askedKey{}).(time.Time); ok {
		return at
	}
	return time.Now()
}
