package batch

import (
	"slices"

	"vouch/internal/wire/codec"
)

// Halves divides two or more samples or series, which must have their Layout, into two parts that keep their
// order and share the columns' memory. A series that straddles the middle is in both, and so are its notes.
func (s *Samples) Halves() (first, second Samples) {
	middle := len(s.Times) / 2
	if s.IsStart(middle-1) && middle+1 < len(s.Times) { // It stays with its point.
		middle++
	}
	last, _ := slices.BinarySearch(s.Ends, uint32(middle)) // the last series of the first half
	if middle == 0 {
		last = len(s.Ends)/2 - 1
		middle = int(s.Ends[last])
	}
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
	first.Starts, second.Starts = s.AppendStarts(nil, 0, middle, 0), s.AppendStarts(nil, middle, len(s.Times), 0)
	for _, n := range s.Notes {
		if int(n.Series) <= last {
			first.Notes = append(first.Notes, n)
		}
		if int(n.Series) >= next {
			n.Series -= uint32(next)
			second.Notes = append(second.Notes, n)
		}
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
