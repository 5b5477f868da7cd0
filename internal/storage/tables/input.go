package tables

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

// An input is the series that feed a view. Views that differ only in their grid or threshold share
// one, so zooming in matches and compiles nothing.
type input struct {
	view     *plan.View            // any of them
	bound    atomic.Pointer[bound] // the last that was compiled
	reach    atomic.Int64          // of the furthest of its tables, if that is beyond sharedReach
	count    engine.SeriesCounter
	slow     bool // matching it may be
	measured atomic.Pointer[measuredShare]
	tables   int // that use it; guarded by Tables.mu
	subscription

	mu        sync.Mutex // guards the rest
	selectors [][]*labels.Matcher
	listed    int64     // the reach that its feeders have
	seen      int       // of the producer list's changes, once listed is set
	feeders   []*feeder // by producer; replaced, and never changed
	matching  matchTimer
}

// A matchTimer times an input's regular expressions. What they cost depends on the values, and so cannot be told from the text.
type matchTimer struct {
	leeway time.Duration // how many times the usual allowance it has; zero if the input is not timed
	tried  time.Duration // series
	took   time.Duration
	last   time.Time
}

// tick comes before a series is tried, and reports whether it may be. A nil timer lets everything go on.
// Once it has said no it counts no more, or the series that were skipped would earn an allowance, and the overrun would not show.
func (m *matchTimer) tick() bool {
	// Anything beyond longest, between two looks at the clock, is taken for a pause of the process.
	const every, longest = 4, 4 * time.Millisecond
	if m == nil || m.leeway == 0 {
		return true
	} else if m.overrun() {
		return false
	}
	if m.tried++; m.tried%every == 0 {
		now := time.Now()
		m.took, m.last = m.took+min(now.Sub(m.last), longest), now
	}
	return !m.overrun()
}

// overrun allows for each series about what one step of a plain view may take.
func (m *matchTimer) overrun() bool {
	const base, perSeries = 50 * time.Millisecond, 20 * time.Microsecond
	return m.leeway > 0 && m.took > m.leeway*(base+perSeries*m.tried)
}

var errSlowMatch = errors.New("its regular expressions take too long to try on every series; use fewer wildcards")

// A bound is a binding, with the list that it was made for.
type bound struct {
	*partial.Binding
	names shape.List
}

// A feeder is one producer's series in an input.
type feeder struct {
	*producer
	lineage *lineage
	binding atomic.Pointer[partial.Binding] // nil until it is first evaluated
	index   int32                           // the producer's, here so that a search need not follow the pointer
	count   int32                           // of the series
}

// feedersOf returns a table's, as of the published position or a later one. If finding them takes too long, it closes the
// table, since every other one waits meanwhile. A view that an administrator has asked for has far longer.
func (t *Tables) feedersOf(tb *table) ([]*feeder, error) {
	leeway := time.Duration(0)
	if tb.input.slow {
		t.mu.RLock()
		leeway = 1
		if tb.class < learned {
			leeway = 25
		}
		t.mu.RUnlock()
	}
	feeders, err := t.findFeeders(tb.input, leeway)
	if err == errSlowMatch {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.close(tb, err.Error())
	}
	t.fed.note(tb, feeders)
	return feeders, err
}

func (t *Tables) findFeeders(in *input, leeway time.Duration) ([]*feeder, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.matching.leeway = leeway
	if reach := in.reach.Load(); reach > in.listed {
		in.listed, in.seen = reach, -1
	}
	if in.selectors == nil {
		in.selectors = in.view.Selectors()
	}
	if in.listed > 0 { // The index does not know the older series.
		changed, _, seen := t.roster.since(in.seen)
		if err := t.refeed(in, changed); err != nil {
			return nil, err
		}
		in.seen = seen
	} else if !t.upToDate(in) {
		changed, err := t.takeNotices(in)
		if err == nil {
			err = t.refeed(in, changed)
		}
		if err != nil {
			t.leave(in, false)
			return nil, err
		}
	}
	return in.feeders, nil
}

// refeed matches an input anew with some producers. The caller holds its lock.
func (t *Tables) refeed(in *input, changed []*producer) error {
	_, horizon, _ := t.roster.since(-1)
	feeders, shared := in.feeders, true
	for _, p := range changed {
		if p == nil {
			continue
		}
		list, err := t.seriesOf(p, horizon)
		if err == nil && in.listed > 0 {
			list, err = t.withOlderSeries(list, p, in)
		}
		if err != nil {
			return err
		}
		var old *feeder
		at, was := find(feeders, p.index)
		if was {
			old = feeders[at]
		}
		f := in.feederOf(p, list, old)
		if in.matching.overrun() {
			return errSlowMatch
		}
		if f != old && shared {
			feeders, shared = slices.Clone(feeders), false
		}
		switch {
		case f == old:
		case f == nil:
			feeders = slices.Delete(feeders, at, at+1)
		case was:
			feeders[at] = f
		default:
			feeders = slices.Insert(feeders, at, f)
		}
	}
	in.feeders = feeders
	return nil
}

// withOlderSeries returns a producer's list, or a longer one if the input reaches series that have ended before its horizon.
func (t *Tables) withOlderSeries(list *seriesList, p *producer, in *input) (*seriesList, error) {
	span := batch.Span{From: t.clock() - in.listed - horizonMargin, To: min(list.horizon, list.catalog.forgotten)}
	var older []labels.Labels
	for i := 0; span.From < span.To && i < len(in.view.Def.Selectors); i++ {
		found, err := t.cfg.Series(p.id, span, in.view.Selectors()[i]...)
		if err != nil {
			return nil, err
		}
		older = append(older, without(found, shape.Of(older...))...)
	}
	if older = without(older, list.names); len(older) == 0 {
		return list, nil
	}
	names := list.names.After(older)
	longer := &seriesList{names: names, common: names.Common()}
	t.found(longer, true)
	return longer, nil
}

func find(feeders []*feeder, producer int32) (at int, found bool) {
	return slices.BinarySearchFunc(feeders, producer, func(f *feeder, index int32) int { return cmp.Compare(f.index, index) })
}

// feederOf returns nil if none of the series matches. It returns old, which may be nil, if that still holds.
func (in *input) feederOf(p *producer, list *seriesList, old *feeder) *feeder {
	if in.view.Excludes(list.common) {
		return nil
	}
	if in.slow {
		in.matching.last = time.Now()
	}
	count := int32(len(in.match(make([]int32, 0, 64), list, &in.matching)))
	if count == 0 {
		return nil
	}
	if old != nil && old.lineage == list.lineage && old.count == count {
		return old
	}
	return &feeder{producer: p, lineage: list.lineage, index: p.index, count: count}
}

// match appends the positions of the series that any selector selects.
func (in *input) match(series []int32, list *seriesList, timer *matchTimer) []int32 {
	for _, matchers := range in.selectors {
		if !timer.tick() {
			break
		}
		open, possible := list.names.Open(make([]*labels.Matcher, 0, 8), matchers)
		if !possible {
			continue
		}
		metric := engine.MetricName(open)
		hash, hashes := hashOfMetric(metric), list.metricHashes()
		for i, l := range list.names.Shapes() {
			if (metric == "" || hashes[i] == hash) && timer.tick() && engine.Matches(open, l) {
				series = append(series, int32(i))
			}
		}
	}
	if len(in.selectors) > 1 {
		slices.Sort(series)
	}
	return slices.Compact(series)
}

func hashOfMetric(name string) byte { return byte(xxhash.Sum64String(name)) }

// metricHashes has a byte for each series. After a start every view is matched with every producer, and need
// then look only at the few series that may be of its metric.
func (s *seriesList) metricHashes() []byte {
	s.hashed.Do(func() {
		s.hashes = make([]byte, s.names.Len())
		for i, l := range s.names.Shapes() {
			s.hashes[i] = hashOfMetric(l.Get(model.MetricNameLabel))
		}
	})
	return s.hashes
}

// bind compiles the view for a feeder.
func (t *Tables) bind(in *input, f *feeder, s *labelCache) *partial.Binding {
	list := f.lineage.latest.Load()
	series := in.match(make([]int32, 0, f.count), list, nil)[:f.count] // Any more belong to a later feeder.
	last := in.bound.Load()
	if last == nil || !last.Fits(in.view.Def, last.names, list.names, series) {
		last = &bound{new(t.binder.Bind(plan.Match{View: in.view, Series: series}, s.expand(list, series))), list.names}
		in.bound.Store(last)
	}
	f.binding.Store(last.Binding)
	return last.Binding
}

// A labelCache keeps the whole labels of one list's series, as far as bindings have needed them. A job goes
// producer by producer, so each series is spelled once for all of its views.
type labelCache struct {
	list     *seriesList
	expanded []labels.Labels
}

// expand returns at least some of a list's series, by their places.
func (s *labelCache) expand(list *seriesList, series []int32) []labels.Labels {
	if s.list != list {
		clear(s.expanded)
		s.list, s.expanded = list, slices.Grow(s.expanded[:0], list.names.Len())[:list.names.Len()]
	}
	for _, i := range series {
		if s.expanded[i].IsEmpty() {
			s.expanded[i] = list.names.At(int(i))
		}
	}
	return s.expanded
}

// A measuredShare is what shareAlive found for a span. One read asks several times.
type measuredShare struct {
	from, to int64
	share    float64
}

// shareAlive is the share of the input's series that have samples at an average moment that some steps read.
func (in *input) shareAlive(g engine.Grid) float64 {
	m := measuredShare{g.Start - in.view.Def.Reach, g.End - in.view.Def.Lag, 1}
	if in.count == nil || m.to-m.from <= sharedReach {
		return 1
	} else if known := in.measured.Load(); known != nil && known.from == m.from && known.to == m.to {
		return known.share
	}
	var series, alive int64
	for _, selector := range in.view.Selectors() {
		n, time := in.count(selector, m.from, m.to)
		series, alive = series+n, alive+time
	}
	if series > 0 {
		m.share = float64(alive) / float64(series) / float64(m.to-m.from)
	}
	in.measured.Store(new(m))
	return m.share
}
