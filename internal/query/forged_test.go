package query_test

import (
	"maps"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/batch"
	"vouch/internal/certificate"
	"vouch/internal/partial"
	"vouch/internal/plan"
	"vouch/internal/query/querytest"
)

func TestAHostsPartialsCannotSpeakForAnother(t *testing.T) {
	const expr = `sum by (instance) (x)`
	r := querytest.New(t, 1, epoch)
	r.Declare(plan.Query{Expr: expr})
	at := func(line string) []promql.Series { return querytest.Series(t, r.Now(), time.Second, line) }
	opened, sealed := r.Send(&batch.Batch{Producer: "liar", Kind: batch.Open, Seq: 1}), r.Now()
	for seq := range uint64(12) {
		r.Advance(5 * time.Second)
		version, slices := r.ShardOf("liar").Slices("liar")
		b := &batch.Batch{
			Producer: "liar", Kind: batch.Sequenced, Epoch: opened.Epoch, Seq: seq + 1, Seal: r.Now(), Plan: version, Since: batch.Never,
			Partials: partial.NewEvaluator(slices).Partials(at(`x{instance="victim"} 666`), 0, batch.Never, sealed, r.Now()),
		}
		own := at(`x{instance="liar"} 1`)[0]
		b.Samples.Add(own.Metric, own.Floats, nil)
		r.Send(b)
		sealed = r.Now()
	}
	r.Advance(time.Second)
	ask := func(source certificate.Source) querytest.Numbers {
		a, err := r.Ask(expr, querytest.At(sealed), querytest.From(source))
		if err != nil {
			t.Fatal(err)
		}
		return querytest.Flatten(a.Value)
	}
	if got, want := ask(certificate.Summary), ask(certificate.Exact); len(want) != 1 || !maps.Equal(got, want) {
		t.Errorf("summaries say %v, and the samples %v", got, want)
	}
}
