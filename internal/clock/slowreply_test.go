package clock

import (
	"testing"
	"time"
)

// reply has a collector take the time from a request that is held up on its way there, and on its way back.
func (c *cluster) reply(host *machine, there, back time.Duration) {
	c.now += there + back
	host.Follow((c.now - back).Milliseconds(), there+back)
}

func TestASlowFirstReplyLeavesNoScrapeMisdated(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour, 12 * time.Second, -12 * time.Second} {
		for _, delay := range [][2]time.Duration{{5 * time.Second, 0}, {0, 5 * time.Second}, {15 * time.Second, 0}, {0, 15 * time.Second}} {
			c, host := &cluster{T: t, now: beginning}, &machine{skew: skew}
			host.Clock = NewCollector(c.source(host))
			for range 10 { // It asks many servers at once.
				c.reply(host, delay[0], delay[1])
				c.now -= delay[0] + delay[1] - time.Millisecond
			}
			c.now += time.Hour // It is cut off again.
			c.reply(host, delay[0], delay[1])
			sends := !host.Unconfirmed()
			c.reply(host, time.Millisecond, 0)
			if left := skew + host.StartedOff(); sends || left.Abs() > Tolerance || host.Misdated() != 1 || host.Unconfirmed() {
				t.Errorf("%s ahead, and held up by %s: its earlier scrapes are dated %s late, and it has sent too soon: %t", skew, delay, left, sends)
			}
		}
	}
}

func TestACollectorOnASlowLinkDoesNotWaitForEver(t *testing.T) {
	for _, k := range []struct {
		skew, roundTrip time.Duration
		requests        int
	}{
		{0, 9 * time.Second, 1}, {time.Hour, Tolerance, 1}, {time.Hour, 5 * time.Second, 4}, {time.Hour, 20 * time.Second, 19},
	} {
		c, host := &cluster{T: t, now: beginning}, &machine{skew: k.skew}
		host.Clock = NewCollector(c.source(host))
		requests := 0
		for ; host.Unconfirmed() && requests < 100; requests++ {
			c.reply(host, k.roundTrip/2, k.roundTrip/2)
		}
		if requests != k.requests || c.errorOf(host).Abs() > k.roundTrip {
			t.Errorf("%+v: after %d requests it is %s ahead", k, requests, c.errorOf(host))
		}
	}
}
