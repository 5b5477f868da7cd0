package query_test

import (
	"maps"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestAHostsPartialsCannotSpeakForAnother(t *testing.T) {
	expectForgeryRefused(t, `sum by (instance) (x)`)
	// Only the engine can tell which groups this has.
	expectForgeryRefused(t, `sum by (instance) (label_replace(x, "a", "b", "", ""))`)
}

func TestAHostsPartialsCannotNameAGroupOutsideItsSeries(t *testing.T) {
	expectForgeryRefused(t, `sum by (depot) (x)`)
}

// expectForgeryRefused has a host send the partials of a series that is not its own.
func expectForgeryRefused(t *testing.T, expr string) {
	t.Helper()
	r := querytest.New(t, 1, epoch)
	r.Declare(plan.Query{Expr: expr})
	at := func(line string) []promql.Series { return querytest.Series(t, r.Now(), time.Second, line) }
	opened, sealed := r.Send(&batch.Batch{Producer: "liar", Kind: batch.Open, Seq: 1}), r.Now()
	for seq := range uint64(12) {
		r.Advance(5 * time.Second)
		version, slices := r.ShardOf("liar").Views("liar")
		b := &batch.Batch{
			Producer: "liar", Kind: batch.Sequenced, Epoch: opened.Epoch, Seq: seq + 1, Seal: r.Now(), Plan: version, Since: batch.Never,
			Partials: partial.NewEvaluator(slices).Partials(at(`x{instance="victim",depot="far"} 666`), 0, batch.Never, sealed, r.Now()),
		}
		own := at(`x{instance="liar",depot="near"} 1`)[0]
		b.Samples.Add(own.Metric, own.Floats, nil)
		r.Send(b)
		r.Backfill()
		sealed = r.Now()
	}
	r.Advance(time.Second)
	if r.Shards[0].Tables().Counts().Rejected == 0 {
		t.Errorf("%s: no partial was refused", expr)
	}
	expectSourcesAgree(t, r, expr, sealed)
}

// expectSourcesAgree asks both for the one number that expr has at a time.
func expectSourcesAgree(t *testing.T, r *querytest.Rig, expr string, at int64) {
	t.Helper()
	ask := func(source certificate.Source) querytest.Numbers {
		a, err := r.Ask(expr, querytest.At(at), querytest.From(source))
		if err != nil {
			t.Fatal(err)
		}
		return querytest.Flatten(a.Value)
	}
	if got, want := ask(certificate.Summary), ask(certificate.Exact); len(want) != 1 || !maps.Equal(got, want) {
		t.Errorf("%s: summaries say %v, and the samples %v", expr, got, want)
	}
}
