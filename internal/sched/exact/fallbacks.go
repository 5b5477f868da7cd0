package exact

import (
	"strings"
	"sync"
	"time"
)

const (
	generationSize = 1024    // of a tally: a query is forgotten once this many others have come after it
	longestExpr    = 4 << 10 // in bytes; queries that differ only beyond it are counted as one
	// A query recurs once it has come this often, over this long. One that can be learned is planned sooner.
	leastRuns, leastSpan = 3, 10 * time.Second
	longestPause         = 10 * time.Minute
)

// A Fallback is a query that keeps being answered from raw samples.
type Fallback struct {
	Expr    string    `json:"expr"`
	Reason  string    `json:"reason"` // why summaries were not used, the last time
	Runs    int       `json:"runs"`
	Seconds float64   `json:"seconds"` // that they took in all, waiting included
	First   time.Time `json:"first"`
	Last    time.Time `json:"last"`
	Rules   string    `json:"rules,omitempty"` // the names of those that have this expression
}

// current is false for a query that has missed three of its usual turns: it is planned by now, or
// no longer asked.
func (f Fallback) current(now time.Time) bool {
	span := f.Last.Sub(f.First)
	return f.Runs >= leastRuns && span >= leastSpan && now.Sub(f.Last) <= min(3*span/time.Duration(f.Runs-1)+leastSpan, longestPause)
}

// A FallbackTracker finds the fallbacks that recur, in a fixed amount of memory. It is safe for concurrent use.
type FallbackTracker struct {
	mu         sync.Mutex // guards the rest
	young, old map[string]Fallback
}

// Note counts one answer from raw samples.
func (t *FallbackTracker) Note(expr, reason string, began, ended time.Time) {
	expr = expr[:min(len(expr), longestExpr)]
	t.mu.Lock()
	defer t.mu.Unlock()
	f, ok := t.young[expr]
	if !ok {
		f, ok = t.old[expr]
		delete(t.old, expr)
	}
	if !ok || began.Sub(f.Last) > longestPause {
		f = Fallback{Expr: strings.Clone(expr), First: began}
	}
	f.Reason, f.Runs, f.Seconds, f.Last = reason, f.Runs+1, f.Seconds+ended.Sub(began).Seconds(), ended
	if t.young == nil || len(t.young) >= generationSize {
		t.young, t.old = map[string]Fallback{}, t.young
		delete(t.old, expr)
	}
	t.young[f.Expr] = f
}

// Recurring returns, in no order, the queries that still keep falling back.
func (t *FallbackTracker) Recurring(now time.Time) (all []Fallback) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, generation := range []map[string]Fallback{t.young, t.old} {
		for _, f := range generation {
			if f.current(now) {
				all = append(all, f)
			}
		}
	}
	return all
}

// Plus adds another server's count of the same query.
func (f Fallback) Plus(other Fallback) Fallback {
	f.Runs += other.Runs
	f.Seconds += other.Seconds
	if other.First.Before(f.First) {
		f.First = other.First
	}
	if other.Last.After(f.Last) {
		f.Last, f.Reason = other.Last, other.Reason
	}
	return f
}
