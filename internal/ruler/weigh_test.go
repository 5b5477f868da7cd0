package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

// watchScript is watchPods for the series that a script gives for every fifth second.
func watchScript(t *testing.T, until int64, script func(second int64, say func(string, ...any)), rules ...string) (d *desk, told []string) {
	d = newDesk(t, epoch)
	for second := int64(-295); second <= until; second += 5 {
		d.Advance(5 * time.Second)
		var text strings.Builder
		script(second, func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) })
		if text.Len() > 0 {
			d.Push(querytest.Series(t, d.Now(), 0, text.String())...)
		}
		if second == -120 {
			d.load("rules", "groups: [{name: g, rules: [{"+strings.Join(rules, "}, {")+"}]}]")
		}
		d.catchUp()
		for _, page := range d.told[len(told):] {
			told = append(told, fmt.Sprint(strings.TrimSpace(page), " at ", second))
		}
	}
	return d, told
}

func TestTheEndOfAGapNeitherPagesNorResolves(t *testing.T) {
	t.Parallel()
	for _, gap := range []int64{150, 1200} {
		pods := six("p", func(_ int, p *pod) { p.runs.to, p.dark = 2000, span{0, gap} })
		_, told := watchPods(t, pods, gap+200,
			`alert: Dropped, expr: 'sum(rate(requests_total[2m])) < 45'`,
			`alert: Own, expr: 'increase(requests_total{instance="p0"}[2m]) < 900'`,
			`record: traffic, expr: 'sum(rate(requests_total[1m]))'`,
			`alert: Mean, expr: 'avg_over_time(traffic[2m]) < 45'`,
			`alert: Busy, expr: 'sum(rate(requests_total[2m])) > 45'`)
		if gap > 900 { // Once they are down, rules see the fleet without them.
			told = slices.DeleteFunc(told, func(s string) bool { return strings.Contains(s, "Busy") })
			wantTold(t, told)
		} else {
			wantTold(t, told, "firing Busy at -105")
		}
	}
}

func TestAHostThatIsBackPagesForWhatIsTooHigh(t *testing.T) {
	t.Parallel()
	pods := six("p", func(_ int, p *pod) { p.dark, p.failing, p.busy = span{0, 120}, span{120, 1000}, span{120, 1000} })
	pods = append(pods, pod{name: "gone", runs: span{-1000, 60}})
	_, told := watchPods(t, pods, 240,
		`alert: Load, expr: 'avg_over_time(load{instance=~"p0|gone"}[5m]) > 20'`,
		`alert: Errors, expr: 'sum(rate(requests_total{code="500"}[5m])) > 1'`,
		`alert: Ratio, expr: 'sum(rate(requests_total{code="500"}[5m])) / sum(rate(requests_total[5m])) > 0.02'`)
	for _, name := range []string{"Load", "Errors", "Ratio"} {
		if !slices.ContainsFunc(told, func(s string) bool { return strings.HasPrefix(s, "firing "+name) }) {
			t.Errorf("%s has not paged: %q", name, told)
		}
	}
}

func TestAShortGapThatIsOverHoldsNoRuleBack(t *testing.T) {
	t.Parallel()
	pods := six("p", func(_ int, p *pod) { p.dark, p.busy = span{0, 45}, span{200, 1000} })
	_, told := watchPods(t, pods, 240,
		`record: own, expr: 'load{instance="p0"}'`,
		`record: room, expr: 'sum(100 - load)'`,
		`alert: Raw, expr: 'avg_over_time(load{instance="p0"}[1h]) > 12'`,
		`alert: Recorded, expr: 'max_over_time(own[1h]) > 50'`,
		`alert: Low, expr: 'avg_over_time(room[1h]) < 530'`)
	wantTold(t, told, "firing Raw p0 at 210", "firing Recorded p0 at 210", "firing Low at 210")
}

func TestManyShortGapsAddUp(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 600, func(second int64, say func(string, ...any)) {
		if second < 0 || second%60 >= 25 {
			say(`x{instance="a"} 1`)
		}
	}, `alert: Few, expr: 'count_over_time(x[10m]) < 90 and count_over_time(x[10m] offset 9m)'`)
	wantTold(t, told)
}

func TestAFailingRuleLeavesOnlyItsOwnSeriesUnknown(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 200, func(second int64, say func(string, ...any)) {
		say("load{instance='h'} 100\nowner{instance='h',team='a'} 1")
		say("other{instance='h'} %d", map[bool]int{true: 7, false: 1}[30 <= second && second < 60])
		if 0 <= second && second < 100 {
			say("owner{instance='h',team='b'} 1")
		} else if second == 100 {
			say("owner{instance='h',team='b'} stale")
		}
	},
		`record: r, labels: {depot: owned}, expr: 'sum(load * on (instance) group_left (team) owner)'`,
		`record: r, labels: {depot: other}, expr: sum(other)`,
		`alert: High, expr: r > 5`, `alert: Low, expr: sum(r) < 50`, `alert: Gone, expr: absent(r > 50)`)
	wantTold(t, told, "firing High owned at -105", "firing High other at 30", "resolved High other at 60")
}

func TestTermsThatMayBeNegativeAreNoBound(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 200, func(second int64, say func(string, ...any)) {
		n := 10 * (second + 1000)
		say("front{instance='both'} %d\nback{instance='both'} %[1]d", n/10)
		for i := range 3 {
			say("taken{instance='in%d'} %d\nshipped{instance='in%[1]d'} 0\nstock{instance='in%[1]d'} %[2]d\nfront{instance='in%[1]d'} %[2]d", i, n)
			if second < 0 {
				say("taken{instance='out%d'} 0\nshipped{instance='out%[1]d'} %[2]d\nstock{instance='out%[1]d'} %[3]d\nback{instance='out%[1]d'} %[2]d", i, n, 1e6-n)
			}
		}
	},
		`alert: Difference, expr: 'sum(rate(taken[30s]) - rate(shipped[30s])) > 10'`,
		`alert: Slope, expr: 'sum(deriv(stock[30s])) > 10'`,
		`alert: Negated, expr: 'sum(-rate(shipped[30s])) > -10'`,
		`alert: Ratio, expr: 'sum(rate(front[30s])) / sum(rate(back[30s])) > 2'`)
	wantTold(t, told)
}

func TestAnAlertRaisedByTheLastSamplesOfDarkHostsDoesNotResolve(t *testing.T) {
	t.Parallel()
	pods := six("p", func(i int, p *pod) {
		p.failing = span{-300, -280} // So that they all have a series for errors.
		if i < 3 {
			p.dark, p.failing = span{0, 1000}, span{-45, 1000}
		}
	})
	_, told := watchPods(t, pods, 400, `alert: Errors, expr: 'sum(rate(requests_total{code="500"}[2m])) > 1', for: 45s`)
	wantTold(t, told, "firing Errors at 30")
}

// Depot a goes dark at second 0, and two of the three hosts of depot b at 150. A fifth of the last one's requests fail from some second on.
// If they always have, its ratio says nothing new of the depot.
func TestAnEstimateWaitsForItsOwnGroup(t *testing.T) {
	t.Parallel()
	for failsFrom, want := range map[int64][]string{150: {"firing Ratio b at 210"}, -1000: nil} {
		d, told := watchScript(t, 300, func(second int64, say func(string, ...any)) {
			n, failed := second+1000, 2*max(0, second-failsFrom)
			for host, last := range map[string]int64{"a1": 0, "a2": 0, "b1": 150, "b2": 150, "b3": 1000} {
				if second <= last {
					say("bad{instance=%q,depot=%q} %d\nall{instance=%[1]q,depot=%[2]q} %[4]d", host, host[:1], map[bool]int64{true: failed}[host == "b3"], 10*n)
				}
			}
		}, `alert: Ratio, expr: 'sum by (depot) (rate(bad[15s])) / sum by (depot) (rate(all[15s])) > 0.1'`)
		wantTold(t, told, want...)
		if want == nil && !d.ledger.UnknownRules(d.Now()).HeldBack {
			t.Error("nobody is told that a page is held back")
		}
	}
}

// The archive has only an hour of the rule's day, and the samples before that have expired.
func TestAYoungArchivePagesForWhatItHas(t *testing.T) {
	t.Parallel()
	d := newArchiveDesk(t)
	d.archiveAll()
	d.expire()
	d.load("alerts", `groups: [{name: a, rules: [{alert: Spent, expr: 'sum(sum_over_time(r[1d])) > 100'}, {alert: Idle, expr: 'sum(sum_over_time(r[1d])) < 1e9'}]}]`)
	hosts := newHosts(3, 3)
	for range 90 {
		d.Advance(time.Second)
		for _, h := range hosts {
			d.Push(h.scrape(d.Now(), 1, 1)...)
		}
		d.Push(querytest.Series(t, d.Now(), 0, `latency{instance="l"} {{schema:0 count:3 sum:1 buckets:[1 2]}}`)...)
		d.catchUp()
	}
	wantTold(t, d.told, "firing Spent ")
	if got := d.ledger.UnknownRules(d.Now()).Alert("").Labels.Get("severity"); got != "page" {
		t.Errorf("a page is held back, and the severity of that is %q", got)
	}
}

// The rig's engine knows of no retention, so all that is dropped is dropped early.
func TestSamplesThatWereDroppedForRoomDecideNothing(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.Advance(time.Minute)
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="a",pod="old"} 300 stale`)...)
	d.Retain(time.Hour)
	d.Jump(epoch + 3*3600_000)
	d.Push(querytest.Series(t, d.Now()-60_000, time.Minute, `x{instance="a"} 40 1`)...)
	d.Retain(time.Hour)
	d.load("rules", `groups: [{name: g, interval: 1m, rules: [{alert: Few, expr: 'sum(sum_over_time(x[5h])) < 400'}, {alert: Many, expr: 'sum(sum_over_time(x[5h])) > 30'}]}]`)
	for range 3 {
		d.Advance(time.Minute)
		d.Push(querytest.Series(t, d.Now(), 0, `x{instance="a"} 1`)...)
		d.catchUp()
	}
	wantTold(t, d.told, "firing Many ")
	if a := must(d.Ask(`sum(sum_over_time(x[5h]))`, querytest.At(d.Now()))); !a.BeyondRetention {
		t.Error("the horizon has not moved")
	}
}

func TestASeriesThatWasDroppedForRoomIsNotAbsent(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.Advance(time.Minute)
	d.Push(querytest.Series(t, epoch, time.Minute, `other{instance="a"} 1 stale`)...) // Whether a backup was dropped with it, nobody can tell.
	d.Retain(time.Hour)
	d.Jump(epoch + 3*3600_000)
	d.Push(querytest.Series(t, d.Now()-60_000, time.Minute, `x{instance="a"} 1 1`)...)
	d.Retain(time.Hour)
	d.load("rules", `groups: [{name: g, interval: 1m, rules: [{alert: NoBackup, expr: 'absent_over_time(backup[5h])'},
		{alert: Unless, expr: 'x unless present_over_time(backup[5h])'}, {alert: NoX, expr: 'absent_over_time(x[5h])'}, {alert: NoneNow, expr: absent(backup)}]}]`)
	for range 3 {
		d.Advance(time.Minute)
		d.Push(querytest.Series(t, d.Now(), 0, `x{instance="a"} 1`)...)
		d.catchUp()
	}
	wantTold(t, d.told, "firing NoneNow ")
	if b := d.ledger.UnknownRules(d.Now()); b.Count != 2 || !b.HeldBack {
		t.Errorf("the unknown rules are %+v", b)
	}
}

// The traffic is 60 a second, but for the gap, in which it seems to fade to nothing. Later it really halves.
func TestTheWithheldStepsOfARecordedNameSwayNoRule(t *testing.T) {
	t.Parallel()
	pods := six("p", func(_ int, p *pod) { p.dark, p.failing = span{0, 120}, span{400, 1000} })
	started := fmt.Sprint(" and on () vector(time()) > ", epoch/1000+120, "'") // The first rates are low too.
	_, told := watchPods(t, pods, 480,
		`record: good, expr: 'sum(rate(requests_total{code="200"}[1m]))`+started,
		`record: own, expr: 'rate(requests_total{instance="p0",code="200"}[1m])`+started,
		`alert: Least, expr: 'min_over_time(good[1h]) < 40'`, `alert: Own, expr: 'min_over_time(own[1h]) < 6'`)
	wantTold(t, told, "firing Least at 435", "firing Own p0 at 435")
}

// The traffic is 60 a second throughout. Each alert is unknown for a moment, and then true of those who are left.
func TestAnAlertDoesNotResolveAsMoreHostsGoOrComeBack(t *testing.T) {
	t.Parallel()
	for _, dark := range [][6]span{
		{{180, 300}, {185, 460}, {20, 215}, {60, 200}, {195, 330}, {85, 120}},
		{{150, 195}, {100, 185}, {30, 65}, {25, 345}, {85, 355}},
		{{20, 225}, {20, 225}, {20, 225}, {20, 225}, {20, 225}},
	} {
		_, told := watchPods(t, six("p", func(i int, p *pod) { p.dark = dark[i] }), 600,
			`alert: Busy, expr: 'sum(rate(requests_total[1m])) > 36'`,
			`alert: Mean, expr: 'avg(rate(requests_total[2m])) > 5.4'`,
			`alert: Joined, expr: 'sum(rate(requests_total[2m]) * on (instance) load) > 360'`,
			`alert: Steady, expr: 'sum(rate(requests_total[1m])) / sum(rate(requests_total[3m])) > 0.6'`)
		wantTold(t, told, "firing Busy at -105", "firing Mean at -105", "firing Joined at -105", "firing Steady at -105")
	}
}

func TestAShortWindowThatIsWholeAgainIsNoSurgeOverALongOne(t *testing.T) {
	t.Parallel()
	pods := six("p", func(i int, p *pod) {
		if i > 0 {
			p.dark = span{20, 225}
		}
	})
	_, told := watchPods(t, pods, 500, `alert: Surge, expr: 'sum(rate(requests_total[1m])) / sum(rate(requests_total[5m])) > 1.8'`)
	wantTold(t, told)
}
