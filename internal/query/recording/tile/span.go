package tile

import (
	"cmp"
	"slices"

	"vouch/internal/promql/partial"
)

// Forever is later than any step, and -Forever earlier. Both leave room for arithmetic.
const Forever = 1 << 56

// A Span is the times from one to another, both included.
type Span struct{ From, To int64 }

var Always = Span{-Forever, Forever}

func (s Span) Empty() bool        { return s.From > s.To }
func (s Span) Within(o Span) Span { return Span{max(s.From, o.From), min(s.To, o.To)} }

// Steps narrows a span to its first and last multiple of an interval.
func (s Span) Steps(interval int64) Span {
	return Span{partial.Floor(s.From+interval-1, interval), partial.Floor(s.To, interval)}
}

// Split returns the parts of s that are in some spans, and the others. Both are in order.
func (s Span) Split(spans []Span) (inside, outside []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for _, o := range spans {
		o = o.Within(s)
		if o.Empty() {
			continue
		}
		if o.From > s.From {
			outside = append(outside, Span{s.From, o.From - 1})
		}
		if n := len(inside) - 1; n >= 0 && o.From == s.From {
			inside[n].To = o.To
		} else {
			inside = append(inside, o)
		}
		s.From = o.To + 1
	}
	if !s.Empty() {
		outside = append(outside, s)
	}
	return inside, outside
}
