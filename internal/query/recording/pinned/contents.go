package pinned

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/certificate"
	"vouch/internal/log/statelog"
	"vouch/internal/query/coverage"
)

// Contents are a certified answer on some steps, in a form that serves any min_coverage.
type Contents struct {
	Series   promql.Matrix `json:"-"` // over all saved samples, with nothing withheld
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

// Doubt withholds some points at every min_coverage but 0.
func (c *Contents) Doubt(points promql.Matrix, step int64) {
	for _, s := range points {
		var pattern coverage.Pattern
		labels.NewBuilder(s.Metric).Del(model.MetricNameLabel).Range(func(l labels.Label) { pattern = append(pattern, l) })
		var steps []int64
		for at := range valuesOf(promql.Matrix{s}) {
			steps = append(steps, at.step)
		}
		slices.Sort(steps)
		var runs []coverage.Withheld
		for _, t := range steps {
			if last := len(runs) - 1; last >= 0 && runs[last].To+step == t {
				runs[last].To = t
			} else {
				runs = append(runs, coverage.Withheld{Pattern: pattern, From: t, To: t})
			}
		}
		c.Usual, c.Strict = append(c.Usual, runs...), append(c.Strict, runs...)
	}
}

type stored struct {
	*Contents
	Series []storedSeries `json:",omitempty"`
}

// A storedSeries has its points in Prometheus's encodings, which keep every bit of a NaN.
type storedSeries struct {
	Labels     labels.Labels
	Floats     []byte
	Histograms [][]byte `json:",omitempty"`
}

// Encode returns a block's Data. There must be fewer than 65,536 steps.
func (c *Contents) Encode() []byte {
	all := stored{Contents: c}
	for _, s := range c.Series {
		chunk := chunkenc.NewXORChunk()
		floats, _ := chunk.Appender() // That of an empty chunk cannot fail.
		for _, p := range s.Floats {
			floats.Append(0, p.T, p.F)
		}
		one := storedSeries{Labels: s.Metric, Floats: chunk.Bytes()}
		for _, p := range s.Histograms {
			data, _ := new(prompb.FromFloatHistogram(p.T, p.H)).Marshal() // Nor can this.
			one.Histograms = append(one.Histograms, data)
		}
		all.Series = append(all.Series, one)
	}
	return statelog.Encode(all)
}

// Decode reads a block's Data.
func Decode(data []byte) (*Contents, error) {
	all := stored{Contents: new(Contents)}
	if err := statelog.Decode(data, &all); err != nil {
		return nil, err
	}
	for _, one := range all.Series {
		s, err := one.decode()
		if err != nil {
			return nil, err
		}
		all.Contents.Series = append(all.Contents.Series, s)
	}
	return all.Contents, nil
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
