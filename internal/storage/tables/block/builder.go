package block

import (
	"sync"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/summary"
)

// An Arena is the memory of builders that are finished together. The zero value is ready.
type Arena struct {
	writer
	slabs []*[slabStates]summary.State
	free  []summary.State
}

const slabStates = 4096

var slabs = sync.Pool{New: func() any { return new([slabStates]summary.State) }}

func (a *Arena) take(n int, kind summary.Kind) (states []summary.State) {
	if n > slabStates {
		states = make([]summary.State, n)
	} else {
		if n > len(a.free) {
			slab := slabs.Get().(*[slabStates]summary.State)
			a.slabs, a.free = append(a.slabs, slab), slab[:]
		}
		states, a.free = a.free[:n:n], a.free[n:]
	}
	for i := range states {
		states[i].Reset(kind)
	}
	return states
}

// Release ends the use of all its builders.
func (a *Arena) Release() {
	for _, slab := range a.slabs {
		slabs.Put(slab)
	}
	a.slabs, a.free = nil, nil
}

// A Builder adds up producers' values, with a state for each group and step.
type Builder struct {
	Grid engine.Grid

	arena *Arena
	kind  summary.Kind
	dictionary
	states   [][]summary.State // by group, then step
	annos    []Annotation
	keyBytes int
}

// NewBuilder returns an empty builder.
func (a *Arena) NewBuilder(kind summary.Kind, g engine.Grid) Builder {
	return Builder{Grid: g, arena: a, kind: kind}
}

// Reuse makes a builder as NewBuilder would, in the memory of one that is finished.
func (a *Arena) Reuse(b *Builder, kind summary.Kind, g engine.Grid) {
	b.reset()
	clear(b.states)
	*b = Builder{Grid: g, arena: a, kind: kind, dictionary: b.dictionary, states: b.states[:0], annos: b.annos[:0]}
}

// Preload touches the memory that adding to the builder begins with. The result means nothing.
func (b *Builder) Preload() int {
	if len(b.states) == 0 {
		return 0
	}
	return len(b.keys[0]) + int(b.states[0][0].Count())
}

// Groups counts those that have been asked for.
func (b *Builder) Groups() int { return len(b.states) }

// LeastSize is a floor on the bytes of the block, if each group has a value at each step.
func (b *Builder) LeastSize() int64 {
	const stateBytes = 4
	return int64(b.keyBytes) + int64(len(b.states))*int64(b.Grid.Len())*stateBytes
}

// States returns a group's, from a step on.
func (b *Builder) States(key string, from int64) []summary.State {
	states := b.statesOf(b.number(key))
	if from == b.Grid.Start {
		return states
	}
	return states[(from-b.Grid.Start)/b.Grid.Step:]
}

func (b *Builder) statesOf(group int32) []summary.State {
	for int(group) >= len(b.states) {
		b.keyBytes += len(b.keys[len(b.states)])
		b.states = append(b.states, b.arena.take(b.Grid.Len(), b.kind))
	}
	return b.states[group]
}

// Note records an annotation that was seen on some steps.
func (b *Builder) Note(text partial.Annotation, g engine.Grid) {
	b.annos = addAnnotation(b.annos, Annotation{text, g.Start, g.End})
}

// Add merges in the steps that a block has in common with the builder.
func (b *Builder) Add(from Block) error {
	from = from.Within(b.Grid.Start, b.Grid.End)
	r := open(from.Data)
	var groups []int32
	r.annos(from.Grid.Start, from.Grid.End, func(n Annotation) { b.annos = addAnnotation(b.annos, n) })
	r.groups(func(key string) { groups = append(groups, b.number(key)) })
	r.cells(from.Grid.Start, from.Grid.End, func(t int64, rows []byte) {
		step := (t - b.Grid.Start) / b.Grid.Step
		r.Require(eachRow(rows, groups, func(group int32, state []byte) error { return b.statesOf(group)[step].Merge(state) }) == nil)
	})
	return r.Err()
}

// Retract takes back all that another builder on the same grid has. It reports false if that cannot
// be done, as for a maximum that only the other had, and this builder is then of no further use.
func (b *Builder) Retract(old *Builder) bool {
	w := &b.arena.writer
	for group, states := range old.states {
		into := b.States(old.keys[group], b.Grid.Start)
		for i := range states {
			if states[i].Empty() {
				continue
			}
			if w.state = states[i].AppendTo(w.state[:0]); !into[i].Retract(w.state) {
				return false
			}
		}
	}
	return true
}

// Block encodes what has been added. Ranks are thinned here, so each shard's are thinned once, and alike on every replica.
func (b *Builder) Block() Block {
	w := &b.arena.writer
	for step := range b.Grid.Len() {
		for group, states := range b.states {
			if b.kind == summary.Ranks {
				states[step].Thin()
			}
			w.stateRow(int32(group), &states[step])
		}
		w.endCell()
	}
	return w.finish(b.Grid, b.annos, b.keys)
}
