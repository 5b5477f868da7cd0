package whatif_test

import (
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
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
	"vouch/internal/sched/exact"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

const epoch = querytest.Epoch

// A darkFleet has hosts that push every 15 s, unless they are dark.
type darkFleet struct {
	*querytest.Rig
	whatIf  *whatif.Engine
	t       *testing.T
	rng     *rand.Rand
	totals  []int
	dark    map[int]bool
	watches map[string]*whatif.Watch
	behind  int64 // how much its rules have to catch up
}

func newDarkFleet(t *testing.T, seed uint64, shards, hosts int, exprs ...string) *darkFleet {
	f := &darkFleet{
		Rig: querytest.New(t, shards, epoch), t: t, rng: rand.New(rand.NewPCG(seed, 0)),
		totals: make([]int, hosts), dark: map[int]bool{}, watches: map[string]*whatif.Watch{},
	}
	f.whatIf = whatif.New(f.Engine)
	var queries []plan.Query
	for _, expr := range exprs {
		queries = append(queries, plan.Query{Expr: expr, Step: 15 * time.Second, Range: time.Hour})
		watch, err := f.whatIf.Watch(f.Readers(), expr)
		if err != nil {
			t.Fatal(err)
		}
		watch.Every = 15_000
		f.watches[expr] = watch
	}
	f.Declare(queries...)
	return f
}

func (f *darkFleet) scrape(host int, at int64) {
	f.totals[host] += 1 + f.rng.IntN(100)
	text := fmt.Sprintf("x_total{ID,code='200'} %d\nx_total{ID,code='500'} %d\ng{ID} %d\nh{ID} {{schema:0 count:%[1]d sum:%[1]d buckets:[%[1]d]}}",
		f.totals[host], f.totals[host]/10, f.rng.IntN(100))
	f.Push(querytest.Series(f.t, at, 0, strings.ReplaceAll(text, "ID", fmt.Sprintf("instance='%d',depot='%d'", host, host%2)))...)
}

func (f *darkFleet) step() {
	f.Advance(15 * time.Second)
	for host := range f.totals {
		if !f.dark[host] {
			f.scrape(host, f.Now())
		}
	}
}

func (f *darkFleet) read(expr string, r reading.Reading, watch *whatif.Watch, source certificate.Source) (*whatif.Answer, error) {
	req := whatif.Request{Expr: expr, Grid: querytest.At(f.Now()), Options: query.Defaults(), Quiet: true, Reading: r, Watch: watch}
	req.Source = source
	req.Class = exact.Alert
	if f.behind > 0 {
		req.Grid = engine.Grid{Start: f.Now() - f.behind, End: f.Now(), Step: 15_000}
	}
	return f.whatIf.Query(f.t.Context(), req)
}

// disturb changes a host's state, or its past.
func (f *darkFleet) disturb() {
	host, past := 1+f.rng.IntN(len(f.totals)-1), f.Now()-15_000*f.rng.Int64N(10)
	switch f.rng.IntN(6) {
	case 0, 1:
		f.dark[host] = !f.dark[host]
	case 2, 3:
		f.scrape(host, past-1-f.rng.Int64N(14_000))
	case 4:
		f.Delete(fmt.Sprintf(`{instance="%d"}`, host), batch.Span{From: past - 1, To: past})
	}
}

// wantAsFromRawSamples compares a rule's reading with that of a request which keeps nothing and takes no shortcut.
func (f *darkFleet) wantAsFromRawSamples(expr string, r reading.Reading) {
	want, wantErr := f.read(expr, r, nil, certificate.Exact)
	if wantErr != nil || want.Certificate.Watermark < certificate.Seconds(f.Now()) {
		return
	}
	got, err := f.read(expr, r, f.watches[expr], certificate.Auto)
	if err != nil || r.Kind == reading.Unreachable && len(got.Away) != len(want.Away) || querytest.Flatten(got.Value).Differences(querytest.Flatten(want.Value), 1e-12) != nil {
		f.t.Fatalf("at %d, in reading %v, %s is %v (%v), and from raw samples %v", f.Now()-epoch, r, expr, got.Value, err, want.Value)
	}
}

func FuzzKeptSharesChangeNoReading(fuzz *testing.F) {
	exprs := []string{
		`sum by (depot) (rate(x_total[3m]))`, `sum by (depot) (rate(x_total[3m])) > 1`, `sum(rate(x_total{code="500"}[1m])) / sum(rate(x_total[1m]))`,
		`max(max_over_time(g[2m]))`, `avg(g)`, `g > 50`, `sum(g) + sum(deriv(g[2m]))`, `sum(g)`, `sum(g offset 1m)`, `sum(changes(g[2m]))`,
		`histogram_count(sum(rate(h[2m])))`, `count(g) < 20`,
	}
	fuzzReadings(fuzz, 2, exprs, reading.Gone, reading.CarriedOn, reading.Unreachable, reading.LeftOut, reading.Survivors)
}

// fuzzReadings takes some readings at each step of a fleet whose hosts come and go.
func fuzzReadings(fuzz *testing.F, shards int, exprs []string, kinds ...reading.Kind) {
	fuzz.Add(uint64(1))
	fuzz.Fuzz(func(t *testing.T, seed uint64) {
		f := newDarkFleet(t, seed, shards, 6, exprs...)
		for step := range 45 {
			f.step()
			if step < 6 {
				continue
			}
			f.disturb()
			for _, expr := range exprs {
				for _, kind := range kinds {
					f.wantAsFromRawSamples(expr, reading.Reading{Kind: kind}.About(f.Now()))
				}
			}
		}
	})
}

func TestADeletionEndsTheKeptShareOfASilentHost(t *testing.T) {
	const expr = `sum(rate(x_total[5m]))`
	f, carriedOn := newDarkFleet(t, 1, 1, 6, expr), reading.Reading{Kind: reading.CarriedOn}
	for step := range 16 {
		f.dark[1] = step >= 8
		f.step()
		if step == 13 {
			f.Delete(`{instance="1"}`, batch.Span{From: epoch, To: epoch + 60_000})
		}
		f.Backfill()
		want, _ := f.read(expr, carriedOn, nil, certificate.Exact)
		got, err := f.read(expr, carriedOn, f.watches[expr], certificate.Auto)
		if step > 11 && (err != nil || querytest.Flatten(got.Value).Differences(querytest.Flatten(want.Value), 1e-12) != nil) {
			t.Fatalf("at step %d it is %v (%v), and from raw samples %v", step, got.Value, err, want.Value)
		}
	}
}

func TestSilentHostsAreReadOnceForManySteps(t *testing.T) {
	const expr, hosts = `sum(rate(x_total[5m]))`, 40
	f, carriedOn := newDarkFleet(t, 1, 1, hosts, expr), reading.Reading{Kind: reading.CarriedOn}
	for step := range 8 {
		for host := 1; step == 5 && host < hosts; host++ {
			f.dark[host] = true
		}
		f.step()
	}
	f.Backfill()
	if a, _ := f.read(expr, carriedOn, f.watches[expr], certificate.Summary); a.Certificate.Refused != refusal.Unplanned {
		t.Fatalf("so many raw samples are read at once: %+v", a.Certificate)
	} else if _, err := f.read(expr, carriedOn, f.watches[expr], certificate.Auto); err != nil {
		t.Fatal(err)
	}
	for range 8 {
		f.step()
		f.Backfill()
		if _, err := f.read(expr, carriedOn, f.watches[expr], certificate.Summary); err != nil {
			t.Fatal(err)
		}
	}
}

func TestARuleWaitsForNoRepair(t *testing.T) {
	t.Run("live", func(t *testing.T) { waitsForNoRepair(t, 0) })
	t.Run("behind", func(t *testing.T) { waitsForNoRepair(t, 120_000) })
}

func waitsForNoRepair(t *testing.T, behind int64) {
	const expr = `sum(count_over_time(g[5m]))`
	f, gone := newDarkFleet(t, 1, 1, 2, expr), reading.Reading{Kind: reading.Gone}
	for range 12 {
		f.step()
	}
	f.Backfill()
	f.behind = behind
	f.scrape(0, f.Now()-100_000)
	for i, when := range []string{"at first", "after a further revision"} { // A second try keeps the cut of the first.
		if a, err := f.read(expr, gone, f.watches[expr], certificate.Summary); err != nil || !strings.Contains(a.Value.String(), fmt.Sprintf("25 @[%d]", f.Now())) {
			t.Errorf("%s it is %v (%v)", when, a.Value, err)
		}
		f.scrape(0, f.Now()-101_000-int64(i))
	}
}
