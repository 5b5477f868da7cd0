package batch

import (
	"slices"

	"vouch/internal/wire/codec"
)

// Halves divides two or more samples, which must have their Layout, into two parts that keep their
// order and share the columns' memory. A series that straddles the middle is in both.
func (s *Samples) Halves() (first, second Samples) {
	middle := len(s.Times) / 2
	last, _ := slices.BinarySearch(s.Ends, uint32(middle)) // the last series of the first half
	next := last
	if int(s.Ends[last]) == middle {
		next++
	}
	first = Samples{
		SeriesList: s.SeriesList[:s.SeriesList.offset(last+1)],
		Ends:       append(slices.Clone(s.Ends[:last]), uint32(middle)),
		Times:      s.Times[:middle],
		Floats:     s.Floats[:middle],
	}
	second = Samples{SeriesList: s.SeriesList[s.SeriesList.offset(next):], Times: s.Times[middle:], Floats: s.Floats[middle:]}
	for _, end := range s.Ends[next:] {
		second.Ends = append(second.Ends, end-uint32(middle))
	}
	if s.Histograms != nil {
		first.Histograms, second.Histograms = s.Histograms[:middle], s.Histograms[middle:]
	}
	return first, second
}

// offset returns where label set i starts.
func (l SeriesList) offset(i int) int {
	r := codec.NewDecoder(l)
	for range i {
		for range 2 * r.CountOf(2) {
			r.Bytes()
		}
	}
	return len(l) - r.Len()
}
