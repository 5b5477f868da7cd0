package feeds

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/roster"
	"vouch/internal/wire/batch"
)

// offerLife is how long a collector's partials wait to be used, in milliseconds.
const offerLife = 20_000

// maxViewList bounds the bytes that one collector can have every replica keep.
const maxViewList = 256 << 10

// A producer is what the feeds know of one. It is never behind the published position.
type producer struct {
	id    string
	index int32

	first, last atomic.Int64 // of its saved samples
	seal        atomic.Int64 // batch.Forever unless it is waited for
	catalog     atomic.Pointer[catalog]
	kin         atomic.Pointer[string] // its common labels less its own, so that it sorts beside others that feed the same views
	offers      atomic.Pointer[[]offer]
	helped      atomic.Bool  // its newest steps came from its collector's partials alone
	untilAudit  atomic.Int32 // jobs that may yet take its partials unchecked
	offered     atomic.Int64 // the last step of any partial from its collector

	// The last view list from its collector belongs to the goroutine that applies the log.
	viewList []byte
	digest   uint64

	mu     sync.Mutex // guards the next
	series *seriesList
}

// A catalog is a producer's series in the roster.
type catalog struct {
	names      shape.List
	generation uint64
	forgotten  int64  // up to this time, it has samples in series that the roster has dropped
	renumbered uint64 // an old series that comes and goes between two looks changes nothing else
}

// An offer is the partials of one batch.
type offer struct {
	position uint64
	since    int64            // they are from exactly the saved samples after this time
	last     int64            // step
	partials []batch.Partials // in order, each with its view list
}

// A seriesList is the series that a producer's bindings refer to by their positions.
type seriesList struct {
	// names has the catalog's series, and the forgotten ones that some view still reads.
	names     shape.List
	catalog   *catalog
	horizon   int64 // it has every series with a sample after this
	reordered bool  // names is not simply the catalog's list
	common    labels.Labels
	lineage   *lineage
}

// A lineage is the lists of which each only adds to the one before. A series has the same number in all of them.
type lineage struct {
	number  uint64
	latest  atomic.Pointer[seriesList]
	private bool // one input has it to itself
	desks   [desks]desk
}

// found makes a list the first of a lineage.
func (f *Feeds) found(s *seriesList, private bool) {
	s.lineage = &lineage{number: f.lineages.Add(1), private: private}
	s.lineage.latest.Store(s)
}

// Added notes that a producer has saved samples in a span, at a position that is not yet published.
func (f *Feeds) Added(from *roster.Producer, position uint64, span batch.Span) {
	p := f.producerFor(from)
	c := Change{p.index, span.From < p.offered.Load(), span.From + 1, span.To}
	f.unlisted = append(f.unlisted, changeEntry{Change: c, position: position})
	if c.UnderPartials {
		p.keepOffers(func(o offer) bool { return o.last < c.First })
	}
}

// Offered takes the partials in a collector's batch, after its samples have been Added. A replica that
// copies its steps keeps them too: a rule may ask it for one before the copy has come.
func (f *Feeds) Offered(from *roster.Producer, position uint64, b *batch.Batch) {
	p := f.producerFor(from)
	o := offer{position: position, since: max(b.Since, from.VouchesAfter()), last: batch.Never}
	clock := f.Clock()
	current := func(o offer) bool { return o.last+offerLife > clock && o.last < clock+offerLife }
	for _, part := range b.Partials {
		o.last = max(o.last, part.Step)
	}
	p.offered.Store(max(p.offered.Load(), o.last))
	for _, part := range b.Partials { // The batch's memory is about to be used again.
		if len(part.ViewList) > 0 && len(part.ViewList) <= maxViewList {
			p.viewList = bytes.Clone(part.ViewList)
			p.digest = part.Digest
		}
		if part.Digest == p.digest && current(o) {
			part.ViewList, part.Rows = p.viewList, bytes.Clone(part.Rows)
			o.partials = append(o.partials, part)
		}
	}
	if o.partials == nil {
		p.keepOffers(current)
	} else {
		p.keepOffers(current, o)
	}
}

// DropOffers forgets every collector's partials.
func (f *Feeds) DropOffers() {
	for _, p := range f.roster.producers { // Only this goroutine changes the list.
		if p != nil {
			p.offers.Store(nil)
		}
	}
}

func (p *producer) keepOffers(keep func(offer) bool, more ...offer) {
	const most = 8
	old := p.offers.Load()
	if old == nil && more == nil {
		return
	}
	for i := 0; old != nil && i < len(*old) && len(more) < most; i++ {
		if keep((*old)[i]) {
			more = append(more, (*old)[i])
		}
	}
	if more == nil {
		p.offers.Store(nil)
	} else {
		p.offers.Store(&more)
	}
}

// LastOffered is no earlier than the last step for which a producer's collector has sent a partial.
func (f *Feeds) LastOffered(producer int32) int64 {
	all, _, _ := f.roster.since(-1)
	return all[producer].offered.Load()
}

// Repaired reports whether any of a producer's newest steps were computed from its raw samples.
func (f *Feeds) Repaired(p *roster.Producer) bool { return !f.producerFor(p).helped.Load() }

// Observe takes a producer's series and seal. It comes before Publish, for each that has changed.
func (f *Feeds) Observe(from *roster.Producer) {
	p := f.producerFor(from)
	saved := from.Saved()
	p.first.Store(saved.From + 1)
	p.last.Store(saved.To)
	p.seal.Store(from.Awaited())
	if names, generation := from.Names(); p.catalog.Load().generation != generation || p.catalog.Load().forgotten != from.Forgotten {
		p.catalog.Store(&catalog{names, generation, from.Forgotten, from.Renumbered()})
		f.roster.mu.Lock()
		defer f.roster.mu.Unlock()
		f.roster.noteChange(p)
	}
}

func (f *Feeds) producerFor(from *roster.Producer) *producer {
	r := &f.roster
	if from.Index < len(r.producers) && r.producers[from.Index] != nil && r.producers[from.Index].id == from.ID { // Only this goroutine changes the list.
		return r.producers[from.Index]
	}
	p := &producer{id: from.ID, index: int32(from.Index)}
	p.catalog.Store(&catalog{generation: ^uint64(0), forgotten: batch.Never})
	p.offered.Store(f.opened) // Extents from before a restart may have its partials.
	p.seal.Store(batch.Forever)
	r.mu.Lock()
	defer r.mu.Unlock()
	if from.Index < len(r.producers) { // Readers hold the old list.
		r.producers = slices.Clone(r.producers)
	}
	r.producers = append(r.producers, make([]*producer, max(0, from.Index+1-len(r.producers)))...)
	r.producers[from.Index] = p
	return p
}

// A changedProducers says whose series have changed, so that an input need look only at those.
type changedProducers struct {
	changes atomic.Int64 // so far

	mu        sync.RWMutex // guards the rest
	producers []*producer  // by index; nil until it has been heard of
	changed   []*producer
	dropped   int   // from the front of changed
	horizon   int64 // no view reads a sample at or before this
}

func (r *changedProducers) noteChange(p *producer) {
	r.changed = append(r.changed, p)
	r.changes.Add(1)
	if extra := len(r.changed) - len(r.producers); extra > len(r.producers) { // By then, looking at all is no slower.
		r.dropped, r.changed = r.dropped+extra, slices.Clone(r.changed[extra:])
	}
}

// reachBack makes sure that forgotten series are looked up if they have samples after a time, and are let go if not.
func (r *changedProducers) reachBack(horizon int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.producers {
		if p == nil {
			continue
		}
		forgotten := p.catalog.Load().forgotten
		needsMore := horizon < r.horizon && horizon < forgotten
		needsNone := r.horizon < forgotten && forgotten <= horizon
		if needsMore || needsNone {
			r.noteChange(p)
		}
	}
	r.horizon = horizon
}

// since returns those that have changed since an earlier call, which returned seen. The first call passes -1.
func (r *changedProducers) since(seen int) (changed []*producer, horizon int64, _ int) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	changed = r.producers
	if seen >= r.dropped {
		changed = r.changed[seen-r.dropped:]
	}
	return changed, r.horizon, r.dropped + len(r.changed)
}

// at returns the producers with some indexes.
func (r *changedProducers) at(indexes []int32) []*producer {
	all, _, _ := r.since(-1)
	found := make([]*producer, len(indexes))
	for i, index := range indexes {
		found[i] = all[index]
	}
	return found
}

// seriesOf returns a producer's series, with all that have samples after a time.
func (f *Feeds) seriesOf(p *producer, horizon int64) (*seriesList, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.catalog.Load()
	old := p.series
	fits := old != nil && old.fits(horizon, c.forgotten)
	if fits && old.catalog == c {
		return old, nil
	}
	s := &seriesList{names: c.names, catalog: c, horizon: max(horizon, c.forgotten)}
	if fits && c.continues(old.catalog) {
		s.horizon = old.horizon
		s.extend(old)
	} else if c.forgotten > horizon {
		saved, err := f.cfg.Series(p.id, batch.Span{From: horizon, To: c.forgotten})
		if err != nil {
			return nil, err
		}
		s.names = c.names.After(without(saved, c.names))
		s.horizon = horizon
		s.reordered = true
	}
	if s.lineage == nil && old != nil {
		s.keepNumbers(old)
	}
	s.common = s.names.Common()
	if s.lineage == nil {
		f.found(s, false)
		p.kin.Store(new(s.common.MatchLabels(false, f.cfg.ProducerLabel).String()))
	}
	if old != nil && old.lineage != s.lineage {
		f.dropAll(old.lineage)
	}
	s.lineage.latest.Store(s)
	p.series = s
	return s, nil
}

// fits reports whether a list reaches back to a horizon, and holds no forgotten series if none is needed.
func (s *seriesList) fits(horizon, forgotten int64) bool {
	if forgotten <= horizon {
		return forgotten <= s.horizon
	}
	return s.horizon <= horizon
}

// continues reports whether a catalog only adds new series to an older one.
func (c *catalog) continues(old *catalog) bool {
	return c.forgotten == old.forgotten && c.renumbered == old.renumbered && c.names.Extends(old.names)
}

// extend is for a list whose catalog continues that of the last.
func (s *seriesList) extend(old *seriesList) {
	s.lineage = old.lineage
	s.reordered = old.reordered
	if !s.reordered {
		return
	}
	added := s.names.Slice(old.catalog.names.Len(), s.names.Len())
	var alike bool
	s.names, alike = old.names.Union(added)
	if !alike {
		s.names = added.After(without(old.names.All(), added))
		s.lineage = nil
	}
}

// keepNumbers carries the last list's lineage on, unless too many of its series are no longer needed. Where pods come and go, the roster
// forgets some series every minute, and each new lineage has all of its views matched, bound and read afresh.
func (s *seriesList) keepNumbers(old *seriesList) {
	if s.names.Extends(old.names) {
		s.lineage = old.lineage
		return
	}
	// A union has only the old common labels. A collector's first list is empty, and has none: it would never share its shapes with other hosts.
	if len(old.names.CommonLabels()) < len(s.names.CommonLabels()) {
		return
	}
	if names, alike := old.names.Union(s.names); alike && names.Len() <= s.names.Len()+s.names.Len()/8 {
		s.names = names
		s.lineage = old.lineage
		s.reordered = true
	}
}

func without(all []labels.Labels, some shape.List) []labels.Labels {
	if len(all) == 0 {
		return nil
	}
	keys := make(map[string]bool, some.Len())
	for _, l := range some.All() {
		keys[string(l.Bytes(nil))] = true
	}
	return slices.DeleteFunc(slices.Clone(all), func(l labels.Labels) bool { return keys[string(l.Bytes(nil))] })
}
