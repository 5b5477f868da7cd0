package whatif_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
	"vouch/internal/ruler/whatif/whatiftest"
	"vouch/internal/wire/batch"
)

// Random hosts lose many samples, and two fall silent.
func TestAReadingIsAlikeFromSummariesAndFromRawSamples(t *testing.T) {
	t.Parallel()
	changed := map[reading.Kind]int{}
	for seed := range uint64(10) {
		const end = querytest.Epoch + 10*60_000
		rng, rig := rand.New(rand.NewPCG(seed, 0)), querytest.New(t, 3, querytest.Epoch)
		var all []promql.Series
		for i, early := range []int64{0, 45_000, 0, 150_000, 0, 0} {
			all = append(all, querytest.RandomHost(rng, fmt.Sprint("h", i), querytest.Epoch, end+30_000-early)...)
		}
		for rig.Now() < end+30_000 {
			rig.Advance(15 * time.Second)
			rig.Push(querytest.Between(all, rig.Now()-15_000, rig.Now())...)
		}
		rig.Advance(14 * time.Second)
		e := whatif.New(rig.Engine)
		for range 40 {
			expr := querytest.RandomExpr(rng, 1+rng.IntN(3))
			if strings.Contains(expr, "topk") || strings.Contains(expr, "bottomk") || strings.Contains(expr, "limitk") { // Ties go by the order of series.
				continue
			}
			rig.SetPlan(plan.Query{Expr: expr, Step: 15 * time.Second, Range: 5 * time.Minute, Variant: plan.Variant{Exact: true, Each: rng.IntN(2) == 0}})
			rig.Backfill()
			for _, g := range []engine.Grid{querytest.At(end), {Start: end - 120_000, End: end, Step: 15_000}} {
				ask := func(r reading.Reading, source certificate.Source) (*whatif.Answer, error) {
					return e.Query(t.Context(), whatiftest.Request(r, expr, g, querytest.From(source)))
				}
				for _, r := range []reading.Reading{{Kind: reading.Gone}, {Kind: reading.CarriedOn}, {Kind: reading.LeftOut, At: end}, {Kind: reading.Survivors, At: end}} {
					saved, savedErr := ask(reading.Reading{Kind: reading.Saved}, certificate.Auto)
					raw, rawErr := ask(r, certificate.Exact)
					if savedErr != nil || rawErr != nil {
						continue
					}
					summarized, err := ask(r, certificate.Auto)
					if err != nil {
						t.Errorf("seed %d: %s in %v: %v", seed, expr, r, err)
					} else if summarized.Certificate.Source == certificate.Summary {
						got, want := querytest.Flatten(summarized.Value), querytest.Flatten(raw.Value)
						if wrong := got.Differences(want, 1e-9); len(wrong) > 0 {
							t.Errorf("seed %d: %s in %v: %s", seed, expr, r, got.Describe(want, wrong[0]))
						}
						changed[r.Kind] += min(1, len(querytest.Flatten(saved.Value).Differences(want, 1e-9)))
					}
				}
			}
		}
		rig.Close()
	}
	if changed[reading.CarriedOn] < 100 || changed[reading.Gone] < 50 {
		t.Errorf("the readings changed only %v answers", changed)
	}
}

// halfSilent has 60 hosts, of which every other has sent nothing for the last minute.
func halfSilent(t *testing.T) (rig *querytest.Rig, end int64) {
	rig, end = querytest.New(t, 3, querytest.Epoch), querytest.Epoch+5*60_000
	for rig.Now() < end {
		rig.Advance(15 * time.Second)
		for host := range int64(60) {
			if host%2 == 0 || rig.Now() < end-60_000 {
				rig.Push(querytest.Series(t, rig.Now(), 0, fmt.Sprintf("x{instance='h%d'} %d\nup{instance='h%[1]d'} 1", host, host*(rig.Now()-querytest.Epoch)/1000))...)
			}
		}
	}
	rig.Advance(4 * time.Second)
	return rig, end
}

// A request that takes only summaries may not read the raw samples of another server. So it is answered only if it needs none.
func TestQueriesOfOneViewShareWhatTheMissingProducersGive(t *testing.T) {
	t.Parallel()
	rig, end := halfSilent(t)
	e := whatif.New(rig.Engine)
	const first, second = `sum(sum_over_time(x[3m])) > 1`, `2 * sum(sum_over_time(x[3m]))`
	rig.SetPlan(plan.Query{Expr: first, Step: 15 * time.Second, Range: time.Minute})
	rig.Backfill()
	ask := func(expr string, source certificate.Source) (string, error) {
		a, err := whatiftest.Ask(t, e, reading.CarriedOn, expr, querytest.At(end), querytest.From(source))
		return fmt.Sprint(a.Value), err
	}
	for _, change := range []func(){
		func() {},
		func() { rig.Push(querytest.Series(t, end-150_001, 0, `x{instance="h1"} 149`)...) },
		func() { rig.Delete(`x{instance="h3"}`, batch.Span{From: end - 170_000, To: end - 140_000}) },
	} {
		change()
		rig.Backfill()
		if got, err := ask(second, certificate.Summary); err == nil {
			t.Fatalf("before any query has read the samples as they are now, it gives %s", got)
		}
		var askers sync.WaitGroup
		for range 4 {
			askers.Go(func() {
				if _, err := ask(first, certificate.Auto); err != nil {
					t.Error(err)
				}
			})
		}
		askers.Wait()
		got, err := ask(second, certificate.Summary)
		if want, _ := ask(second, certificate.Exact); err != nil || got != want {
			t.Fatalf("got %s (%v), want %s", got, err, want)
		}
	}
}

func TestASecondReadingOfRawSamplesReadsOnlyThoseWhoLackSome(t *testing.T) {
	t.Parallel()
	rig, end := halfSilent(t)
	e := whatif.New(rig.Engine)
	rig.Engine.ScatterFrom(0)
	for _, expr := range []string{`sum(rate(x[2m]))`, `avg(x) / sum(up)`, `min(rate(x[2m]) > 0)`, `max_over_time(sum(x)[1m:15s]) + sum(x)`} {
		gone, err := whatiftest.Ask(t, e, reading.Gone, expr, querytest.At(end), querytest.From(certificate.Exact))
		if err != nil {
			t.Fatal(err)
		}
		read := gone.PiecesRead()
		got, err := e.Reread(t.Context(), gone, func(r *whatif.Request) { r.Reading.Kind = reading.CarriedOn })
		if err != nil || read == 0 || got.PiecesRead() != read {
			t.Fatalf("%s read %d pieces, and then %d (%v)", expr, read, gone.PiecesRead(), err)
		}
		// With end() in it, a query is evaluated whole.
		want, err := whatiftest.Ask(t, e, reading.CarriedOn, expr+" + 0 * end()", querytest.At(end))
		if err != nil || got.Value.String() != want.Value.String() || got.Value.String() == gone.Value.String() {
			t.Errorf("%s is %v if they are gone, and %v if they carry on; want %v (%v)", expr, gone.Value, got.Value, want.Value, err)
		}
	}
}

// With one host alive, the other shards have no sample that the query reads.
func TestEachSilentTargetHasItsZerosOnceWhenShardsWorkApart(t *testing.T) {
	t.Parallel()
	for _, alive := range []int{1, 6} {
		rig := querytest.New(t, 3, querytest.Epoch)
		for round := range 40 {
			rig.Advance(15 * time.Second)
			for host := range 10 {
				if host < alive || round < 8 {
					rig.Push(querytest.Series(t, rig.Now(), 0, fmt.Sprintf("up{instance='h%d'} 1", host))...)
				}
			}
		}
		end := rig.Now()
		rig.Advance(4 * time.Second)
		rig.Engine.ScatterFrom(0)
		a, err := whatiftest.Ask(t, whatif.New(rig.Engine), reading.Gone, `count(up == 0)`, querytest.At(end), querytest.From(certificate.Exact))
		if v, _ := a.Value.(promql.Vector); err != nil || len(v) != 1 || v[0].F != float64(10-alive) {
			t.Errorf("got %v (%v), want %d", a.Value, err, 10-alive)
		}
	}
}
