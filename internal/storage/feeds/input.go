package feeds

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

// An Input is the series that feed a view. Views that differ only in their grid or threshold share
// one, so zooming in matches nothing.
type Input struct {
	// Number is small, and is given to another input once this one is closed.
	Number int32
	// Slow means that matching it may be.
	Slow bool

	users    int32 // guarded by inputs.mu
	closed   atomic.Bool
	view     *plan.View               // any of them
	reach    atomic.Int64             // of the furthest of its views, if that is beyond SharedReach
	private  atomic.Pointer[sync.Map] // then by producer: the lineage that it was last matched with
	measured atomic.Pointer[measuredShare]
	subscription

	mu        sync.Mutex // guards the rest
	selectors [][]*labels.Matcher
	listed    int64       // the reach that its feeders have
	seen      int         // of the producer list's changes, once listed is set
	feeders   []Feeder    // by producer; replaced, and never changed
	matching  *matchTimer // nil unless it is slow
}

// A Feeder says that the producer with an index has so many series in an input.
type Feeder struct{ Producer, Series int32 }

// inputs are those that are open.
type inputs struct {
	mu   sync.Mutex // guards the rest
	byID map[plan.ID]*Input
	free []int32 // numbers
}

// OpenInput returns a view's input. It matches nothing yet.
func (f *Feeds) OpenInput(view *plan.View) *Input {
	all := &f.inputs
	all.mu.Lock()
	defer all.mu.Unlock()
	in := all.byID[view.Input]
	if in == nil {
		in = &Input{Number: int32(len(all.byID)), Slow: slices.ContainsFunc(view.Def.Selectors, meter.MayBeSlow), view: view, seen: -1}
		if n := len(all.free); n > 0 {
			in.Number = all.free[n-1]
			all.free = all.free[:n-1]
		}
		if in.Slow {
			in.matching = &matchTimer{stopwatch: f.Stopwatch}
		}
		all.byID[view.Input] = in
		f.leave(in, false)
	}
	in.users++
	return in
}

// CloseInput undoes an OpenInput.
func (f *Feeds) CloseInput(in *Input) {
	all := &f.inputs
	all.mu.Lock()
	defer all.mu.Unlock()
	in.users--
	if in.users > 0 {
		return
	}
	f.leave(in, true)
	in.mu.Lock()
	defer in.mu.Unlock()
	f.fed.change(in.Number, in.feeders, nil)
	in.closed.Store(true)
	delete(all.byID, in.view.Input)
	all.free = append(all.free, in.Number)
}

// RestInput frees the feeders of an input whose views keep no steps. The next call of Feeders finds them anew.
func (f *Feeds) RestInput(in *Input) {
	in.mu.Lock()
	defer in.mu.Unlock()
	f.leave(in, false)
	f.fed.change(in.Number, in.feeders, nil)
	in.feeders, in.seen = nil, -1
}

// Feeders returns an input's, as of the published position or a later one. The list is shared.
// A slow input gets ErrSlowMatch after leeway times the usual allowance.
func (f *Feeds) Feeders(in *Input, leeway int) ([]Feeder, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.Slow {
		in.matching.leeway = time.Duration(leeway)
	}
	if reach := in.reach.Load(); reach > in.listed {
		in.listed = reach
		in.seen = -1
		in.private.CompareAndSwap(nil, new(sync.Map))
	}
	if in.selectors == nil {
		in.selectors = in.view.Selectors()
	}
	if in.listed > 0 { // The index does not know the older series.
		changed, _, seen := f.roster.since(in.seen)
		if err := f.refeed(in, changed); err != nil {
			return nil, err
		}
		in.seen = seen
	} else if !f.upToDate(in) {
		changed, err := f.takeNotices(in)
		if err == nil {
			err = f.refeed(in, changed)
		}
		if err != nil {
			f.leave(in, false)
			return nil, err
		}
		f.settle(in)
	}
	return in.feeders, nil
}

// refeed matches an input anew with some producers. The caller holds its lock.
func (f *Feeds) refeed(in *Input, changed []*producer) error {
	_, horizon, _ := f.roster.since(-1)
	feeders := in.feeders
	shared := true
	var tried, fed uint64
	defer func() {
		f.counts.tried.Add(tried)
		f.counts.fed.Add(fed)
	}()
	for _, p := range changed {
		if p == nil {
			continue
		}
		list, err := f.listFor(in, p, horizon)
		if err != nil {
			return err
		}
		feeder := Feeder{p.index, in.count(list)}
		if in.Slow && in.matching.overrun() {
			return ErrSlowMatch
		}
		tried++
		fed += uint64(min(1, feeder.Series))
		at, was := find(feeders, p.index)
		if was && feeders[at] == feeder || !was && feeder.Series == 0 {
			continue
		}
		if shared {
			feeders = slices.Clone(feeders)
			shared = false
		}
		switch {
		case feeder.Series == 0:
			feeders = slices.Delete(feeders, at, at+1)
		case was:
			feeders[at] = feeder
		default:
			feeders = slices.Insert(feeders, at, feeder)
		}
	}
	if !shared && !in.closed.Load() {
		f.fed.change(in.Number, in.feeders, feeders)
	}
	in.feeders = feeders
	return nil
}

// listFor returns the series of a producer that an input chooses from. The caller holds its lock.
func (f *Feeds) listFor(in *Input, p *producer, horizon int64) (*seriesList, error) {
	list, err := f.seriesOf(p, horizon)
	if err != nil || in.listed == 0 {
		return list, err
	}
	list, err = f.withOlderSeries(list, p, in)
	if err != nil {
		return nil, err
	}
	in.private.Load().Store(p.index, list.lineage) // Even if that is shared: the next shared one may lack old series.
	return list, nil
}

// privateLineage returns nil if the input reads whichever list a producer has.
func (in *Input) privateLineage(producer int32) *lineage {
	all := in.private.Load()
	if all == nil {
		return nil
	}
	found, _ := all.Load(producer)
	l, _ := found.(*lineage)
	return l
}

// withOlderSeries returns a producer's list, or a longer one if the input reaches series that have ended before its horizon.
func (f *Feeds) withOlderSeries(list *seriesList, p *producer, in *Input) (*seriesList, error) {
	span := batch.Span{From: f.Clock() - in.listed - horizonMargin, To: min(list.horizon, list.catalog.forgotten)}
	var older []labels.Labels
	for i := 0; span.From < span.To && i < len(in.view.Def.Selectors); i++ {
		found, err := f.cfg.Series(p.id, span, in.view.Selectors()[i]...)
		if err != nil {
			return nil, err
		}
		older = append(older, without(found, shape.Of(older...))...)
	}
	older = without(older, list.names)
	if len(older) == 0 {
		return list, nil
	}
	names := list.names.After(older)
	longer := &seriesList{names: names, common: names.Common()}
	f.found(longer, true)
	return longer, nil
}

func find(feeders []Feeder, producer int32) (at int, found bool) {
	at = sort.Search(len(feeders), func(i int) bool { return feeders[i].Producer >= producer })
	return at, at < len(feeders) && feeders[at].Producer == producer
}

// count returns how many of a list's series the input selects, or 0 if those can give no result.
func (in *Input) count(list *seriesList) int32 {
	if in.view.Excludes(list.common) {
		return 0
	}
	if in.Slow {
		in.matching.last = in.matching.stopwatch()
	}
	series := int32(len(in.match(make([]int32, 0, 64), list, in.matching)))
	if series == 1 && in.view.Def.NeedsAll && !in.Slow && !in.matchesAll(list) { // Several could be duplicates, which fail the join.
		return 0
	}
	return series
}

// A measuredShare is what ShareAlive found for a span. One read asks several times.
type measuredShare struct {
	from, to int64
	share    float64
}

// ShareAlive is the share of the input's series that have samples at an average moment that some steps read.
func (f *Feeds) ShareAlive(in *Input, g engine.Grid) float64 {
	m := measuredShare{g.Start - in.view.Def.Reach, g.End - in.view.Def.Lag, 1}
	if f.cfg.CountSeries == nil || m.to-m.from <= SharedReach {
		return 1
	} else if known := in.measured.Load(); known != nil && known.from == m.from && known.to == m.to {
		return known.share
	}
	var series, alive int64
	for _, selector := range in.view.Selectors() {
		n, time := f.cfg.CountSeries(selector, m.from, m.to)
		series += n
		alive += time
	}
	if series > 0 {
		m.share = float64(alive) / float64(series) / float64(m.to-m.from)
	}
	in.measured.Store(new(m))
	return m.share
}
