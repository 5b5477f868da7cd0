package absence

import (
	"cmp"
	"encoding/binary"
	"slices"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A merged absence keeps its longest respites. A target that fails every other minute has none, and so costs no more for them.
const (
	mostRespites    = 512
	shortestRespite = 10 * 60_000
)

// Respites are the times between the absences that a merged one stands for. It is still named there, since lanes and their splice
// take all of its span for missing, but it does not count against coverage. They are packed so that extents can be compared.
type Respites string

// packRespites takes spans in order.
func packRespites(spans []batch.Span) Respites {
	var packed []byte
	var end int64
	for _, s := range spans {
		packed = binary.AppendVarint(binary.AppendVarint(packed, s.From-end), s.To-s.From)
		end = s.To
	}
	return Respites(packed)
}

// AppendOutside appends, in order, the parts of a span that are in no respite.
func (r Respites) AppendOutside(parts []batch.Span, span batch.Span) []batch.Span {
	if r == "" {
		return append(parts, span)
	}
	var end int64
	for d := codec.NewDecoder([]byte(r)); d.Len() > 0 && d.Err() == nil; {
		from := end + d.Varint64()
		end = from + d.Varint64()
		if before := min(from, span.To); span.From < before {
			parts = append(parts, batch.Span{From: span.From, To: before})
		}
		span.From = max(span.From, end)
	}
	if span.From < span.To {
		parts = append(parts, span)
	}
	return parts
}

// Spare reports whether some of a span is in a respite.
func (r Respites) Spare(span batch.Span) bool {
	return r != "" && !slices.Equal(r.AppendOutside(nil, span), []batch.Span{span})
}

// RespitesBetween returns those of an absence that stands for two extents.
func RespitesBetween(e, o Extent) Respites {
	lacking := o.Respites.AppendOutside(e.Respites.AppendOutside(nil, e.Span), o.Span)
	byStart := func(a, b batch.Span) int { return cmp.Compare(a.From, b.From) }
	slices.SortFunc(lacking, byStart)
	var between []batch.Span
	for i, end := 0, batch.Never; i < len(lacking); i++ {
		if i > 0 && lacking[i].From >= end+shortestRespite {
			between = append(between, batch.Span{From: end, To: lacking[i].From})
		}
		end = max(end, lacking[i].To)
	}
	if len(between) > mostRespites {
		slices.SortStableFunc(between, func(a, b batch.Span) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
		between = between[:mostRespites]
		slices.SortFunc(between, byStart)
	}
	return packRespites(between)
}
