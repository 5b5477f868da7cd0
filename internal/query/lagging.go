package query

import (
	"slices"
	"sync"

	"vouch/internal/certificate"
)

// Grafana asks an instant panel for the end of the dashboard's range, to the millisecond. With a slow clock, a "now delay" or a
// queue on the way, that time is complete on arrival, and between two steps of the summaries. Such a client wants the newest
// answer, as one that asks for the present does. It is told from a client that means its time by the way that its times keep pace with the clock.

// These are in milliseconds.
const (
	// present is how old a time may be and still be any client's "now", which is rounded and has had to travel.
	present = 2000
	// longestLag is within the history that summaries keep for an instant query.
	longestLag = 150_000
)

// lags are the last times for which an instant query was asked that were no longer the present.
type lags struct {
	mu   sync.Mutex
	seen []lag
}

type lag struct{ at, behind int64 }

// keepsPace notes a request, and reports whether an earlier one was about as far behind.
func (l *lags) keepsPace(now lag) bool {
	const viewers = 32
	l.mu.Lock()
	defer l.mu.Unlock()
	found := slices.ContainsFunc(l.seen, func(then lag) bool {
		drift := max(now.behind-then.behind, then.behind-now.behind)
		return now.at-then.at < closedAfter && drift < min(present, (now.at-then.at)/4)
	})
	if !slices.Contains(l.seen, now) {
		l.seen = append(l.seen[max(0, len(l.seen)+1-viewers):], now)
	}
	return found
}

// mayMoveBack reports whether an instant query asks for the newest answer, rather than for a time that is complete. A rule means its step.
func (a *cutState) mayMoveBack() bool {
	asked := a.req.Grid.End
	return a.grid.End < asked || !a.inReading() && (asked >= a.cut.Taken-present || a.req.Source == certificate.Summary)
}

// mayMoveTo reports whether an instant query follows the present at a distance, and may be answered for a step just before its time.
func (a *cutState) mayMoveTo(step int64) bool {
	asked := a.req.Grid.End
	behind := a.cut.Taken - asked
	if !a.req.isClients() || a.req.Cut != "" || behind <= present || behind > longestLag || millis(asked-step) > a.req.MaxStaleness {
		return false
	}
	if asked%finest.Milliseconds() == 0 { // Its own grid can be learned.
		return false
	}
	// In an overload the lag is that of queues, and so is never the same twice.
	return a.query.lags.keepsPace(lag{a.cut.Taken, behind}) || a.cfg.Gate.Overloaded()
}
