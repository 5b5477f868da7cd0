package program

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
)

// A Program is the views that one producer feeds, bound to a list of its series. That list may grow at its end. If it changes
// in any other way, the producer needs a new program. The zero value has no views.
//
// Bind makes new arrays. So a copy stays as it was, and any number of frames may run one at once.
type Program struct {
	bindings []binding
	series   []int32
	groups   []atomic.Int32 // each one's number in its view plus 1, or 0 until it has had a value
	version  uint64
}

// A binding is one view, or a fragment of it.
type binding struct {
	view     *cells.View
	def      *plan.Definition // the view's
	routine  *routine
	number   int32  // the view's too
	series   uint32 // where its own begin. Bindings that have the same series share them
	groups   uint32 // likewise
	nextStep uint16 // the briefTime of the one after its last in a pass with a store. Only such a pass may use this
	filtered bool   // the view has a threshold
}

func (p *Program) seriesOf(b *binding) []int32 { return p.series[b.series:][:b.routine.inputs] }

func (p *Program) groupsOf(b *binding) []atomic.Int32 {
	return p.groups[b.groups:][:len(b.routine.ends)]
}

// Empty reports whether it has no views.
func (p *Program) Empty() bool { return len(p.bindings) == 0 }

// SeriesByView counts those that each view is bound to.
func (p *Program) SeriesByView() map[*cells.View]int32 {
	series := make(map[*cells.View]int32, len(p.bindings))
	for i := range p.bindings {
		series[p.bindings[i].view] += p.bindings[i].routine.inputs
	}
	return series
}

// EachFragment visits the parts in which the views are bound. It does not touch the views, whose memory may be far away.
func (p *Program) EachFragment(visit func(view *cells.View, number, series int32)) {
	for i := range p.bindings {
		b := &p.bindings[i]
		visit(b.view, b.number, b.routine.inputs)
	}
}

// Bytes is the memory that it takes, less the routines.
func (p *Program) Bytes() int {
	return cap(p.bindings)*int(unsafe.Sizeof(binding{})) + 4*cap(p.series) + 4*cap(p.groups)
}

// A Feed is what a producer may add to a view.
type Feed struct {
	View   *cells.View
	Series []int32
	// Keys are those of the groups. There are none unless they are Foreseen: the rest only the engine can tell.
	Keys     []string
	Foreseen bool
	// Notes are the annotations that follow from the labels alone, if the samples are floats.
	Notes []cells.Annotation
}

// Feeds spells out each view's.
func (p *Program) Feeds(names shape.List) []Feed {
	var feeds []Feed
	places := map[*cells.View]int{}
	for i := range p.bindings {
		b := &p.bindings[i]
		if _, known := places[b.view]; !known {
			places[b.view] = len(feeds)
			feeds = append(feeds, Feed{View: b.view, Foreseen: true})
		}
		feed := &feeds[places[b.view]]
		feed.Series = append(feed.Series, p.seriesOf(b)...)
		feed.Notes = append(feed.Notes, b.routine.notes...)
		feed.Foreseen = feed.Foreseen && b.routine.code != nil
		for _, g := range b.routine.groups {
			feed.Keys = append(feed.Keys, g.keyIn(names))
		}
	}
	for i := range feeds {
		feed := &feeds[i]
		slices.Sort(feed.Keys)
		feed.Keys = slices.Compact(feed.Keys)
		feed.Notes = slices.Compact(feed.Notes)
		if !feed.Foreseen {
			feed.Keys = nil
		}
	}
	return feeds
}
