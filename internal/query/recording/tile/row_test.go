package tile

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
)

func FuzzARowHasTheLastValueOfEachStepOnlyOnItsBasis(f *testing.F) {
	for seed := range uint64(5) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const last = 3*Steps - 1
		rng := rand.New(rand.NewPCG(seed, 0))
		someSpan := func() Span {
			from := rng.Int64N(last)
			return Span{from, min(last, from+rng.Int64N(1<<rng.IntN(11)))}
		}
		var row Row
		values, bases := map[int64]float64{}, map[int64]uint64{}
		for round := range 200 {
			basis, span := Basis{{-Forever, 1}, {rng.Int64N(last), 2}}, someSpan()
			if rng.IntN(4) == 0 {
				row = row.Without(span)
				maps.DeleteFunc(values, func(time int64, _ float64) bool { return span.From <= time && time <= span.To })
			} else {
				result := promql.Series{Metric: labels.FromStrings("a", "b")}
				for time := span.From; time <= span.To; time++ {
					values[time], bases[time] = rng.Float64(), basis.at(time)
					result.Floats = append(result.Floats, promql.FPoint{T: time, F: values[time]})
				}
				row = row.With(Cut(promql.Matrix{result}, nil, engine.Grid{Start: span.From, End: span.To, Step: 1}, 1, basis))
			}
			want := maps.Clone(values)
			maps.DeleteFunc(want, func(time int64, _ float64) bool { return bases[time] != basis.at(time) })
			pieces, lacking := row.Collect(nil, Wanted{Span: Span{0, last}, Interval: 1, Width: 1}, basis)
			if got := floatsOf(pieces); !maps.Equal(got, want) || len(got)+len(lacking) != last+1 {
				t.Fatalf("in round %d it has %d steps and lacks %d; want %d with their last values", round, len(got), len(lacking), len(want))
			}
		}
	})
}

func floatsOf(pieces []Piece) map[int64]float64 {
	found := map[int64]float64{}
	for _, p := range pieces {
		floats := p.Series[0].Floats
		for step := range p.Series[0].Steps.All {
			if p.Steps.Has(step) {
				found[p.Time(step)] = floats[0]
			}
			floats = floats[1:]
		}
	}
	return found
}
