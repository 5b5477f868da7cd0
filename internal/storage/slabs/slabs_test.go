package slabs_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
)

// These tests are of what summaries cost. That they are right in every order of events is for tools/sim to show.

const epoch, step = querytest.Epoch, 15_000

// A fleet is one shard with ten hosts, which push a sample of each series at every step.
type fleet struct {
	*querytest.Rig
	t *testing.T
}

func newFleet(t *testing.T, queries ...plan.Query) fleet {
	t.Parallel()
	return startFleet(t, queries...)
}

func startFleet(t *testing.T, queries ...plan.Query) fleet {
	f := fleet{querytest.New(t, 1, epoch), t}
	f.Declare(queries...)
	for range 8 {
		f.scrape()
		f.Backfill()
	}
	return f
}

func (f fleet) summaries() *slabs.Summaries { return f.Shards[0].Summaries() }

func (f fleet) scrape() {
	f.Advance(12 * time.Second)
	var text strings.Builder
	for i := range 100 {
		fmt.Fprintf(&text, "x{instance=\"h%d\",n=\"%d\"} %d\n", i%10, i/10, int64(i)+(f.Now()-epoch)/1000)
	}
	f.Push(querytest.Series(f.t, f.Now(), time.Second, text.String())...)
	f.Advance(3 * time.Second)
}

// expectRight asks for the last minute, and returns how often a producer had to be evaluated for that.
func (f fleet) expectRight(expr string) (evaluated int) {
	f.t.Helper()
	before, g := f.summaries().Counts().Evaluated, engine.Grid{Start: f.Now() - 5*step, End: f.Now() - step, Step: step}
	var answers []querytest.Numbers
	for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
		a, err := f.Ask(expr, g, querytest.From(source))
		if err != nil {
			f.t.Fatalf("%s from %s: %v", expr, source, err)
		}
		answers = append(answers, querytest.Flatten(a.Value))
	}
	if len(answers[0]) == 0 || !maps.Equal(answers[0], answers[1]) {
		f.t.Fatalf("%s is %v from summaries, and %v from samples", expr, answers[0], answers[1])
	}
	return int(f.summaries().Counts().Evaluated - before)
}

func panel(expr string) plan.Query {
	return plan.Query{Expr: expr, Step: step * time.Millisecond, Range: 10 * time.Minute}
}

// A server that has started is ready once no shard is warming. Under one-off queries, some learned view is always unfilled.
func TestOnlyTheFirstPlanAndDeclaredViewsKeepAShardWarming(t *testing.T) {
	learned := func(expr string) plan.Query { q := panel(expr); q.Learned = true; return q }
	f := newFleet(t, panel(`sum(x)`))
	want := func(when string, warming bool) {
		t.Helper()
		if s := f.summaries().Status(); !s.Backfilling || s.Warming != warming {
			t.Errorf("%s, the status is %+v", when, s)
		}
		f.Backfill()
		if s := f.summaries().Status(); s.Backfilling || s.Warming {
			t.Errorf("%s and a backfill, the status is %+v", when, s)
		}
	}
	f.SetPlan(panel(`sum(x)`), learned(`max(x)`))
	want("after a learned query", false)
	f.SetPlan(panel(`sum(x)`), learned(`max(x)`), panel(`min(x)`))
	want("after a declared query", true)
	f.SetPlan(learned(`max(x)`))
	f.Restart()
	want("after a restart", true)
}

func TestApplyingABatchComputesNothing(t *testing.T) {
	f := newFleet(t, panel(`sum(x)`))
	before := f.summaries().Counts()
	for range 3 {
		f.scrape()
	}
	f.Push(querytest.Series(t, f.Now()-5*step-1000, time.Second, `x{instance="h1",n="1"} 1e6`)...)
	if after := f.summaries().Counts(); after != before {
		t.Fatalf("the counts went from %+v to %+v", before, after)
	}
	if f.expectRight(`sum(x)`) == 0 || f.expectRight(`sum(x)`) != 0 {
		t.Error("the first query should make up for that, and the second find it done")
	}
}

// A read that waited would hang this test.
func TestAReadDoesNotWaitWhileOtherViewsAreEdited(t *testing.T) {
	f := newFleet(t, panel(`sum(x)`))
	stored := f.Now()
	f.scrape()
	view := plan.Build(1, []plan.Query{panel(`sum(x)`)}, querytest.Label, nil).Entries[0].ID
	read := func(at int64) (x slabs.ReadResponse) {
		x.Reset()
		req := slabs.ReadRequest{View: view, Grid: engine.Grid{Start: at, End: at, Step: step}, MayDefer: stored}
		if err := f.summaries().Read(&req, f.Shards[0].Position(), &x); err != nil {
			t.Error(err)
		}
		return x
	}
	f.summaries().WhileEditing(func() {
		if x := read(stored); !x.Whole() || len(x.Blocks) != 1 {
			t.Errorf("a stored step gives %+v", x)
		}
		if x := read(stored + step); x.Deferred != stored+step {
			t.Errorf("the step that is due gives %+v", x)
		}
	})
}

func TestALateSampleCostsOnlyItsProducer(t *testing.T) {
	f := newFleet(t, panel(`sum(x)`), panel(`max(x)`), panel(`sum(x{instance="h2"})`))
	f.Push(querytest.Series(t, f.Now()-3*step-1000, time.Second, `x{instance="h9",n="9"} 0`)...)
	// Its producer is taken out and put in, once for all three steps that read it. It lowers what was the maximum, which cannot be taken back.
	if got := f.round(); got != 2+2+10 {
		t.Errorf("the round took %d evaluations, want 14", got)
	}
	for _, expr := range []string{`sum(x{instance="h2"})`, `sum(x)`, `max(x)`} {
		f.expectRight(expr)
	}
}

// round returns how many evaluations one takes.
func (f fleet) round() (evaluated uint64) {
	before := f.summaries().Counts().Evaluated
	if err := f.summaries().Round().Do(); err != nil {
		f.t.Fatal(err)
	}
	return f.summaries().Counts().Evaluated - before
}

func TestALateSampleCostsEachViewOnlyItsProducer(t *testing.T) {
	for expr, want := range map[string]int{`sum(x)`: 2, `max(x)`: 2 + 10, `sum(x{instance="h2"})`: 0} {
		t.Run(expr, func(t *testing.T) {
			f := newFleet(t, panel(expr))
			before := f.summaries().Counts().Evaluated
			f.Push(querytest.Series(t, f.Now()-3*step-1000, time.Second, `x{instance="h9",n="9"} 0`)...)
			f.ServeReaders()
			f.expectRight(expr)
			if got := int(f.summaries().Counts().Evaluated - before); got != want {
				t.Errorf("it took %d evaluations, want %d", got, want)
			}
		})
	}
}

func TestWithoutTimeOnlyLearnedViewsAreShed(t *testing.T) {
	rule, learned := panel(`sum(x)`), panel(`count(x)`)
	rule.Urgent, learned.Learned = true, true
	f := newFleet(t, rule, panel(`avg by (n) (x)`), learned)
	f.summaries().LetWorkTake(time.Microsecond)
	f.summaries().ReviewAsIf(10 * time.Microsecond)
	f.summaries().Tend(false, 1e-12)
	for range 3 {
		f.scrape()
		f.Backfill()
	}
	if shed := f.summaries().Status().Shed; shed != 1 {
		t.Errorf("%d views are shed, want 1", shed)
	}
	if f.expectRight(rule.Expr)+f.expectRight(`avg by (n) (x)`) != 0 || f.expectRight(learned.Expr) == 0 {
		t.Error("only the rule and the declared view should have been ready")
	}
	f.summaries().Tend(false, 1)
	for range 3 {
		f.scrape()
		f.Backfill()
	}
	if f.summaries().Status().Shed != 0 || f.expectRight(learned.Expr) != 0 {
		t.Error("with time to spare again, every view should be kept up")
	}
}

func TestCostlyViewsShareATenthOfTheCores(t *testing.T) {
	f := newFleet(t, panel(`sum(x)`), panel(`max(x)`), panel(`min(x)`))
	// The three take half of the cores either way. A millisecond is ordinary for a hundred series, and a second is not.
	for took, want := range map[time.Duration]int{time.Millisecond: 0, time.Second: 3} {
		f.summaries().Tend(false, 6*took.Seconds()/15)
		f.summaries().ReviewAsIf(took)
		if shed := f.summaries().Status().Shed; shed != want {
			t.Errorf("at %s for a step, %d views are shed, want %d", took, shed, want)
		}
	}
}

func noHorizon() int64 { return 0 }

func TestSavedSummariesAreUsedAsFarAsTheyAreSound(t *testing.T) {
	exprs := []string{`sum(x)`, `max by (n) (x)`, `count(x)`}
	f := newFleet(t, panel(exprs[0]), panel(exprs[1]), panel(exprs[2]))
	var file bytes.Buffer
	if err := f.summaries().Save(&file, "one", noHorizon); err != nil {
		t.Fatal(err)
	}
	restart := func(saved []byte, history string) (evaluated int) {
		f.RestartWith(func(t *slabs.Summaries) { _, _ = t.Load(saved, history) })
		for _, expr := range exprs {
			evaluated += f.expectRight(expr)
		}
		return evaluated
	}
	if n := restart(file.Bytes(), "one"); n != 0 {
		t.Errorf("a sound file left %d evaluations to do", n)
	}
	if n := restart(file.Bytes(), "another"); n != 30 {
		t.Errorf("a file from another history left %d evaluations, want all 30", n)
	}
	for at := 0; at < file.Len(); at += 37 {
		damaged := slices.Clone(file.Bytes())
		damaged[at] ^= 4
		if restart(damaged, "one") == 0 || restart(damaged[:at], "one") == 0 {
			t.Fatalf("damage at byte %d went unnoticed", at)
		}
	}
	f.Push(querytest.Series(t, f.Now()-3*step-1000, time.Second, `x{instance="h1",n="1"} 1e6`)...)
	if restart(file.Bytes(), "one") == 0 {
		t.Error("a file from before a late sample was taken as it is")
	}
}

func TestAfterAnOutageReadsLeaveTheMissedStepsToTheBackground(t *testing.T) {
	var many []plan.Query
	for i := range 1100 {
		many = append(many, panel(fmt.Sprintf(`sum(x{n!="other-%d"})`, i)))
	}
	f := newFleet(t, many...)
	for range 12 {
		f.scrape()
	}
	f.summaries().Resuming(true)
	before := f.summaries().Counts()
	_, err := f.Ask(many[0].Expr, engine.Grid{Start: f.Now() - 15*step, End: f.Now() - step, Step: step})
	if err == nil || !strings.Contains(err.Error(), "behind") || f.summaries().Counts() != before {
		t.Fatalf("the read got %v, and took the counts from %+v to %+v", err, before, f.summaries().Counts())
	}
	f.Backfill()
	if f.expectRight(many[0].Expr) != 0 {
		t.Error("the background has left steps out")
	}
}

func TestALearnedViewThatIsSlowToMatchIsClosedAndSentToNoCollector(t *testing.T) {
	slow := plan.Query{Expr: `count(x{id=~"` + strings.Repeat(".*", 290) + `[x-z]"})`, Learned: true}
	f := newFleet(t)
	var text strings.Builder
	for i := range 2000 {
		fmt.Fprintf(&text, "x{instance=\"long\",id=\"%0200d\"} 1\n", i)
	}
	f.Push(querytest.Series(t, f.Now(), time.Second, text.String())...)
	f.SetPlan(panel("sum(x)"), slow)
	matching := querytest.Series(t, 0, time.Second, `x{instance="a",id="z"} 1`)[0].Metric
	if _, sent := f.summaries().ViewsFor([]labels.Labels{matching}); len(sent) != 1 {
		t.Errorf("a collector is sent %d views", len(sent))
	}
	f.Backfill()
	if _, why := f.summaries().Weigh(plan.Build(1, []plan.Query{slow}, querytest.Label, nil).Entries[0].ID); !strings.Contains(why, "regular expressions") {
		t.Errorf("the view is open, or closed because %q", why)
	}
	f.expectRight("sum(x)")
}

func TestALookAtThePastNeitherClosesNorHoldsUpADeclaredView(t *testing.T) {
	const expr = "sum by (instance, n) (x)"
	for name, back := range map[string]time.Duration{"yesterday": 22 * time.Hour, "1970": time.Duration(epoch) * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			budget := slabs.DefaultBudget()
			budget.ViewBytes = 256 << 10
			f.summaries().SetBudget(budget)
			var history strings.Builder
			for i := range 100 {
				fmt.Fprintf(&history, "x{instance=\"old\",n=\"%d\"} 0.1+1.7x345\n", i)
			}
			f.Push(querytest.Series(t, f.Now()-23*3600_000, 4*time.Minute, history.String())...)
			f.Declare(panel(expr))
			for range 2 { // Each change of plan offers it again.
				f.SetPlan(panel(expr), plan.Query{Expr: expr, Step: 15 * time.Second, Range: back, Learned: true})
				if f.summaries().Status().Backfilling {
					t.Fatal("a learned query has the declared one backfill")
				}
				f.Backfill()
				f.scrape()
				f.expectRight(expr)
			}
		})
	}
}
