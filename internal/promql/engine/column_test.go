package engine_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/engine/enginetest"
	"vouch/internal/storage/rawstore"
)

// stored returns a raw store that has the older samples of some series in a segment, and the rest in its head.
func stored(t *testing.T, series []promql.Series, newerFrom int64) *rawstore.DB {
	db, _, err := rawstore.Open(rawstore.Config{Dir: t.TempDir(), ProducerLabel: "host"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	for _, newer := range []bool{false, true} {
		appender := db.Appender(t.Context())
		for _, s := range series {
			for _, p := range s.Floats {
				if p.T >= newerFrom == newer && err == nil {
					_, err = appender.Append(0, s.Metric, p.T, p.F)
				}
			}
		}
		if err = errors.Join(err, appender.Commit()); err == nil && !newer {
			mark, _ := db.Mark()
			err = mark.Save(rawstore.State{})
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return db
}

// The values are whole numbers, which the stock engine adds without rounding too.
func TestColumnsGiveWhatTheStockEngineWould(t *testing.T) {
	stock, answered := enginetest.Stock(t), 0
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var series []promql.Series
		for host := range 7 {
			zone := pick(rng, "a", "b", "")
			for n := range 6 {
				if host%3 == 0 { // A label that is common to one host's series is in the shapes of another's.
					zone = pick(rng, "a", "b", "")
				}
				s := raggedSeries(rng, func() float64 { return float64(rng.IntN(50)) }, "__name__", []string{"a_total", "b"}[n%2], "host", fmt.Sprint(host), "n", fmt.Sprint(n/2))
				s.Metric = labels.NewBuilder(s.Metric).Set("zone", zone).Labels()
				series = append(series, s)
			}
		}
		db := stored(t, series, 1000*rng.Int64N(1200))
		for range 100 {
			leaf := pick(rng, "a_total", "b offset 35s", `{n="1"}`, "last_over_time(b[1m])", "count_over_time(b[1m])", `max_over_time({n="1"}[1m])`,
				`b * on (host) group_left a_total{n="0"}`, `b{zone="a"} * on (host) group_left (zone) a_total{n=~"0|1",host!="1"}`, `b{host="1"} + on (host, n) group_left a_total`)
			operand := fmt.Sprintf(pick(rng, "%s", "%s", "(%s) > 2 * 9", "(1 - (%s)) < -9", "9 >= bool (%s)"), leaf)
			op := pick(rng, "sum", "count", "max", "group", "")
			if op == "max" || op == "count" {
				operand = pick(rng, operand, "rate(a_total[1m])", "increase(b[2m]) > 20")
			}
			if op != "" {
				op += pick(rng, "", " by (zone)", " by (n, zone)", " by (__name__, host)", " without (host)", " without (n)")
			}
			expr, g := op+" ("+operand+")", randomGrid(rng)
			got, want := eval.Describe(t.Context(), db, expr, g), stock.Describe(t.Context(), engine.Memory(series), expr, g)
			if bothClash := engine.IsClash(errors.New(got)) && engine.IsClash(errors.New(want)); got != want && !bothClash {
				t.Fatalf("seed %d: %s on %+v:\n%s\nwant:\n%s", seed, expr, g, got, want)
			} else if want != "" && !bothClash {
				answered++
			}
		}
	}
	if answered < 600 {
		t.Errorf("only %d answers had anything in them", answered)
	}
}

// An operand that is no scan goes into summaries term by term.
func TestSumsInTwoFloatsAreExact(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		spread := pick(rng, 1, 40, 60, 120, 2000)
		number := pick(rng,
			func() float64 { return math.Ldexp(rng.NormFloat64(), rng.IntN(spread)-spread/2) },
			func() float64 { return pick(rng, 1.0, -1) * math.Ldexp(1, rng.IntN(spread)-spread/2) },
			func() float64 { return pick(rng, math.MaxFloat64, -math.MaxFloat64, 1, 5e-324, math.Copysign(0, -1)) },
			func() float64 { return pick(rng, 1, 0.1, 0, 0, 0, 0, math.Inf(1), math.Inf(-1), math.NaN()) })
		raw := engine.Memory(scrapedTogether(rng, 8, func(float64) float64 { return number() }))
		op, g := pick(rng, "sum", "sum", "avg")+pick(rng, "", " by (n)"), randomGrid(rng)
		if got, want := eval.Describe(t.Context(), raw, op+"(x_total)", g), eval.Describe(t.Context(), raw, op+"(x_total or none)", g); got != want {
			t.Fatalf("seed %d: %s on %+v:\n%s\nwant:\n%s", seed, op, g, got, want)
		}
	}
}
