// Package bundle is how the parts of the raw store speak of series. A bundle is up to 64 series of
// one producer, which are stored and read together. Only the catalog knows their labels.
package bundle

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
)

// Size is the number of slots in a bundle.
const Size = 64

// An ID names a bundle. None is zero, and none is used twice.
type ID uint32

// Ref returns the reference of the series in a slot.
func (id ID) Ref(slot int) storage.SeriesRef {
	return storage.SeriesRef(id)*Size + storage.SeriesRef(slot)
}

// Of returns the place of a series.
func Of(ref storage.SeriesRef) (_ ID, slot int) { return ID(ref / Size), int(ref % Size) }

// Slots is a set of a bundle's slots.
type Slots uint64

// Has reports whether a slot is in the set.
func (s Slots) Has(slot int) bool { return s>>slot&1 != 0 }

// Len counts the slots.
func (s Slots) Len() int { return bits.OnesCount64(uint64(s)) }

// Rank counts the slots below one.
func (s Slots) Rank(slot int) int { return (s & (1<<slot - 1)).Len() }

// All yields the slots in ascending order.
func (s Slots) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0 && yield(bits.TrailingZeros64(uint64(s))); s &= s - 1 {
		}
	}
}

// A Sample is a histogram if H is set, and otherwise a float.
type Sample struct {
	Ref storage.SeriesRef
	T   int64
	F   float64
	H   *histogram.FloatHistogram
}

// A Row is one float for each of some slots of a bundle, in their order.
type Row struct {
	ID     ID
	Slots  Slots
	T      int64
	Floats []float64
}

// A Span is the times from First to Last, both included.
type Span struct{ First, Last int64 }

var (
	// Never is the span of no samples.
	Never = Span{math.MaxInt64, math.MinInt64}
	// Always holds every time.
	Always = Span{math.MinInt64, math.MaxInt64}
)

// Empty reports whether the span holds no time.
func (s Span) Empty() bool { return s.First > s.Last }

// Has reports whether the span holds a time.
func (s Span) Has(t int64) bool { return s.First <= t && t <= s.Last }

// Union returns the least span that covers both.
func (s Span) Union(o Span) Span { return Span{min(s.First, o.First), max(s.Last, o.Last)} }

// Within returns the times that are in both.
func (s Span) Within(o Span) Span { return Span{max(s.First, o.First), min(s.Last, o.Last)} }

// Overlaps reports whether some time is in both.
func (s Span) Overlaps(o Span) bool { return !s.Within(o).Empty() }

// A ReadBuffer collects the samples of some of a bundle's series from one source after another, in
// the order in which they were written. It keeps its memory from one use to the next.
type ReadBuffer struct {
	ID        ID
	Wanted    Slots
	Spans     [Size]Span
	Points    [Size]Points
	LostSpans []LostSpan // what a source should have added, and could not
	Buffer    []byte     // for a source's own use
	// Checker, if not nil, may shed series, or stop the read. Sources call it after every few histograms, which are large.
	Checker interface{ Check() error }
}

// StillWants asks the Checker, and reports whether a slot is then to be read on.
func (r *ReadBuffer) StillWants(slot int) (bool, error) {
	if r.Checker == nil {
		return true, nil
	}
	err := r.Checker.Check()
	return err == nil && r.Wanted.Has(slot), err
}

// A LostSpan is a time for which some of a series' samples may be missing, because a file is damaged.
type LostSpan struct {
	Ref  storage.SeriesRef
	Span Span
	// Unreadable says that the disk failed the read. The bytes may be sound, so the span must never be given up.
	Unreadable bool
}

// Miss records a lost span in each of some series, as far as the read buffer wants it.
func (r *ReadBuffer) Miss(slots Slots, span Span) { r.MissFor(slots, span, false) }

// MissFor is Miss for a span that may be only unreadable.
func (r *ReadBuffer) MissFor(slots Slots, span Span, unreadable bool) {
	for slot := range (slots & r.During(span)).All() {
		r.LostSpans = append(r.LostSpans, LostSpan{r.ID.Ref(slot), span.Within(r.Spans[slot]), unreadable})
	}
}

// JoinLostSpans makes one of those that overlap. Files overlap in time, so replicas that compared theirs one by one would multiply them.
func (r *ReadBuffer) JoinLostSpans() {
	slices.SortFunc(r.LostSpans, func(a, b LostSpan) int {
		return cmp.Or(cmp.Compare(a.Ref, b.Ref), cmp.Compare(a.Span.First, b.Span.First))
	})
	joined := r.LostSpans[:0]
	for _, next := range r.LostSpans {
		if last := len(joined) - 1; last >= 0 && joined[last].joins(next) {
			joined[last].Span = joined[last].Span.Union(next.Span)
		} else {
			joined = append(joined, next)
		}
	}
	r.LostSpans = joined
}

func (s LostSpan) joins(o LostSpan) bool {
	return s.Ref == o.Ref && s.Unreadable == o.Unreadable && s.Span.Overlaps(o.Span)
}

// Start begins a read buffer that wants nothing yet.
func (r *ReadBuffer) Start(id ID) { r.ID, r.Wanted, r.LostSpans = id, 0, r.LostSpans[:0] }

// Want adds a series to the read buffer.
func (r *ReadBuffer) Want(slot int, span Span) {
	r.Wanted, r.Spans[slot] = r.Wanted|1<<slot, span
	r.Points[slot].Reset()
}

// During returns the wanted slots for which something within a span could matter.
func (r *ReadBuffer) During(span Span) (slots Slots) {
	for slot := range r.Wanted.All() {
		if r.Spans[slot].Overlaps(span) {
			slots |= 1 << slot
		}
	}
	return slots
}

// Bytes is about the memory that the samples so far take.
func (r *ReadBuffer) Bytes() (bytes int) {
	for slot := range r.Wanted.All() {
		bytes += r.Points[slot].Bytes()
	}
	return bytes
}

// Shed gives up series, from the last slot down, until the rest fit in so many bytes or only one is left.
func (r *ReadBuffer) Shed(keep, limit int) {
	for slot, bytes := Size-1, r.Bytes(); slot >= 0 && bytes > limit; slot-- {
		if slot != keep && r.Wanted.Has(slot) {
			bytes -= r.Points[slot].Bytes()
			r.Wanted = r.Wanted &^ (1 << slot)
			r.Points[slot] = Points{}
		}
	}
}

// Finish puts each series in order of time. Of two samples at one time, the first written stays.
func (r *ReadBuffer) Finish() {
	for slot := range r.Wanted.All() {
		if p := &r.Points[slot]; p.disordered {
			p.Floats = inOrder(p.Floats, func(p promql.FPoint) int64 { return p.T })
			p.Histograms = inOrder(p.Histograms, func(p promql.HPoint) int64 { return p.T })
		}
	}
}

func inOrder[P any](points []P, time func(P) int64) []P {
	slices.SortStableFunc(points, func(a, b P) int { return cmp.Compare(time(a), time(b)) })
	return slices.CompactFunc(points, func(a, b P) bool { return time(a) == time(b) })
}

// Points are samples of one series.
type Points struct {
	Floats         []promql.FPoint
	Histograms     []promql.HPoint
	disordered     bool
	histogramBytes int
}

// Reset leaves no points.
func (p *Points) Reset() { *p = Points{Floats: p.Floats[:0]} }

// Len counts the points.
func (p *Points) Len() int { return len(p.Floats) + len(p.Histograms) }

// Bytes is about the memory that the points take.
func (p *Points) Bytes() int { return 16*p.Len() + p.histogramBytes }

// HistogramBytes is the part of that which is not in a float too.
func (p *Points) HistogramBytes() int { return p.histogramBytes }

// Span bounds the points, which must be in order.
func (p *Points) Span() Span {
	span := Never
	if n := len(p.Floats); n > 0 {
		span = Span{p.Floats[0].T, p.Floats[n-1].T}
	}
	if n := len(p.Histograms); n > 0 {
		span = span.Union(Span{p.Histograms[0].T, p.Histograms[n-1].T})
	}
	return span
}

// Delete drops the points in a span.
func (p *Points) Delete(span Span) {
	p.Floats = slices.DeleteFunc(p.Floats, func(p promql.FPoint) bool { return span.Has(p.T) })
	p.Histograms = slices.DeleteFunc(p.Histograms, func(p promql.HPoint) bool { return span.Has(p.T) })
}

// AddFloat appends a float.
func (p *Points) AddFloat(t int64, f float64) {
	if n := len(p.Floats); n > 0 && t <= p.Floats[n-1].T {
		p.disordered = true
	}
	p.Floats = append(p.Floats, promql.FPoint{T: t, F: f})
}

// AddFloats appends room for n floats, which the caller fills in order of time, from first on.
func (p *Points) AddFloats(first int64, n int) []promql.FPoint {
	had := len(p.Floats)
	if had > 0 && first <= p.Floats[had-1].T {
		p.disordered = true
	}
	p.Floats = slices.Grow(p.Floats, n)[:had+n]
	return p.Floats[had:]
}

// AddHistogram appends a histogram, which the points then own.
func (p *Points) AddHistogram(t int64, h *histogram.FloatHistogram) {
	if n := len(p.Histograms); n > 0 && t <= p.Histograms[n-1].T {
		p.disordered = true
	}
	p.Histograms = append(p.Histograms, promql.HPoint{T: t, H: h})
	p.histogramBytes += h.Size()
}
