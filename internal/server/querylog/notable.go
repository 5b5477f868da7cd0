package querylog

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"vouch/internal/wire/apiv1"
)

const (
	// kept is how many of the slow queries are, and as many of the refused.
	kept = 200
	// A flood must not fill the disk with lines.
	linesPerSecond, linesAtOnce = 2, 50
	// lately is in seconds.
	lately = 60
)

// notable has the last queries that were slow or refused.
type notable struct {
	lines *rate.Limiter

	mu            sync.Mutex // guards the rest
	slow, refused []apiv1.LoggedQuery
	unlogged      int // since the last line
	refusals      [lately]refusalsInSecond
}

type refusalsInSecond struct {
	began    time.Time
	byReason map[string]int
}

// Refused notes a request that got no answer. expr is used unless q has begun. trouble says that no demand of the request's own was the cause.
func (l *Log) Refused(q *Query, r *http.Request, expr func() string, reason, message string, trouble bool) {
	if q.request == nil {
		q = &Query{request: r, expr: expr(), began: time.Now()}
	}
	entry := q.entry()
	entry.Refused = reason
	entry.Error = shown(message, maxExprBytes)
	l.keep(&l.notable.refused, "refused query", entry)
	if trouble {
		l.notable.count(reason, time.Now())
	}
}

func (l *Log) keep(list *[]apiv1.LoggedQuery, message string, e apiv1.LoggedQuery) {
	n := &l.notable
	logged := n.lines.Allow()
	n.mu.Lock()
	*list = append((*list)[max(0, len(*list)+1-kept):], e)
	unlogged := n.unlogged
	n.unlogged++
	if logged {
		n.unlogged = 0
	}
	n.mu.Unlock()
	if !logged {
		return
	}
	fields := []any{"expr", e.Expr, "caller", e.Caller.String(), "seconds", e.Seconds, "samples", e.Samples}
	if e.Refused != "" {
		fields = append(fields, "refused", e.Refused, "why", e.Error)
	}
	if unlogged > 0 {
		fields = append(fields, "left_out_before", unlogged)
	}
	l.logger.Info(message, fields...)
}

func (n *notable) count(reason string, now time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	second := &n.refusals[now.Second()%lately]
	if now.Sub(second.began) > time.Second {
		*second = refusalsInSecond{began: now, byReason: map[string]int{}}
	}
	second.byReason[reason]++
}

// RefusedLately is that of apiv1.Queries.
func (l *Log) RefusedLately() map[string]int {
	l.notable.mu.Lock()
	defer l.notable.mu.Unlock()
	byReason := map[string]int{}
	for _, second := range l.notable.refusals {
		for reason, n := range second.byReason {
			if time.Since(second.began) < lately*time.Second {
				byReason[reason] += n
			}
		}
	}
	return byReason
}

func (n *notable) list() apiv1.Queries {
	n.mu.Lock()
	defer n.mu.Unlock()
	return apiv1.Queries{Slow: slices.Clone(n.slow), Refused: slices.Clone(n.refused)}
}
