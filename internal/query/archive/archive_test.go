package archive

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/log/statelog"
	"vouch/internal/promql/engine"
)

func TestABlockKeepsEveryBit(t *testing.T) {
	s := promql.Series{Metric: labels.FromStrings("__name__", "r")}
	for i, f := range []float64{math.Copysign(0, -1), math.NaN(), math.Inf(-1), math.SmallestNonzeroFloat64, 0.1} {
		s.Floats = append(s.Floats, promql.FPoint{T: int64(i), F: f})
	}
	c, err := decode((&Contents{Series: promql.Matrix{s}}).Encode(), func(labels.Labels) bool { return true })
	if err != nil || len(c.Series) != 1 || len(c.Series[0].Floats) != len(s.Floats) {
		t.Fatal(c, err)
	}
	for i, p := range c.Series[0].Floats {
		if want := s.Floats[i]; p.T != want.T || math.Float64bits(p.F) != math.Float64bits(want.F) {
			t.Errorf("%v has become %v", want, p)
		}
	}
}

// BenchmarkFourHundredDays has 100 series at 5m, whose values do not compress.
func BenchmarkFourHundredDays(b *testing.B) {
	const step, steps, blocks, series = 300_000, 240, 480, 100
	a, files := &Archive{Interval: step, Retention: blocks * steps * step}, map[string][]byte{}
	load := func(_ context.Context, name string) ([]byte, error) { return files[name], nil }
	for from := int64(0); from < a.Retention; from += steps * step {
		var c Contents
		for i := range series {
			s := promql.Series{Metric: labels.FromStrings("__name__", "r", "depot", fmt.Sprint("d", i))}
			for j := range int64(steps) {
				s.Floats = append(s.Floats, promql.FPoint{T: from + j*step, F: rand.Float64()})
			}
			c.Series = append(c.Series, s)
		}
		whole, file := a.Pack(b.Context(), Block{From: from, To: from + (steps-1)*step, Step: step, Follows: true, Data: c.Encode()}, load)
		whole.File = fmt.Sprint(whole.From)
		files[whole.File], a.Blocks = file, append(slices.DeleteFunc(a.Blocks, func(b Block) bool { return b.From == whole.From }), whole)
	}
	for _, depots := range []string{"d1", ".*"} {
		b.Run("graph of "+depots, func(b *testing.B) {
			for b.Loop() {
				s := Selection{Instant: true, Times: engine.Grid{End: a.Through(), Step: 100 * step},
					Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "depot", depots)}}
				if err := s.Read(b.Context(), a, load); err != nil || len(s.Series[0].Floats) != s.Times.Len() {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			statelog.EncodeQuickly(a)
		}
		b.ReportMetric(float64(len(a.Blocks)), "files")
		b.ReportMetric(float64(Set{"r": a}.Bytes())/(steps*blocks*series), "B/point")
	})
}
