package uplink

import (
	"net/http"
	"strconv"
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
		u.clock.Follow(serverTime, roundTrip)
		if u.clock.Misdated() != before {
			pause.Nudge(u.misdated)
		}
	}
}

func (u *Uplink) tellSkew(request http.Header) {
	if skew := u.clock.Skew(); skew.Abs() > clock.Tolerance {
		request[batch.SkewHeader] = []string{skew.Round(time.Millisecond).String()}
	}
}
