package cells

import (
	"errors"
	"slices"
	"sync"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
)

// ErrOverrun is a reason to give a patch up.
var ErrOverrun = errors.New("evaluating it for one producer was given up")

// A Sheet has a patch for each of some views. The zero value is empty. It is for one goroutine.
type Sheet struct {
	Limits Limits

	patches  []*Patch // those beyond its length are used again
	byNumber []*Patch
	states   arena[summary.State]
	rows     arena[[]summary.State]
	spare    []summary.State

	lent                          lentRow
	bytes, leastSize, sampleBytes int64
}

// Reset empties the sheet. Its states go to other sheets.
func (s *Sheet) Reset() {
	s.weigh()
	hasExtras := false
	for _, p := range s.patches {
		hasExtras = hasExtras || p.extraBytes > 0
		s.byNumber[p.View.Number] = nil
		*p = Patch{}
	}
	s.patches = s.patches[:0]
	if hasExtras { // They would stay in the pool, where nobody counts them.
		for _, chunk := range s.states.chunks {
			clear(chunk[:])
		}
	}
	s.states.release(&stateChunks)
	for _, chunk := range s.rows.chunks {
		clear(chunk[:])
	}
	s.rows.release(&rowChunks)
	s.spare = nil
	s.lent = lentRow{}
	s.bytes = 0
	s.leastSize = 0
	s.sampleBytes = 0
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
