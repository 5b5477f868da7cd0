package access

import (
	"context"
	"errors"
)

// ErrAbandoned means that whoever asked for some work no longer waits for it.
var ErrAbandoned = errors.New("its sender has hung up")

type awaitedKey struct{}

// Awaited gives a context a way to ask whether its caller is still there. The end of a context is no such way: another
// goroutine brings it about, and in a process that has been paused, that may be the last to run.
func Awaited(ctx context.Context, there func() bool) context.Context {
	return context.WithValue(ctx, awaitedKey{}, there)
}

// Abandoned reports whether the caller of an Awaited context has gone by now.
func Abandoned(ctx context.Context) bool {
	there, ok := ctx.Value(awaitedKey{}).(func() bool)
	return ok && !there()
}
