package api

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"time"

	"vouch/internal/sched/pause"
)

// A Skew bounds how far the first server's clock is ahead of this machine's. Whether an ack on
// one machine came before a question on another can only be told by a clock that both share.
type Skew struct{ Least, Most time.Duration }

// WatchClock compares the clocks until ctx ends, and returns bounds that held each time.
// They are zero if the server never answered.
func (c Cluster) WatchClock(ctx context.Context) (all Skew) {
	for first := true; ; {
		if s, ok := compareClocks(ctx, c[0]); ok && first {
			all, first = s, false
		} else if ok {
			all = Skew{min(all.Least, s.Least), max(all.Most, s.Most)}
		}
		if !pause.For(ctx, time.Minute) {
			return all
		}
	}
}

// compareClocks narrows the bounds with several round trips, since some meet a busy moment.
func compareClocks(ctx context.Context, server string) (_ Skew, ok bool) {
	s := Skew{math.MinInt64, math.MaxInt64}
	for range 8 {
		before := time.Now()
		body, err := call(ctx, http.MethodGet, server+"/api/v1/query?query=time()", nil)
		after := time.Now()
		var reply struct{ Data struct{ Result Point } }
		if err != nil || json.Unmarshal(body, &reply) != nil || !pause.For(ctx, 700*time.Millisecond) {
			return s, false
		}
		theirs := time.UnixMilli(int64(reply.Data.Result.T))
		s = Skew{max(s.Least, theirs.Sub(after)), min(s.Most, theirs.Sub(before)+time.Millisecond)}
	}
	return s, true
}
