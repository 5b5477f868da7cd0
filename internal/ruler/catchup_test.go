package ruler

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/evaluate"
)

const outageRules = `
groups:
  - name: g
    interval: 1m
    rules:
      - {alert: High, expr: 'x > 70', for: 2m, keep_firing_for: 3m, annotations: {summary: '{{ $value }}'}}
      - {alert: Sum, expr: 'sum(avg_over_time(x[10m])) > 110'}
      - {alert: Scalar, expr: 'scalar(max(x))', for: 1h}
      - {alert: Pinned, expr: 'x @ end() > 70'}
      - {alert: Clash, expr: '(x > 90) / ignoring (instance) x'}
      - {alert: Never, expr: 'x > 100'}
`

// live sends two hosts' samples for so long, and calls each after every minute.
func (d *desk) live(minutes int, each func()) {
	rng, x := rand.New(rand.NewPCG(1, 2)), [2]int{}
	for range minutes {
		d.Jump(d.Now() + 60_000)
		for i := range x {
			if rng.IntN(4) == 0 {
				x[i] = rng.IntN(100)
			}
			d.Push(querytest.Series(d.t, d.Now(), 0, fmt.Sprintf(`x{instance="h%d"} %d`, i, x[i]))...)
		}
		each()
	}
}

func TestRulesLeaveTheCoresToWhatTheyWaitFor(t *testing.T) {
	tries := 1
	for waited := time.Duration(0); waited < time.Minute; tries++ {
		waited += restAfterTries(tries, true)
	}
	if tries > 12 || restAfterTries(1000, false) > time.Second {
		t.Errorf("a rule that is catching up asks %d times in a minute, and a live one rests for %s", tries, restAfterTries(1000, false))
	}
}

func TestALongOutageIsCaughtUpAsIfThereHadBeenNone(t *testing.T) {
	t.Parallel()
	const minutes = 9 * 60
	steady, late := newDesk(t, epoch), newDesk(t, epoch)
	steady.load("f", outageRules)
	late.load("f", outageRules)
	steady.live(minutes, func() { steady.catchUp() })
	late.live(minutes, func() {})
	late.catchUp()

	history := func(d *desk) querytest.Numbers {
		return querytest.Flatten(must(d.Ask("ALERTS", engine.Grid{Start: epoch, End: d.Now(), Step: 60_000})).Value)
	}
	got, want := history(late), history(steady)
	if wrong := got.Differences(want, 0); len(wrong) > 0 || len(want) < minutes {
		t.Errorf("%d of %d alert states differ: %v", len(wrong), len(want), wrong[:min(len(wrong), 3)])
	}
	if got := testutil.ToFloat64(late.metrics.decided); got != 6*minutes {
		t.Errorf("%g steps were decided", got)
	}
	// Of what ended long ago, nobody is told; of what still fires, everybody.
	if len(late.told) > len(steady.told)/10 || !slices.Contains(late.told, "firing Scalar ") {
		t.Errorf("told %q, and without the outage %d things", late.told, len(steady.told))
	}
}

func TestQuietStepsAreCaughtUpInFewRecords(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.load("f", "groups: [{name: g, rules: [{alert: Never, expr: x > 100}]}]")
	d.live(9*60, func() {})
	if records := d.catchUp(); records > 9*60*4/evaluate.FirstStride {
		t.Errorf("it took %d records", records)
	}
}

func TestStepsBeyondRetentionAreLostOpenly(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.load("f", "groups: [{name: g, interval: 1m, rules: [{alert: A, expr: 'sum(count_over_time(x[10m])) > 0'}]}]")
	d.live(10, func() { d.catchUp() })
	d.live(50, func() {})
	d.Retain(time.Hour) // This closes a segment, which the next one drops.
	d.live(120, func() {})
	d.Retain(time.Hour)
	d.Advance(time.Second)
	d.catchUp()
	// The first step that is decided again has the whole of its 10 minutes after the first hour.
	_, s := d.named("A")
	if s.Lost.From != epoch+11*60_000 || s.Lost.To != epoch+69*60_000 || s.Last != epoch+180*60_000 || testutil.ToFloat64(d.metrics.skipped) != 59 {
		t.Errorf("the state is %+v", s)
	}
	if got := strings.Join(d.told, ","); got != "firing A " {
		t.Errorf("told %q", got)
	}
}

func TestWhatIsWithheldStaysUnknownWhenCaughtUp(t *testing.T) {
	t.Parallel()
	d, _ := suffer(t, fault{failing: span{0, 480}, cutOff: span{240, 480}, outage: span{30, 479}}, "")
	_, s := d.named("Failing")
	if got := strings.Join(d.told, ","); got != "firing Failing d1" || s.Alerts[0].UnknownSince == 0 || s.Last != d.Now() {
		t.Errorf("told %q, and the state is %+v", got, s)
	}
}

func TestAnEditedViewHasOneMeaningAndContradictsNoDecision(t *testing.T) {
	d := newDesk(t, epoch)
	const rules = "groups: [{name: g, interval: 1m, rules: [{record: r, expr: %d * count(x)}, {alert: Jumped, expr: r > 2 * (r offset 5m)}, {alert: Big, expr: r > 100}]}]"
	d.load("f", fmt.Sprintf(rules, 1))
	d.live(10, func() { d.catchUp() })
	d.load("f", fmt.Sprintf(rules, 1000)) // A change of unit.
	d.live(3, func() { d.catchUp() })
	past := must(d.Ask("r", querytest.At(epoch+5*60_000))).Value.(promql.Vector)
	if got := strings.Join(d.told, ","); got != "firing Big " || past[0].F != 2000 || len(d.corrections([]uint64{0, 0})) > 0 {
		t.Errorf("told %q; the past is %v, and the corrections %+v", got, past, d.ledger.Corrections)
	}
}

func TestADepotIsNotDarkAtStepsWhosePresenceIsForgotten(t *testing.T) {
	d, hosts := newDesk(t, epoch), newHosts(1, 3)
	d.load("f", string(must(os.ReadFile("../../examples/rules/fleet.yml"))))
	run := func(seconds int, hosts []*host, each func()) {
		for range seconds {
			d.Advance(time.Second)
			for _, h := range hosts {
				d.Push(h.scrape(d.Now(), 1, 0)...)
			}
			each()
		}
	}
	run(30, hosts, func() { d.catchUp() })
	run(60, hosts[1:], func() { d.catchUp() })
	run(45, hosts[1:], func() {})
	d.Restart()
	run(30, hosts[1:], func() { d.catchUp() })
	if got := strings.Join(d.told, ","); got != "firing HostDead d0/0d0" {
		t.Errorf("told %q", got)
	}
}

func TestOneHostStandsForItsGroupOnlyUnderMax(t *testing.T) {
	t.Parallel()
	d, _ := suffer(t, fault{cutOff: span{200, 300}}, "")
	dark, few := must(engine.Parse(`max by (depot) (vouch_producer_up{depot!="d1"})`)), engine.Input{Raw: d.Builtin(), MaxSamples: 10}
	if _, _, err := engine.Eval(t.Context(), dark, querytest.At(d.Now()), few); err != nil {
		t.Errorf("it read every host: %v", err)
	}
	g := engine.Grid{Start: epoch - 60_000, End: d.Now(), Step: 5000}
	for _, shape := range []string{"max by (depot) (%s)", "max by (instance, depot) (%s)", "max(%s)", "max without (instance) (%s)", "max by (depot) (count by (depot) (%s))", "sum by (depot) (%s)"} {
		for _, selector := range []string{`vouch_producer_up`, `vouch_producer_up{instance=~"/[45].*"}`} {
			expr := fmt.Sprintf(shape, selector)
			got, want := must(d.Ask(expr, g)), must(d.Ask(fmt.Sprintf(shape, "1 * "+selector), g))
			if wrong := querytest.Flatten(got.Value).Differences(querytest.Flatten(want.Value), 0); len(wrong) > 0 {
				t.Errorf("%s: %v", expr, wrong[0])
			}
		}
	}
}
