package query

import (
	"context"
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

// An Arrival says who has asked, and when.
type Arrival struct {
	Client uint64 // the same for all of one client's requests
	At     int64  // in Unix ms
}

type arrivalKey struct{}

// WithArrival returns the context for a client's instant query.
func WithArrival(ctx context.Context, a Arrival) context.Context {
	return context.WithValue(ctx, arrivalKey{}, a)
}

// lags are the last times for which an instant query was asked that were no longer the present.
type lags struct {
	mu   sync.Mutex
	seen []lag
}

type lag struct {
	Arrival
	asked   int64
	follows bool
}

// keepsPace notes a request, and reports whether an earlier one of its client was about as far behind.
// A time that is asked for again at once, as by another panel, is taken as it was at first. One that is asked for later is meant.
func (l *lags) keepsPace(now lag, overloaded bool) bool {
	const viewers = 256
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seen = slices.DeleteFunc(l.seen, func(then lag) bool { return now.At-then.At >= closedAfter })
	for _, then := range l.seen {
		if then.Client != now.Client {
			continue
		}
		if then.asked == now.asked {
			return then.follows && now.At-then.At < present
		}
		passed, advanced := now.At-then.At, now.asked-then.asked
		slack := min(present, passed/4)
		if overloaded { // The lag is then that of queues, and is never the same twice.
			slack = passed
		}
		now.follows = now.follows || max(passed-advanced, advanced-passed) < slack
	}
	l.seen = append(l.seen[max(0, len(l.seen)+1-viewers):], now)
	return now.follows
}

// mayMoveBack reports whether an instant query asks for the newest answer, rather than for a time that is complete. A rule means its step.
func (a *cutState) mayMoveBack() bool {
	asked := a.req.Grid.End
	return a.grid.End < asked || !a.inReading() && (asked >= a.cut.Taken-present || a.req.Source == certificate.Summary)
}

// mayMoveTo reports whether an instant query follows the present at a distance, and may be answered for a step just before its time.
func (a *cutState) mayMoveTo(ctx context.Context, step int64) bool {
	asked := a.req.Grid.End
	behind := a.cut.Taken - asked
	if !a.req.isClients() || a.req.Cut != "" || behind <= present || behind > longestLag || millis(asked-step) > a.req.MaxStaleness {
		return false
	}
	if asked%finest.Milliseconds() == 0 { // Its own grid can be learned.
		return false
	}
	arrival, known := ctx.Value(arrivalKey{}).(Arrival)
	if !known {
		arrival.At = a.cut.Taken
	}
	return asked >= arrival.At-present || a.query.lags.keepsPace(lag{Arrival: arrival, asked: asked}, a.cfg.Gate.Overloaded())
}
