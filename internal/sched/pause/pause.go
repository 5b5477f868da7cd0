// Package pause sleeps without outliving a context, and wakes a sleeper.
package pause

import (
	"context"
	"time"
)

// For waits for d, and reports false if ctx has ended.
func For(ctx context.Context, d time.Duration) bool { return Until(ctx, nil, d) }

// Until waits for a signal, but no longer than d, and reports false if ctx has ended.
func Until(ctx context.Context, signal <-chan struct{}, d time.Duration) bool {
	// In a test with fake time, a timer that is due at once is run by whoever sets it. Two at a time crash the race detector.
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
	case <-signal:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Nudge wakes the one receiver of signal, which has room for one. It never waits.
func Nudge(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
