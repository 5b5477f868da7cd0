package query_test

import (
	"errors"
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
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// deleteSome deletes from the world's own record too. Its collectors go on computing partials from what they scraped.
func (w *world) deleteSome() {
	selector := []string{`load`, `requests_total{code="500"}`, `{instance="h1"}`, `{depot="d1",__name__=~"queue|latency"}`, `wait_bucket{le="1"}`}[w.rng.IntN(5)]
	from := w.Now() - w.rng.Int64N(8*minute)
	span := []batch.Span{{From: from, To: from + minute}, {From: from, To: batch.Forever}, {From: batch.Never, To: from}}[w.rng.IntN(3)]
	matchers := w.Delete(selector, span)
	for _, h := range w.hosts {
		for i := range h.saved {
			if engine.Matches(matchers, h.saved[i].Metric) {
				take(h.saved[i:i+1], func(t int64) bool { return span.From < t && t <= span.To })
			}
		}
	}
}

func TestEveryAnswerFollowsADeletion(t *testing.T) {
	t.Parallel()
	total := eachSeed(t, func(t *testing.T, rng *rand.Rand, counts shardCount) {
		const rounds = 8
		w := newWorld(t, rng, rounds*15*time.Second)
		var queries []plan.Query
		for len(queries) < 20 {
			expr := querytest.RandomExpr(rng, 1+rng.IntN(2))
			if _, err := engine.Parse(expr); err == nil {
				queries = append(queries, plan.Query{Expr: expr, Step: millis(step), Range: 4 * time.Minute})
			}
		}
		w.Declare(queries...)
		for range rounds {
			w.step()
			if rng.IntN(3) > 0 {
				w.deleteSome()
			}
			if rng.IntN(2) == 0 {
				w.Backfill()
			}
			g := engine.Grid{Start: w.Now() - 3*minute, End: w.Now(), Step: step}
			for _, q := range queries {
				w.compareRefresh(t, q.Expr, g, 0)
				outcome, difference := w.compare(t, q.Expr, g)
				counts[outcome]++
				if difference != "" {
					t.Errorf("%s on %+v, %s: %s", q.Expr, g, outcome, difference)
				}
			}
		}
	})
	if total[fromSummaries] < 100 {
		t.Error("too few answers came from summaries to show anything")
	}
}

func refresh(r *querytest.Rig, expr string, g engine.Grid, source certificate.Source, cut string) (*query.Answer, error) {
	return r.Ask(expr, g, querytest.MinCoverage(0), querytest.From(source), func(r *query.Request) { r.Encode, r.Cut = []byte{}, cut })
}

// Nothing in the roster says which queries such a series fed, and afterwards nothing in the raw store does.
func TestADeletionOfForgottenSeriesReachesSummariesAndEndsEarlierCuts(t *testing.T) {
	t.Parallel()
	r, g := querytest.New(t, 2, epoch), engine.Grid{Start: epoch - step, End: epoch, Step: step}
	r.Limits.Late, r.Limits.Retire = time.Minute, time.Minute
	r.Declare(plan.Query{Expr: `sum(x)`, Step: millis(step), Range: time.Hour})
	for host := range 6 {
		r.Push(querytest.Series(t, epoch-second, time.Second, fmt.Sprintf(`x{instance="%d"} 10`, host))...)
	}
	r.Advance(20 * time.Minute)
	r.Backfill()
	before, err := refresh(r, `sum(x)`, g, certificate.Summary, "")
	if err != nil || !strings.Contains(string(before.Data), `"60"`) {
		t.Fatalf("got %s, %v", before.Data, err)
	}
	r.Delete(`x`, batch.Span{From: batch.Never, To: batch.Forever})
	for host := range 6 { // The summaries look up the producers' series again.
		r.Push(querytest.Series(t, r.Now(), time.Second, fmt.Sprintf(`y{instance="%d"} 1`, host))...)
	}
	for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
		if after, err := refresh(r, `sum(x)`, g, source, ""); err != nil || !strings.Contains(string(after.Data), `"result":[]`) {
			t.Errorf("%s: got %s, %v", source, after.Data, err)
		}
		_, err := refresh(r, `sum(x)`, g, source, before.Certificate.Cut)
		if refused, ok := errors.AsType[*refusal.Error](err); !ok || refused.Reason != refusal.CutExpired {
			t.Errorf("%s, at the earlier cut: got %v", source, err)
		}
	}
}

func TestADeletionReachesTheAggregatesOfALongWindow(t *testing.T) {
	t.Parallel()
	const expr = `sum(count_over_time(x[3h]))`
	r := querytest.New(t, 1, epoch)
	r.Push(querytest.Series(t, epoch-999*step, millis(step), `x{instance="a"} 1+0x999`)...)
	r.Retain(0) // It is in a segment now.
	r.Declare(plan.Query{Expr: expr, Step: millis(step)})
	for deleted := range int64(3) {
		for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
			a, err := refresh(r, expr, querytest.At(epoch), source, "")
			if want := fmt.Sprintf(`"%d"`, 720-40*deleted); err != nil || !strings.Contains(string(a.Data), want) {
				t.Errorf("%s: got %s, %v, want %s", source, a.Data, err, want)
			}
		}
		from := epoch - (60+20*deleted)*minute
		r.Delete(`x`, batch.Span{From: from, To: from + 10*minute})
	}
}

func TestACutOutlivesTheDeletionOfSeriesThatItDoesNotRead(t *testing.T) {
	const expr = `sum(sum_over_time(x{job="a"}[1m]))`
	r, all := querytest.New(t, 2, epoch), batch.Span{From: batch.Never, To: batch.Forever}
	for host := range 6 {
		r.Push(querytest.Series(t, epoch-8*step, millis(step), strings.ReplaceAll("x{instance='H',job='a'} 1x8\nx{instance='H',job='b'} 1x8\ny{instance='H'} 1x8", "H", fmt.Sprint(host)))...)
	}
	r.Advance(2 * time.Second)
	first, err := refresh(r, expr, querytest.At(epoch), certificate.Exact, "")
	if err != nil {
		t.Fatal(err)
	}
	for range 50 { // More than a roster lists one by one.
		r.Delete(`y`, all)
	}
	r.Declare(plan.Query{Expr: expr})
	r.Push(querytest.Series(t, epoch-second, 0, `x{instance="1",job="a"} 100`)...) // The summaries must be worked back to the cut.
	r.Backfill()
	check := func(after string, lasts bool) {
		t.Helper()
		for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
			again, err := refresh(r, expr, querytest.At(epoch), source, first.Certificate.Cut)
			if lasts && (err != nil || string(again.Data) != string(first.Data)) || !lasts && again.Certificate.Refused != refusal.CutExpired {
				t.Errorf("from %s, after deleting %s: %s, %v", source, after, again.Data, err)
			}
		}
	}
	check("another metric", true)
	r.Delete(`x{job="b"}`, all)
	check("another job", true)
	r.Delete(`x`, batch.Span{From: batch.Never, To: epoch - minute})
	check("all up to its window", true)
	r.Delete(`x{instance="3"}`, batch.Span{From: epoch - 1, To: epoch})
	check("one of its samples", false)
}

func TestSummariesThatAreBeingBuiltForAQueryDuringADeletionAreNotGiven(t *testing.T) {
	for selector, whole := range map[string]bool{`x`: false, `y`: true} {
		r, q := querytest.New(t, 1, epoch), plan.Query{Expr: `sum(x)`, Step: millis(step), Range: time.Minute}
		for host := range 3 {
			r.Push(querytest.Series(t, epoch, 0, fmt.Sprintf("x{instance='%d'} 1\ny{instance='%[1]d'} 1", host))...)
		}
		r.SetPlan()
		summaries, cut := r.Shards[0].Summaries(), r.Shards[0].Position()
		firstDone, deleted := make(chan struct{}), make(chan struct{})
		summaries.Stopwatch = func() time.Duration { // A job looks at it as it begins each producer.
			select {
			case <-deleted:
			default:
				if summaries.Counts().Evaluated == 1 {
					close(firstDone)
					<-deleted
				}
			}
			return 0
		}
		ask := slabs.ReadRequest{Grid: engine.Grid{Start: epoch, End: epoch, Step: step}, MayDefer: batch.Forever}
		ask.View, ask.Hold = slabs.HoldOf(plan.Build(1, []plan.Query{q}, querytest.Label, nil).Entries[0])
		built, err := summaries.Build(t.Context(), &ask, cut)
		if err != nil || built == nil {
			t.Fatalf("there is no build: %v", err)
		}
		<-firstDone
		r.Delete(selector, batch.Span{From: batch.Never, To: batch.Forever})
		close(deleted)
		<-built
		var x slabs.ReadResponse
		x.Reset()
		if err := summaries.Read(&ask, cut, &x); err != nil || x.Whole() != whole {
			t.Errorf("after deleting %s between two producers: %+v, %v", selector, x, err)
		}
	}
}

func TestSummariesThatADeletionOvertakesAreNotGiven(t *testing.T) {
	for selector, whole := range map[string]bool{`x`: false, `y`: true} {
		r, q := querytest.New(t, 1, epoch), plan.Query{Expr: `sum(x)`, Step: millis(step), Range: time.Minute}
		for host := range 4 {
			r.Push(querytest.Series(t, epoch, 0, fmt.Sprintf("x{instance='%d'} 1\ny{instance='%[1]d'} 1", host))...)
		}
		r.SetPlan(q)
		summaries, before := r.Shards[0].Summaries(), r.Shards[0].Position()
		job := summaries.History().Start()
		job.Step(t.Context())
		r.Delete(selector, batch.Span{From: batch.Never, To: batch.Forever})
		steps := 1
		for job.Step(t.Context()) {
			steps++
		}
		ask := slabs.ReadRequest{View: plan.Build(1, []plan.Query{q}, querytest.Label, nil).Entries[0].ID,
			Grid: engine.Grid{Start: epoch, End: epoch, Step: step}, MayDefer: batch.Forever}
		var x slabs.ReadResponse
		x.Reset()
		if err := summaries.Read(&ask, before, &x); err != nil || steps < 3 || x.Whole() != whole {
			t.Errorf("after deleting %s at turn 2 of %d: %+v, %v", selector, steps, x, err)
		}
	}
}

// Whatever is deleted, an earlier cut gives its answer again or is refused.
func TestNoDeletionChangesTheAnswerAtACut(t *testing.T) {
	t.Parallel()
	total := eachSeed(t, func(t *testing.T, rng *rand.Rand, counts shardCount) {
		w := newWorld(t, rng, time.Minute)
		queries := randomQueries(w)[:30]
		w.Declare(queries...)
		w.step()
		g, firsts := engine.Grid{Start: w.Now() - 3*minute, End: w.Now(), Step: step}, map[string]*query.Answer{}
		for _, q := range queries {
			if a, err := w.Ask(q.Expr, g, lenient, querytest.From(certificate.Exact)); err == nil {
				firsts[q.Expr] = a
			}
		}
		for range 2 {
			w.deleteSome()
			w.step()
			if rng.IntN(2) == 0 {
				w.Backfill()
			}
			for expr, first := range firsts {
				for _, source := range []certificate.Source{certificate.Auto, certificate.Exact} {
					a, err := w.Ask(expr, g, lenient, querytest.From(source), func(r *query.Request) { r.Cut = first.Certificate.Cut })
					counts[fmt.Sprint(a.Certificate.Source, a.Certificate.Refused)]++
					got, want := querytest.Flatten(a.Value), querytest.Flatten(first.Value)
					if places := got.Differences(want, a.Certificate.Error.Bound); err == nil && len(places) > 0 {
						t.Errorf("%s from %s: %s", expr, a.Certificate.Source, got.Describe(want, places[0]))
					} else if err != nil && a.Certificate.Refused != refusal.CutExpired {
						t.Errorf("%s: %v", expr, err)
					}
				}
			}
		}
	})
	if total[string(certificate.Summary)] < 10 || total[string(certificate.Exact)] < 10 {
		t.Error("too few cuts lasted to show anything")
	}
}

// A collector numbers its batches, so its replay can be told from a new sample. A push's cannot.
// A retry and an operator's repair of a deletion are the same push. Taking it loses nothing.
func TestADeletionOutlastsAReplayedBatchAndNotARepeatedPush(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	opened := r.Send(&batch.Batch{Producer: "scraped", Kind: batch.Open, Seq: 1})
	send := func() {
		for _, b := range []*batch.Batch{{Producer: "scraped", Kind: batch.Sequenced, Epoch: opened.Epoch, Seq: 1, Seal: epoch}, {Producer: "pushed", Kind: batch.Push}} {
			s := querytest.Series(t, epoch, 0, fmt.Sprintf(`x{instance=%q} 1`, b.Producer))[0]
			b.Samples.Add(s.Metric, s.Floats, nil)
			r.Send(b)
		}
	}
	send()
	r.Delete(`x`, batch.Span{From: batch.Never, To: batch.Forever})
	send()
	r.Advance(2 * time.Second)
	a, err := refresh(r, `x`, querytest.At(epoch), certificate.Exact, "")
	if err != nil || strings.Contains(string(a.Data), "scraped") {
		t.Fatalf("got %s, %v", a.Data, err)
	}
	if !strings.Contains(string(a.Data), "pushed") {
		t.Errorf("the push was acknowledged, and the answer is %s", a.Data)
	}
}

func TestACutOutlivesDeletionsBeforeAndAfterWhatItReads(t *testing.T) {
	const expr = `sum(sum_over_time(x[1m]))`
	r, at := querytest.New(t, 2, epoch), querytest.At(epoch-4*minute)
	r.Push(querytest.Series(t, epoch-8*minute, 15*time.Second, "x{instance='a'} 1x32")...)
	first, err := refresh(r, expr, at, certificate.Exact, "")
	if err != nil {
		t.Fatal(err)
	}
	r.Delete(`x`, batch.Span{From: epoch - 8*minute, To: epoch - 7*minute})
	r.Delete(`x`, batch.Span{From: epoch - 2*minute, To: epoch - minute})
	if again, err := refresh(r, expr, at, certificate.Exact, first.Certificate.Cut); err != nil || string(again.Data) != string(first.Data) {
		t.Errorf("got %s, %v", again.Data, err)
	}
}
