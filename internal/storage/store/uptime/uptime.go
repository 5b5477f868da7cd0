// Package uptime reads the monotonic clock as the time since the process began, which unlike a time.Time fits an atomic.
package uptime

import (
	"math"
	"time"
)

// Never is earlier than any reading, with room to subtract.
const Never = time.Duration(math.MinInt64 / 2)

var started = time.Now()

// Now returns a reading.
func Now() time.Duration { return time.Since(started) }

// Of returns the reading at a time.
func Of(t time.Time) time.Duration { return t.Sub(started) }

// Time is the reverse of Of.
func Time(reading time.Duration) time.Time { return started.Add(reading) }
