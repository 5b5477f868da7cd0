package cells

import (
	"errors"
	"slices"
	"sync"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
)

// These are reasons to give a patch up.
var (
	ErrOverrun  = errors.New("evaluating it for one producer was given up")
	ErrTooWide  = errors.New("the view has too many groups for so many steps")
	ErrTooLarge = errors.New("the view has more groups than it could store")
	ErrFull     = errors.New("the views have more groups than they could store together")
)

// Limits bound a sheet's memory. How many groups a view has cannot be told from its text: count_values may make new ones at every step.
// The zero value sets none.
type Limits struct {
	Cells      int   // of the sheet. Beyond it, wide patches of several steps get ErrTooWide
	PatchBytes int64 // as in LeastSize. Beyond it, a patch gets ErrTooLarge
	SheetBytes int64 // beyond which the large patches get ErrFull
}

// A Sheet has a patch for each of some views. The zero value is empty. It is for one goroutine.
type Sheet struct {
	Limits Limits

	patches   []*Patch // those beyond its length are used again
	byNumber  []*Patch
	states    arena[summary.State]
	rows      arena[[]summary.State]
	spare     []summary.State
	cells     int
	leastSize int64
}

// Reset empties the sheet. Its states go to other sheets.
func (s *Sheet) Reset() {
	for _, p := range s.patches {
		s.byNumber[p.View.Number] = nil
		*p = Patch{}
	}
	s.patches = s.patches[:0]
	s.states.release(&stateChunks)
	for _, chunk := range s.rows.chunks {
		clear(chunk[:])
	}
	s.rows.release(&rowChunks)
	s.cells = 0
	s.leastSize = 0
}

// Add gives a view an empty patch on a range grid.
func (s *Sheet) Add(v *View, g engine.Grid) *Patch {
	n := len(s.patches)
	if n == cap(s.patches) {
		s.patches = slices.Grow(s.patches, 1)
		more := make([]Patch, cap(s.patches)-n)
		for i := range more {
			s.patches = append(s.patches, &more[i])
		}
	}
	s.patches = s.patches[:n+1]
	p := s.patches[n]
	*p = Patch{View: v, Grid: g, sheet: s}
	if lacking := int(v.Number) + 1 - len(s.byNumber); lacking > 0 {
		s.byNumber = append(s.byNumber, make([]*Patch, lacking)...)
	}
	s.byNumber[v.Number] = p
	return p
}

// Of returns a view's patch, or nil.
func (s *Sheet) Of(v *View) *Patch {
	if p := s.Numbered(v.Number); p != nil && p.View == v {
		return p
	}
	return nil
}

// Numbered returns the patch of whichever view has a number in this sheet, or nil.
func (s *Sheet) Numbered(number int32) *Patch {
	if int(number) >= len(s.byNumber) {
		return nil
	}
	return s.byNumber[number]
}

// Patches returns them in the order in which they were added.
func (s *Sheet) Patches() []*Patch { return s.patches }

// Bytes is about the memory that the cells take, and will take to be stored.
func (s *Sheet) Bytes() int64 {
	const stateBytes = 150
	return stateBytes*int64(s.cells) + 2*s.leastSize
}

// checkRoom says why a patch may not have another row, if so.
func (s *Sheet) checkRoom(p *Patch, steps int) error {
	size := leastSize(p.keyBytes, p.groups*steps)
	switch l := s.Limits; {
	case l == Limits{}:
		return nil
	case size > l.PatchBytes:
		return ErrTooLarge
	case s.leastSize > l.SheetBytes && size > l.PatchBytes/16:
		return ErrFull
	case steps > 1 && s.cells > l.Cells && p.groups*steps > l.Cells/128:
		return ErrTooWide
	}
	return nil
}

// discarded returns states whose values nobody will read.
func (s *Sheet) discarded(steps int, kind summary.Kind) []summary.State {
	s.spare = slices.Grow(s.spare[:0], steps)[:steps]
	return emptied(s.spare, kind)
}

func emptied(states []summary.State, kind summary.Kind) []summary.State {
	for i := range states {
		states[i].Reset(kind)
	}
	return states
}

// An arena hands out parts of large arrays, so that what is first used together lies together.
type arena[T any] struct {
	chunks []*[chunkLen]T
	free   []T
}

const chunkLen = 2048

var stateChunks, rowChunks sync.Pool

func (a *arena[T]) take(n int, from *sync.Pool) []T {
	if n > chunkLen/4 {
		return make([]T, n)
	}
	if n > len(a.free) {
		chunk, _ := from.Get().(*[chunkLen]T)
		if chunk == nil {
			chunk = new([chunkLen]T)
		}
		a.chunks = append(a.chunks, chunk)
		a.free = chunk[:]
	}
	taken := a.free[:n:n]
	a.free = a.free[n:]
	return taken
}

func (a *arena[T]) release(to *sync.Pool) {
	for _, chunk := range a.chunks {
		to.Put(chunk)
	}
	clear(a.chunks)
	*a = arena[T]{chunks: a.chunks[:0]}
}
