package coverage

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

// In an outage most panels show nothing at their last steps, and so need no values there. That every group which was judged is
// withheld does not prove it: a series that has ended still gives results for as long as its window lasts. So the proof goes by
// all the series in the catalogs. Each result takes some labels from one of those, and whatever they have there is withheld.

// FirstHidden returns the first of g's last steps at which a verdict of Withhold covers every result that the report's series can give.
// It returns batch.Forever if the last step may show something.
func (r *Rule) FirstHidden(cache *Cache, report *rosterview.Completeness, withheld []Withheld, g engine.Grid) int64 {
	last := g.At(g.Len() - 1)
	// The certificate lists a bare group only if the answer has had such a result.
	isByLabels := func(w Withheld) bool { return !w.Bare && w.Shard == Shard{} }
	broadest := -1
	for i, w := range withheld {
		if !isByLabels(w) {
			return batch.Forever
		} else if w.To >= last && (broadest < 0 || len(w.Pattern) < len(withheld[broadest].Pattern)) {
			broadest = i
		}
	}
	if broadest < 0 {
		return batch.Forever
	}
	since := lastRuns(withheld, last, g.Step)
	shape := withheld[broadest].Pattern
	if len(shape) == 0 {
		return since[shape.hash()]
	}
	o := r.originOf(shape)
	if o.selectors == nil {
		return batch.Forever
	}
	return max(g.Start, cache.inventory(o).firstHidden(o, report, since))
}

// lastRuns returns, by the hashes of the patterns that are withheld at a last step, since when they have been without a break.
func lastRuns(sorted []Withheld, last, step int64) map[uint64]int64 {
	since := map[uint64]int64{}
	var run Withheld
	for i, w := range sorted {
		if i == 0 || w.From > run.To+step || w.Pattern.compare(run.Pattern) != 0 {
			run = w
		}
		if run.To = max(run.To, w.To); run.To >= last {
			since[run.Pattern.hash()] = run.From
		}
	}
	return since
}

// An origin says that each result has the values of some labels from a series of one of some selectors.
type origin struct {
	names     []string
	selectors []rosterview.Selector // nil if that is not known
	key       string
}

func (r *Rule) originOf(shape Pattern) *origin {
	var names []string
	for _, l := range shape {
		names = append(names, l.Name)
	}
	key := strings.Join(names, "\xff")
	if known, ok := r.origins.Load(key); ok {
		return known.(*origin)
	}
	o := &origin{names: names}
	if !slices.ContainsFunc(names, schema.IsMetadataLabel) {
		o.selectors = selectorsGiving(r.expr, shape)
	}
	o.key = fmt.Sprint(key, o.selectors)
	r.origins.Store(key, o)
	return o
}

// selectorsGiving returns those of an origin for e's results, and the names of a pattern.
func selectorsGiving(e parser.Expr, shape Pattern) (all []rosterview.Selector) {
	if s, ok := e.(*parser.VectorSelector); ok && !meter.MayBeSlow(s.LabelMatchers) && listed(s) {
		return []rosterview.Selector{rosterview.NewSelector(s.LabelMatchers)}
	} else if (function.WritesLabel | function.Selects).In(e) {
		return nil
	}
	b, isBinary := e.(*parser.BinaryExpr)
	eitherSuffices := isBinary && (b.Op == parser.LOR || fills(b)) // Otherwise each result has a series of each child behind it.
	for _, child := range children(e) {
		var found []rosterview.Selector
		if up, _ := upward(e, child); hasLabels(child) && up(shape).compare(shape) == 0 {
			found = selectorsGiving(child, shape)
		}
		hidesOthers := isBinary && b.Op == parser.LUNLESS
		if eitherSuffices == (found == nil) || hidesOthers {
			return found
		}
		all = append(all, found...)
	}
	return all
}

// An inventory has the values that an origin's labels have had in the catalogs that it has seen. It may have too many.
type inventory struct {
	mu      sync.Mutex
	seen    []*rosterview.ProducerList // by shard
	values  map[uint64]struct{}        // by their patterns' hashes
	lease   *lease
	isShown bool // one of them was, at the last look
}

func (v *inventory) firstHidden(o *origin, report *rosterview.Completeness, since map[uint64]int64) int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	defer v.fit()
	first := batch.Never
	v.isShown = false
	take := func(hash uint64) {
		from, isWithheld := since[hash]
		first, v.isShown = max(first, from), v.isShown || !isWithheld
	}
	for hash := range v.values {
		take(hash)
	}
	if len(v.seen) != len(report.Lists) {
		v.seen = slices.Repeat([]*rosterview.ProducerList{{}}, len(report.Lists))
	}
	pattern, values := make(Pattern, len(o.names)), make([]string, len(o.names))
	add := func() {
		for i, name := range o.names {
			pattern[i] = labels.Label{Name: name, Value: values[i]}
		}
		hash := pattern.hash()
		v.values[hash] = struct{}{}
		take(hash)
	}
	for i := 0; i < len(report.Lists) && !v.isShown; i++ {
		for c := range fetchingCatalogs(report.Lists[i].CatalogsNotIn(v.seen[i])) {
			for _, s := range o.selectors {
				s.AllValues(c, o.names, values, add)
			}
			if v.isShown {
				return batch.Forever
			}
		}
		v.seen[i] = report.Lists[i]
	}
	if v.isShown {
		return batch.Forever
	}
	return first
}

// fit empties it unless there is room.
func (v *inventory) fit() {
	if !v.lease.renew(v.bytes(), true) {
		v.seen, v.values = nil, map[uint64]struct{}{}
	}
}

// isWorthKeeping is false if it may be held up by values that no series has any longer.
func (v *inventory) isWorthKeeping() bool {
	if !v.mu.TryLock() {
		return true
	}
	defer v.mu.Unlock()
	return !v.isShown
}
