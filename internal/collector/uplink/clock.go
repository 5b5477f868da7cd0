package uplink

import (
	"context"
	"crypto/rand"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

// Clock gives the cluster's time, as the servers' replies have told it.
func (u *Uplink) Clock() *clock.Clock { return u.clock }

// Misdated receives when the clock's count of that name has risen.
func (u *Uplink) Misdated() <-chan struct{} { return u.misdated }

func (u *Uplink) hearTime(reply http.Header, roundTrip time.Duration) {
	if serverTime, err := strconv.ParseInt(reply.Get(batch.TimeHeader), 10, 64); err == nil {
		before := u.clock.Misdated()
		u.clock.FollowTeller(clock.ParseTeller(reply.Get(batch.TellerHeader)), serverTime, roundTrip)
		if u.clock.Misdated() != before {
			pause.Nudge(u.misdated)
		}
	}
}

// pollTime asks every server at once, and reports whether that has confirmed the time. It asks
// again for a while, since the word of fewer will do once they have stood by it.
func (r *route) pollTime(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*stuckAfter)
	defer cancel()
	var (
		wg        sync.WaitGroup
		confirmed atomic.Bool
	)
	for _, s := range r.servers.fromOwn() {
		wg.Go(func() {
			for asking := true; asking; asking = pause.For(ctx, againAfter) {
				_, _ = r.call(ctx, s, clusterPath, nil) // Its reply's header is all that counts.
				if !r.clock.Unconfirmed() {
					confirmed.Store(true)
					cancel()
				}
			}
		})
	}
	wg.Wait()
	return confirmed.Load()
}

// witnessName tells this process from the other collectors.
var witnessName = rand.Text()[:8]

func (u *Uplink) tellTime(request http.Header) {
	request[batch.WitnessHeader] = []string{witnessName + " " + strconv.FormatInt(u.clock.Testify(), 10)}
	if skew := u.clock.Skew(); skew.Abs() > clock.Tolerance {
		request[batch.SkewHeader] = []string{skew.Round(time.Millisecond).String()}
	}
}
