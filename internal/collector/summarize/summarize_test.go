package summarize

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/batch"
	"vouch/internal/certificate"
	"vouch/internal/plan"
	"vouch/internal/query/querytest"
)

// Each answer is compared as soon as its step is sealed, since a later revision could hide a wrong partial.
func TestPartialsCountOnlyIfTheGatewaySawTheSavedSamples(t *testing.T) {
	const expr, every = `sum(sum_over_time(x[20s]))`, 5000
	var accepted, rejected uint64
	for seed := range uint64(20) {
		rng, r := rand.New(rand.NewPCG(seed, 0)), querytest.New(t, 1, querytest.Epoch)
		r.Declare(plan.Query{Expr: expr, Step: every * time.Millisecond, Range: time.Minute})
		gateways, usual := []*Summarizer{New(nil), New(nil)}, 0
		push := func(gateway int, at int64, v float64, delivered bool) {
			b := batch.Batch{Producer: "a"}
			b.Samples.Add(labels.FromStrings("__name__", "x", querytest.Label, "a"), []promql.FPoint{{T: at, F: v}}, nil)
			encoded, w := gateways[gateway].summarize(b.AppendTo(nil))
			if err := b.Decode(encoded); err != nil {
				t.Fatal(err)
			}
			if delivered {
				r.Send(&b)
			}
			_, w.slices = r.Shards[0].Slices("a")
			w.unbound = true
		}
		for i := range 150 {
			r.Advance(every * time.Millisecond)
			now, v := r.Now()-2000, float64(1+rng.IntN(1000))
			switch rng.IntN(40) {
			case 0: // The shard never gets it.
				push(usual, now, v, false)
			case 1:
				push(1-usual, now, v, true)
			case 2:
				usual = 1 - usual
			case 3:
				gateways[usual] = New(nil)
			case 4: // Late.
				push(rng.IntN(2), now-every-1, v, true)
			case 5: // Another value for the same time.
				push(1-usual, now, v+1, true)
				push(usual, now, v, true)
			}
			if rng.IntN(20) > 0 {
				push(usual, now+1, v, true)
			}
			if i < 5 {
				continue
			}
			got, err := r.Ask(expr, querytest.At(r.Now()), querytest.From(certificate.Summary), querytest.MinCoverage(0))
			if err != nil {
				continue // The watermark is between two steps.
			}
			want, err := r.Ask(expr, querytest.At(r.Now()), querytest.From(certificate.Exact), querytest.MinCoverage(0))
			if err != nil || got.Certificate.Watermark >= certificate.Seconds(r.Now()) && got.Value.String() != want.Value.String() {
				t.Fatalf("seed %d, push %d: got %v, want %v, %v", seed, i, got.Value, want.Value, err)
			}
		}
		work := r.Shards[0].Work()
		accepted, rejected = accepted+work.Accepted, rejected+work.Rejected
		r.Close()
	}
	if accepted < 500 || rejected < 100 {
		t.Fatalf("%d partials were accepted and %d rejected", accepted, rejected)
	}
}
