package whatif_test

import (
	"slices"
	"testing"

	"vouch/internal/certificate"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
)

// Each is empty on some steps. Only in the first list does a host that goes never bring a result about.
var thresholds = [...][]string{{
	`g > 90`, `max by (depot) (g) > 80`, `85 <= max(abs(-g))`, `min(g) < 10`, `count(g > 50) > 3`, `g > 70 and on (instance) x_total`,
	`g > 80 unless on (instance) rate(x_total[1m]) > 4`, `g / on (instance) group_right x_total > 0.5`, `max(max_over_time(g[1m])) > 95`,
}, {
	`max(g) < 70`, `min by (depot) (g) > 40`, `70 > max(g)`, `-max(g) > -70`, `avg(g) > 60`, `count(g > 20) < 4`, `max(g) > 1.8 * scalar(avg(g))`,
	`rate(x_total[2m]) unless on (instance) g`, `(g or 100 * count_over_time(g[2m])) > 100`, `max(-max by (depot) (g)) > -50`,
	`topk(1, g) < 70`, `min_over_time(count(g > -1)[1m:15s]) < 6`, `max(g) > bool 50 == 0`,
}}

func FuzzThresholdsAreReadAsFromRawSamples(fuzz *testing.F) {
	fuzzReadings(fuzz, 1, slices.Concat(thresholds[:]...), reading.Gone, reading.CarriedOn)
}

func TestASilentHostIsNotReadForAThresholdThatNobodyReaches(t *testing.T) {
	exprs := []string{`g > 100`, `max by (depot) (g) > 100`, `min(g) < 0`}
	f := newDarkFleet(t, 1, 1, 40, exprs...)
	for step := range 8 {
		for host := 1; step == 5 && host < 40; host++ {
			f.dark[host] = true
		}
		f.step()
	}
	f.Backfill()
	for _, expr := range exprs {
		a, err := f.read(expr, reading.Reading{Kind: reading.Gone}, f.watches[expr], certificate.Summary)
		if err != nil || len(querytest.Flatten(a.Value)) > 0 || len(a.Withheld) == 0 {
			t.Errorf("%s is %v (%v), and %d groups fall short", expr, a.Value, err, len(a.Withheld))
		}
	}
}

func TestASilentHostsMaximumBelowTheThresholdNeedsNoOtherHostsSamples(t *testing.T) {
	const expr = `max by (depot) (g) > 500`
	f := newDarkFleet(t, 1, 1, 6, expr)
	for step := range 8 {
		f.step()
		f.Push(querytest.Series(t, f.Now(), 0, `g{instance="hot",depot="1"} 900`)...)
		if step < 5 {
			f.Push(querytest.Series(t, f.Now(), 0, `g{instance="warm",depot="0"} 400`)...)
		}
	}
	f.Backfill()
	a, err := f.read(expr, reading.Reading{Kind: reading.Gone}, f.watches[expr], certificate.Summary)
	if err != nil || len(querytest.Flatten(a.Value)) != 1 || a.Certificate.Producers.AbsentCount != 1 {
		t.Errorf("it is %v (%v), with %+v", a.Value, err, a.Certificate.Producers)
	}
}
