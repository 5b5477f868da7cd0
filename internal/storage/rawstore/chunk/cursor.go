package chunk

import (
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/wire/codec"
)

var (
	// ErrSynopsis means that a synopsis is not enough. Open the cursor on the series itself, and go on.
	ErrSynopsis = errors.New("the samples are needed")
	// ErrMixed means that a series must be read sample by sample.
	ErrMixed = errors.New("the series has floats and histograms")
)

// Done is a cursor's Next when it has no more samples.
const Done = math.MaxInt64

// A Cursor goes through an encoded series in order of time, and decodes only the chunks that no aggregate
// can stand for. It holds memory for reuse.
type Cursor struct {
	Next int64 // the time of the next sample

	data []byte
	end  int // of the present chunk in data
	base int64
	header
	body        []byte
	decoded     bool
	taken       int // samples of the present chunk
	decoder     Decoder
	points      bundle.Points // of the present chunk, if it is of histograms
	markersLeft bool          // out, being floats among histograms
}

// Open starts on what Append wrote, or on a synopsis.
func (c *Cursor) Open(data []byte, base int64) error {
	c.data = data
	c.end = 0
	c.base = base
	c.markersLeft = false
	for r, previous := codec.NewDecoder(data), base; r.Len() > 0; {
		at := len(data) - r.Len()
		h, _ := readHeader(&r, previous)
		if h.kind == histograms || h.kind == histogramAggregate { // They come after any floats, which are usually stale markers.
			c.points.Reset()
			if err := c.decoder.Decode(&c.points, data[:at], base, bundle.Always); err != nil {
				return err
			} else if slices.ContainsFunc(c.points.Floats, func(p promql.FPoint) bool { return !value.IsStaleNaN(p.F) }) {
				return ErrMixed
			}
			c.end = at
			c.base = previous
			c.markersLeft = at > 0
			break
		}
		previous = h.span.Last
	}
	return c.skip()
}

// skip moves on to the next chunk or aggregate.
func (c *Cursor) skip() error {
	if c.end == len(c.data) {
		c.Next = Done
		return nil
	}
	r := codec.NewDecoder(c.data[c.end:])
	c.header, c.body = readHeader(&r, c.base)
	c.Next, c.end, c.base, c.decoded, c.taken = c.span.First, len(c.data)-r.Len(), c.span.Last, false, 0
	return r.Err()
}

// Advance gives a series the wanted samples up to a time, which is not before Next.
func (c *Cursor) Advance(into *window.Series, through int64) (err error) {
	if c.markersLeft && into.Needs&window.Markers != 0 {
		return ErrMixed
	}
	for err == nil && c.Next <= through {
		pane, wanted := into.Pane(c.Next)
		pane.Last = min(pane.Last, through)
		switch {
		case !wanted:
			c.Next = Done
		case c.span.Last < pane.First:
			err = c.skip()
		case c.isAggregate():
			err = c.takeOrEnter(into, pane)
		case c.kind == histograms:
			err = c.takeHistograms(into, through)
		default:
			err = c.take(into, pane)
		}
	}
	return err
}

func (c *Cursor) takeOrEnter(into *window.Series, pane window.Pane) error {
	r := codec.NewDecoder(c.body)
	description := r.Bytes()
	if pane.First <= c.span.First && c.span.Last <= pane.Last {
		add := addDescribed
		if c.kind == histogramAggregate {
			add = addDescribedHistograms
		}
		if added, err := add(into, c.span, description); err != nil {
			return err
		} else if added {
			return c.skip()
		}
	}
	if r.Len() == 0 {
		return ErrSynopsis
	}
	c.end -= r.Len()
	c.base = c.span.First
	return c.skip()
}

func (c *Cursor) takeHistograms(into *window.Series, through int64) error {
	if into.FloatsOnly {
		return ErrMixed
	} else if !c.decoded {
		c.points.Reset()
		if !decodeHistograms(&c.points, c.body, bundle.Always) {
			return errMalformed
		}
	}
	rest := c.points.Histograms[c.taken:]
	n := sort.Search(len(rest), func(i int) bool { return rest[i].T > through })
	into.AddHistogramPoints(rest[:n])
	if n == len(rest) {
		return c.skip()
	}
	c.decoded = true
	c.taken += n
	c.Next = rest[n].T
	return nil
}

// take adds the samples of the present chunk that are in a pane.
func (c *Cursor) take(into *window.Series, pane window.Pane) error {
	d := &c.decoder
	if !c.decoded && !d.load(c.header, c.body, into.Needs&(window.Steps|window.Sum) == 0) {
		return errMalformed
	}
	from, to := c.taken, d.upTo(pane.Last)
	if c.Next < pane.First {
		from = d.upTo(pane.First - 1)
	}
	if from < to {
		d.add(into, from, to)
	}
	c.decoded = true
	c.taken = max(from, to)
	if c.taken == c.count {
		return c.skip()
	} else if d.at(c.taken) <= c.Next {
		return errMalformed
	}
	c.Next = d.at(c.taken)
	return nil
}

// add gives a series some of the loaded samples. Digits are ordered as their floats are, so unless
// there is something to add up, only two of them become floats.
func (d *Decoder) add(into *window.Series, from, to int) {
	values := d.values[from:to]
	kind := d.kind &^ uneven
	needs := into.Needs
	if d.sparse {
		first := toFloat(d.ends.value(from), kind)
		last := toFloat(d.ends.value(to-1), kind)
		into.Add(&window.Aggregate{First: promql.FPoint{T: d.at(from), F: first}, Last: promql.FPoint{T: d.at(to - 1), F: last}, Min: first, Max: last, Count: int32(to - from)})
		return
	} else if kind == floatBits || needs&window.Sum != 0 || needs&window.Rising != 0 && !d.rising && !slices.IsSorted(values) {
		d.fill(d.points[:to-from], from)
		into.AddPoints(d.points[:to-from])
		return
	}
	a := window.Aggregate{Count: int32(len(values)),
		First: promql.FPoint{T: d.at(from), F: toFloat(values[0], kind)}, Last: promql.FPoint{T: d.at(to - 1), F: toFloat(values[len(values)-1], kind)}}
	if needs&window.Extremes != 0 {
		least := values[0]
		greatest := values[0]
		for _, v := range values {
			least = min(least, v)
			greatest = max(greatest, v)
		}
		a.Min, a.Max = toFloat(least, kind), toFloat(greatest, kind)
	}
	for i := 1; needs&window.Steps != 0 && i < len(values); i++ {
		if values[i] < values[i-1] {
			a.Resets++
		}
		if values[i] != values[i-1] {
			a.Changes++
		}
	}
	into.Add(&a)
}
