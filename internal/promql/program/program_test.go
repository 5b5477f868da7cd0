package program_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/program"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func randomQueries(rng *rand.Rand, n int) (queries []plan.Query) {
	for range n {
		q := plan.Query{Expr: querytest.RandomExpr(rng, rng.IntN(4)), Range: time.Hour, Variant: plan.Variant{Estimates: true}}
		q.Step = []time.Duration{15, 15, 15, 20, 60}[rng.IntN(5)] * time.Second
		if rng.IntN(8) == 0 {
			q.Expr = strings.ReplaceAll(q.Expr, "[3m]", "[2h]")
		}
		if !strings.Contains(q.Expr, "limitk") { // Which series it keeps is up to their order.
			queries = append(queries, q)
		}
	}
	return queries
}

// randomSeries have NaN, infinities, histograms, holes and stale markers. For half of the seeds, most are scraped together.
func randomSeries(rng *rand.Rand, id string) []promql.Series {
	series := querytest.RandomHost(rng, id, epoch, epoch+10*minute)
	if rng.IntN(2) == 0 {
		for _, s := range series {
			for row := range s.Floats {
				s.Floats[row].T = epoch + int64(row)*7000
				if value.IsStaleNaN(s.Floats[row].F) && rng.IntN(3) > 0 {
					s.Floats[row].F = 1
				}
			}
		}
	}
	return series
}

// A collector may take one way and a repair another, so each must give the very same cells as the engine.
func FuzzAProgramGivesWhatTheEngineDoes(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 0))
		queries := randomQueries(rng, 180)
		for _, id := range []string{"h1", "h2"} { // The second gets the routines of the first.
			series := randomSeries(rng, id)
			rng.Shuffle(len(series), func(i, j int) { series[i], series[j] = series[j], series[i] })
			h := newHost(series, queries)
			h.bind(len(series))
			h.check(t, h.run(epoch, epoch+16*minute, nil), &h.source, always)
		}
	})
}

func FuzzNewStepsGiveWhatTheEngineDoesUnderChurn(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 1))
		series := randomSeries(rng, "h1")
		series[1], series[6] = series[6], series[1] // The first two show which labels are common.
		h := newHost(series, randomQueries(rng, 1+rng.IntN(60)))
		h.bind(2)
		for now := int64(epoch); now < epoch+11*minute; {
			switch rng.IntN(8) {
			case 0, 1:
				h.bind(min(len(series), h.names.Len()+1+rng.IntN(4)))
			case 2:
				gone := h.matches[:len(h.matches)/4]
				h.matches = h.matches[len(gone):]
				for _, m := range gone {
					h.frame.Bind(&h.program, h.names.List, []program.Match{{View: m.View}})
				}
			case 3:
				h.toggleDelay(t, now)
			}
			next := now + []int64{5000, 15_000, 15_000, 70_000}[rng.IntN(4)]
			h.check(t, h.run(now-rng.Int64N(8)/7*30_000, next, &h.store), &h.source, always)
			now = next
		}
	})
}

// toggleDelay holds the next samples back, or else lets them come late and repairs the steps that have lacked them.
func (h *host) toggleDelay(t *testing.T, now int64) {
	before := h.source
	if h.hidden == (batch.Span{}) {
		h.hidden = batch.Span{From: now, To: now + 40_000}
		return
	}
	h.hidden = batch.Span{}
	h.store.Rewind(before.hidden.From + 1)
	fresh, old := h.sheet(epoch, now), h.sheet(epoch, now)
	h.frame.Run(&h.program, h.names.List,
		program.Pass{Source: &h.source, Sheet: fresh, Span: before.hidden},
		program.Pass{Source: &before, Sheet: old, Span: before.hidden})
	h.check(t, fresh, &h.source, before.hidden)
	h.check(t, old, &before, before.hidden)
}

func TestMostRandomViewsCompileAndAlikeHostsShareThem(t *testing.T) {
	queries := randomQueries(rand.New(rand.NewPCG(1, 2)), 500)
	var hosts [2]*host
	for i, id := range []string{"h8", "h9"} {
		series := randomSeries(rand.New(rand.NewPCG(1, 3)), id)
		if i == 1 {
			slices.Reverse(series)
		}
		hosts[i] = newHost(series, queries)
		hosts[i].bind(len(series))
	}
	feeds := hosts[0].program.Feeds(hosts[0].names.List)
	compiled := len(slices.DeleteFunc(feeds, func(f program.Feed) bool { return !f.Foreseen }))
	if all, shared := hosts[0].program.Routines(&hosts[1].program); compiled < all/2 || shared < all*9/10 || all < 200 {
		t.Errorf("of %d views, %d are compiled and %d shared", all, compiled, shared)
	}
}

func TestAJoinStaysCompiledWhenAPartnerIsReplaced(t *testing.T) {
	h := boundHost(querytest.Series(t, epoch, 15*time.Second, `
		x{instance="h1",queue="a"} 1+1x8
		x{instance="h1",queue="b"} 5+2x8
		build{instance="h1",version="1"} 2 2 2 stale _ _ _ 2 2
		build{instance="h1",version="2"} _ _ _ 3 3 3 3 3 3`),
		`sum by (version) (x * on (instance) group_left (version) build)`, `x > on (instance) group_left () build`,
		`build < on (instance) group_right (version) x`, `build - on (instance) x{queue="a"}`, `x{queue="b"} / on (instance) build`)
	h.check(t, h.run(epoch, epoch+6*15_000, nil), &h.source, always)
	both := h.run(epoch+7*15_000, epoch+8*15_000, nil)
	for _, feed := range h.program.Feeds(h.names.List) {
		if failure := both.Of(feed.View).Failure; !feed.Foreseen || failure == nil {
			t.Errorf("%s: compiled is %t, and with both partners at once the error is %v", feed.View.Text, feed.Foreseen, failure)
		}
	}
}

// counters are scraped every 6 s, for so many minutes.
func counters(n, minutes int) (all []promql.Series) {
	for i := range n {
		s := promql.Series{Metric: labels.FromStrings("__name__", "x", "instance", "a", "half", fmt.Sprint(i%2), "n", fmt.Sprint(i))}
		for scrape := range 10 * minutes {
			s.Floats = append(s.Floats, promql.FPoint{T: epoch + int64(scrape)*6000, F: float64(1e6 + scrape*(i%50))})
		}
		all = append(all, s)
	}
	return all
}

func TestASteadyStepReadsLittleAndAllocatesNothing(t *testing.T) {
	series := counters(100, 90)
	for i, s := range series {
		series[i].Metric = labels.NewBuilder(s.Metric).Set("__name__", "x_total").Labels()
	}
	h := boundHost(series, `sum(rate(x_total[30m]))`, `sum by (half) (rate(x_total[5m]))`, `max(avg_over_time(x_total{n="1"}[30m]))`, `x_total > 1e9`,
		`sum by (instance) (irate(x_total{n="2"}[1m])) / on (instance) abs(x_total{n="3"}) or deriv(x_total{n="4"}[5m])`)
	sheet, now := new(cells.Sheet), int64(epoch+30*minute)
	step := func() {
		now += 15_000
		sheet.Reset()
		for _, m := range h.matches {
			sheet.Add(m.View, cells.Steps(now-1, now, 15_000))
		}
		h.frame.Run(&h.program, h.names.List, program.Pass{Source: &h.source, Sheet: sheet, Span: always, Recent: &h.store, Room: 1 << 30})
	}
	step()
	h.read = 0
	allocations := testing.AllocsPerRun(199, step)
	if allocations > 0 && !underRace || h.read > 200*100*15/6*21/10 || h.store.Bytes() > 100*150 {
		t.Errorf("a step allocates %v times; all have read %d samples, and keep %d bytes", allocations, h.read, h.store.Bytes())
	}
	h.check(t, sheet, &h.source, always)
}

func TestAViewThatIsAheadDoesNotTakeTheStoreFromTheRest(t *testing.T) {
	h := boundHost(counters(100, 60), `sum(rate(x[30m]))`, `x{n="1"}`)
	h.run(epoch+30*minute-1, epoch+30*minute, &h.store)
	h.read = 0
	for now := int64(epoch + 30*minute); now < epoch+35*minute; now += 15_000 {
		for _, m := range h.matches {
			sheet, step := new(cells.Sheet), now+15_000
			if len(m.Series) == 1 {
				step += 30_000
			}
			sheet.Add(m.View, cells.Steps(step-1, step, 15_000))
			h.frame.Run(&h.program, h.names.List, program.Pass{Source: &h.source, Sheet: sheet, Span: always, Recent: &h.store, Room: 1 << 30})
			h.check(t, sheet, &h.source, always)
		}
	}
	if arrived := 100 * 50; h.read > 4*arrived {
		t.Errorf("%d samples were read while %d arrived", h.read, arrived)
	}
}

func TestALargeProducerIsBoundAndReadInParts(t *testing.T) {
	h := newHost(counters(5001, 4), []plan.Query{{Expr: `sum by (half) (rate(x[3m]))`}, {Expr: `2 * x`}, {Expr: `max by (instance) (x)`}})
	h.bind(5000)
	before := h.program
	h.run(epoch+165_000, epoch+180_000, &h.store)
	h.bind(5001)
	if all, shared := h.program.Routines(&before); all != 21 || shared != 18 {
		t.Errorf("after a birth, %d of %d bindings are as they were", shared, all)
	}
	h.check(t, h.run(epoch+180_000, epoch+195_000, &h.store), &h.source, always)
}

func TestViewsShareResultsOnlyWithinABoundAndOnlyTheirOwn(t *testing.T) {
	for _, c := range []struct{ series, minutes, calls int }{
		{350, 100, 3}, // more values than are kept, and more samples than are read at once
		{3, 1, 70},    // more calls
		{6000, 1, 46}, // more places
	} {
		var exprs []string
		for i := range c.calls { // They differ in the ninth digit.
			for _, form := range []string{`sum(quantile_over_time(0.5%08d, x{n=~"%s"}[10s]))`, `max by (half) (quantile_over_time(0.5%08d, x{n=~"%s"}[10s]))`} {
				exprs = append(exprs, fmt.Sprintf(form, i, "..?.?"))
			}
		}
		h := boundHost(counters(c.series, c.minutes), exprs...)
		h.check(t, h.run(epoch, epoch+int64(c.minutes)*minute, nil), &h.source, always)
		if values, places := h.frame.Kept(); values == 0 || max(values, places) > program.MostKept+4*c.minutes*c.series {
			t.Errorf("%+v: the frame keeps %d values and %d places", c, values, places)
		}
	}
}

func TestEachViewMeetsAnAnnotationOnACallThatTheyShare(t *testing.T) {
	h := boundHost(counters(2, 1), `sum(quantile_over_time(2, x[1m]))`, `max(quantile_over_time(2, x[1m]))`, `sum(rate(x[1m]))`, `min(rate(x[1m]))`)
	for _, p := range slices.Concat(h.run(epoch, epoch+30_000, nil).Patches(), h.run(epoch, epoch+30_000, &h.store).Patches()) {
		if len(p.Notes) != 1 || p.Notes[0].Text.Disqualifies() == strings.HasPrefix(p.View.Text, "rate") {
			t.Errorf("%s: the notes are %v", p.View.Text, p.Notes)
		}
	}
}

func TestWithoutRoomOrSamplesNoCellIsWrong(t *testing.T) {
	h := boundHost(counters(100, 10), `sum(rate(x[5m]))`, `sum(rate(x[2h]))`)
	sheet := h.sheet(epoch+5*minute, epoch+6*minute)
	h.frame.Run(&h.program, h.names.List, program.Pass{Source: &h.source, Sheet: sheet, Span: always, Recent: &h.store, Room: 1000})
	h.check(t, sheet, &h.source, always)
	if h.store.Bytes() > 0 {
		t.Errorf("the store keeps %d bytes", h.store.Bytes())
	}
	h.err = errors.New("the disk is gone")
	for _, p := range h.run(epoch+6*minute, epoch+7*minute, &h.store).Patches() {
		if !errors.Is(p.Err(), program.ErrUnreadable) {
			t.Errorf("%s: the error is %v", p.View.Text, p.Err())
		}
	}
}

func TestNestedJoinsBindInTimeByTheirSize(t *testing.T) {
	expr := "x"
	for range 14 {
		expr = "x * on (instance) group_left (a, b, c, d, e, f, g, h) (" + expr + ")"
	}
	if h := boundHost(counters(1, 1), expr); !h.program.Feeds(h.names.List)[0].Foreseen {
		t.Error("it was left to the engine")
	}
}

// Its steps share their subqueries, and one limit on their time.
func TestTheEngineTakesSeveralNewStepsTogether(t *testing.T) {
	h, looks := boundHost(counters(2, 10), `max_over_time(x[5m:1s])`), 0
	h.frame.Stopwatch = func() time.Duration { looks++; return 0 }
	h.check(t, h.run(epoch+5*minute, epoch+10*minute, &h.store), &h.source, always)
	if evaluations := looks/2 - 1; evaluations != 1 {
		t.Errorf("it was called %d times", evaluations)
	}
}

func TestAVeryLongListOfLabelsIsLeftToTheEngineWhichCanBeInterrupted(t *testing.T) {
	var names strings.Builder
	for i := range 1000 {
		fmt.Fprint(&names, "l", i, ",")
	}
	h := boundHost(counters(1, 1), `x * on (instance) group_left (`+names.String()+`) x`, `sum without (`+names.String()+`) (x)`)
	for _, feed := range h.program.Feeds(h.names.List) {
		if feed.Foreseen {
			t.Errorf("%.40s was compiled", feed.View.Text)
		}
	}
}

func TestABugInOneViewLeavesTheOthers(t *testing.T) {
	h, before := newHost(counters(2, 1), []plan.Query{{Expr: `sum(sum_over_time(x[41s]))`}, {Expr: `max(x)`}}), program.Panics.Load()
	broken := 0
	for _, m := range h.index.Match([]labels.Labels{h.series[0].Metric}) {
		if call, is := m.View.Def.Expr.(*parser.Call); is {
			call.Func = nil
		}
	}
	h.bind(2)
	for _, p := range h.run(epoch, epoch+minute, nil).Patches() {
		if p.Failed() || p.Failure != nil {
			broken++
		} else if p.Groups() != 1 {
			t.Errorf("%s has no value", p.View.Text)
		}
	}
	if broken != 1 || program.Panics.Load() == before {
		t.Errorf("%d views have failed, or the panic was not counted", broken)
	}
}

func TestAViewMayTakeOnlyWhatItsSeriesExplain(t *testing.T) {
	f := func(expr, why string, series []promql.Series) {
		t.Helper()
		h := boundHost(series, expr)
		err := h.run(epoch, epoch+15_000, nil).Patches()[0].Err()
		if errors.Is(err, cells.ErrOverrun) != (why != "") || !strings.Contains(fmt.Sprint(err), why) {
			t.Errorf("%.60s: %v", expr, err)
		}
	}
	replace := func(with string) string { return `label_replace(x, "copy", "` + with + `", "n", "(.*)")` }
	long := counters(2, 1)
	long[1].Metric = labels.FromStrings("__name__", "x", "instance", "a", "n", strings.Repeat("n", 10_000))
	f(replace("$1 $1"), "", long)
	f(replace(strings.Repeat("-", 1000)), "", counters(2, 1))
	f(replace(strings.Repeat("-", 10_000)), "makes labels", counters(2, 1))
	f(`count(label_join(x, "big", "`+strings.Repeat("-", 4000)+`"`+strings.Repeat(`, "n"`, 500)+`))`, "MiB", counters(100, 1))
}
