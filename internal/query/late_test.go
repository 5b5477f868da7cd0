package query_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestASealOverSamplesThatGrewTooOldLeavesAGap(t *testing.T) {
	t.Parallel()
	const expr = `sum(count_over_time(x[10m]))`
	r := querytest.New(t, 1, epoch)
	r.Limits.Late = 5 * time.Minute
	r.Declare(plan.Query{Expr: expr})
	opened, seq := r.Send(&batch.Batch{Producer: "a", Kind: batch.Open, Seq: 1}), uint64(0)
	send := func(times ...int64) (refused int) {
		seq++
		b := &batch.Batch{Producer: "a", Kind: batch.Sequenced, Epoch: opened.Epoch, Seq: seq, Seal: r.Now(), Since: batch.Never}
		for _, at := range times {
			b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a"), []promql.FPoint{{T: at, F: 1}}, nil)
		}
		refused = r.Send(b).Refused
		r.Advance(2 * time.Second)
		return refused
	}
	expectNamed := func(at int64, want int) {
		t.Helper()
		for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
			a, err := r.Ask(expr, querytest.At(at), querytest.From(source), querytest.MinCoverage(0))
			if err != nil {
				t.Fatal(err)
			} else if got := a.Certificate.Producers; got.AbsentCount != want {
				t.Errorf("from %s, the producers are %+v; want %d named", source, got, want)
			}
		}
	}
	r.Advance(millis(step))
	send(r.Now())
	// A target's own timestamps may be too old for ever. They are under the seal, and no part of it.
	if send(r.Now(), epoch-6*60_000) != 1 {
		t.Fatal("a sample that is too old was taken")
	}
	expectNamed(epoch+step, 0)

	waited := r.Now()
	r.Advance(8*time.Minute - millis(waited-epoch))
	back := r.Now()
	if send(waited, back) != 1 {
		t.Fatal("a sample that has grown too old was taken")
	}
	expectNamed(back, 1)
}

func TestLateSamplesUnderACollectorsPartialsAreTakenIn(t *testing.T) {
	t.Parallel()
	const expr = `max(x{n="watched"})`
	r := querytest.New(t, 1, epoch)
	r.Declare(plan.Query{Expr: expr, Step: millis(step), Range: time.Hour})
	sample := func(n string, at int64, v string) []promql.Series {
		return querytest.Series(t, at, time.Second, `x{instance="a",n="`+n+`"} `+v)
	}
	for range 12 {
		r.Advance(5 * time.Second)
		r.Collect(append(sample("watched", r.Now()-2000, "7"), sample("other", r.Now()-2000, "7")...)...)
		r.Backfill()
	}
	if r.Shards[0].Summaries().Counts().Accepted == 0 {
		t.Fatal("no partial came from the collector, so all of them can be taken back")
	}
	at := r.Now() - step
	for _, late := range [][]promql.Series{
		sample("other", at-1000, "9"),
		sample("watched", at-3000, "9"), // No step sees it, for the sample after it.
		sample("watched", at-1000, "1"),
	} {
		r.Push(late...)
		r.Advance(time.Second)
		expectSourcesAgree(t, r, expr, at)
	}
}
