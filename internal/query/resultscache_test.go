package query_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/promjson"
)

// A refresh copies most of its points from the last one. Whatever has happened in between, it must
// give the bytes and the certificate of a request that starts afresh.
func TestRefreshesEqualFreshAnswers(t *testing.T) {
	t.Parallel()
	total := eachSeed(t, func(t *testing.T, rng *rand.Rand, counts shardCount) {
		const refreshes = 12
		w := newWorld(t, rng, refreshes*15*time.Second)
		var queries []plan.Query
		for len(queries) < 30 {
			expr := querytest.RandomExpr(rng, 1+rng.IntN(2))
			queries = append(queries, plan.Query{Expr: expr, Step: millis(step << rng.IntN(2)), Range: 4 * time.Minute})
		}
		w.Declare(queries...)
		for range refreshes {
			w.step()
			if rng.IntN(6) == 0 { // Some views go, and come back as new ones.
				w.Declare(queries[:len(queries)/2]...)
				w.sendLate(w.hosts[0])
				w.Declare(queries...)
			}
			for i, q := range queries {
				if rng.IntN(20) == 0 {
					w.Engine.Prefetch(t.Context())
					w.sendLate(w.hosts[rng.IntN(len(w.hosts))])
				}
				every := q.Step.Milliseconds()
				end := (w.Now()/every - rng.Int64N(5)/3) * every // Some viewers' clocks are behind.
				g := engine.Grid{Start: end - 3*minute, End: end, Step: every}
				counts[w.compareRefresh(t, q.Expr, g, []float64{0, 0.5, 0.9, 1}[rng.IntN(4)])]++
				for range i % 3 {
					counts[w.compareRefresh(t, q.Expr, querytest.At(end), []float64{0, 0.5, 0.9, 1}[rng.IntN(4)])]++
				}
			}
		}
	})
	if total["refreshes from summaries"] == 0 || total["refreshes from summaries, with groups withheld"] == 0 {
		t.Error("the refreshes were too dull to show anything")
	}
}

// A view may leave the plan and come back between two refreshes, and know nothing of what happened.
func TestARefreshSeesARevisionFromWhileItsViewWasAway(t *testing.T) {
	r := twoHosts(t, `sum(x)`)
	queries := []plan.Query{{Expr: `sum(x)`, Step: millis(step), Range: time.Minute}}
	refresh := func() string {
		r.Declare(queries...)
		a, err := r.Ask(`sum(x)`, engine.Grid{Start: epoch - step, End: epoch, Step: step}, querytest.From(certificate.Summary),
			func(r *query.Request) { r.Encode = []byte{} })
		if err != nil {
			t.Fatal(err)
		}
		return string(a.Data)
	}
	before := refresh()
	r.SetPlan()
	r.Push(querytest.Series(t, epoch-second, time.Second, `x{instance="a",late="1"} 10 10`)...)
	after := refresh()
	exact, err := r.Ask(`sum(x)`, engine.Grid{Start: epoch - step, End: epoch, Step: step}, querytest.From(certificate.Exact))
	if err != nil {
		t.Fatal(err)
	}
	if want := string(promjson.AppendData(nil, exact.Value)); after != want || after == before {
		t.Errorf("the answer went from %s to %s, and not to %s", before, after, want)
	}
}

func (w *world) compareRefresh(t *testing.T, expr string, g engine.Grid, coverage float64) (outcome string) {
	options := []querytest.Option{lenient, querytest.MinCoverage(coverage), querytest.From(certificate.Summary)}
	got, err := w.Ask(expr, g, append(options, func(r *query.Request) { r.Encode = []byte{} })...)
	want, wantErr := w.Ask(expr, g, options...)
	about := fmt.Sprintf("%s on %+v with min_coverage %g", expr, g, coverage)
	if err != nil || wantErr != nil {
		if (err == nil) != (wantErr == nil) || got.Certificate.Refused != want.Certificate.Refused {
			t.Errorf("%s: got %v, want %v", about, err, wantErr)
		}
		return "refusals and errors"
	}
	if data := promjson.AppendData(nil, want.Value); string(got.Data) != string(data) {
		t.Errorf("%s:\n%s\nwant:\n%s", about, got.Data, data)
	}
	if !reflect.DeepEqual(got.Certificate, want.Certificate) {
		t.Errorf("%s:\n%+v\nwant:\n%+v", about, got.Certificate, want.Certificate)
	}
	// The same rules hold for exact answers.
	exact, err := w.Ask(expr, g, append(options, querytest.From(certificate.Exact), func(r *query.Request) { r.Cut = want.Certificate.Cut })...)
	if want.Certificate.Error.Kind == certificate.None && err == nil {
		from, to := querytest.Flatten(want.Value), querytest.Flatten(exact.Value)
		if places := from.Differences(to, 0); len(places) > 0 {
			t.Errorf("%s, against exact data at its cut: %s", about, from.Describe(to, places[0]))
		}
		if !reflect.DeepEqual(want.Certificate.Withheld, exact.Certificate.Withheld) {
			t.Errorf("%s withholds %v, and from exact data %v", about, want.Certificate.Withheld, exact.Certificate.Withheld)
		}
	}
	if want.Certificate.WithheldCount > 0 {
		return "refreshes from summaries, with groups withheld"
	}
	return "refreshes from summaries"
}

// The roster finds a revision's queries by its producer's series, and in time forgets those.
func TestARefreshSeesARevisionOfSeriesThatAreForgottenSince(t *testing.T) {
	t.Parallel()
	r, g := querytest.New(t, 1, epoch), engine.Grid{Start: epoch - step, End: epoch, Step: step}
	r.Limits.Late, r.Limits.Retire = time.Minute, time.Minute
	r.Declare(plan.Query{Expr: `sum(x)`, Step: millis(step), Range: time.Hour})
	ask := func(source certificate.Source) string {
		a, err := r.Ask(`sum(x)`, g, querytest.MinCoverage(0), querytest.From(source), func(r *query.Request) { r.Encode = []byte{} })
		if err != nil {
			t.Fatal(err)
		}
		return string(a.Data)
	}
	before := ask(certificate.Summary)
	r.Push(querytest.Series(t, epoch-second, time.Second, `x{instance="a"} 10`)...)
	r.Advance(20 * time.Minute)
	if got, want := ask(certificate.Summary), ask(certificate.Exact); got != want || got == before {
		t.Errorf("the answer went from %s to %s, and not to %s", before, got, want)
	}
}

// A producer that is back has its seal behind steps that were answered without it, and what it sends
// above its seal is no revision.
func TestARefreshSeesWhatAProducerSendsAfterItsReturn(t *testing.T) {
	t.Parallel()
	r, g := querytest.New(t, 1, epoch-minute), engine.Grid{Start: epoch - step, End: epoch, Step: step}
	r.Declare(plan.Query{Expr: `sum(x)`, Step: millis(step), Range: time.Hour})
	b := batch.Batch{Producer: "a", Kind: batch.Sequenced, Epoch: r.Send(&batch.Batch{Producer: "a", Kind: batch.Open}).Epoch}
	send := func(seal int64, values ...promql.FPoint) {
		b.Seq, b.Seal, b.Samples = b.Seq+1, seal, (batch.Samples{})
		if len(values) > 0 {
			b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a"), values, nil)
		}
		r.Send(&b)
	}
	want := func(point string) {
		t.Helper()
		a, err := r.Ask(`sum(x)`, g, querytest.MinCoverage(0), querytest.From(certificate.Summary), func(r *query.Request) { r.Encode = []byte{} })
		if err != nil || !strings.Contains(string(a.Data), fmt.Sprintf(`[%d,"%s"]`, epoch/second, point)) {
			t.Errorf("got %s, %v; want %s at the end", a.Data, err, point)
		}
	}
	send(r.Now(), promql.FPoint{T: r.Now(), F: 1})
	r.Advance(time.Minute)
	want("1")
	send(epoch - 2*second)
	send(epoch, promql.FPoint{T: epoch - second, F: 2})
	want("2")
}

// The engine's remark on one step must not cost a refresh all the others.
func TestARefreshKeepsAnAnnotationForAsLongAsItShowsItsStep(t *testing.T) {
	t.Parallel()
	const expr = `histogram_quantile(0.5, sum by (le) (x_bucket))`
	r, declared := querytest.New(t, 1, epoch), plan.Query{Expr: expr, Step: millis(step), Range: time.Hour}
	r.Declare(declared)
	r.Push(querytest.Series(t, epoch-4*step, millis(step), `x_bucket{instance="a",le="1"} 1 9 9 1 1`+"\n"+`x_bucket{instance="a",le="+Inf"} 5 5 5 5 5`)...)
	r.Advance(5 * time.Second)
	stepAnnotations := func(start int64) string {
		t.Helper()
		a, err := r.Ask(expr, engine.Grid{Start: start, End: start + 2*step, Step: step}, querytest.From(certificate.Summary), func(r *query.Request) { r.Encode = []byte{} })
		if err != nil {
			t.Fatal(err)
		}
		return strings.Join(a.Infos[:len(a.Infos)-1], "")
	}
	between := func(from, to int64) string {
		return fmt.Sprintf("from %s to %s", time.UnixMilli(from).UTC().Format(time.RFC3339), time.UnixMilli(to).UTC().Format(time.RFC3339))
	}
	first := stepAnnotations(epoch - 4*step)
	if want := between(epoch-3*step, epoch-2*step); !strings.Contains(first, want) {
		t.Errorf("got %q, want an annotation %s", first, want)
	}
	r.SetPlan()
	r.SetPlan(declared) // With no backfill, only the results cache can answer.
	if again := stepAnnotations(epoch - 4*step); again != first {
		t.Errorf("got %q, and then %q", first, again)
	}
	r.Backfill()
	if got, want := stepAnnotations(epoch-2*step), between(epoch-2*step, epoch-2*step); !strings.Contains(got, want) {
		t.Errorf("got %q, want an annotation %s", got, want)
	}
	r.Push(querytest.Series(t, epoch+step, millis(step), `x_bucket{instance="a",le="1"} 1`+"\n"+`x_bucket{instance="a",le="+Inf"} 5`)...)
	r.Advance(millis(step))
	if got := stepAnnotations(epoch - step); got != "" {
		t.Errorf("got %q for steps that are in order", got)
	}
}

func TestARefreshKeepsAWarningThatIsAboutNoOneStep(t *testing.T) {
	t.Parallel()
	const expr = `sort(histogram_quantile(0.5, sum by (le) (x_bucket)))`
	r := querytest.New(t, 1, epoch)
	r.Declare(plan.Query{Expr: expr, Step: millis(step), Range: time.Hour})
	r.Push(querytest.Series(t, epoch-2*step, millis(step), `x_bucket{instance="a",le="1"} 1 9 1`+"\n"+`x_bucket{instance="a",le="+Inf"} 5 5 5`)...)
	r.Advance(5 * time.Second)
	for range 2 {
		a, err := r.Ask(expr, engine.Grid{Start: epoch - 2*step, End: epoch, Step: step}, querytest.From(certificate.Summary), func(r *query.Request) { r.Encode = []byte{} })
		if err != nil {
			t.Fatal(err)
		} else if !strings.Contains(strings.Join(a.Warnings, ""), "sort is ineffective") {
			t.Errorf("the warnings are %q", a.Warnings)
		}
	}
}
