package ruler

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

// At each step, a ranking with a computed k must give what it gives with that step's k written out.
func FuzzAComputedKIsJudgedAsItsValueIs(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 1))
		const hosts, steps = 24, 11
		dark := []int{1, 2, 6, 13}[seed%4] // The largest, and the smallest of all.
		ks := make([]float64, steps+1)
		for i := range ks {
			ks[i] = []float64{1, 1.9, 2, 10, 1, 0.5}[rng.IntN(6)]
		}
		ks[steps] = 1
		byStep := func(step int) float64 { return ks[step] }
		always := func(k float64) func(int) float64 { return func(int) float64 { return k } }
		computed := map[string]func(int) float64{
			`scalar(vector(1))`: always(1), `(2 - 0.1)`: always(1.9), `2 * 5`: always(10),
			`scalar(wanted)`: byStep, `scalar(sum(wanted))`: byStep, `scalar(recorded_k)`: byStep, `scalar(recorded_k) + 0 * scalar(wanted)`: byStep,
		}
		forms := []string{`topk(K, x)`, `bottomk(K, x) * 2`, `topk by (depot) (K, x)`, `topk without (instance) (K, by_host)`,
			`topk(K, sum by (depot) (x))`, `max_over_time(topk(K, x)[15s:15s])`}

		d := newDesk(t, epoch)
		d.load("rules", `groups: [{name: g, interval: 15s, rules: [{record: recorded_k, expr: 'sum(wanted)'}, {record: by_host, expr: 'x * 1'},
			{record: of_saved, expr: 'topk(scalar(wanted), x)'}, {record: of_recorded, expr: 'topk(scalar(recorded_k), x)'}]}]`)
		planned := []plan.Query{{Expr: `topk(scalar(sum(wanted)), sum by (depot) (x))`, Step: 15 * time.Second, Range: time.Hour},
			{Expr: `topk(scalar(wanted), x)`, Step: 15 * time.Second, Range: time.Hour}}
		d.Declare(planned...)
		began := d.Now()
		for step := 1; step <= steps; step++ {
			d.Advance(queueStep * time.Millisecond)
			var text strings.Builder
			fmt.Fprintf(&text, "wanted{instance=\"desk\"} %g\n", ks[step])
			for i := range hosts {
				if isDark := i >= hosts-dark || i == 0 && dark > 1; !isDark || step <= 3 {
					fmt.Fprintf(&text, "x{depot=\"%d\",instance=\"h%d\"} %d\n", i/12, i, i+1)
				}
			}
			d.Push(querytest.Series(t, d.Now(), 0, text.String())...)
		}
		d.Backfill()

		shown := func(a *query.Answer, at int64) (text string) {
			for _, s := range engine.ToMatrix(a.Value) {
				for _, p := range s.Floats {
					if p.T == at {
						text += fmt.Sprint(s.Metric.Get("depot"), s.Metric.Get("instance"), "=", p.F, " ")
					}
				}
			}
			return text
		}
		compare := func(expr, form string, k func(int) float64, source certificate.Source) {
			whole := engine.Grid{Start: began + queueStep, End: d.Now(), Step: queueStep}
			for _, g := range []engine.Grid{whole, querytest.At(d.Now())} {
				got, err := d.Ask(expr, g, querytest.From(source))
				for i := range g.Len() {
					literal := strings.Replace(form, "K", fmt.Sprint(k(int(g.At(i)-began)/queueStep)), 1)
					want, _ := d.Ask(literal, g)
					if shown(got, g.At(i)) != shown(want, g.At(i)) || got.Certificate.Refused != want.Certificate.Refused && g.Step == 0 {
						t.Fatalf("%s from %s on %v has %q at step %d (%v), and %s has %q (%s)", expr, source, g, shown(got, g.At(i)), i, err,
							literal, shown(want, g.At(i)), want.Certificate.Refused)
					}
				}
			}
		}
		for _, form := range forms {
			for text, k := range computed {
				compare(strings.Replace(form, "K", text, 1), form, k, []certificate.Source{certificate.Auto, certificate.Exact}[rng.IntN(2)])
			}
		}
		compare(planned[0].Expr, forms[4], byStep, certificate.Summary)
		compare(planned[1].Expr, forms[0], byStep, certificate.Summary)
		compare(`of_saved`, forms[0], byStep, certificate.Auto)
		compare(`of_recorded`, forms[0], byStep, certificate.Auto)
		if a, err := d.Ask(`topk(scalar(vector(1)), x)`, querytest.At(d.Now())); dark == 1 && shown(a, d.Now()) != "1h23=24 " {
			t.Errorf("with one host absent, the top one is %v (%v)", a.Value, err)
		}
	})
}
