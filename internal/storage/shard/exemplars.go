package shard

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

// Exemplars are a replica's newest, up to a size. No answer depends on them, so they are in no checkpoint, and
// replicas need not have the same.
//
// Prometheus's buffer is bounded by number and not by size, and a query holds its lock while it matches. Here
// that would hold up the log. So this is a plain queue, which readers take as it is, with any repeats.
type Exemplars struct {
	Limit int // in bytes; set before any is added

	mu    sync.Mutex
	queue []batch.Exemplar // only appended to, or cut from the front
	bytes int
}

// Add drops the oldest to make room.
func (x *Exemplars) Add(more ...batch.Exemplar) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, e := range more {
		x.queue, x.bytes = append(x.queue, e), x.bytes+e.Bytes()
	}
	for x.bytes > x.Limit {
		x.queue, x.bytes = x.queue[1:], x.bytes-x.queue[0].Bytes()
	}
}

// All returns them in the order in which they came. The list is shared.
func (x *Exemplars) All() []batch.Exemplar {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Clip(x.queue)
}

// Select returns up to so many of those in a span that any selector matches, the last to come first.
func (x *Exemplars) Select(ctx context.Context, selectors [][]*labels.Matcher, span batch.Span, most int) (found []batch.Exemplar, _ error) {
	all := x.All()
	timer := meter.NewTimer(ctx)
	for i := len(all) - 1; i >= 0 && len(found) < most && timer.Err() == nil; i-- {
		if slices.ContainsFunc(selectors, func(m []*labels.Matcher) bool { return timer.Tick() && selects(m, span, all[i]) }) {
			found = append(found, all[i])
		}
	}
	return found, timer.Err()
}

func selects(matchers []*labels.Matcher, span batch.Span, e batch.Exemplar) bool {
	return span.From < e.T && e.T <= span.To && engine.Matches(matchers, e.Series)
}

func (x *Exemplars) delete(matchers []*labels.Matcher, span batch.Span) {
	kept := Exemplars{Limit: x.Limit}
	kept.Add(slices.DeleteFunc(slices.Clone(x.All()), func(e batch.Exemplar) bool { return selects(matchers, span, e) })...)
	x.mu.Lock()
	defer x.mu.Unlock()
	x.queue = kept.queue
	x.bytes = kept.bytes
}
