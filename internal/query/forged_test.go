package query_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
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
		version, views := r.ShardOf("liar").Views("liar")
		b := &batch.Batch{
			Producer: "liar", Kind: batch.Sequenced, Epoch: opened.Epoch, Seq: seq + 1, Seal: r.Now(), Plan: version, Since: batch.Never,
			Partials: partial.NewEvaluator(views).Partials(at(`x{instance="victim",depot="far"} 666`), 0, batch.Never, sealed, r.Now()),
		}
		own := at(`x{instance="liar",depot="near"} 1`)[0]
		b.Samples.Add(own.Metric, own.Floats, nil)
		r.Send(b)
		r.Backfill()
		sealed = r.Now()
	}
	r.Advance(time.Second)
	if r.Shards[0].Summaries().Counts().Rejected == 0 {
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

// Both views have one sum, so the rows of either would pass for the other's.
func TestPartialsAreReadOnlyByTheViewListThatTheyName(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	r.Declare(plan.Query{Expr: `sum(x)`}, plan.Query{Expr: `sum(2 * x)`})
	opened, sealed := r.Send(&batch.Batch{Producer: "a", Kind: batch.Open, Seq: 1}), r.Now()
	var seq uint64
	// send has partials for one of the views, and returns how many have been taken so far.
	send := func(view int, withList bool) uint64 {
		r.Advance(15 * time.Second)
		version, views := r.ShardOf("a").Views("a")
		seq++
		own := querytest.Series(t, sealed+1, time.Second, `x{instance="a"} 1`)
		b := &batch.Batch{Producer: "a", Kind: batch.Sequenced, Epoch: opened.Epoch, Seq: seq, Seal: r.Now(), Plan: version, Since: batch.Never}
		if len(views) == 2 {
			b.Partials = partial.NewEvaluator(views[view:view+1]).Partials(own, 0, batch.Never, sealed, r.Now())
		}
		if !withList {
			b.Partials[0].ViewList = nil
		}
		b.Samples.Add(own[0].Metric, own[0].Floats, nil)
		r.Send(b)
		r.Backfill()
		sealed = r.Now()
		expectSourcesAgree(t, r, `sum(x)`, partial.Floor(sealed, 15_000))
		expectSourcesAgree(t, r, `sum(2 * x)`, partial.Floor(sealed, 15_000))
		return r.Shards[0].Summaries().Counts().Accepted
	}
	send(0, true)
	if got, want := []uint64{send(0, true), send(0, false), send(1, false), send(1, true)}, []uint64{1, 2, 2, 3}; !slices.Equal(got, want) {
		t.Errorf("the partials taken were %v, want %v", got, want)
	}
}

// lie has a host save x = 1, and send the partials of some other series. It returns what summaries and raw samples then give.
func lie(t *testing.T, expr, claimed string) (summary, exact string) {
	r := querytest.New(t, 1, epoch)
	r.Declare(plan.Query{Expr: expr})
	at := func(text string) []promql.Series { return querytest.Series(t, r.Now(), time.Second, text) }
	opened, sealed := r.Send(&batch.Batch{Producer: "liar", Kind: batch.Open, Seq: 1}), r.Now()
	for seq := range uint64(12) {
		r.Advance(5 * time.Second)
		version, views := r.ShardOf("liar").Views("liar")
		b := &batch.Batch{
			Producer: "liar", Kind: batch.Sequenced, Epoch: opened.Epoch, Seq: seq + 1, Seal: r.Now(), Plan: version, Since: batch.Never,
			Partials: partial.NewEvaluator(views).Partials(at(claimed), 0, batch.Never, sealed, r.Now()),
		}
		own := at(`x{instance="liar"} 1`)[0]
		b.Samples.Add(own.Metric, own.Floats, nil)
		r.Send(b)
		r.Backfill()
		sealed = r.Now()
	}
	r.Advance(time.Second)
	ask := func(source certificate.Source) string {
		a, err := r.Ask(expr, querytest.At(sealed), querytest.From(source))
		if err != nil {
			t.Fatal(err)
		}
		return a.Value.String()
	}
	return ask(certificate.Summary), ask(certificate.Exact)
}

func TestAHostsPartialsWeighNoMoreThanItsSeries(t *testing.T) {
	const three = "x{instance='liar',i='1'} 5\nx{instance='liar',i='2'} 5\nx{instance='liar',i='3'} 5"
	for _, expr := range []string{`count(x)`, `avg(x)`, `count(label_replace(x, "a", "b", "", ""))`} {
		if summary, exact := lie(t, expr, three); summary != exact {
			t.Errorf("%s is %s from summaries, and %s from the samples", expr, summary, exact)
		}
	}
}

func TestAHostsPartialsHaveTheValuesOfItsSamples(t *testing.T) {
	for _, expr := range []string{`sum(x)`, `max(x)`, `min(x)`, `avg(x)`, `topk(1, x)`, `count(x > 5) or vector(0)`, `sum by (instance) (x)`} {
		if summary, exact := lie(t, expr, `x{instance="liar"} 666`); summary != exact {
			t.Errorf("%s: summaries say %s, and the samples %s", expr, summary, exact)
		}
	}
	honest, _ := lie(t, `quantile(0.5, x)`, `x{instance="liar"} 1`)
	if summary, _ := lie(t, `quantile(0.5, x)`, `x{instance="liar"} 666`); summary != honest {
		t.Errorf("the sketch says %s, and that of an honest host %s", summary, honest)
	}
}

// An audit finds it within 1,000 steps, but for a chance of under 1e-13.
func TestAHostThatBeginsToLieLaterIsCaughtAndItsPastStepsAreCorrected(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	r.Declare(plan.Query{Expr: `sum(x)`, Step: 15 * time.Second, Range: 6 * time.Hour})
	opened, shard := r.Send(&batch.Batch{Producer: "liar", Kind: batch.Open, Seq: 1}), r.Shards[0]
	var seq uint64
	step := func(claimed string) {
		sealed := r.Now()
		r.Advance(15 * time.Second)
		seq++
		version, views := shard.Views("liar")
		b := &batch.Batch{Producer: "liar", Kind: batch.Sequenced, Epoch: opened.Epoch, Seq: seq, Seal: r.Now(), Plan: version, Since: batch.Never}
		b.Partials = partial.NewEvaluator(views).Partials(querytest.Series(t, r.Now(), 0, `x{instance="liar"} `+claimed), 0, batch.Never, sealed, r.Now())
		own := querytest.Series(t, r.Now(), 0, `x{instance="liar"} 1`)[0]
		b.Samples.Add(own.Metric, own.Floats, nil)
		r.Send(b)
		r.Backfill()
	}
	graph := func(source certificate.Source) string {
		a, err := r.Ask(`sum(x)`, engine.Grid{Start: epoch + 15_000, End: r.Now(), Step: 15_000}, querytest.From(source))
		if err != nil {
			t.Fatal(err)
		}
		return a.Value.String()
	}
	for range 100 {
		step("1.0000000000000002") // Another processor may round so.
	}
	if disputes := shard.Summaries().Disputes(); len(disputes) > 0 {
		t.Fatalf("an honest host is disputed: %v", disputes)
	}
	for len(shard.Summaries().Disputes()) == 0 && seq < 1100 {
		step("666")
	}
	graph(certificate.Summary) // The results cache has the lies too.
	for _, d := range shard.Summaries().Disputes() {
		shard.Begin(shard.Position()+1, r.Now())
		shard.Distrust(d.Producer)
		if err := shard.Publish(); err != nil {
			t.Fatal(err)
		}
	}
	accepted := shard.Summaries().Counts().Accepted
	for range 100 {
		step("666")
	}
	if got, want := graph(certificate.Summary), graph(certificate.Exact); got != want || shard.Summaries().Counts().Accepted != accepted {
		t.Errorf("summaries say %s, with the counts %+v", got, shard.Summaries().Counts())
	}
}
