package pause

import (
	"context"
	"time"
)

// Beat waits for the next multiple of period, and reports false if ctx has ended.
//
// Waking a thread costs more than most routine chores do. Those that go by beats share one wakeup, and so do the
// messages that they send, on this server and on the others. Only the phase comes from the wall clock, so a wrong one does no harm.
func Beat(ctx context.Context, period time.Duration) bool { return For(ctx, ToBeat(period)) }

// ToBeat is how long Beat would wait. That is more than nothing, and at most period.
func ToBeat(period time.Duration) time.Duration {
	now := time.Now()
	return now.Truncate(period).Add(period).Sub(now)
}
