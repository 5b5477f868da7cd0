package team

import (
	"math"
	"sync"
	"time"
)

// burst is for how long a team may save up a rate. A sender's samples come once in a scrape interval.
const burst = time.Minute

// fade is the time that the rate which is shown is a mean of. With a shorter one, a sender that pushes once a minute would seem to swing.
const fade = 5 * burst

// A Rate holds some use to so much a second. It lets one use of any size through, and is then overdrawn until that is paid for.
// So no push or query is too large ever to pass. The zero value is ready, and it is safe for concurrent use.
type Rate struct {
	mu        sync.Mutex
	owed      float64 // below zero for what has been saved up
	updated   time.Time
	perSecond int
	recent    float64   // all use, fading
	refused   time.Time // when it was last overdrawn
}

// Overdrawn reports whether the next use must wait. A limit of 0 is none.
func (r *Rate) Overdrawn(perSecond int, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent = r.recentAt(now)
	if perSecond != r.perSecond { // A new limit starts afresh.
		r.perSecond = perSecond
		r.updated, r.refused = time.Time{}, time.Time{}
		r.owed = 0
	}
	paid := max(0, now.Sub(r.updated).Seconds()) * float64(perSecond)
	r.owed = max(r.owed-paid, -burst.Seconds()*float64(perSecond))
	r.updated = now
	overdrawn := perSecond > 0 && r.owed > 0
	if overdrawn {
		r.refused = now
	}
	return overdrawn
}

// Use counts an amount, after Overdrawn has allowed it.
func (r *Rate) Use(amount int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed += float64(amount)
	r.recent += float64(amount)
}

// Lately is the use a second. It is at least the limit for a minute after a refusal, which the mean would show too late.
func (r *Rate) Lately(now time.Time) float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	mean := r.recentAt(now) / fade.Seconds()
	if now.Sub(r.refused) < burst {
		return max(mean, float64(r.perSecond))
	}
	return mean
}

func (r *Rate) recentAt(now time.Time) float64 {
	return r.recent * math.Exp(-max(0, now.Sub(r.updated).Seconds())/fade.Seconds())
}
