package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
)

// A darkRegion is two shards with 20 hosts in the region lit, and 40 in dark, which have been silent for two minutes.
type darkRegion struct {
	*querytest.Rig
	t        *testing.T
	darkFrom int64 // its next scrape
}

const litHosts, darkHosts = 20, 40

func newDarkRegion(t *testing.T, exprs ...string) *darkRegion {
	t.Parallel()
	r := &darkRegion{Rig: querytest.New(t, 2, epoch), t: t}
	var queries []plan.Query
	for _, expr := range exprs {
		queries = append(queries, plan.Query{Expr: expr, Step: millis(step), Range: 10 * time.Minute})
	}
	r.Declare(queries...)
	for i := range 12 {
		if i < 4 {
			r.scrape("dark", darkHosts, r.Now())
			r.darkFrom = r.Now() + step
		}
		r.carryOn()
		r.Backfill()
	}
	r.WhileWaiting = func() {}
	return r
}

func (r *darkRegion) scrape(region string, hosts int, at int64) {
	var text strings.Builder
	for i := range 2 * hosts {
		fmt.Fprintf(&text, "x{instance=\"%s%d\",region=%q,n=\"%d\"} %d\n", region, i/2, region, i%2, int64(i)+(at-epoch)/1000)
	}
	r.Push(querytest.Series(r.t, at, time.Second, text.String())...)
}

func (r *darkRegion) carryOn() {
	r.scrape("lit", litHosts, r.Now())
	r.Advance(millis(step))
}

// drain sends so many scrapes of the backlog.
func (r *darkRegion) drain(scrapes int) {
	for ; scrapes > 0 && r.darkFrom <= r.Now(); scrapes-- {
		r.scrape("dark", darkHosts, r.darkFrom)
		r.darkFrom += step
	}
}

func (r *darkRegion) mended() (n uint64) {
	for _, s := range r.Shards {
		n += s.Summaries().Counts().Mended
	}
	return n
}

// refresh holds a panel to the exact answer at its cut, and counts the producers that were mended for it.
func (r *darkRegion) refresh(expr string, minCoverage float64) (_ certificate.Certificate, mended uint64) {
	r.t.Helper()
	end := r.Now() - r.Now()%step - step
	ask := func(source certificate.Source, cut string) *query.Answer {
		a, err := r.Ask(expr, engine.Grid{Start: end - 10*step, End: end, Step: step}, querytest.MinCoverage(minCoverage), querytest.From(source),
			func(req *query.Request) { req.Encode, req.Cut, req.Full = []byte{}, cut, true })
		if err != nil {
			r.t.Fatalf("%s from %s: %v", expr, source, err)
		}
		return a
	}
	before := r.mended()
	got := ask(certificate.Summary, "")
	mended = r.mended() - before
	if want := ask(certificate.Exact, got.Certificate.Cut); string(got.Data) != string(want.Data) {
		r.t.Errorf("%s at min_coverage %v is\n%s from summaries, and\n%s from samples", expr, minCoverage, got.Data, want.Data)
	}
	return got.Certificate, mended
}

func TestAPanelMendsNoHostThatFeedsOnlyWithheldGroups(t *testing.T) {
	spared := []string{`sum(sum_over_time(x[5m]))`, `sum by (region) (sum_over_time(x[5m]))`, `max by (n) (max_over_time(x[5m]))`}
	const ranked = `topk(45, sum by (instance) (sum_over_time(x[5m])))`
	r := newDarkRegion(t, append(spared, ranked)...)
	r.Push(querytest.Series(t, r.darkFrom+step, time.Second, `x{instance="dark0",region="dark",n="0"} 7`)...)
	for _, expr := range spared {
		if c, mended := r.refresh(expr, 0.9); mended != 0 || c.WithheldCount == 0 {
			t.Errorf("%s withholds %d groups, and has mended %d producers", expr, c.WithheldCount, mended)
		}
		if _, mended := r.refresh(expr, 0); mended == 0 {
			t.Errorf("%s has kept the points that it did not mend", expr)
		}
	}
	if _, mended := r.refresh(ranked, 0.9); mended == 0 {
		t.Error("a host that is withheld has not kept its place among the top ones")
	}
}

func TestStepsThatShowNothingAreNotReadWhateverRanksThem(t *testing.T) {
	exprs := []string{
		`topk(2, sum by (n) (sum_over_time(x[5m])))`,
		`sum by (n) (x) / sum by (n) (count_over_time(x[5m]))`,
		`topk(45, sum by (instance) (sum_over_time(x{region="dark"}[5m])))`,
	}
	r := newDarkRegion(t, exprs...)
	r.refresh(exprs[0], 0.9)
	for range 3 {
		r.drain(1)
		for _, expr := range exprs {
			if c, mended := r.refresh(expr, 0.9); mended != 0 || c.WithheldCount == 0 {
				t.Errorf("%s withholds %d groups, and has mended %d producers", expr, c.WithheldCount, mended)
			}
		}
	}
	for _, expr := range exprs {
		r.refresh(expr, 0)
	}
}

func TestABacklogEndsNoCachedPointOfAPanelThatWithholdsItsRegion(t *testing.T) {
	const expr = `sum by (region) (sum_over_time(x[5m]))`
	r := newDarkRegion(t, expr)
	r.refresh(expr, 0.9)
	reads := 0
	r.AfterDistant = func() { reads++ }
	for range 3 {
		r.drain(1)
		r.refresh(expr, 0.9)
	}
	if reads > 0 {
		t.Errorf("its summaries were read %d times", reads)
	}
	r.Push(querytest.Series(t, r.Now()-3*step+1, time.Second, `x{instance="lit0",region="lit",n="0"} 7`)...)
	r.drain(1)
	r.refresh(expr, 0.9)
	r.drain(1)
	r.refresh(expr, 0.9)
	r.ServeReaders() // That shows the steps up to where the backlog has come.
	r.refresh(expr, 0.9)
	r.drain(1)
	r.refresh(expr, 0.9)
	r.refresh(expr, 0)
}

// No group of the answer's is shown but one that has no producer left, and so is not judged.
func TestAResultOfSeriesThatHaveEndedIsShownAmongWithheldOnes(t *testing.T) {
	exprs := []string{`sum by (n) (sum_over_time(x[30m]))`, `sum by (n) (x) or hour()`}
	r := newDarkRegion(t, exprs...)
	r.Push(querytest.Series(t, epoch-20*step, time.Second, `x{instance="lit0",region="lit",n="old"} 7`)...)
	r.Push(querytest.Series(t, epoch-19*step, time.Second, `x{instance="lit0",region="lit",n="old"} stale`)...)
	r.Backfill()
	for range 2 {
		r.drain(1)
		for _, expr := range exprs {
			r.refresh(expr, 0.9)
		}
	}
}

func statesOf(c certificate.Certificate) map[string]int {
	states := map[string]int{}
	for _, a := range c.Producers.Absent {
		states[a.State]++
	}
	return states
}

func TestManyReturningHostsAreNamedUntilOneRoundHasAddedThem(t *testing.T) {
	const expr = `sum by (region) (sum_over_time(x[5m]))`
	r := newDarkRegion(t, expr)
	evaluated := func() (n uint64) {
		for _, s := range r.Shards {
			n += s.Summaries().Counts().Evaluated
		}
		return n
	}
	for r.darkFrom <= r.Now() {
		r.drain(1)
		if c, mended := r.refresh(expr, 0.9); mended != 0 || c.Producers.AbsentCount != darkHosts || c.WithheldCount != 1 {
			t.Fatalf("%d producers were mended for %+v", mended, c)
		}
		if r.Shards[0].Summaries().RoundIsDue() {
			t.Fatal("a round is due in the middle of the backlog")
		}
	}
	last, _ := r.refresh(expr, 0.9)
	if states := statesOf(last); states["catching_up"] != darkHosts || last.Producers.Required != litHosts {
		t.Errorf("with all of the backlog in, %d are required, and the others are %v", last.Producers.Required, states)
	}
	if c, mended := r.refresh(expr, 0); c.Producers.AbsentCount != 0 || mended == 0 {
		t.Errorf("with nothing to withhold, %d producers were mended and %d named", mended, c.Producers.AbsentCount)
	}

	r.Advance(2 * time.Second)
	before := evaluated()
	if !r.Shards[0].Summaries().RoundIsDue() {
		t.Error("no round is due after the backlog")
	}
	r.ServeReaders()
	if n := evaluated() - before; n > 2*darkHosts {
		t.Errorf("the round took %d evaluations", n)
	}
	if c, mended := r.refresh(expr, 0.9); mended != 0 || c.Producers.AbsentCount+c.WithheldCount != 0 {
		t.Errorf("after the round, %d producers were mended for %+v", mended, c)
	}
	again, err := r.Ask(expr, querytest.At(r.Now()-2*step), func(req *query.Request) { req.Cut, req.Full = last.Cut, true })
	if err != nil || statesOf(again.Certificate)["catching_up"] != darkHosts {
		t.Errorf("the cut before the round now names %v: %v", statesOf(again.Certificate), err)
	}
}

func TestHostsCatchUpForUnderThirtySecondsWithoutAWriter(t *testing.T) {
	const expr = `sum by (region) (sum_over_time(x[5m]))`
	r := newDarkRegion(t, expr)
	r.refresh(expr, 0.9) // A mirror that began later would not know who was absent.
	r.drain(100)
	for waited := 0; waited <= 30; waited += 10 {
		a, err := r.Ask(expr, engine.Grid{Start: epoch + 6*step, End: epoch + 10*step, Step: step}, querytest.From(certificate.Summary))
		if want := map[bool]int{true: darkHosts}[waited < 30]; err != nil || a.Certificate.Producers.AbsentCount != want {
			t.Fatalf("after %d s, %d are named: %v", waited, a.Certificate.Producers.AbsentCount, err)
		}
		r.Advance(10 * time.Second)
		if r.darkFrom <= r.Now() {
			r.scrape("lit", litHosts, r.darkFrom)
			r.drain(1)
		}
	}
}

func TestACutThatNamesHostsAsCatchingUpLastsAsLongAsAnyOther(t *testing.T) {
	const expr = `sum by (region) (sum_over_time(x[5m]))`
	r := newDarkRegion(t, expr)
	r.refresh(expr, 0.9)
	r.drain(100)
	r.Advance(22 * time.Second) // The served position is then about as old as it can be.
	g := engine.Grid{Start: epoch + 6*step, End: epoch + 10*step, Step: step}
	cut := ""
	for waited := time.Duration(0); waited <= rosterview.CutLife; waited += millis(step) {
		a, err := r.Ask(expr, g, func(req *query.Request) { req.Cut = cut })
		if err != nil || a.Certificate.Producers.AbsentCount != darkHosts {
			t.Fatalf("after %v, %d are named: %v", waited, a.Certificate.Producers.AbsentCount, err)
		}
		cut = a.Certificate.Cut
		r.Advance(millis(step)) // A mirror follows only while it is asked.
	}
}

func TestARuleMendsNoBacklogThoughOtherViewsHaveHadTheirStepsSince(t *testing.T) {
	const expr = `sum(sum_over_time(x[5m]))`
	r := newDarkRegion(t, expr)
	r.Declare(plan.Query{Expr: expr, Range: time.Hour}, plan.Query{Expr: `count(x)`, Step: 5 * time.Second, Range: time.Minute})
	watch, err := r.Engine.Watch(r.Readers(), expr)
	if err != nil {
		t.Fatal(err)
	}
	r.refresh(expr, 0.9)
	next := r.Now() / step * step
	r.scrape("lit", litHosts, r.Now())
	for range 2 {
		r.Advance(5 * time.Second)
		r.drain(1)
		for _, s := range r.Shards {
			if err := s.Summaries().NewSteps().Run(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	}
	r.Advance(time.Second)
	vigil, before := watch.Vigil(), r.mended()
	if !vigil.Arrive(r.Readers(), next) {
		t.Fatal("the step is not complete")
	}
	watch.CutAt(next, vigil.Computed(r.Readers(), next))
	_, err = r.Ask(expr, querytest.At(next), querytest.From(certificate.Summary), querytest.MinCoverage(0), func(req *query.Request) { req.Watch, req.Class = watch, exact.Alert })
	if mended := r.mended() - before; err != nil || mended > 0 {
		t.Errorf("%d producers were mended: %v", mended, err)
	}
}

func TestHostsWithSeveralQueuesLackWhatTheSlowestLackedAtTheLastRound(t *testing.T) {
	const expr = `sum by (region) (sum_over_time(x[5m]))`
	r := newDarkRegion(t, expr)
	send := func(n int, scrape int64) {
		var text strings.Builder
		for i := range darkHosts {
			fmt.Fprintf(&text, "x{instance=\"dark%d\",region=\"dark\",n=\"%d\"} %d\n", i, n, scrape)
		}
		r.Push(querytest.Series(t, r.darkFrom+scrape*step, time.Second, text.String())...)
	}
	r.refresh(expr, 0.9)
	for scrape := range int64(5) {
		send(0, scrape)
	}
	r.Advance(time.Second)
	r.ServeReaders()
	for scrape := range int64(5) {
		send(1, scrape)
	}
	if c, mended := r.refresh(expr, 0.9); mended != 0 || c.WithheldCount != 1 {
		t.Errorf("%d producers were mended for %+v", mended, c)
	}
}

func TestTheFirstStepOfAnOutageIsMendedAndTheRestWithheld(t *testing.T) {
	exprs := []string{`sum by (region) (sum_over_time(x[5m]))`, `min by (region) (x)`, `max by (n) (x)`}
	r := newDarkRegion(t, exprs...)
	r.refresh(exprs[0], 0.9)
	first := r.darkFrom
	r.scrape("dark", darkHosts-2, first)
	r.Advance(time.Second)
	r.ServeReaders()
	r.darkFrom += step
	r.scrape("dark", darkHosts, first)
	r.drain(100)
	for _, expr := range exprs {
		c, mended := r.refresh(expr, 0.9)
		if mended == 0 || c.WithheldCount == 0 || c.Withheld[0].From != float64(first+step)/1000 {
			t.Errorf("%s has mended %d producers, and withholds %v", expr, mended, c.Withheld)
		}
		r.refresh(expr, 0)
	}
}
