package uplink

import (
	"math/rand/v2"
	"time"
)

// A Backoff spaces out the retries of something that keeps failing.
type Backoff struct {
	First, Limit time.Duration
	delay        time.Duration
}

// Next returns how long to wait after another failure: about twice as long as before, up to about Limit.
func (b *Backoff) Next() time.Duration {
	b.delay = min(max(2*b.delay, b.First), b.Limit)
	return Jitter(b.delay)
}

// Reset records a success.
func (b *Backoff) Reset() { b.delay = 0 }

// Failing reports whether the last try failed, so that an outage is logged once.
func (b *Backoff) Failing() bool { return b.delay > 0 }

// Jitter returns between a half and one and a half times d, so that a fleet does not act in step.
func Jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }
