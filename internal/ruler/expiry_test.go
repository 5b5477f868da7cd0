package ruler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif/whatiftest"
	"vouch/tools/testkit"
)

// newDeskOfSteadyOrders has had an order a minute from each of two shops for seven hours, and keeps their samples for four.
func newDeskOfSteadyOrders(t *testing.T, rules ...string) *desk {
	d := newDesk(t, epoch)
	d.Limits.Keep = 4 * time.Hour
	d.load("rules", "groups: [{name: g, interval: 1m, rules: [{"+strings.Join(rules, "}, {")+"}]}]")
	for orders := range 7 * 60 {
		d.Jump(d.Now() + archiveMinute)
		d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf("orders_total{instance='a'} %d\norders_total{instance='b'} %[1]d", orders))...)
	}
	return d
}

// expireBefore drops the samples before a time, as the log orders when that is beyond the retention.
func (d *desk) expireBefore(horizon int64) {
	for _, s := range d.Shards {
		s.Begin(s.Position()+1, d.Now())
		s.Expire(horizon, horizon)
		must(0, s.Publish())
	}
	d.cfg.Horizon = func() int64 { return horizon }
}

func TestARecordedStepKeepsItsValueOrIsWithheldAsItsSamplesExpire(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		rng := rand.New(rand.NewPCG(seed, 0))
		window, offset := 10+rng.Int64N(100), rng.Int64N(40)
		d := newDeskOfSteadyOrders(t, fmt.Sprintf(`record: r, expr: 'sum(increase(orders_total[%dm] offset %dm)) or vector(0)'`, window, offset+1),
			`record: mean, expr: 'avg_over_time(r[20m])'`, `record: count, expr: 'sum(count_over_time(r[20m]))'`)
		g := minutes(3*60, 7*60, time.Minute)
		exprs := []string{`r`, `sum(r)`, `mean`, `count`, `min_over_time(r[10m])`, `min_over_time(r[10m:1m])`, `r offset 3m`}
		was := map[string]querytest.Numbers{}
		for _, expr := range exprs {
			was[expr] = querytest.Flatten(must(d.Ask(expr, g)).Value)
		}
		horizon := epoch + 3*60*archiveMinute + rng.Int64N(10*archiveMinute)
		d.expireBefore(horizon)
		whole := horizon + (window+offset+30)*archiveMinute
		for _, expr := range exprs {
			shown := querytest.Flatten(must(d.Ask(expr, g)).Value)
			for at, want := range was[expr] {
				if got, isShown := shown[at]; isShown && math.Abs(got-want) > 1e-9 || !isShown && at.T >= whole {
					t.Fatalf("seed %d: %s at minute %d was %v, and is %v", seed, expr, (at.T-epoch)/archiveMinute, want, got)
				}
			}
			short := querytest.At(horizon + 8*archiveMinute)
			if _, err := d.Ask(expr, short); err == nil || !strings.Contains(err.Error(), "have expired") {
				t.Errorf("seed %d: %s of a step that has lost samples: %v", seed, expr, err)
			}
			if a := must(whatiftest.Ask(t, d.whatIf, reading.Gone, expr, short)); len(a.Unknown) == 0 {
				t.Errorf("seed %d: an alert would decide %s from %v", seed, expr, a.Value)
			}
		}
	}
}

func TestARuleThatComparesWithAStepWhoseSamplesHaveExpiredIsUnknown(t *testing.T) {
	t.Parallel()
	d := newDeskOfSteadyOrders(t, `record: r, expr: 'sum(increase(orders_total[2h]))'`, `record: growth, expr: 'r / r offset 3h'`, `record: percent, expr: 100 * growth`)
	d.wantValues(`percent`, d.Now(), "", 100)
	d.expireBefore(epoch + 3*60*archiveMinute)
	for _, expr := range []string{`r / r offset 3h`, `growth`, `max(percent)`} {
		if a, err := d.Ask(expr, querytest.At(d.Now())); err == nil {
			t.Errorf("%s is %v", expr, a.Value)
		}
		if a := must(whatiftest.Ask(t, d.whatIf, reading.Gone, expr, querytest.At(d.Now()))); len(a.Unknown) == 0 {
			t.Errorf("an alert would decide %s from %v", expr, a.Value)
		}
	}
}

func TestAWindowThatIsLongerThanTheRetentionStillDecidesItsNewestSteps(t *testing.T) {
	t.Parallel()
	d := newDeskOfSteadyOrders(t, `record: r, expr: 'sum(increase(orders_total[5m]))'`, `record: budget, expr: 'avg_over_time(r[30d])'`,
		`record: raw, expr: 'sum(increase(orders_total[30d]))'`)
	d.expireBefore(epoch + 3*60*archiveMinute)
	for _, expr := range []string{`budget`, `raw`, `sum(avg_over_time(r[30d]))`, `raw offset 10m`} {
		if a := must(whatiftest.Ask(t, d.whatIf, reading.Gone, expr, querytest.At(d.Now()))); len(a.Unknown) > 0 || len(vectorOf(a.Answer)) != 1 {
			t.Errorf("an alert reads %s as %v, of which %v is unknown", expr, a.Value, a.Unknown)
		}
	}
	d.wantValues(`min_over_time(r[30d])`, d.Now(), "beyond the retention", 10)
	d.wantValues(`min_over_time(sum(r)[30d:1m])`, d.Now(), "beyond the retention", 10)
	d.wantValues(`absent_over_time(raw[10m] offset 2h)`, d.Now(), "beyond the retention")
	d.wantValues(`r offset 1d`, d.Now(), "beyond the retention")
	if a, err := d.Ask(`raw offset 2h`, querytest.At(d.Now())); err == nil {
		t.Errorf("a step that has lost half of its samples is %v", a.Value)
	}
}

func TestAnAlertsWindowLacksNoExpiredStep(t *testing.T) {
	t.Parallel()
	d := newDeskOfSteadyOrders(t, `record: r, expr: 'sum(increase(orders_total[30m]))'`)
	d.load("alerts", `groups: [{name: g, interval: 1m, rules: [{alert: Short, expr: 'sum_over_time(r[100m] offset 115m) < 0.99 * 6000'}]}]`)
	step := func() {
		d.Jump(d.Now() + archiveMinute)
		d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf("orders_total{instance='a'} %d\norders_total{instance='b'} %[1]d", (d.Now()-epoch)/archiveMinute-1))...)
		d.catchUp()
	}
	step()
	wantTold(t, d.told)
	d.expireBefore(epoch + 180*archiveMinute)
	step()
	wantTold(t, d.told)
	for _, window := range []string{`r[100m] offset 115m`, `r[100m:1m] offset 115m`} {
		expr := `count_over_time(` + window + `)`
		if a := must(whatiftest.Ask(t, d.whatIf, reading.Gone, expr, querytest.At(d.Now()))); len(a.Unknown) == 0 {
			t.Errorf("an alert would decide %s from %v", expr, a.Value)
		}
		if a, err := d.Ask(expr, querytest.At(d.Now())); err == nil && !strings.Contains(fmt.Sprint(a.Warnings), "have expired") {
			t.Errorf("%s is %v, with the warnings %q", expr, a.Value, a.Warnings)
		}
		if a := must(d.Ask(expr, querytest.At(d.Now()), querytest.MinCoverage(0))); !slices.Equal(values(a), []float64{100}) {
			t.Errorf("with nothing withheld, %s is %v", expr, a.Value)
		}
	}
	if a := must(whatiftest.Ask(t, d.whatIf, reading.Gone, `sum_over_time(r[100m] offset 110m)`, querytest.At(d.Now()))); len(a.Unknown) > 0 {
		t.Errorf("of a window that has all its steps, %v is unknown", a.Unknown)
	}
}

// The retention is four hours, and the steps of its first ten minutes have lost samples.
func TestAMeanOverTheWholeRetentionIsDecidedAfterAnExpiry(t *testing.T) {
	t.Parallel()
	d := newDeskOfSteadyOrders(t, `record: r, expr: 'sum(increase(orders_total[10m]))'`)
	d.expireBefore(epoch + 178*archiveMinute)
	for expr, isKnown := range map[string]bool{
		`avg_over_time(r[4h])`: true, `r > 0 and avg_over_time(r[4h:1m]) > 0`: true, `r and sum_over_time(r[4h]) / count_over_time(r[4h])`: true,
		`sum_over_time(r[4h])`: false, `sum_over_time(r[4h]) / 240`: false, `sum_over_time(r[4h]) / sum_over_time(r[1h])`: false,
		`sum_over_time(r[4h]) / sum(increase(orders_total[4h]))`: false, `avg_over_time(r[100m] offset 135m)`: false,
	} {
		if a := must(whatiftest.Ask(t, d.whatIf, reading.Gone, expr, querytest.At(d.Now()))); (len(a.Unknown) == 0) != isKnown {
			t.Errorf("an alert reads %s as %v, of which %v is unknown", expr, a.Value, a.Unknown)
		}
	}
}

func TestATotalOverTheWholeRetentionIsDecidedAfterAnExpiry(t *testing.T) {
	t.Parallel()
	d := newDeskOfSteadyOrders(t, `record: r, expr: 'sum(increase(orders_total[10m]))'`)
	d.expireBefore(epoch + 178*archiveMinute)
	a := must(whatiftest.Ask(t, d.whatIf, reading.Gone, `r and sum_over_time(r[4h]) > 100`, querytest.At(d.Now())))
	isHeld := len(a.Unknown) > 0 && !a.OneWindow
	testkit.KnownIssue(t, "a-total-over-the-retention-pages-late", testkit.SymptomIf(isHeld, "%v is unknown", a.Value))
}
