package whatif

import (
	"slices"

	"vouch/internal/query"
	"vouch/internal/query/reading"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// A Watch is that of an alerting rule. The methods that it defines take the rule's own steps, and its Vigil takes shifted ones.
type Watch struct {
	query.Watch
	// Every, unless it is 0, is the time between the rule's steps.
	Every int64
	// Shift is how long before a step its query is asked, in place of the request's own.
	Shift int64

	text       string
	hadResults bool // in the last reading Gone. It says what to try first, and changes no answer
}

// Watch finds the producers of a query.
func (e *Engine) Watch(shards []shard.Reader, expr string) (*Watch, error) {
	w, err := e.queries.Watch(shards, expr)
	if err != nil {
		return nil, err
	}
	return &Watch{Watch: *w, text: expr}, nil
}

// Another returns one for the same query, for another goroutine.
func (w *Watch) Another() *Watch {
	return &Watch{Watch: *w.Watch.Another(), Shift: w.Shift, text: w.text}
}

// Asks reports whether it is that of a query with a shift.
func (w *Watch) Asks(expr string, shift int64) bool { return w.text == expr && w.Shift == shift }

// Complete reports whether the query's watermark has reached a step; see [query.Watch.Complete].
func (w *Watch) Complete(shards []shard.Reader, step int64) bool {
	return w.Watch.Complete(shards, step-w.Shift)
}

// FirstRevised returns the first step that the revisions after a position of each shard can have changed; see [query.Watch.FirstRevised].
func (w *Watch) FirstRevised(shards []shard.Reader, after []uint64, oldest int64) int64 {
	first := w.Watch.FirstRevised(shards, after, oldest-w.Shift)
	if first == batch.Forever {
		return first
	}
	return first + min(w.Shift, 0) // A step that reads ahead comes before its samples.
}

// ReadsUp reports whether the query can select `up`.
func (w *Watch) ReadsUp() bool { return slices.ContainsFunc(w.Query().Inputs(), reading.MayBeUp) }

// ReadsOnlyUp reports whether it selects nothing else.
func (w *Watch) ReadsOnlyUp() bool {
	q, ups := w.Query(), 0
	for _, matchers := range q.Inputs() {
		if !reading.MayBeUp(matchers) {
			continue
		} else if !reading.IsUp(matchers) {
			return false
		}
		ups++
	}
	return ups > 0 && ups == len(q.Selectors())
}
