package alike

import (
	"math/bits"

	"vouch/internal/prefetch"
)

// Size is the number of places in a block.
const Size = 64

// A Block has a value at each of some places. A set of places is the bits of a number. The zero value has none.
type Block[T comparable] struct {
	values [2]T
	places [2]uint64 // of each value. With an array, the first has all
	array  *[Size]T  // or nil
}

// At is for a place that has a value.
func (b *Block[T]) At(place int) T {
	if b.array != nil {
		return b.array[place%Size]
	}
	return b.values[b.places[1]>>(place%Size)&1]
}

// Prefetch asks for the values at some places, unless they are in the block itself.
func (b *Block[T]) Prefetch(places uint64) {
	for rest := places; b.array != nil && rest != 0; rest &= rest - 1 {
		prefetch.Of(&b.array[bits.TrailingZeros64(rest)])
	}
}

// Set gives some places a value.
func (b *Block[T]) Set(places uint64, value T) {
	if b.array == nil && b.setWithin(places, value) {
		return
	}
	b.spread()
	b.places[0] |= places
	for rest := places; rest != 0; rest &= rest - 1 {
		b.array[bits.TrailingZeros64(rest)] = value
	}
}

// setWithin reports whether two values will do.
func (b *Block[T]) setWithin(places uint64, value T) bool {
	left := [2]uint64{b.places[0] &^ places, b.places[1] &^ places}
	var own int
	switch {
	case left[0] != 0 && b.values[0] == value:
	case left[1] != 0 && b.values[1] == value:
		own = 1
	case left[0] == 0:
	case left[1] == 0:
		own = 1
	default:
		return false
	}
	left[own] |= places
	b.places = left
	b.values[own] = value
	return true
}

// Change replaces the values at some places, which must have them.
func (b *Block[T]) Change(places uint64, change func(T) T) {
	if b.array == nil {
		was := *b
		for i, value := range was.values {
			if own := places & was.places[i]; own != 0 {
				b.Set(own, change(value))
			}
		}
	} else {
		for rest := places; rest != 0; rest &= rest - 1 {
			value := &b.array[bits.TrailingZeros64(rest)]
			*value = change(*value)
		}
	}
	if paysForPass := bits.OnesCount64(places) >= Size/4; paysForPass {
		b.Compact()
	}
}

// Where returns those of some places whose values pass a test.
func (b *Block[T]) Where(places uint64, test func(T) bool) (passed uint64) {
	if b.array == nil {
		for i := range b.values {
			if own := places & b.places[i]; own != 0 && test(b.values[i]) {
				passed |= own
			}
		}
		return passed
	}
	for rest := places & b.places[0]; rest != 0; rest &= rest - 1 {
		if test(b.array[bits.TrailingZeros64(rest)]) {
			passed |= rest & -rest
		}
	}
	return passed
}

// Leading returns as many of the first of some places as have one value.
func (b *Block[T]) Leading(places uint64) uint64 {
	first := bits.TrailingZeros64(places)
	others := places
	if b.array == nil {
		others &^= b.places[b.places[1]>>first&1]
	}
	for b.array != nil && others != 0 && b.array[bits.TrailingZeros64(others)] == b.array[first] {
		others &= others - 1
	}
	return places & (others&-others - 1)
}

func (b *Block[T]) spread() {
	if b.array != nil {
		return
	}
	array := new([Size]T)
	for place := range array {
		array[place] = b.At(place)
	}
	*b = Block[T]{array: array, places: [2]uint64{b.places[0] | b.places[1]}}
}

// Compact gives up the array, if that has only two values.
func (b *Block[T]) Compact() {
	if b.array == nil {
		return
	}
	var compact Block[T]
	for rest := b.places[0]; rest != 0; rest &= rest - 1 {
		if !compact.setWithin(rest&-rest, b.array[bits.TrailingZeros64(rest)]) {
			return
		}
	}
	*b = compact
}

// Clone returns a block that shares no memory.
func (b *Block[T]) Clone() Block[T] {
	clone := *b
	if b.array != nil {
		clone.array = new(*b.array)
	}
	return clone
}
