package pinned

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/certificate"
	"vouch/internal/log/statelog"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
)

// Contents are a certified answer on some steps, in a form that serves any min_coverage.
type Contents struct {
	Series promql.Matrix `json:"-"` // over all saved samples, with nothing withheld
	// Sent has, for a rule that pins what was sent, all the samples that its steps may see, stale markers too. Formats 6 and 7 have Series instead.
	Sent promql.Matrix `json:"-"`
	// Readings has the series of a cycle in each reading that differs, and ReadingsDiffer the last step at which one does.
	Readings       map[reading.Kind]promql.Matrix `json:"-"`
	ReadingsDiffer int64                          `json:",omitempty"`

	Required int
	// Back and Ahead are how far before and after a step its rule read samples. Format 4 has neither.
	Back, Ahead int64     `json:",omitempty"`
	Absent      []Absence `json:",omitempty"`
	// Usual is what is withheld at a min_coverage of Least, and Strict what is at 1.
	Least         float64
	Usual, Strict []coverage.Withheld `json:",omitempty"`
	// Between has, for a series of a slower rule, a bit for each step that is none of its own. Only an [Archive] has any.
	Between map[string][]byte `json:",omitempty"`
}

// OwnSteps returns the series of a block as a range sees them, which is without the steps that Between has.
func (c *Contents) OwnSteps(b Block) (own promql.Matrix) {
	for _, s := range c.Series {
		bits := c.Between[withoutName(s.Metric)]
		between := func(t int64) bool {
			step := (t - b.From) / b.Step
			return int(step/8) < len(bits) && bits[step/8]&(1<<(step%8)) != 0
		}
		s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return between(p.T) })
		s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(p promql.HPoint) bool { return between(p.T) })
		own = append(own, s)
	}
	return own
}

func withoutName(series labels.Labels) string {
	return labels.NewBuilder(series).Del(model.MetricNameLabel).Labels().String()
}

// An Absence names a producer at the steps from From to To.
type Absence struct {
	certificate.Absent
	From, To int64
}

// Withheld errs on the safe side for a min_coverage that is neither Least nor 1: a range of steps goes by
// its worst, and above Least a group may no longer lack one producer.
func (c *Contents) Withheld(least float64) (found []coverage.Withheld) {
	from := c.Usual
	if least > c.Least {
		from = c.Strict
	}
	for _, w := range from {
		if w.Coverage < least || least == c.Least || least == 1 {
			found = append(found, w)
		}
	}
	return found
}

// KeepDoubtsOf adds who was absent from an earlier version of the block, and what was withheld, for contents that keep some of its points.
func (c *Contents) KeepDoubtsOf(was *Contents) {
	c.Required = max(c.Required, was.Required)
	c.Absent, c.Usual, c.Strict = union(c.Absent, was.Absent), union(c.Usual, was.Usual), union(c.Strict, was.Strict)
}

func union[T any](a, b []T) []T {
	seen := map[string]bool{}
	return slices.DeleteFunc(slices.Concat(a, b), func(each T) bool {
		text := fmt.Sprint(each)
		defer func() { seen[text] = true }()
		return seen[text]
	})
}

type stored struct {
	*Contents
	Series   []storedSeries                  `json:",omitempty"`
	Sent     []storedSeries                  `json:",omitempty"`
	Readings map[reading.Kind][]storedSeries `json:",omitempty"`
}

// A storedSeries has its points in Prometheus's encodings, which keep every bit of a NaN.
type storedSeries struct {
	Labels     labels.Labels
	Floats     []byte
	Histograms [][]byte `json:",omitempty"`
}

// Encode returns a block's Data.
func (c *Contents) Encode() []byte {
	all := stored{Contents: c, Series: encodeSeries(c.Series), Sent: encodeSeries(c.Sent), Readings: map[reading.Kind][]storedSeries{}}
	for kind, series := range c.Readings {
		all.Readings[kind] = encodeSeries(series)
	}
	return statelog.Encode(all)
}

// encodeSeries divides a series that has more floats than a chunk can.
func encodeSeries(series promql.Matrix) (all []storedSeries) {
	for _, s := range series {
		one := storedSeries{Labels: s.Metric}
		for _, p := range s.Histograms {
			data, _ := new(prompb.FromFloatHistogram(p.T, p.H)).Marshal() // It cannot fail.
			one.Histograms = append(one.Histograms, data)
		}
		for first := true; first || len(s.Floats) > 0; first = false {
			chunk := chunkenc.NewXORChunk()
			floats, _ := chunk.Appender() // Nor can that of an empty chunk.
			n := min(len(s.Floats), math.MaxUint16)
			for _, p := range s.Floats[:n] {
				floats.Append(0, p.T, p.F)
			}
			one.Floats, s.Floats = chunk.Bytes(), s.Floats[n:]
			all, one = append(all, one), storedSeries{Labels: s.Metric}
		}
	}
	return all
}

// Decode reads a block's Data.
func Decode(data []byte) (*Contents, error) {
	c := new(Contents)
	all := stored{Contents: c}
	err := statelog.Decode(data, &all)
	decode := func(stored []storedSeries) (series promql.Matrix) {
		for i := 0; i < len(stored) && err == nil; i++ {
			var s promql.Series
			s, err = stored[i].decode()
			if last := len(series) - 1; last >= 0 && labels.Equal(series[last].Metric, s.Metric) {
				series[last].Floats = append(series[last].Floats, s.Floats...)
			} else {
				series = append(series, s)
			}
		}
		return series
	}
	c.Series, c.Sent = decode(all.Series), decode(all.Sent)
	for kind, series := range all.Readings {
		if c.Readings == nil {
			c.Readings = map[reading.Kind]promql.Matrix{}
		}
		c.Readings[kind] = decode(series)
	}
	return c, err
}

func (one storedSeries) decode() (promql.Series, error) {
	s := promql.Series{Metric: one.Labels}
	chunk, err := chunkenc.FromData(chunkenc.EncXOR, one.Floats)
	if err != nil {
		return s, err
	}
	floats := chunk.Iterator(nil)
	for floats.Next() == chunkenc.ValFloat {
		t, f := floats.At()
		s.Floats = append(s.Floats, promql.FPoint{T: t, F: f})
	}
	for _, data := range one.Histograms {
		var h prompb.Histogram
		if err := h.Unmarshal(data); err != nil {
			return s, err
		}
		s.Histograms = append(s.Histograms, promql.HPoint{T: h.Timestamp, H: h.ToFloatHistogram()})
	}
	return s, floats.Err()
}
