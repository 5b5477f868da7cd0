package history

import (
	"context"
	"time"

	"vouch/internal/storage/backup/place"
)

// A slow bucket is not a silent one, and a folder that hangs heeds no context.

// choresAtOnce bounds the threads that a hung folder keeps.
const choresAtOnce = 16

// untilSilent returns a context that ends with errSilent once no byte has moved for a time, nor moved has been called.
func untilSilent(ctx context.Context, silence time.Duration) (_ context.Context, moved, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(silence, func() { cancel(errSilent) })
	moved = func() { watchdog.Reset(silence) }
	return place.WithProgress(ctx, moved), moved, func() { watchdog.Stop(); cancel(nil) }
}

// chore does some work on the bucket, and returns when ctx ends even if that goes on. The work must share no memory with its caller.
func chore[T any](ctx context.Context, b *Bucket, work func(place.Place) (T, error)) (none T, _ error) {
	select {
	case b.chores <- struct{}{}:
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-b.chores }()
		at, err := b.place(ctx)
		if err == nil {
			result, err = work(at)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}
