package absence

import (
	"math/bits"
	"slices"
)

// A Set is a bitmap of places in a producer's names. Its last word is never zero.
type Set []uint64

func (s Set) Has(i int32) bool {
	return int(uint32(i)/64) < len(s) && s[uint32(i)/64]>>(uint32(i)%64)&1 != 0
}

func (s *Set) Add(i int32) {
	for int(i/64) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[uint32(i)/64] |= 1 << (uint32(i) % 64)
}

func (s *Set) Remove(i int32) {
	(*s)[i/64] &^= 1 << (i % 64)
	for len(*s) > 0 && (*s)[len(*s)-1] == 0 {
		*s = (*s)[:len(*s)-1]
	}
}

func (s Set) Meets(o Set) bool {
	for i := range min(len(s), len(o)) {
		if s[i]&o[i] != 0 {
			return true
		}
	}
	return false
}

func (s Set) Union(o Set) Set {
	if len(o) > len(s) {
		s, o = o, s
	}
	s = slices.Clone(s)
	for i, word := range o {
		s[i] |= word
	}
	return s
}

func (s Set) All(yield func(int32) bool) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(int32(64*i + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// Len counts its members.
func (s Set) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}
