package publish

import (
	"cmp"
	"iter"
	"slices"

	"vouch/internal/wire/batch"
)

// readAhead is how much more is read than is asked for, where one read leads to others nearby.
const readAhead = 4 * 60_000

// A window is the samples of a hidden or a published series in a span.
type window struct {
	sender  string
	span    batch.Span
	samples []Sample
}

func around(t, reach int64) batch.Span { return batch.Span{From: t - reach - 1, To: t + reach} }

func placeOf(samples []Sample, t int64) (int, bool) {
	return slices.BinarySearchFunc(samples, t, func(s Sample, t int64) int { return cmp.Compare(s.T, t) })
}

func sampleAt(samples []Sample, t int64) (Sample, bool) {
	if i, ok := placeOf(samples, t); ok {
		return samples[i], true
	}
	return Sample{}, false
}

func within(samples []Sample, span batch.Span) []Sample {
	from, _ := placeOf(samples, span.From+1)
	to, _ := placeOf(samples, span.To+1)
	return samples[from:max(from, to)]
}

// neighbours returns the samples just before and after a time. One that is lacking has the time batch.Never or batch.Forever.
func neighbours(samples []Sample, t int64) (before, after Sample) {
	before.T, after.T = batch.Never, batch.Forever
	i, found := placeOf(samples, t)
	if i > 0 {
		before = samples[i-1]
	}
	if found {
		i++
	}
	if i < len(samples) {
		after = samples[i]
	}
	return before, after
}

// isValue is false for a marker, and for a neighbour that is lacking.
func (s Sample) isValue() bool { return s.T != batch.Never && s.T != batch.Forever && !s.IsMarker() }

func valuesOf(samples []Sample) []Sample {
	if !slices.ContainsFunc(samples, Sample.IsMarker) {
		return samples
	}
	return slices.DeleteFunc(slices.Clone(samples), Sample.IsMarker)
}

// with returns samples and one more. Those before stay as they are for whoever holds them.
func with(samples []Sample, s Sample) []Sample {
	i, replaces := placeOf(samples, s.T)
	if replaces {
		return slices.Concat(samples[:i], []Sample{s}, samples[i+1:])
	} else if i < len(samples) {
		samples = slices.Clip(samples)
	}
	return slices.Insert(samples, i, s)
}

// A reader reads one series, as it is published and as each sender has it hidden. It remembers what it has read.
type reader struct {
	*Splice
	column  int32
	ahead   int64 // how much more it reads than is asked for
	windows []window
	added   []Sample // those that are about to be published
	owners  *Owners  // nil until they are needed
}

// readers yields one for each of some columns, which has read some windows. It lasts until the next is yielded.
func (s *Splice) readers(columns []int32, wanted ...window) iter.Seq[*reader] {
	return func(yield func(*reader) bool) {
		var r reader
		read := make([][][]Sample, len(wanted))
		for rest := columns; len(rest) > 0; {
			block := rest
			if n := slices.IndexFunc(rest, func(i int32) bool { return i/ReadWidth != rest[0]/ReadWidth }); n >= 0 {
				block = rest[:n]
			}
			rest = rest[len(block):]
			for k, w := range wanted {
				read[k] = s.source.ReadAll(block, w.sender, w.span)
			}
			for n, i := range block {
				r = reader{Splice: s, column: i, windows: append(r.windows[:0], wanted...)}
				for k := range wanted {
					r.windows[k].samples = read[k][n]
				}
				if !yield(&r) {
					return
				}
			}
		}
	}
}

// read takes an empty sender for the published series.
func (r *reader) read(sender string, span batch.Span) []Sample {
	for _, w := range r.windows {
		if w.sender == sender && w.span.From <= span.From && span.To <= w.span.To {
			return within(w.samples, span)
		}
	}
	w := window{sender: sender, span: batch.Span{From: span.From - r.ahead, To: span.To + r.ahead}}
	w.samples = r.source.Read(r.column, sender, w.span)
	if sender == "" {
		for _, s := range within(r.added, w.span) {
			w.samples = with(w.samples, s)
		}
	}
	r.windows = append(slices.DeleteFunc(r.windows, func(old window) bool { return old.sender == sender }), w)
	return within(w.samples, span)
}

func (r *reader) published(span batch.Span) []Sample { return r.read("", span) }

// add lets later reads see a sample that is about to be published.
func (r *reader) add(s Sample) {
	r.added = with(r.added, s)
	for n, w := range r.windows {
		if w.sender == "" {
			r.windows[n].samples = with(w.samples, s)
		}
	}
}

// publishers returns the series' owners. To find those takes a hash of its labels.
func (r *reader) publishers() Owners {
	if r.owners == nil {
		r.owners = new(r.Owners(r.column))
	}
	return *r.owners
}

// publisher returns the name of the sender that has published a sample.
func (r *reader) publisher(t int64) string { return r.publishers().At(t) }

// sentBy returns what a sender has sent in a span, whether that is hidden or published.
func (r *reader) sentBy(sender string, span batch.Span) []Sample {
	sent := slices.Clip(r.read(sender, span))
	ordered := len(sent)
	for owner, part := range r.publishers().During(span) {
		if owner == sender {
			published := r.published(part)
			if len(sent) == 0 {
				sent, ordered = slices.Clip(published), len(published)
			} else {
				sent = append(sent, published...)
			}
		}
	}
	if len(sent) > ordered {
		slices.SortStableFunc(sent, func(a, b Sample) int { return cmp.Compare(a.T, b.T) })
		sent = slices.CompactFunc(sent, func(a, b Sample) bool { return a.T == b.T })
	}
	return sent
}

// standings yields the lanes that have sent the series.
func (r *reader) standings(yield func(Lane, Standing) bool) {
	for _, lane := range r.source.Lanes() {
		if standing := r.standingOf(lane, r.column); standing.Last != batch.Never && !yield(lane, standing) {
			return
		}
	}
}

// Sent returns the samples that a lane has sent of a column in a span.
func (s *Splice) Sent(lane Lane, i int32, span batch.Span) []Sample {
	r := reader{Splice: s, column: i}
	return r.sentBy(s.name(lane), span)
}
