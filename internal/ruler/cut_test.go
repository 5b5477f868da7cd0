package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// After the cuts, a late sample fills a gap, a dead host comes back with a series that has other labels, and another proves to have been replaced.
func TestACutFixesWhatIsSaidOfProducers(t *testing.T) {
	d := newDesk(t, epoch)
	push := func(at int64, series string) { d.Push(querytest.Series(t, at, 0, series+" 1")...) }
	type asked struct {
		expr  string
		grid  engine.Grid
		first *query.Answer
	}
	var all []asked
	for second := int64(0); second < 600; second += 5 {
		now := epoch + 1000*second
		d.Advance(time.Duration(now-d.Now()) * time.Millisecond)
		if second != 60 {
			push(now, `x{instance="gappy"}`)
		}
		if second < 100 || second > 300 {
			push(now, `x{instance="dead",rack="r"}`)
		}
		if second < 150 {
			push(now, `x{instance="old",job="pod"}`)
		} else if second > 175 {
			push(now, `x{instance="new",job="pod"}`)
		}
		if second == 310 {
			push(epoch+60_000, `x{instance="gappy"}`)
			push(now, `y{instance="dead"}`)
		}
		for _, name := range []string{ownseries.ProducerUp, ownseries.ProducerAbsent, ownseries.ProducerIncomplete} {
			g := engine.Grid{Start: epoch, End: now, Step: 1000}
			if second%15 == 0 {
				all = append(all, asked{name, g, must(d.Ask(name, g))})
			}
		}
	}
	for _, q := range all {
		again := must(d.Ask(q.expr, q.grid, func(r *query.Request) { r.Cut = q.first.Certificate.Cut }))
		got, want := querytest.Flatten(again.Value), querytest.Flatten(q.first.Value)
		if places := got.Differences(want, 0); len(places) > 0 {
			t.Errorf("at the cut of second %d, %s", (q.grid.End-epoch)/1000, got.Describe(want, places[0]))
		}
	}
}

func TestAnAnswerFromAnArchiveHasACut(t *testing.T) {
	d := newArchiveDesk(t)
	g := minutes(2, 58, time.Minute)
	var cuts []string
	want := outcome(d.Ask(`twice`, g))
	for _, change := range []func(){d.archiveAll, func() { d.load("rules", `groups: [{name: g, rules: [{record: twice, expr: 3 * r}]}]`) }} {
		cuts = append(cuts, must(d.Ask(`twice`, g)).Certificate.Cut)
		change()
	}
	for i, cut := range cuts {
		if got := outcome(d.Ask(`twice`, g, func(r *query.Request) { r.Cut = cut })); cut == "" || got != want {
			t.Errorf("cut %d gives\n%s\nand gave\n%s", i, got, want)
		}
	}
}

func TestACutFixesWhatIsSaidOfServers(t *testing.T) {
	d := newDeskWithAnAlert(t)
	d.cfg.Members = func() []string { return []string{"a"} }
	d.record(alert.Record{Server: "a"})
	d.Advance(time.Minute)
	first := must(d.Ask(ownseries.ServerUp, querytest.At(d.Now())))
	d.record(alert.Record{Server: "b"})
	d.cfg.Members = func() []string { return []string{"a", "b"} }
	again := must(d.Ask(ownseries.ServerUp, querytest.At(d.Now()), func(r *query.Request) { r.Cut = first.Certificate.Cut }))
	if !slices.Equal(values(again), values(first)) || len(values(first)) != 1 {
		t.Errorf("it was %v, and is %v", first.Value, again.Value)
	}
}

// Alerts come and go, rules fall far behind and are edited, one takes the name of alerts that are sent, and servers miss heartbeats.
func TestACutFixesAlertsAndHeartbeats(t *testing.T) {
	d, rng := newDesk(t, epoch), rand.New(rand.NewPCG(1, 0))
	rules := []string{`{alert: A, expr: x > 0, for: 10s}`, `{alert: B, expr: x > 1, keep_firing_for: 10s}`, `{alert: Sent, expr: x}`, `{record: firing, expr: count(ALERTS)}`}
	say := func(a *query.Answer) string { return fmt.Sprint(a.Value, a.Warnings, a.Certificate.Watermark) }
	var checks []func()
	for i := range 90 {
		if i%15 == 0 {
			some := slices.DeleteFunc(slices.Clone(rules), func(string) bool { return rng.IntN(3) == 0 })
			d.load("f", fmt.Sprintf("groups: [{name: g, interval: %ds, rules: [%s]}]", 5+5*rng.IntN(2), strings.Join(some, ",")))
		}
		d.Advance(5 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf("x{instance='a'} %d\nx{instance='b'} %d\nALERTS{instance='a',alertname='Sent'} 1", rng.IntN(4), rng.IntN(4)))...)
		d.record(alert.Record{Server: []string{"a", "b", "c"}[rng.IntN(3)], Members: []string{"a", "b", "c"}[:2+i/45]})
		if i < 32 || i > 50 && i%3 == 0 {
			d.catchUp()
		}
		for _, expr := range []string{ownseries.Alerts, `{__name__=~"ALERT.*"}`, `firing`, ownseries.ServerUp} {
			g := engine.Grid{Start: d.Now() - 60_000, End: d.Now(), Step: 1000}
			first := must(d.Ask(expr, g))
			checks = append(checks, func() {
				if again := must(d.Ask(expr, g, func(r *query.Request) { r.Cut = first.Certificate.Cut })); say(again) != say(first) {
					t.Fatalf("at cut %d, %s was\n%s\nand is\n%s", i, expr, say(first), say(again))
				}
			})
		}
	}
	for _, check := range checks {
		check()
	}
}

// Once it is deleted, nothing says that a forgotten series was sent under the rule's name, and so the query no longer selects it.
func TestDeletingWhatWasSentUnderARecordedNameEndsTheCutsThatHadIt(t *testing.T) {
	d := newDesk(t, epoch)
	d.Limits.Late, d.Limits.Retire = time.Minute, time.Minute
	d.load("f", "groups: [{name: g, rules: [{record: r, expr: sum by (depot) (x)}]}]")
	d.Push(querytest.Series(t, epoch-1000, 0, `r{instance="edge"} 1`)...)
	d.Advance(20 * time.Minute)
	first := must(d.Ask(`r`, querytest.At(epoch)))
	d.Rig.Delete(`r`, batch.Span{From: batch.Never, To: batch.Forever})
	again, err := d.Ask(`r`, querytest.At(epoch), func(r *query.Request) { r.Cut = first.Certificate.Cut })
	if len(values(first)) != 1 || again.Certificate.Refused != refusal.CutExpired {
		t.Errorf("it was %v, and is %v, %v", first.Value, again.Value, err)
	}
}

// The rule looks back for a minute, and the selector on its name for five.
func TestADeletionOutsideARulesWindowEndsTheCutsThatHadWhatWasSent(t *testing.T) {
	d := newDesk(t, epoch-240_000)
	d.Limits.Late, d.Limits.Retire = time.Minute, 5*time.Minute
	d.load("f", "groups: [{name: g, rules: [{record: r, expr: 'sum by (depot) (rate(x[1m]))'}]}]")
	d.Push(querytest.Series(t, d.Now(), 0, `r{instance="edge"} 1`)...)
	d.Advance(25 * time.Minute)
	first := must(d.Ask(`r`, querytest.At(epoch)))
	d.Rig.Delete(`r`, batch.Span{From: batch.Never, To: epoch - 180_000})
	again, err := d.Ask(`r`, querytest.At(epoch), func(r *query.Request) { r.Cut = first.Certificate.Cut })
	if len(values(first)) != 1 || again.Certificate.Refused != refusal.CutExpired {
		t.Errorf("it was %v, and is %v, %v", first.Value, again.Value, err)
	}
}

func TestWhatWasSentUnderARecordedNameIsFoundALookbackBeforeItsOffset(t *testing.T) {
	d := newDesk(t, epoch-240_000)
	d.Limits.Late, d.Limits.Retire = time.Minute, 5*time.Minute
	d.load("f", "groups: [{name: g, rules: [{record: r, expr: 'sum by (depot) (rate(x[1m]))'}]}]")
	d.Push(querytest.Series(t, d.Now(), 0, `r{instance="edge"} 1`)...)
	d.Advance(25 * time.Minute)
	if a := must(d.Ask(`r offset 20m`, querytest.At(epoch+1200_000))); len(values(a)) != 1 {
		t.Errorf("it is %v, with the warnings %q", a.Value, a.Warnings)
	}
}
