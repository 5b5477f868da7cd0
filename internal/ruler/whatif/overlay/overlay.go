package overlay

import (
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/function"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A Fleet is what the rosters say of a query's producers at its cut.
type Fleet struct {
	ProducerLabel string
	Completeness  *rosterview.Completeness
	Replacements  map[string]coverage.Replacement
	Excused       *rosterview.Completeness // without those that have been replaced
	Silence       func(rosterview.Absentee, rosterview.Missing) rosterview.Silence
	// Stores reports whether a selector reads the producers' series at all.
	Stores func([]*labels.Matcher) bool
	Now    int64
	// Every is the interval of the recording rule whose query it is, or 0.
	Every int64

	only map[string]bool // see Only
}

// An Overlay is what a reading changes in the samples that one query reads.
type Overlay struct {
	reading   reading.Reading
	reads     batch.Span
	patches   map[string]*patch // by the labels' bytes
	producers map[string]*extent
	label     string // that tells the producers apart
	theirs    func() (*labels.Matcher, error)
	holdable  bool // see Sides
	// The patches need the saved samples between these times, which may be more than the query does.
	readsBackTo, readsOnTo int64
}

// An extent is how much of a producer an overlay changes.
type extent struct {
	series   int
	firstGap int64 // of those that are carried on
}

// A use is a selector in its place.
type use struct {
	matchers []*labels.Matcher
	selector rosterview.Selector
	marked   bool // it asks about presence
	ranged   bool
	counter  bool // the rate of its series is asked for
	sloped   bool // their change is, up or down
	varies   bool // how much they vary is
}

// Lay returns the overlay for an expression that has been through [reading.Mark], or nil if the reading changes nothing that it reads.
// If the expression is one of several that make up a query, loads has those of them all.
func Lay(r reading.Reading, marked parser.Expr, reads batch.Span, f *Fleet, loads []Load) *Overlay {
	heard := r.Kind == reading.Heard
	if r.Kind == reading.Fuller || r.Kind == reading.Emptied || heard {
		r.Kind = reading.Gone
	}
	paceless := r.Kind == reading.Paceless
	if paceless {
		r.Kind = reading.Unreachable
	}
	o := &Overlay{reading: r, reads: reads, label: f.ProducerLabel, readsBackTo: batch.Forever, readsOnTo: batch.Never}
	ups, others := usesOf(marked, f)
	if heard {
		o.addUnheard(slices.Concat(ups, others), f)
	}
	if r.Kind == reading.Resumed {
		o.addResumed(others, f)
	}
	if r.Kind == reading.Gone {
		o.addMarkers(others, f)
	} else if r.Kind != reading.Saved {
		carried := o.addCarried(others, f)
		if loads == nil && len(ups) > 0 {
			loads = Loads(r, carried, reads, f)
		}
		o.addCounted(ups, loads)
	}
	if paceless {
		o.addPaceless()
	}
	if r.Kind != reading.Saved {
		for _, u := range slices.Concat(ups, others) {
			o.addEndings(u, f)
		}
	}
	if r.Kind != reading.Survivors {
		o.addZeros(ups, f)
	}
	if len(o.patches) == 0 {
		return nil
	}
	o.holdable = o.canBeHeld()
	o.theirs = sync.OnceValues(o.matcher)
	return o
}

func (o *Overlay) matcher() (*labels.Matcher, error) {
	return Among(o.label, slices.Sorted(o.Producers()))
}

func usesOf(expr parser.Expr, f *Fleet) (ups, others []use) {
	parser.Inspect(expr, func(n parser.Node, path []parser.Node) error {
		s, ok := n.(*parser.VectorSelector)
		if !ok || !f.Stores(s.LabelMatchers) {
			return nil
		}
		u := use{
			marked:  reading.IsMarked(s.LabelMatchers),
			ranged:  slices.ContainsFunc(path, isRange),
			counter: slices.ContainsFunc(path, function.OfCounter.In),
			varies:  slices.ContainsFunc(path, function.OfVariation.In),
			sloped:  slices.ContainsFunc(path, function.OfSlope.In) || s.OriginalOffset != 0,
		}
		up, rest := reading.SplitUp(s.LabelMatchers)
		if up != nil {
			ups = append(ups, u.of(up))
		}
		if rest != nil {
			others = append(others, u.of(rest))
		}
		return nil
	})
	return ups, others
}

func (u use) of(matchers []*labels.Matcher) use {
	u.matchers = matchers
	u.selector = rosterview.NewSelector(matchers)
	return u
}

func isRange(n parser.Node) bool {
	_, ok := n.(*parser.MatrixSelector)
	return ok
}

// eachGap visits what is missing from the time that the query reads. Nobody misses a pod that has a successor.
func (f *Fleet) eachGap(reads batch.Span, visit func(rosterview.Absentee, rosterview.Missing)) {
	for p := range f.missed(f.Excused) {
		for _, m := range p.Missing {
			if isBack(m) && m.From < m.To {
				m.Span = m.Of.Span // Between two samples, it can be filled however long it is.
			} else if mayHaveEnded(m) {
				m.Span = m.Of.Span // It counts against no group, but its last value is in doubt.
			}
			if isRead(m, reads) {
				visit(p, m)
			}
		}
	}
}

func isRead(m rosterview.Missing, reads batch.Span) bool {
	return m.From < min(m.To, reads.To) && m.To > reads.From
}

func isOpen(m rosterview.Missing) bool { return m.Of == nil || m.Of.Open() }

// isLate reports whether series keep coming, but too late to be waited for.
func isLate(p rosterview.Absentee, m rosterview.Missing) bool {
	return p.State == rosterview.Live && (m.Of == nil || m.Of.Cause == rosterview.Delayed) || m.Of == nil && p.Trails()
}

// Late returns the earliest and the latest time that a query's merely late series have reached, or nil if it has none.
func (f *Fleet) Late(reads batch.Span) (reached *batch.Span) {
	f.eachGap(reads, func(p rosterview.Absentee, m rosterview.Missing) {
		if !isLate(p, m) {
			return
		} else if reached == nil {
			reached = &batch.Span{From: m.From, To: m.From}
		}
		reached.From, reached.To = min(reached.From, m.From), max(reached.To, m.From)
	})
	return reached
}

// mayHaveEnded reports whether a restore has probably lost the stale markers of some series.
func mayHaveEnded(m rosterview.Missing) bool { return m.Of != nil && m.Of.Reason == absence.Guessed }

// isBack reports whether series have gone on after a gap.
func isBack(m rosterview.Missing) bool { return !isOpen(m) && m.Of.Cause != rosterview.Overdue }

// addMarkers patches the silent series whose last values a selector would find in its lookback. A failed scrape has
// left markers of its own, and a sender that is known to be late has not gone.
func (o *Overlay) addMarkers(uses []use, f *Fleet) {
	for _, u := range uses {
		if u.marked || u.ranged {
			continue
		}
		f.eachGap(o.reads, func(p rosterview.Absentee, m rosterview.Missing) {
			if isSilence(p, m) && m.From > o.reads.From {
				u.selector.Missing(p.Catalog, m.Of, func(l labels.Labels) { o.patchOf(p.ID, l).addGap(m.Span) })
			}
		})
	}
}

// addCarried patches every missing series, and returns the selectors that see them.
func (o *Overlay) addCarried(others []use, f *Fleet) (selectors [][]*labels.Matcher) {
	others = slices.DeleteFunc(slices.Clone(others), func(u use) bool { return u.marked })
	f.eachGap(o.reads, func(p rosterview.Absentee, m rosterview.Missing) {
		for _, u := range others {
			if u.ranged && mayHaveEnded(m) { // A range has no lookback, so it shows nothing that is in doubt.
				continue
			}
			u.selector.Missing(p.Catalog, m.Of, func(l labels.Labels) { o.carryFor(u, p, m, l) })
		}
	})
	for _, u := range others {
		selectors = append(selectors, u.matchers)
	}
	return selectors
}

// carryFor is carry, in the way that a selector needs.
func (o *Overlay) carryFor(u use, p rosterview.Absentee, m rosterview.Missing, l labels.Labels) *patch {
	series := o.carry(p.ID, m, l)
	series.stopped = series.stopped || covers(m.Span, o.reading.At) && !isLate(p, m)
	series.counter = series.counter || u.counter
	series.sloped = series.sloped || u.sloped
	series.varies = series.varies || u.varies
	return series
}

func (o *Overlay) carry(producer string, m rosterview.Missing, l labels.Labels) *patch {
	series := o.patchOf(producer, l)
	series.addGap(m.Span)
	its := o.producers[producer]
	its.firstGap = min(its.firstGap, max(m.From, 0))
	o.readsBackTo = min(o.readsBackTo, max(m.From, 0)-2*trendWithin)
	o.readsOnTo = max(o.readsOnTo, min(m.To, batch.Forever-joinWithin)+joinWithin)
	series.noteAway(m.Span, o.reading.At)
	return series
}

func (o *Overlay) find(series labels.Labels) *patch {
	var key [512]byte
	return o.patches[string(series.Bytes(key[:0]))]
}

func (o *Overlay) patchOf(producer string, series labels.Labels) *patch {
	if p := o.find(series); p != nil {
		return p
	}
	if o.patches == nil {
		o.patches = map[string]*patch{}
		o.producers = map[string]*extent{}
	}
	p := &patch{series: series, awaySince: batch.Forever}
	o.patches[string(series.Bytes(nil))] = p
	if o.producers[producer] == nil {
		o.producers[producer] = &extent{firstGap: batch.Forever}
	}
	o.producers[producer].series++
	return p
}

// Away returns the selected series that are missing at the reading's At. The overlay may be nil.
func (o *Overlay) Away() (all []reading.Lack) {
	if o == nil {
		return nil
	}
	for _, p := range o.patches {
		if p.awaySince != batch.Forever {
			all = append(all, reading.Lack{Series: p.series, Since: p.awaySince, Late: !p.stopped})
		}
	}
	return all
}

// Len is the number of series that it changes.
func (o *Overlay) Len() int { return len(o.patches) }

// Cost estimates the samples of the series that it changes, at the usual interval.
func (o *Overlay) Cost() int64 {
	from := o.reads.From
	if o.reading.Kind != reading.Resumed { // Its series have nothing in the time by which they are moved.
		from = min(from, o.readsBackTo)
	}
	return int64(len(o.patches)) * (1 + (o.reads.To-max(0, from))/15_000)
}
