package batch

import "slices"

// A SampleSet has some of a batch's samples, by their places in it. It is a bitmap.
type SampleSet string

// NewSampleSet takes places in any order.
func NewSampleSet(places []int) SampleSet {
	if len(places) == 0 {
		return ""
	}
	bits := make([]byte, slices.Max(places)/8+1)
	for _, place := range places {
		bits[place/8] |= 1 << (place % 8)
	}
	return SampleSet(bits)
}

// Has reports whether the sample at a place is in the set.
func (s SampleSet) Has(place int) bool { return place/8 < len(s) && s[place/8]&(1<<(place%8)) != 0 }
