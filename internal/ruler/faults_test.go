package ruler

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
)

// A depot serves 60 requests a second.
const serviceRules = `
groups:
  - name: service
    rules:
      - alert: Failing
        expr: sum by (depot) (rate(requests_total{code="500"}[1m])) / sum by (depot) (rate(requests_total[1m])) > 0.1
        for: 1m
      - {alert: Dropped, expr: 'sum by (depot) (rate(requests_total[1m])) < 50', for: 15s}
      - {alert: FleetDropped, expr: 'sum(rate(requests_total[1m])) < 150', for: 30s}
`

// A fault is something that happens to depot d1, by the second since the rules were loaded.
type fault struct {
	name    string
	failing span
	idle    span // it serves nothing
	cutOff  span // its samples are held, and then sent
	slow    span // its samples take 8 s
	reset   int64
	replay  int64 // everything is sent again
	outage  span  // no rule is evaluated
	want    []string
}

type span struct{ from, to int64 }

func (s span) has(second int64) bool { return s.from < second && second <= s.to }

var spike = []string{"firing Failing d1", "resolved Failing d1"}

var faults = []fault{
	{name: "error spike", failing: span{60, 240}, want: spike},
	{name: "real drop", idle: span{60, 240}, want: []string{"firing Dropped d1", "resolved Dropped d1", "firing FleetDropped ", "resolved FleetDropped "}},
	{name: "counter resets", reset: 100},
	{name: "replay storm", replay: 100},
	{name: "slow depot", slow: span{60, 360}},
	{name: "cut off for 50s", cutOff: span{60, 110}},
	{name: "cut off for 4m", cutOff: span{60, 300}},
	{name: "cut off while pending", failing: span{30, 220}, cutOff: span{80, 200}, want: spike},
	{name: "cut off while firing", failing: span{0, 360}, cutOff: span{150, 300}, want: spike},
	{name: "spike while cut off", failing: span{70, 170}, cutOff: span{60, 300}, want: spike},
	{name: "spike during an outage", failing: span{70, 170}, outage: span{100, 220}, want: spike},
}

// suffer runs a fault against both engines. Each gets the same samples at the same moments.
func suffer(t *testing.T, f fault, more string) (*desk, *reference) {
	const warm = 120
	d, p, hosts := newDesk(t, epoch), newReference(t), newHosts(3, 6)
	var held, sent []promql.Series
	for second := int64(1 - warm); second <= 480; second++ {
		d.Advance(time.Second)
		for _, h := range hosts {
			good, bad := 150.0, 0.0
			if h.depot == "d1" && f.failing.has(second) {
				good, bad = 75, 75
			} else if h.depot == "d1" && f.idle.has(second) {
				good = 0
			}
			if second == f.reset && second != 0 {
				h.good, h.bad = 0, 0
			}
			held = append(held, h.scrape(d.Now(), good, bad)...)
		}
		first := len(sent)
		held = slices.DeleteFunc(held, func(s promql.Series) bool {
			late := f.cutOff.has(second) || f.slow.has(second) && d.Now() < s.Floats[0].T+8000
			if late && s.Metric.Get("depot") == "d1" {
				return false
			}
			sent = append(sent, s)
			return true
		})
		if second == f.replay && second != 0 {
			first = 0
		}
		for scrape := range slices.Chunk(sent[first:], 4) {
			d.Push(scrape...)
			p.push(scrape...)
		}
		if second == 0 {
			d.load("service", serviceRules)
			d.load("more", more)
			p.load(serviceRules)
		} else if !f.outage.has(second) {
			d.catchUp()
			p.tick(d.Now())
		}
	}
	return d, p
}

func score(told, want []string) (wrong, missed []string) {
	missed = slices.Clone(want)
	for _, page := range told {
		if i := slices.Index(missed, page); i >= 0 {
			missed = slices.Delete(missed, i, i+1)
		} else {
			wrong = append(wrong, page)
		}
	}
	return wrong, missed
}

// corrections reviews every rule from the first revision that it was touched by, after a position of each shard.
func (d *desk) corrections(positions []uint64) []alert.Correction {
	for _, r := range d.rules.Load().Rules {
		if from := d.watch(r).FirstRevised(d.readers(), positions, 0); !r.Records && from != settled {
			d.record(alert.Record{Corrections: must(d.evaluator.Review(d.t.Context(), &d.slot(r).task, d.state(r.ID), from))})
		}
	}
	return d.ledger.Corrections
}

// What happens while a depot cannot be seen is never paged. It must leave a correction instead.
func TestFaultsPageNobodyFalsely(t *testing.T) {
	for _, f := range faults {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			d, p := suffer(t, f, "")
			wrong, missed := score(p.told, f.want)
			t.Logf("Prometheus: false %q, missed %q", wrong, missed)
			wrong, missed = score(d.told, f.want)
			t.Logf("Vouch: false %q, missed %q", wrong, missed)
			unseen, corrections := f.name == "spike while cut off", d.corrections([]uint64{0, 0})
			if len(wrong) > 0 || len(missed) > 0 && !unseen || unseen && len(corrections) == 0 {
				t.Errorf("told %q, want %q; corrections: %+v", d.told, f.want, corrections)
			}
			for _, c := range corrections {
				if c.Was != alert.Unknown || c.Name != "Failing" {
					t.Errorf("a decision was wrong: %+v", c)
				}
			}
		})
	}
}

func TestADarkDepotPagesInSecondsAndStallsOnce(t *testing.T) {
	t.Parallel()
	d, _ := suffer(t, fault{cutOff: span{60, 480}}, string(must(os.ReadFile("../../examples/rules/fleet.yml"))))
	const cut = epoch + 180_000
	_, dark := d.named("DepotDark")
	_, dead := d.named("HostDead")
	if len(dark.Alerts) != 1 || dark.Alerts[0].FiredAt > cut+30_000 || len(dead.Alerts) != 6 || len(d.told) != 7 {
		t.Fatalf("told %q; dark: %+v", d.told, dark.Alerts)
	}
	for _, a := range dead.Alerts {
		if a.Labels.Get("depot") != "d1" || a.FiredAt+10_000 < dark.Alerts[0].FiredAt {
			t.Errorf("DepotDark, at %d, cannot inhibit %+v within the example's group_wait", dark.Alerts[0].FiredAt, a)
		}
	}
	if b := d.ledger.UnknownRules(d.Now()); b.Cause != alert.Withheld || b.Count != 3 {
		t.Errorf("unknown rules: %+v", b)
	}
	answer := must(d.Ask("count(vouch_producer_absent) or vector(0)", engine.Grid{Start: cut, End: cut + 60_000, Step: 60_000}))
	if points := answer.Value.(promql.Matrix)[0].Floats; points[0].F != 0 || points[1].F != 6 || answer.Certificate.Producers.AbsentCount != 0 {
		t.Errorf("got %v with %+v", points, answer.Certificate)
	}
}

func TestANewcomerIsNotAbsent(t *testing.T) {
	d := newDesk(t, epoch)
	expect := func(want int) {
		t.Helper()
		if got := must(d.Ask("vouch_producer_absent", querytest.At(d.Now()))).Value.(promql.Vector); len(got) != want {
			t.Errorf("at %d: %v", d.Now()-epoch, got)
		}
	}
	for minute := range int64(10) { // It takes its time over its history.
		d.Push(querytest.Series(t, epoch-(10-minute)*60_000, 15*time.Second, `x{instance="a"} 1x3`)...)
		expect(0)
		if minute%3 == 1 { // A server that has just started has not seen it come.
			d.Restart()
			expect(0)
		}
		d.Advance(4 * time.Second)
		expect(0)
	}
	d.Advance(10 * time.Second) // It stops before it has caught up.
	expect(1)
	d.Restart()
	expect(1)
	d.Advance(20 * time.Minute)
	expect(1)
	d.Retire("a")
	expect(0)
}

func TestLateSamplesAreCorrections(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("rules", "groups: [{name: g, rules: [{alert: High, expr: x > 5}, {alert: Low, expr: x < 5}, {alert: Other, expr: y > 0}]}]")
	for range 8 {
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now()-5000, 0, `x{instance="a"} 1`+"\n"+`y{instance="b"} 0`)...)
		d.catchUp()
	}
	before := []uint64{d.Shards[0].Position(), d.Shards[1].Position()}
	d.Push(querytest.Series(t, epoch+59_000, 15*time.Second, `x{instance="a"} 9 9`)...)
	d.corrections(before)
	var got []string
	for _, c := range d.corrections(before) { // Found twice, they are kept once.
		got = append(got, c.Name+" was "+string(c.Was))
		if c.From != epoch+60_000 || c.To != epoch+75_000 {
			t.Errorf("%+v", c)
		}
	}
	if strings.Join(got, ", ") != "High was false, Low was true" || len(d.told) != 1 {
		t.Errorf("corrections %q, told %q", got, d.told)
	}
}

func TestAThresholdInsideASketchIsDecidedExactly(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, rules: [
		{alert: Under, expr: 'quantile(0.5, x) > 100.01'}, {alert: Over, expr: 'quantile(0.5, x) > 100.03'}, {alert: Clear, expr: 'quantile(0.5, x) > 50'}]}]`)
	d.Advance(15 * time.Second)
	d.Push(querytest.Series(t, d.Now(), 0, `x{instance="a"} 1`+"\n"+`x{instance="b"} 100.02`+"\n"+`x{instance="c"} 1000`)...)
	d.catchUp()
	_, under := d.named("Under")
	_, clear := d.named("Clear")
	if strings.Join(d.told, "") != "firing Under firing Clear " || under.Alerts[0].Evidence.Source != certificate.Exact || clear.Alerts[0].Evidence.Source != certificate.Summary {
		t.Errorf("told %q, with %d steps from exact data", d.told, d.exact)
	}
}

func TestAFailingRuleKeepsItsAlerts(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, limit: 1, rules: [{alert: A, expr: x > 0}]}]`)
	for _, b := range []string{"0", "1"} {
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, `x{instance="a"} 1`+"\n"+`x{instance="b"} `+b)...)
		d.catchUp()
	}
	if _, s := d.named("A"); !strings.Contains(s.Refused, "limit is 1") || len(s.Alerts) != 1 || len(d.told) != 1 {
		t.Errorf("told %q, and the state is %+v", d.told, s)
	}
}
