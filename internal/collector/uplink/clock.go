package uplink

import (
	"crypto/rand"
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

// witnessName tells this process from the other collectors.
var witnessName = rand.Text()[:8]

func (u *Uplink) tellTime(request http.Header) {
	request[batch.WitnessHeader] = []string{witnessName + " " + strconv.FormatInt(u.clock.Testify(), 10)}
	if skew := u.clock.Skew(); skew.Abs() > clock.Tolerance {
		request[batch.SkewHeader] = []string{skew.Round(time.Millisecond).String()}
	}
}
