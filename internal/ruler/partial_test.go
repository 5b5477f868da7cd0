package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// A pod pushes every 15 s while it runs. Its seconds count from when things go wrong.
type pod struct {
	name          string
	runs, dark    span  // when dark, its samples are lost
	failing, busy span  // half of its requests fail; its load is 100 and not 10
	delay         int64 // of its samples, in seconds
}

var forever = span{-1000, 1000}

func six(prefix string, change func(i int, p *pod)) (all []pod) {
	for i := range 6 {
		p := pod{name: fmt.Sprint(prefix, i), runs: forever}
		change(i, &p)
		all = append(all, p)
	}
	return all
}

// watchPods runs rules until a second, and returns what they told, with the seconds.
func watchPods(t *testing.T, pods []pod, until int64, rules ...string) (d *desk, told []string) {
	const warm = 300
	d = newDesk(t, epoch)
	good, bad := map[string]int{}, map[string]int{}
	for second := int64(5 - warm); second <= until; second += 5 {
		d.Advance(5 * time.Second)
		for _, p := range pods {
			if second%15 != 0 || !p.runs.has(second) {
				continue
			}
			text := "up{%[1]s} 1\nload{%[1]s} %[2]d\nrequests_total{%[1]s,code=\"200\"} %[3]d\n"
			failed, load := 0, 10
			if p.failing.has(second) {
				failed = 75
			}
			if p.busy.has(second) {
				load = 100
			}
			good[p.name], bad[p.name] = good[p.name]+150-failed, bad[p.name]+failed
			if bad[p.name] > 0 {
				text += "requests_total{%[1]s,code=\"500\"} %[4]d"
			}
			if !p.dark.has(second) {
				d.Push(querytest.Series(t, d.Now()-1000*p.delay, 0, fmt.Sprintf(text, fmt.Sprintf(`job="shop",instance=%q`, p.name), load, good[p.name], bad[p.name]))...)
			}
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

func wantTold(t *testing.T, told []string, want ...string) {
	t.Helper()
	if !slices.Equal(told, want) {
		t.Errorf("told %q\nwant %q", told, want)
	}
}

const (
	errorsHigh = `alert: Errors, expr: 'sum(rate(requests_total{code="500"}[1m])) > 5'`
	ratioHigh  = `alert: Ratio, expr: 'sum(rate(requests_total{code="500"}[1m])) / sum(rate(requests_total[1m])) > 0.1'`
	trafficLow = `alert: Dropped, expr: 'sum(rate(requests_total[1m])) < 50'`
	loadHigh   = `alert: Load, expr: 'max(load) > 50', for: 30s`
)

// halfGone is a scale-down without stale markers.
func halfGone(i int, p *pod) {
	if i < 3 {
		p.runs.to = 0
	}
}

func TestThoseWhoAreLeftPageForWhatTheMissingCannotExplain(t *testing.T) {
	t.Parallel()
	pods := six("p", func(i int, p *pod) { halfGone(i, p); p.failing, p.busy = span{0, 180}, span{0, 180} })
	d, told := watchPods(t, pods, 120, errorsHigh, ratioHigh, trafficLow, loadHigh)
	wantTold(t, told, "firing Errors at 30", "firing Ratio at 30", "firing Load at 45")
	notes := d.annotationsSent("Ratio")
	if !strings.Contains(notes.Get("vouch_partial"), "50%") || notes.Get("vouch_absent") != "p0, p1, p2" {
		t.Errorf("the page says %s", notes)
	}
	if summary := d.ledger.UnknownRules(d.Now()).Alert("").Annotations.Get("summary"); !strings.Contains(summary, "holding an alert back. Missing: p0, p1, p2") {
		t.Errorf("the page for the drop that is held back says %q", summary)
	}

	// They were raised without the missing, and so they end without them.
	_, told = watchPods(t, pods, 300, errorsHigh, ratioHigh, trafficLow, loadHigh)
	wantTold(t, told[3:], "resolved Load at 195", "resolved Errors at 210", "resolved Ratio at 225")
}

func TestAnAlertDoesNotResolveBecauseItsCauseWentDark(t *testing.T) {
	t.Parallel()
	pods := six("p", func(i int, p *pod) {
		if i < 3 {
			p.dark, p.failing, p.busy = span{0, 1000}, forever, forever
		}
	})
	_, told := watchPods(t, pods, 400, errorsHigh, ratioHigh, loadHigh)
	wantTold(t, told, "firing Errors at -105", "firing Ratio at -105", "firing Load at -75")
}

func TestAnAlertResolvesIfTheMissingCannotHaveEndedIt(t *testing.T) {
	t.Parallel()
	pods := append(six("p", halfGone), six("q", func(_ int, p *pod) { p.runs.from = 30 })...)
	_, told := watchPods(t, pods, 120, `alert: Dropped, expr: 'sum(rate(requests_total[1m])) < 70'`)
	wantTold(t, told, "firing Dropped at -105", "resolved Dropped at 90")
}

func TestADeadHostsLastValuePagesNobody(t *testing.T) {
	t.Parallel()
	pods := six("p", func(i int, p *pod) {
		halfGone(i, p)
		if i < 3 {
			p.busy = span{-15, 0}
		}
	})
	_, told := watchPods(t, pods, 200, loadHigh, `alert: Sum, expr: 'sum(load) > 200', for: 30s`, `alert: Own, expr: 'load > 50', for: 30s`)
	wantTold(t, told)
}

func TestARuleChoosesWhatToDoWithPartialGroups(t *testing.T) {
	t.Parallel()
	pods := six("p", func(i int, p *pod) { halfGone(i, p); p.failing = span{0, 180} })
	_, told := watchPods(t, pods, 120, ratioHigh+`, annotations: {vouch_when_partial: hold}`, trafficLow+`, annotations: {vouch_when_partial: fire}`)
	wantTold(t, told, "firing Dropped at 30")
}

var downRules = []string{
	`alert: Down, expr: 'up{instance=~".0"} == 0'`,
	`alert: Mostly, expr: 'avg_over_time(up{instance=~".0"}[2m]) < 0.2'`,
	`alert: Many, expr: 'count(up == 0) / count(up) > 0.4'`,
	`alert: Few, expr: 'sum by (job) (up) < 4'`,
	`alert: Absent, expr: 'vouch_producer_absent{instance=~".0"}'`,
}

func TestARuleOnUpSeesAHostThatDiedWithItsCollector(t *testing.T) {
	t.Parallel()
	d, told := watchPods(t, six("p", halfGone), 400, downRules...)
	wantTold(t, told, "firing Down p0 at 45", "firing Many at 45", "firing Few at 45", "firing Absent p0 at 45", "firing Mostly p0 at 105")
	if a := must(d.Ask(`up == 0`, engine.Grid{Start: epoch, End: d.Now(), Step: 15_000})); len(engine.ToMatrix(a.Value)) > 0 {
		t.Errorf("a query shows %v", a.Value)
	}
	d.Retire("p0")
	d.Advance(15 * time.Second)
	d.Advance(15 * time.Second)
	d.catchUp()
	if !slices.Contains(d.told, "resolved Down p0") {
		t.Errorf("once it is retired: %q", d.told)
	}
}

func TestARollingDeployPagesOnlyForWhatTheNewPodsDo(t *testing.T) {
	t.Parallel()
	pods := slices.Concat(
		six("p", func(i int, p *pod) { p.runs.to, p.failing = 15*int64(i), span{-300, -280} }),
		six("q", func(i int, p *pod) { p.runs.from, p.failing = 15*int64(i)-30, span{300, 1000} }))
	d, told := watchPods(t, pods, 300, append(downRules, ratioHigh, trafficLow, `alert: Own, expr: 'rate(requests_total{code="500"}[1m]) > 1'`)...)
	wantTold(t, told)
	if b := d.ledger.UnknownRules(d.Now()); b.Cause != "" {
		t.Errorf("some rules are unknown: %+v", b)
	}
	_, told = watchPods(t, pods, 360, ratioHigh)
	wantTold(t, told, "firing Ratio at 330")
}

func TestMissingProducersPageOnlyWhenAPageIsHeldBack(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		rule     string
		until    int64
		severity string
	}{
		{trafficLow, 60, ""},
		{trafficLow, 75, "page"},
		{trafficLow + ", for: 3m", 150, "ticket"},
		{trafficLow + ", for: 3m", 225, "page"},
		{ratioHigh, 150, "ticket"},
	} {
		d, _ := watchPods(t, six("p", halfGone), c.until, c.rule)
		got := ""
		if b := d.ledger.UnknownRules(d.Now()); b.Cause != "" {
			got = b.Alert("").Labels.Get("severity")
		}
		if got != c.severity {
			t.Errorf("%+v: the severity is %q", c, got)
		}
	}
}

func TestARuleWaitsForProducersThatAreAllLate(t *testing.T) {
	t.Parallel()
	for _, delay := range []int64{30, 90, 285} {
		pods := six("p", func(i int, p *pod) { p.delay, p.busy = delay, span{200, 1000} })
		pods = append(pods, pod{name: "prompt", runs: forever, busy: span{60, 1000}})
		d, told := watchPods(t, pods, 240, append(downRules[:1:1], downRules[4],
			`alert: Late, expr: 'max(load{instance!="prompt"}) > 50'`,
			`alert: Prompt, expr: 'load{instance="prompt"} > 50'`,
			`alert: All, expr: 'min(load) < 50', annotations: {vouch_max_staleness: 6m}`)...)
		// The samples that come at second 210 were taken long before.
		if !slices.Contains(told, "firing Late at 210") || !slices.Contains(told, "firing Prompt prompt at 75") ||
			slices.ContainsFunc(told, func(s string) bool { return strings.Contains(s, "Down") || strings.Contains(s, "Absent") }) {
			t.Errorf("%d s late: told %q", delay, told)
		}
		notes := d.annotationsSent("Late")
		if declared := notes.Get("vouch_max_staleness") == "6m"; declared != (delay > 60) || notes.Get("vouch_absent") != "none" {
			t.Errorf("%d s late: the page says %s", delay, notes)
		}
		if b := d.ledger.UnknownRules(d.Now()); b.Cause != "" {
			t.Errorf("%d s late: %+v", delay, b)
		}
	}
}

func TestARuleStopsWaitingOnceItHasAPromptProducer(t *testing.T) {
	t.Parallel()
	pods := append(six("p", func(_ int, p *pod) { p.delay = 180 }), pod{name: "prompt", runs: span{120, 1000}, busy: span{180, 1000}})
	_, told := watchPods(t, pods, 240, `alert: Busy, expr: load > 50`)
	wantTold(t, told, "firing Busy prompt at 195")
}

func TestUpIsZeroOnlyForATargetOfWhichNothingComes(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch+3600_000)
	d.load("rules", `groups: [{name: g, rules: [{alert: Down, expr: up == 0}]}]`)
	for i := range int64(16) {
		d.Advance(15 * time.Second)
		text := `up{instance="probed",job="probe"} 1` + "\n" + `x{instance="stuck",job="node"} 1` + "\n"
		if i < 4 {
			text += `up{instance="probed",job="node"} 1` + "\n" + `x{instance="probed",job="node"} 1` + "\n" + `up{instance="stuck",job="node"} 1`
		}
		d.Push(querytest.Series(t, d.Now(), 0, text)...)
		d.Push(querytest.Series(t, epoch+i*60_000, 15*time.Second, `up{instance="history",job="node"} 1x3`)...)
		d.catchUp()
	}
	wantTold(t, d.told, "firing Down probed")
	if got := vectorOf(must(d.Ask(`vouch_producer_incomplete{state="absent"}`, querytest.At(d.Now())))); len(got) != 2 {
		t.Errorf("the incomplete producers are %v", got)
	}
}

func TestRefusedSamplesRaiseAnAlert(t *testing.T) {
	d := newDesk(t, epoch)
	d.Limits.MaxSeries = 1
	send := func(id string, at int64, names ...string) {
		b := &batch.Batch{Producer: id, Kind: batch.Push}
		for _, name := range names {
			b.Samples.Add(labels.FromStrings("__name__", name, "instance", id), []promql.FPoint{{T: at}}, nil)
		}
		d.Send(b)
	}
	want := func(summary string) {
		t.Helper()
		d.Advance(time.Second)
		d.noteRefusals(d.readers(), d.Now())
		if got := d.ownAlerts(); len(got) != min(len(summary), 1) || summary != "" && !strings.HasSuffix(got[0].Annotations.Get("summary"), summary) {
			t.Errorf("got %v, want %q", got, summary)
		}
	}
	want("")
	for _, id := range []string{"a", "b", "c"} { // Their shard is seen through a mirror.
		send(id, d.Now(), "x", "y")
	}
	want(": a, b, c.")
	d.Advance(5 * time.Minute)
	want("")
	owned := "d"
	for d.ShardOf(owned) != d.Shards[0] {
		owned += "d"
	}
	send(owned, d.Now()+3600_000, "x")
	want(": " + owned + ".")
}

func TestAPendingAlertThatIsHeldBackPagesWhenItWouldHaveFired(t *testing.T) {
	for pendingSteps, want := range map[int]bool{36: true, 12: false} {
		d := newDesk(t, epoch)
		d.load("f", "groups: [{name: g, rules: [{alert: A, expr: x > 90, for: 10m}]}]")
		d.goOn(pendingSteps, `x{instance="a"} 10`+"\n"+`x{instance="b"} 99`)
		d.goOn(10, `x{instance="a"} 10`)
		if got := d.ledger.UnknownRules(d.Now()); got.HeldBack != want {
			t.Errorf("after %d steps of 40, and 10 of silence, the unknown rules are %+v", pendingSteps, got)
		}
	}
}
