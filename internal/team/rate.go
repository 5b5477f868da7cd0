package team

import (
	"sync"
	"time"
)

// burst is for how long a team may save up a rate. A sender's samples come once in a scrape interval.
const burst = time.Minute

// A Rate holds some use to so much a second. It lets one use of any size through, and is then overdrawn until that is paid for.
// So no push or query is too large ever to pass. The zero value is ready, and it is safe for concurrent use.
type Rate struct {
	mu        sync.Mutex
	owed      float64 // below zero for what has been saved up
	updated   time.Time
	perSecond int
}

// Overdrawn reports whether the next use must wait. A limit of 0 is none.
func (r *Rate) Overdrawn(perSecond int, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if perSecond != r.perSecond { // A new limit starts afresh.
		r.perSecond = perSecond
		r.updated = time.Time{}
		r.owed = 0
	}
	paid := max(0, now.Sub(r.updated).Seconds()) * float64(perSecond)
	r.owed = max(r.owed-paid, -burst.Seconds()*float64(perSecond))
	r.updated = now
	return perSecond > 0 && r.owed > 0
}

// Use counts an amount, after Overdrawn has allowed it.
func (r *Rate) Use(amount int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed += float64(amount)
}
