package query_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/refusal"
)

// twoHosts has ten minutes of samples up to epoch, at which both hosts are complete.
func twoHosts(t *testing.T, declared ...string) *querytest.Rig {
	r := querytest.New(t, 2, epoch)
	r.Push(querytest.Series(t, epoch-10*minute, 15*time.Second, `
		x{instance="a",depot="d1"} 1x40
		x{instance="b",depot="d2"} 2x40
		y{instance="a",depot="d1"} 3.3x40
		y{instance="b",depot="d2"} 4.4x40`)...)
	declare(r, declared...)
	return r
}

func declare(r *querytest.Rig, exprs ...string) {
	var queries []plan.Query
	for _, expr := range exprs {
		queries = append(queries, plan.Query{Expr: expr, Step: 15 * time.Second, Range: time.Minute})
	}
	r.Declare(queries...)
}

func failedChecks(a *query.Answer) (names []string) {
	for _, c := range a.Certificate.Checks {
		if !c.OK {
			names = append(names, c.Name)
		}
	}
	return names
}

// values returns an instant answer without its times.
func values(a *query.Answer) string {
	var all []string
	for at, v := range querytest.Flatten(a.Value) {
		all = append(all, at.Series+" "+formatFloat(v))
	}
	slices.Sort(all)
	return strings.Join(all, "; ")
}

// A question is a request whose checks are under test.
type question struct {
	*querytest.Rig
	expr    string
	at      int64
	options []querytest.Option
}

func (q question) ask(source certificate.Source) (*query.Answer, error) {
	return q.Ask(q.expr, querytest.At(q.at), append(q.options, querytest.From(source))...)
}

func (q question) passes(t *testing.T, want string) {
	t.Helper()
	a, err := q.ask(certificate.Summary)
	if err != nil || values(a) != want || len(a.Certificate.Checks) != 8 || failedChecks(a) != nil {
		t.Fatalf("%s = %s, %v, with checks %v; want %s", q.expr, values(a), err, a.Certificate.Checks, want)
	}
}

// failsOnly wants a refusal of source=summary, and for source=auto the fallback's values or,
// if that is "", the same refusal.
func (q question) failsOnly(t *testing.T, check string, reason refusal.Reason, fallback string) {
	t.Helper()
	for _, source := range []certificate.Source{certificate.Summary, certificate.Auto} {
		a, err := q.ask(source)
		if failed := failedChecks(a); !slices.Equal(failed, []string{check}) {
			t.Errorf("%s from %s: the checks %v failed, want %s alone", q.expr, source, failed, check)
		}
		if source == certificate.Auto && fallback != "" {
			if err != nil || a.Certificate.Source != certificate.Exact || values(a) != fallback {
				t.Errorf("%s = %s from %q, %v; want %s from exact data", q.expr, values(a), a.Certificate.Source, err, fallback)
			}
		} else if r, ok := errors.AsType[*refusal.Error](err); !ok || r.Reason != reason || a.Certificate.Refused != reason || a.Value != nil {
			t.Errorf("%s from %s: %v, refused as %q with value %v; want %s", q.expr, source, err, a.Certificate.Refused, a.Value, reason)
		}
	}
}

func TestPlanCheck(t *testing.T) {
	r := twoHosts(t, `sum(x)`, `sum(x @ 1728000000)`)
	question{r, `sum(x)`, epoch, nil}.passes(t, "{} 3")
	question{r, `max(x)`, epoch, nil}.failsOnly(t, "plan", refusal.Unplanned, "{} 2")
	question{r, `sum(x @ 1728000000)`, epoch, nil}.failsOnly(t, "plan", refusal.Unplanned, "{} 3")
	lookback := func(r *query.Request) { r.Lookback = time.Minute }
	question{r, `sum(x)`, epoch, []querytest.Option{lookback}}.failsOnly(t, "plan", refusal.Unplanned, "{} 3")

	r.ShardOf("a").Summaries().SetPlan(plan.Build(9, nil, querytest.Label, nil)) // One shard is ahead of the query node.
	question{r, `sum(x)`, epoch, nil}.failsOnly(t, "plan", refusal.Unplanned, "{} 3")
}

func TestLabelsCheck(t *testing.T) {
	r := twoHosts(t, `sum(x{depot="d1"})`, `x > 1`)
	question{r, `sum(x{depot="d1"})`, epoch, nil}.passes(t, "{} 1")
	question{r, `sum(x{depot="d2"})`, epoch, nil}.failsOnly(t, "labels", refusal.Unplanned, "{} 2")
	question{r, `x > 1.5`, epoch, nil}.failsOnly(t, "labels", refusal.Unplanned, `{__name__="x", depot="d2", instance="b"} 2`)
}

func TestRangeCheck(t *testing.T) {
	r := twoHosts(t, `sum(x)`)
	question{r, `sum(x)`, epoch - minute, nil}.passes(t, "{} 3")
	question{r, `sum(x)`, epoch - minute + 1, nil}.failsOnly(t, "range", refusal.Unplanned, "{} 3")
	question{r, `sum(x)`, epoch - 8*minute, nil}.failsOnly(t, "range", refusal.Unplanned, "{} 3")

	r.SetPlan(plan.Query{Expr: `max(x)`})
	question{r, `max(x)`, epoch, nil}.passes(t, "{} 2") // A little is computed on the spot.
}

// manySeries makes computing a few minutes of sum(many) more than a query may do without a turn in the exact budget.
func manySeries(t *testing.T, r *querytest.Rig, host string, from int64, values string) {
	var text strings.Builder
	for i := range 25_000 {
		fmt.Fprintf(&text, "many{instance=%q,i=\"%d\"} %s\n", host, i, values)
	}
	r.Push(querytest.Series(t, from, 5*time.Minute, text.String())...)
}

func TestALargeBackfillIsNotWaitedForButALargeRepairIs(t *testing.T) {
	r, g := querytest.New(t, 1, epoch), engine.Grid{Start: epoch - 40*minute, End: epoch, Step: step}
	ask := func(source certificate.Source, cut, failed string, answeredFrom certificate.Source) string {
		t.Helper()
		a, err := r.Ask(`sum(many)`, g, querytest.From(source), func(r *query.Request) { r.Cut = cut })
		if got := strings.Join(failedChecks(a), " "); got != failed || a.Certificate.Source != answeredFrom {
			t.Fatalf("from %s, the checks %q failed, want %q: %v, %+v", source, got, failed, err, a.Certificate)
		}
		return a.Certificate.Cut
	}
	manySeries(t, r, "a", g.Start, "1x8")
	r.SetPlan(plan.Query{Expr: `sum(many)`, Range: time.Hour})
	ask(certificate.Summary, "", "range", "")
	ask(certificate.Auto, "", "range", certificate.Exact)
	r.Backfill()
	cut := ask(certificate.Summary, "", "", certificate.Summary)

	manySeries(t, r, "a", g.Start+150_000, "2x7")
	ask(certificate.Auto, "", "", certificate.Summary)
	ask(certificate.Summary, cut, "", certificate.Summary) // What the repair has replaced is kept for a while.
	r.Advance(25 * time.Second)
	r.Backfill()
	ask(certificate.Summary, cut, "", certificate.Summary) // And for longer, while it is little.
	small := slabs.DefaultBudget()
	small.ShardBytes = 128 << 10
	r.Shards[0].Summaries().SetBudget(small)
	r.Advance(15 * time.Second)
	r.Backfill()
	ask(certificate.Summary, cut, "sequence", "")
	ask(certificate.Auto, cut, "sequence", certificate.Exact)
	ask(certificate.Summary, "", "", certificate.Summary) // The earlier cut has not replaced what was kept.
}

func TestCompleteCheck(t *testing.T) {
	r := twoHosts(t, `sum(x)`)
	r.Advance(45 * time.Second)
	question{r, `sum(x)`, epoch, nil}.passes(t, "{} 3")
	question{r, `sum(x)`, epoch + 30*second, nil}.failsOnly(t, "complete", refusal.Incomplete, "")
}

// One producer's failure spoils the steps around it for summaries, though not for the engine.
func TestCompleteCheckOnAFailedPartial(t *testing.T) {
	r := twoHosts(t)
	r.Push(querytest.Series(t, epoch-minute, 15*time.Second, `y{instance="a",depot="d1",twin="1"} 1 stale`)...)
	const expr = `count(x * on (instance) y)`
	declare(r, expr)
	question{r, expr, epoch - 2*minute, nil}.failsOnly(t, "complete", refusal.Incomplete, "{} 2")
	if a, err := r.Ask(expr, querytest.At(epoch-minute)); err == nil || a.Certificate.Refused != "" || a.Certificate.Cut == "" {
		t.Errorf("where the join has two partners: %v, with %+v", err, a.Certificate)
	}
}

func TestFreshCheck(t *testing.T) {
	r := twoHosts(t, `sum(x)`)
	r.Jump(epoch + 90*second) // Nobody is absent yet: it was the cluster that was away.
	question{r, `sum(x)`, epoch + 90*second, nil}.failsOnly(t, "fresh", refusal.Stale, "")
	question{r, `sum(x)`, epoch, nil}.passes(t, "{} 3")
	patient := func(r *query.Request) { r.MaxStaleness = 90 * time.Second }
	question{r, `sum(x)`, epoch + 90*second, []querytest.Option{patient}}.passes(t, "{} 3")
	// The client's clock is a little ahead of ours, and by that the limit has passed.
	whole, _ := r.Ask(`sum(x)`, querytest.At(epoch+90*second), patient, querytest.From(certificate.Exact))
	justEnough := func(req *query.Request) { req.MaxStaleness = millis(r.Now() - int64(whole.Certificate.Watermark*1000)) }
	if a, _ := r.Ask(`sum(x)`, querytest.At(epoch+90*second+40), justEnough); a.Certificate.Refused != refusal.Stale {
		t.Errorf("the certificate is %+v", a.Certificate)
	}
}

func TestSequenceCheck(t *testing.T) {
	r := twoHosts(t, `sum(x)`)
	first, _ := r.Ask(`sum(x)`, querytest.At(epoch))
	atCut := question{r, `sum(x)`, epoch, []querytest.Option{func(r *query.Request) { r.Cut = first.Certificate.Cut }}}
	r.Advance(2 * time.Second)
	atCut.passes(t, "{} 3")

	r.Push(querytest.Series(t, epoch-second, time.Second, `x{instance="a",late="1"} 10`)...)
	r.Advance(5 * time.Second)
	r.Backfill()
	atCut.passes(t, "{} 3") // The revision is undone.
	r.Retire("a")           // Or its new series would be waited for.
	question{r, `sum(x)`, epoch, nil}.passes(t, "{} 13")
}

func TestAccuracyCheck(t *testing.T) {
	r := twoHosts(t, `quantile(0, y)`, `quantile(0.5, z)`, `sum({__name__=~"x|h"})`)
	r.Push(querytest.Series(t, epoch-minute, 15*time.Second, `
		z{instance="a",i="1"} 1.1x4
		z{instance="a",i="2"} 2.2x4
		z{instance="b",i="1"} 3.3x4
		z{instance="b",i="2"} 4.4x4
		z{instance="b",i="3"} 5.5x4
		h{instance="a"} {{count:1 sum:1 buckets:[1]}}x4`)...)
	const median = `quantile(0.5, z)`
	a, err := r.Ask(median, querytest.At(epoch), querytest.From(certificate.Summary))
	b := a.Certificate.Error
	if got := querytest.Flatten(a.Value); err != nil || b.Kind != certificate.Relative || b.Bound > 0.01 ||
		len(got.Differences(querytest.Numbers{{Series: "{}", T: epoch}: 3.3}, b.Bound)) > 0 {
		t.Fatalf("%s = %v, %v, within %+v", median, got, err, b)
	}
	for _, demand := range []querytest.Option{exactValues, func(r *query.Request) { r.MaxError = b.Bound / 2 }} {
		question{r, median, epoch, []querytest.Option{demand}}.failsOnly(t, "accuracy", refusal.Accuracy, "{} 3.3")
	}
	question{r, median + ` >= 3.3`, epoch, nil}.failsOnly(t, "accuracy", refusal.Accuracy, "{} 3.3")
	question{r, median + ` > bool 3`, epoch, nil}.passes(t, "{} 1")

	a, err = r.Ask(`sum({__name__=~"x|h"})`, querytest.At(epoch))
	if err != nil || !slices.Equal(failedChecks(a), []string{"accuracy"}) || len(a.Warnings) != 1 {
		t.Errorf("floats and histograms together: %v, with %v and %q", err, a.Certificate.Checks, a.Warnings)
	}
}

func TestWhatIsOverBudgetStaysExactAndExplainSaysWhy(t *testing.T) {
	for why, change := range map[string]func(*slabs.Budget){
		"has 2 series for it":       func(b *slabs.Budget) { b.ProducerSeries = 1 },
		"samples at each step":      func(b *slabs.Budget) { b.ProducerSamples = 30 },
		"need more than the budget": func(b *slabs.Budget) { b.ViewBytes = 1000 },
	} {
		t.Run(why, func(t *testing.T) {
			const large = `count(max by (__name__, instance) ({__name__=~"x|y"}) or on () topk(9, {__name__=~"x|y"}))`
			r, budget := twoHosts(t), slabs.DefaultBudget()
			if x, _ := r.Engine.Explain(t.Context(), plan.Query{Expr: large}); x.Source != "summary" || x.Producers != 2 || x.Bytes == 0 {
				t.Errorf("within the default budget: %+v", x)
			}
			change(&budget)
			for _, s := range r.Shards {
				s.Summaries().SetBudget(budget)
			}
			queries := []plan.Query{{Expr: large, Range: 20 * time.Minute}, {Expr: `count(x)`}}
			explain := func(when string) {
				if x, _ := r.Engine.Explain(t.Context(), queries[0]); x.Source != "exact" || !strings.Contains(x.Reason, why) {
					t.Errorf("%s it is planned: %+v", when, x)
				}
			}
			explain("before")
			r.Declare(queries...)
			explain("after")
			question{r, large, epoch, nil}.failsOnly(t, "plan", refusal.Unplanned, "{} 4")
			question{r, `count(x)`, epoch, nil}.passes(t, "{} 2")
		})
	}
}

func TestNothingIsShiftedSilently(t *testing.T) {
	r := twoHosts(t, `sum(x)`)
	r.Advance(20 * time.Second)
	for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
		a, err := r.Ask(`sum(x)`, querytest.At(r.Now()), querytest.From(source))
		watermark := int64(a.Certificate.Watermark * 1000)
		if got := querytest.Flatten(a.Value); err != nil || watermark >= epoch+step || got[querytest.Place{Series: "{}", T: watermark}] != 3 {
			t.Errorf("an instant after the watermark %d, from %s: %v, %v", watermark, source, got, err)
		}
		a, err = r.Ask(`sum(x)`, engine.Grid{Start: epoch - step, End: r.Now(), Step: step}, querytest.From(source))
		if got := querytest.Flatten(a.Value); err != nil || len(got) != 2 {
			t.Errorf("a range past the watermark, from %s: %v, %v", source, got, err)
		}
	}
	if a, err := r.Ask(`1+1`, querytest.At(epoch+1000*minute)); err != nil || values(a) != "scalar 2" {
		t.Errorf("1+1 = %v, %v", a.Value, err)
	}
}
