package feeds

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
)

// A producerIndex brings inputs and producers together, so that neither has to be tried with all of the other.
//
// A new input finds its producers by the values of their labels. In an incident thousands of views are new,
// and most are about one depot or one host. From then on a new series finds the inputs that may select it, and gives them a notice.
type producerIndex struct {
	seen atomic.Int64 // of the producers' changes, all of which have been given notice of

	mu      sync.Mutex // guards the rest, and each input's subscription
	byLabel map[string]*postings
	inputs  plan.Sieve[*Input]
	lists   []*seriesList   // by producer: the last that was given notice of
	metrics []shape.Metrics // of those
	// unsettled has every input whose feeders may be out of date.
	unsettled map[*Input]bool
}

// A subscription is an input's place in the index.
type subscription struct {
	current atomic.Bool // it is in the index, and has no notices
	joined  bool
	left    bool           // for good
	notices map[int32]bool // by the producer's index
}

// upToDate reports whether no producer has changed that may feed an input, since it last took its notices.
func (f *Feeds) upToDate(in *Input) bool {
	return f.index.seen.Load() >= f.roster.changes.Load() && in.current.Load()
}

// takeNotices returns at least the producers whose series in an input have changed since the last call.
func (f *Feeds) takeNotices(in *Input) (changed []*producer, err error) {
	f.index.mu.Lock()
	defer f.index.mu.Unlock()
	if err := f.giveNotices(); err != nil {
		return nil, err
	}
	if !in.joined {
		return f.join(in), nil
	}
	changed = f.roster.at(slices.Sorted(maps.Keys(in.notices)))
	in.notices = nil
	in.current.Store(true)
	return changed, nil
}

// settle follows takeNotices, once the input's feeders have them.
func (f *Feeds) settle(in *Input) {
	f.index.mu.Lock()
	defer f.index.mu.Unlock()
	if in.current.Load() && in.reach.Load() == 0 {
		delete(f.index.unsettled, in)
	}
}

// unsettledInputs returns the numbers of those whose feeders may lack a producer of the published position.
func (f *Feeds) unsettledInputs() (numbers numberSet, err error) {
	f.index.mu.Lock()
	defer f.index.mu.Unlock()
	err = f.giveNotices()
	for in := range f.index.unsettled {
		numbers.add(in.Number)
	}
	return numbers, err
}

// join returns at least the producers that feed an input, and has it told of any others. The caller holds the index's lock.
func (f *Feeds) join(in *Input) []*producer {
	var all []int32
	for _, selector := range in.selectors {
		all = f.index.appendCandidates(all, selector, in.Slow)
	}
	if !in.left {
		for _, selector := range in.selectors {
			f.index.inputs.Add(selector, in)
		}
		in.joined = true
		in.current.Store(true)
	}
	slices.Sort(all)
	return f.roster.at(slices.Compact(all))
}

// leave takes an input out of the index. Unless that is for good, it joins again at its next look.
func (f *Feeds) leave(in *Input, forGood bool) {
	f.index.mu.Lock()
	defer f.index.mu.Unlock()
	for i := 0; in.joined && i < len(in.selectors); i++ {
		f.index.inputs.Remove(in.selectors[i], in)
	}
	in.current.Store(false)
	in.joined = false
	in.notices = nil
	in.left = in.left || forGood
	if in.left {
		delete(f.index.unsettled, in)
	} else {
		f.index.unsettled[in] = true
	}
}

// giveNotices covers the producers' changes so far. The caller holds the index's lock.
func (f *Feeds) giveNotices() error {
	ix := &f.index
	changed, horizon, seen := f.roster.since(int(ix.seen.Load()))
	for _, p := range changed {
		if p == nil {
			continue
		}
		list, err := f.seriesOf(p, horizon)
		if err != nil {
			return err
		}
		for int(p.index) >= len(ix.lists) {
			ix.lists = append(ix.lists, nil)
			ix.metrics = append(ix.metrics, shape.Metrics{})
		}
		known := 0
		if old := ix.lists[p.index]; old != nil && old.lineage == list.lineage {
			known = old.names.Len()
		} else if old != nil { // Its series have other numbers now, and some may have gone.
			ix.notify(p, old, 0)
		}
		ix.notify(p, list, known)
		ix.file(p.index, list, known)
	}
	ix.seen.Store(int64(seen))
	return nil
}

// notify gives notice to the inputs that may select a list's series, from one on.
func (ix *producerIndex) notify(p *producer, list *seriesList, from int) {
	if ix.inputs.Empty() {
		return
	}
	for _, own := range list.names.Shapes()[from:] {
		valueOf := func(label string) string { return cmp.Or(own.Get(label), list.common.Get(label)) }
		for in := range ix.inputs.Candidates(valueOf) {
			if in.notices == nil {
				in.notices = map[int32]bool{}
				in.current.Store(false)
				ix.unsettled[in] = true
			}
			in.notices[p.index] = true
		}
	}
}

// appendCandidates appends at least the producers that have a series for a selector, as far as notice has been given. It goes by
// the matcher that leaves the fewest. A regular expression is tried on the label's values, unless it may be slow. The caller holds the lock.
func (ix *producerIndex) appendCandidates(found []int32, selector []*labels.Matcher, mayBeSlow bool) []int32 {
	const mostAsked = 8 // A label's first use reads every series.
	lists, fewest := ix.postingsOf(noLabel).passing(nil, []string{""})
	asked := 0
	ask := func(m *labels.Matcher, demanded []string) {
		if m.Name == model.MetricNameLabel || asked == mostAsked || fewest <= 1 {
			return
		}
		asked++
		p := ix.postingsOf(m.Name)
		// Trying a value takes about a tenth of the time of trying a producer.
		if worthTrying := demanded != nil || len(p.byValue) < 4*fewest; !worthTrying {
			return
		}
		if some, size := p.passing(m, demanded); size < fewest {
			lists, fewest = some, size
		}
	}
	for _, m := range selector {
		if demanded := plan.Demanded(m); demanded != nil {
			ask(m, demanded)
		}
	}
	for _, m := range selector {
		if !mayBeSlow && plan.Demanded(m) == nil && !m.Matches("") {
			ask(m, nil)
		}
	}
	metric := shape.OneMetric(engine.MetricName(selector))
	for _, list := range lists {
		for _, producer := range list {
			if ix.metrics[producer].Meets(metric) {
				found = append(found, producer)
			}
		}
	}
	return found
}

// noLabel has every producer under "".
const noLabel = ""

// postingsOf makes them when they are first needed. The caller holds the lock.
func (ix *producerIndex) postingsOf(label string) *postings {
	const mostLabels = 128
	if ix.byLabel[label] == nil {
		for other := range ix.byLabel {
			if len(ix.byLabel) < mostLabels {
				break
			}
			delete(ix.byLabel, other)
		}
		ix.byLabel[label] = newPostings(label, ix.lists)
	}
	return ix.byLabel[label]
}

// file lets new inputs find a producer's list, of whose series so many are known.
func (ix *producerIndex) file(producer int32, list *seriesList, known int) {
	added := list.names.Slice(known, list.names.Len())
	for label, p := range ix.byLabel {
		if old := ix.lists[producer]; known == 0 && old != nil && old.names.Len() > 0 {
			p.restart(producer)
		}
		p.add(producer, valuesOf(added, label))
		if halfOutdated := p.refiled > len(ix.lists); halfOutdated {
			delete(ix.byLabel, label)
		}
	}
	if known == 0 {
		ix.metrics[producer] = shape.Metrics{}
	}
	ix.metrics[producer].Add(list.names, known)
	ix.lists[producer] = list
}
