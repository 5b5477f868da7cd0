package query_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/admission"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
	"vouch/tools/testkit"
)

func TestTheScanThatAnswersANewQueryIsItsBackfill(t *testing.T) {
	t.Parallel()
	const expr, hosts, steps = `sum by (n) (rate(x_total[1m]))`, 20, 200
	r := querytest.New(t, 1, epoch+steps*step)
	var text strings.Builder
	for i := range hosts * 160 {
		fmt.Fprintf(&text, "x_total{instance=\"h%d\",n=\"%d\"} 0+%dx%d\n", i%hosts, i/hosts, i, steps)
	}
	r.Push(querytest.Series(t, epoch, millis(step), text.String())...)
	r.Advance(time.Second)
	r.HoldViews()
	g, summaries := engine.Grid{Start: epoch + 10*step, End: epoch + (steps-1)*step, Step: step}, r.Shards[0].Summaries()
	ask := func(options ...querytest.Option) *query.Answer {
		t.Helper()
		a, err := r.Ask(expr, g, options...)
		if err != nil {
			t.Fatal(err)
		}
		return a
	}
	expectRight := func(when string, evaluated uint64) {
		t.Helper()
		got, want := ask(), ask(querytest.From(certificate.Exact))
		if got.Certificate.Source != certificate.Summary || !maps.Equal(querytest.Flatten(got.Value), querytest.Flatten(want.Value)) {
			t.Fatalf("%s, the answer is from %s, or differs from the exact one", when, got.Certificate.Source)
		} else if n := summaries.Counts().Evaluated; n != evaluated {
			t.Fatalf("%s, producers have been evaluated %d times, want %d", when, n, evaluated)
		}
	}
	if _, err := r.Ask(expr, g, querytest.From(certificate.Summary)); err == nil {
		t.Fatal("a client that takes only summaries had a scan made for it")
	}
	expectRight("at first", hosts)
	expectRight("at the refresh", hosts)

	r.Push(querytest.Series(t, epoch+100*step+1000, time.Second, `x_total{instance="h3",n="0"} 0`)...)
	expectRight("after a late sample", hosts) // The reader mends it.

	r.SetPlan(plan.Query{Expr: expr, Step: millis(step), Range: time.Hour, Learned: true})
	expectRight("once it is learned", hosts)
	if x := plannedRead(r, expr, g); !x.Whole() {
		t.Errorf("the learned view has not kept what was built: %+v", x)
	}

	if a, err := r.Ask(`max(x_total{instance="h1",n="1"})`, g); err != nil || a.Certificate.Source != certificate.Exact {
		t.Errorf("a cheap query came from %q: %v", a.Certificate.Source, err)
	}
}

func plannedRead(r *querytest.Rig, expr string, g engine.Grid) (x slabs.ReadResponse) {
	view := plan.Build(1, []plan.Query{{Expr: expr, Step: millis(g.Step), Range: time.Hour}}, querytest.Label, nil).Entries[0].ID
	x.Reset()
	_ = r.Shards[0].Summaries().Read(&slabs.ReadRequest{View: view, Grid: g, MayDefer: batch.Forever}, r.Shards[0].Position(), &x)
	return x
}

// Each answer has steps that were built, steps that came unasked, and steps that late samples revised. Midway the shards
// may lose their held views, and half of the queries are learned.
func TestRandomHeldQueriesAgreeWithTheEngine(t *testing.T) {
	t.Parallel()
	total := eachSeed(t, func(t *testing.T, rng *rand.Rand, counts shardCount) {
		const refreshes = 7
		w := newWorld(t, rng, refreshes*15*time.Second)
		w.HoldViews()
		queries := randomQueries(w)[:exprsPerSeed/3]
		for i := range queries {
			queries[i].Step, queries[i].Learned = []time.Duration{5, 15, 20}[rng.IntN(3)]*time.Second, true
		}
		for refresh := range refreshes {
			w.step()
			switch {
			case refresh == 3 && rng.IntN(2) == 0:
				w.Restart()
			case refresh == 5:
				w.SetPlan(queries[:len(queries)/2]...)
			}
			if rng.IntN(4) > 0 {
				w.Backfill()
			}
			w.sendLate(w.hosts[rng.IntN(len(w.hosts))])
			for _, q := range queries {
				every := q.Step.Milliseconds()
				end := w.Now() / every * every
				graph := engine.Grid{Start: end - 2*minute, End: end, Step: every}
				for _, g := range []engine.Grid{graph, querytest.At(end)} {
					outcome, difference := w.compare(t, q.Expr, g)
					counts[outcome]++
					counts["answers"]++
					if difference != "" {
						t.Errorf("%s on %+v, %s: %s", q.Expr, g, outcome, difference)
					}
				}
			}
		}
	})
	if total[fromSummaries] < total["answers"]/8 {
		t.Error("too few answers came from summaries to show anything")
	}
}

// A zoom is a declared panel that is looked at on a finer grid, on two shards.
type zoom struct {
	*querytest.Rig
	t     *testing.T
	hosts int
}

const zoomed, zoomStep = `sum by (n) (rate(x_total[1m]))`, 5000

func newZoom(t *testing.T) zoom {
	t.Parallel()
	return startZoom(t)
}

func startZoom(t *testing.T) zoom {
	z := zoom{querytest.New(t, 2, epoch), t, 8}
	for host := range z.hosts {
		z.Push(querytest.Series(t, epoch-600_000, 5*time.Second, fmt.Sprintf(`x_total{instance="h%d",n="%d"} 0+%[1]dx120`, host, host%2))...)
	}
	z.Declare(plan.Query{Expr: zoomed, Range: 10 * time.Minute})
	return z
}

func (z zoom) scrape() {
	z.Advance(5 * time.Second)
	for host := range z.hosts {
		z.Push(querytest.Series(z.t, z.Now(), 0, fmt.Sprintf(`x_total{instance="h%d",n="%d"} %d`, host, host%2, z.Now()-epoch+1e6))...)
	}
}

func (z zoom) grid() engine.Grid {
	end := z.Now() - z.Now()%zoomStep
	return engine.Grid{Start: end - 300_000, End: end, Step: zoomStep}
}

func (z zoom) ask(options ...querytest.Option) *query.Answer {
	a, err := z.Ask(zoomed, z.grid(), append(options, func(r *query.Request) { r.Encode = []byte{} })...)
	if err != nil {
		z.t.Error(err)
	}
	return a
}

// refresh returns how many builds an answer took, which must be the exact one, from summaries.
func (z zoom) refresh() (builds uint64) {
	z.t.Helper()
	before := z.builds()
	got, want := z.ask(), z.ask(querytest.From(certificate.Exact))
	if got.Certificate.Source != certificate.Summary || string(got.Data) != string(want.Data) {
		z.t.Errorf("got %s from %s, want %s", got.Data, got.Certificate.Source, want.Data)
	}
	return z.builds() - before
}

func (z zoom) builds() (n uint64) {
	for _, s := range z.Shards {
		n += s.Summaries().Counts().OnDemand
	}
	return n
}

func (z zoom) bytes() (n int64) {
	for _, s := range z.Shards {
		n += s.Summaries().MemoryBytes() - s.Summaries().Status().Bytes
	}
	return n
}

func TestAllViewersOfAnUndeclaredPanelShareOneRead(t *testing.T) {
	z := newZoom(t)
	reads := z.HoldViews()
	var viewers sync.WaitGroup
	for range 50 {
		viewers.Go(func() { z.ask() })
	}
	viewers.Wait()
	if reads.Load() != 1 || z.builds() != 2 {
		t.Errorf("50 viewers took %d reads and %d builds in two shards", reads.Load(), z.builds())
	}
}

func TestAHeldViewGainsItsStepsUnaskedAndGoesWhenNobodyLooks(t *testing.T) {
	z := newZoom(t)
	z.HoldViews()
	for refresh, want := range []uint64{2, 0, 0} {
		if builds := z.refresh(); builds != want {
			t.Errorf("refresh %d took %d builds, want %d", refresh, builds, want)
		}
		z.scrape()
		z.Backfill()
	}
	if z.bytes() == 0 {
		t.Error("held views take no memory")
	}
	for range 5 * 60 / 5 {
		z.scrape()
		z.Backfill()
	}
	if z.bytes() != 0 || z.Shards[0].Summaries().Holds() {
		t.Errorf("%d bytes are still held", z.bytes())
	}
}

func TestAWriterThatHasLostAHeldViewBuildsOnlyTheNewStep(t *testing.T) {
	z := newZoom(t)
	z.HoldViews()
	z.refresh()
	whole := z.bytes()
	z.Restart()
	z.scrape()
	z.refresh()
	if oneStep := z.bytes(); oneStep >= whole {
		t.Errorf("the graph took %d bytes, and its refresh %d", whole, oneStep)
	}
}

func TestTheCutOfAHeldAnswerIsRepeatedFromHeldViewsOnAnyServer(t *testing.T) {
	z := newZoom(t)
	z.HoldViews()
	first := z.ask()
	z.Push(querytest.Series(t, epoch-100_001, 0, `x_total{instance="h1",n="1"} 0`)...)
	if now := z.ask(); string(now.Data) == string(first.Data) {
		t.Fatal("a late sample has changed nothing")
	}
	z.HoldViews() // It is another engine.
	again := z.ask(querytest.From(certificate.Summary), func(r *query.Request) { r.Cut = first.Certificate.Cut })
	if string(again.Data) != string(first.Data) || again.Certificate.Cut != first.Certificate.Cut {
		t.Errorf("got %s, and at its cut %s", first.Data, again.Data)
	}
}

func TestALoadThatItsViewerHasLeftFinishesIntoTheCache(t *testing.T) {
	z := newZoom(t)
	reads := z.HoldViews()
	ctx, leave := context.WithCancel(t.Context())
	left := make(chan struct{})
	z.BeforeHeld = func() {
		leave()
		<-left
	}
	req := query.Request{Expr: zoomed, Grid: z.grid(), Options: query.Defaults(), Encode: []byte{}}
	if _, err := z.Engine.Query(ctx, req); !errors.Is(err, context.Canceled) {
		t.Errorf("the viewer got %v", err)
	}
	close(left)
	z.refresh()
	if reads.Load() != 1 {
		t.Errorf("the graph was read %d times", reads.Load())
	}
}

func TestALoadEndsSoonAfterItsLastViewerHasHungUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := startZoom(t)
		z.HoldViews()
		ctx, leave := context.WithCancel(t.Context())
		z.BeforeHeld = func() {
			leave()
			time.Sleep(5 * time.Second)
		}
		req := query.Request{Expr: zoomed, Grid: z.grid(), Options: query.Defaults(), Encode: []byte{}}
		if _, err := z.Engine.Query(ctx, req); !errors.Is(err, context.Canceled) {
			t.Errorf("the viewer got %v", err)
		}
		time.Sleep(10 * time.Second)
		if builds := z.builds(); builds != 0 {
			t.Errorf("%d builds were for nobody", builds)
		}
		z.BeforeHeld = nil
		z.refresh()
	})
}

// declareMany makes the plan large. With a small one, a reader holds out for the newest step.
func (z zoom) declareMany() {
	many := []plan.Query{{Expr: zoomed, Range: 10 * time.Minute}}
	for i := range 1000 {
		many = append(many, plan.Query{Expr: fmt.Sprintf(`sum(y{n="%d"})`, i)})
	}
	z.Declare(many...)
}

func TestAPanelThatReadsMinutesAgainHasNoStepBuiltForItself(t *testing.T) {
	z := newZoom(t)
	z.declareMany()
	z.HoldViews()
	z.refresh()
	z.scrape()
	z.Push(querytest.Series(t, epoch-200_001, 0, `x_total{instance="h1",n="1"} 0`)...)
	builds, got := z.builds(), z.ask()
	if z.builds() != builds || got.Certificate.Watermark < certificate.Seconds(z.Now()-zoomStep) {
		t.Errorf("it took %d builds to reach %v", z.builds()-builds, got.Certificate.Watermark)
	}
	want := z.ask(querytest.From(certificate.Exact), func(r *query.Request) { r.Cut = got.Certificate.Cut })
	if got.Certificate.Source != certificate.Summary || string(got.Data) != string(want.Data) {
		t.Errorf("got %s from %s, want %s", got.Data, got.Certificate.Source, want.Data)
	}
}

func TestOneViewerAsksForAStepThatIsNotThereYet(t *testing.T) {
	z := newZoom(t)
	z.declareMany()
	reads := z.HoldViews()
	z.refresh()
	z.scrape()
	before, builds := reads.Load(), z.builds()
	for range 20 {
		if a := z.ask(); a.Certificate.Watermark >= certificate.Seconds(z.Now()) {
			t.Errorf("the answer reaches %v", a.Certificate.Watermark)
		}
	}
	if n := reads.Load() - before; n != 1 || z.builds() != builds {
		t.Errorf("20 viewers took %d reads and %d builds", n, z.builds()-builds)
	}
	z.Backfill()
	z.AdvanceWithoutTick()
	if a := z.ask(); a.Certificate.Watermark < certificate.Seconds(z.Now()-1000) {
		t.Errorf("once the step is there, the answer reaches only %v", a.Certificate.Watermark)
	}
}

func TestTheViewersOfANewPanelWaitForItInAFullHouseAndMakeNoCrowd(t *testing.T) {
	z := newZoom(t)
	z.HoldViews()
	const viewers = 100
	gate, built := z.Engine.AddGate(), make(chan struct{})
	for range 1000 {
		gate.Arrive()
	}
	z.BeforeHeld = func() { <-built }
	var all sync.WaitGroup
	for range viewers {
		all.Go(func() { z.ask() })
	}
	testkit.Within(time.Minute)(t, "all are seated", func() bool { return gate.Seated() == viewers })
	for range 1000 - 200 {
		gate.Depart()
	}
	if gate.HasCrowd() {
		t.Error("those who are seated count towards a crowd")
	}
	close(built)
	all.Wait()
	if gate.Seated() != 0 {
		t.Errorf("%d chairs are still taken", gate.Seated())
	}
}

func TestWithoutAChairInAFullHouseANewPanelIsRefusedAtOnceAndIsReadyForTheRetry(t *testing.T) {
	z := newZoom(t)
	reads := z.HoldViews()
	gate, refused := z.Engine.AddGate(), make(chan struct{})
	for range 3000 {
		gate.Arrive()
		gate.TakeChair(time.Now(), admission.Planned)
	}
	z.BeforeHeld = func() { <-refused }
	_, err := z.Ask(zoomed, z.grid(), func(r *query.Request) { r.Encode = []byte{} })
	close(refused)
	if why, _ := errors.AsType[*refusal.Error](err); why == nil || why.Reason != refusal.Overloaded || why.Final {
		t.Errorf("the viewer got %v", err)
	}
	if _, err := z.Ask(zoomed, engine.Grid{Start: epoch - 300_000, End: epoch, Step: 15_000}); err != nil {
		t.Errorf("the declared panel got %v", err)
	}
	testkit.Within(time.Minute)(t, "a retry is answered", func() bool {
		_, err := z.Ask(zoomed, z.grid(), func(r *query.Request) { r.Encode = []byte{} })
		return err == nil
	})
	if reads.Load() != 1 {
		t.Errorf("the graph was read %d times", reads.Load())
	}
}

func TestANewDashboardThatIsOpenedForManyHostsNeedsNoRawSamplesFromTheSecondOn(t *testing.T) {
	z := newZoom(t)
	z.HoldViews()
	sourceOf := func(format string, n int) certificate.Source {
		a, err := z.Ask(fmt.Sprintf(format, n), z.grid())
		if err != nil {
			t.Fatal(err)
		}
		return a.Certificate.Source
	}
	for n := range z.hosts {
		if got := sourceOf(`rate(x_total{instance="h%d"}[70s])`, n); (got == certificate.Summary) != (n > 0) {
			t.Errorf("the panel of host %d came from %s", n, got)
		}
		if got := sourceOf(`rate(x_total{instance="h1"}[80s]) > %d`, n); got != certificate.Exact {
			t.Errorf("try %d of a threshold came from %s", n, got)
		}
	}
}

func TestViewersWhoWaitWhileLateSamplesComeShareOneRead(t *testing.T) {
	for _, isLoaded := range []bool{false, true} {
		t.Run(fmt.Sprint("loaded=", isLoaded), func(t *testing.T) {
			z := newZoom(t)
			reads := z.HoldViews()
			gate, reading, released := z.Engine.AddGate(), make(chan struct{}, 100), make(chan struct{})
			if isLoaded {
				z.refresh()
			}
			before := reads.Load()
			z.BeforeHeld = func() {
				reading <- struct{}{}
				<-released
			}
			var viewers sync.WaitGroup
			for n := range 12 {
				z.Push(querytest.Series(t, epoch-20_001-int64(n), 0, `x_total{instance="h1",n="1"} 0`)...)
				viewers.Go(func() { z.ask() })
				testkit.Within(time.Minute)(t, "the viewer waits", func() bool { return gate.Seated() == n+1 && len(reading) == 1 })
			}
			close(released)
			viewers.Wait()
			if n := reads.Load() - before; n != 2 {
				t.Errorf("12 viewers took %d reads", n)
			}
			z.refresh()
		})
	}
}
