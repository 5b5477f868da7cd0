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
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestAFailingRecordingRuleSaysSoAndSparesItsNamesakes(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, rules: [
		{record: r, labels: {kind: plain}, expr: sum(load)},
		{record: r, labels: {kind: owned}, expr: 'sum(load * on (instance) group_left (team) owner)'},
		{record: twice, expr: 2 * r},
		{record: clash, labels: {team: one}, expr: owner},
		{alert: Loaded, expr: twice > 0}]}]`)
	run := func(steps int, text string) {
		for range steps {
			d.Advance(15 * time.Second)
			d.Push(querytest.Series(t, d.Now(), 0, `load{instance="h"} 1`+"\n"+`owner{instance="h",team="a"} 1`+"\n"+text)...)
			d.catchUp()
		}
	}
	wantHealth := func(want string) {
		t.Helper()
		var got []string
		for _, r := range d.rules.Load().Rules[:4] {
			d.checkRecording(t.Context(), d.KnownRecordings().Book().Find(r.Definition()))
			got = append(got, map[bool]string{true: "ok", false: "err"}[d.Health(r).Known && d.Health(r).Error == ""])
		}
		if strings.Join(got, " ") != want {
			t.Errorf("the health is %q, want %q", got, want)
		}
	}
	want := func(expr string, series, warnings int) {
		t.Helper()
		a, err := d.Ask(expr, querytest.At(d.Now()))
		if (err != nil) != (series == 0) || err == nil && (len(vectorOf(a)) != series || len(a.Warnings) != warnings) {
			t.Errorf("%s: %v, with %q and %v", expr, a.Value, a.Warnings, err)
		}
	}
	run(2, `owner{instance="h",team="b"} 1`)
	wantHealth("ok err ok err")
	want(`twice`, 1, 1)
	want(`r{kind="plain"}`, 1, 0)
	want(`r{kind="owned"}`, 0, 0)
	want(`r * on () owner`, 0, 0) // The query's own mistake is still an error.
	if _, s := d.named("Loaded"); len(s.Alerts) != 1 || s.Refused != "" {
		t.Errorf("the alert on the sound rule is %+v", s)
	}

	run(1, `owner{instance="h",team="b"} stale`)
	run(1, "")
	wantHealth("ok ok ok ok")
	want(`twice`, 2, 0)
	want(`r offset 30s`, 1, 1)
	want(`max_over_time(twice[1m:15s])`, 2, 1) // A failure costs only its own steps.
}

func TestLookUpsOnDerivedNamesHonourTheRange(t *testing.T) {
	const minute = 60_000
	d := newDesk(t, epoch+180*minute)
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="h",dc="old"} 1x10 stale`+"\n"+`x{instance="h",dc="new"} _x60 1x120`)...)
	d.load("rules", `groups: [{name: g, rules: [{record: r, expr: 'sum by (dc) (x)'},
		{record: exact, expr: 'sum by (dc) (x) or histogram_quantile(0.5, x)'}, {alert: A, expr: r}]}]`)
	d.Advance(15 * time.Second)
	d.catchUp()
	for _, c := range []struct {
		selector   string
		start, end int64
		want       []string
	}{
		{`r`, 0, 2 * epoch, []string{"new", "old"}},
		{`exact`, epoch, d.Now(), []string{"new", "old"}},
		{`r`, epoch, epoch + 30*minute, []string{"old"}},
		{`r`, epoch + 20*minute, epoch + 50*minute, nil},
		{`exact{dc!="old"}`, epoch, d.Now(), []string{"new"}},
		{`ALERTS`, epoch, d.Now(), []string{"new"}},
		{`ALERTS`, epoch, epoch + 170*minute, nil},
	} {
		matchers := must(engine.ParseSelector(c.selector))
		all, err := d.Engine.Lookup(t.Context(), [][]*labels.Matcher{matchers}, c.start, c.end)
		q := must(must(all, err).Querier(c.start, c.end))
		if got, _, err := q.LabelValues(t.Context(), "dc", nil, matchers...); err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %q, %v", c, got, err)
		}
		q.Close()
	}
}

func TestARuleMayUseItsOwnName(t *testing.T) {
	d := newDesk(t, epoch+90*60_000)
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="a"} 1x9 7 0x80`)...)
	d.load("rules", `groups: [{name: g, rules: [{record: kept, expr: x > 0 or kept},
		{record: r, labels: {level: host}, expr: x}, {record: r, labels: {level: all}, expr: 'sum(r{level="host"})'}]}]`)
	for _, c := range []struct {
		expr   string
		minute int64
		want   []float64
	}{{`kept`, 5, []float64{1}}, {`kept`, 60, []float64{7}}, {`kept`, 80, []float64{7}}, {`r`, 10, []float64{7, 7}}} {
		var got []float64
		for _, s := range vectorOf(must(d.Ask(c.expr, querytest.At(epoch+c.minute*60_000)))) {
			got = append(got, s.F)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestASelectorWithNoNameHasRecordedSeries(t *testing.T) {
	d := newDesk(t, epoch+600_000)
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="h"} 1x10`)...)
	d.load("rules", `groups: [{name: g, rules: [{record: r, labels: {team: a}, expr: sum(x)}]}]`)
	d.wantValues(`{team="a"}`, d.Now(), "", 1)
	d.wantValues(`absent({team="a"})`, d.Now(), "")
	d.wantValues(`x or{team="a"}`, d.Now(), "", 1, 1)
	d.wantValues(`{instance="h"}`, d.Now(), "", 1)
	d.wantValues(`x or{instance="h"}`, d.Now(), "", 1)
	d.wantValues(`info({instance="h"})`, d.Now(), "", 1)
	d.wantValues(`{team="b"}`, d.Now(), "")
	d.wantValues(`x{instance="h"}`, d.Now(), "", 1)
	d.wantValues(`info(x, {team=~".*"})`, d.Now(), "", 1)
	q := must(must(d.Engine.Lookup(t.Context(), nil, epoch, d.Now())).Querier(epoch, d.Now()))
	defer q.Close()
	names, _, _ := q.LabelNames(t.Context(), nil)
	if teams, _, err := q.LabelValues(t.Context(), "team", nil); !slices.Equal(teams, []string{"a"}) || !slices.Contains(names, "team") {
		t.Errorf("a lookup with no selector finds the labels %q and the teams %q: %v", names, teams, err)
	}
	d.load("more", `groups: [{name: g, rules: [{record: s, expr: 'label_replace(x, "host", "$1", "instance", "(.*)")'}]}]`)
	for label, warns := range map[string]bool{"": true, "host": true, "team": false, "instance": false, "__name__": false} {
		if warnings := d.Engine.LookupWarnings(nil, label, epoch, d.Now()); (warnings != nil) != warns {
			t.Errorf("a lookup of %q with no selector has the warnings %q", label, warnings)
		}
	}
}

func TestARuleOnASelectorWithNoNameSeesTheRulesThatSetItsLabel(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 60, func(second int64, say func(string, ...any)) {
		say("x{instance='h'} %d", map[bool]int{true: 1, false: 50}[second < 0])
	}, `record: a, labels: {team: a}, expr: sum(x)`, `record: b, expr: 'label_replace(sum(x), "team", "b", "", "")'`, `record: c, expr: a * 2`,
		`record: own, labels: {tier: t}, expr: 'count({tier="t"}) or vector(0)'`, `record: fails, expr: 'label_replace(x, "a", "b", "c", "(")'`,
		`alert: A, expr: 'absent({team="a"})'`, `alert: B, expr: 'absent_over_time({team="b"}[1m])'`, `alert: Own, expr: 'absent({tier="t"})'`,
		`alert: High, expr: 'sum({team=~"a|b"}) == 200'`, `alert: Info, expr: 'max(info({instance="h"})) > 10'`)
	slices.Sort(told)
	wantTold(t, told, "firing High at 0", "firing Info at 0")
}

func TestUnrelatedRecordingRulesMuteNoRuleOnASelectorWithNoName(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 60, func(second int64, say func(string, ...any)) {
		say("x{instance='h'} %d\nx{instance='i'} 1", map[bool]int{true: 1, false: 50}[second < 0])
	}, `record: fails, expr: 'label_replace(x, "instance", "all", "", "")'`,
		`alert: Gone, expr: 'absent({instance="gone"})'`, `alert: Info, expr: 'max(info({instance="h"})) > 10'`)
	wantTold(t, told, "firing Gone gone at -105", "firing Info at 0")
}

func TestARuleOnASelectorWithNoNameSeesTheRulesThatKeepItsLabel(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 0, func(_ int64, say func(string, ...any)) { say("x{instance='h',job='j'} 1") },
		`record: r, expr: sum by (job) (x)`, `alert: Both, expr: 'count({job="j"}) == 2'`)
	wantTold(t, told, "firing Both at -105")
}

func TestLookUpsByAPatternFindRecordedSeries(t *testing.T) {
	d := newDesk(t, epoch+600_000)
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="h"} 1x10`)...)
	d.load("rules", `groups: [{name: g, rules: [{record: r, labels: {team: a}, expr: x}, {record: s, labels: {team: b}, expr: x}]}]`)
	for _, c := range []struct {
		selector, label string
		want            []string
		warns           bool
	}{
		{`{__name__=~"r|z"}`, "team", []string{"a"}, false},
		{`{__name__=~"[rs]",team!="a"}`, "team", []string{"b"}, false},
		{`{__name__=~"[rs]",instance="h"}`, "__name__", []string{"r", "s"}, false},
		{`{instance="h"}`, "__name__", []string{"r", "s", "x"}, true},
	} {
		selectors := [][]*labels.Matcher{must(engine.ParseSelector(c.selector))}
		q := must(must(d.Engine.Lookup(t.Context(), selectors, epoch, d.Now())).Querier(epoch, d.Now()))
		got, _, err := q.LabelValues(t.Context(), c.label, nil, selectors[0]...)
		if err != nil || !slices.Equal(got, c.want) || !q.Select(t.Context(), true, nil, selectors[0]...).Next() {
			t.Errorf("%+v: got %q, %v, or no series", c, got, err)
		}
		if warnings := d.Engine.LookupWarnings(selectors, c.label, 0, d.Now()); (warnings != nil) != c.warns {
			t.Errorf("%+v: the warnings are %q", c, warnings)
		}
		q.Close()
	}

	d.load("rules", `groups: [{name: g, rules: [{record: fails, expr: 'label_replace(x, "a", "b", "c", "(")'}]}]`)
	pattern := must(engine.ParseSelector(`{__name__=~"fa.*"}`))
	q := must(must(d.Engine.LookupNames(t.Context(), [][]*labels.Matcher{pattern}, epoch, d.Now())).Querier(epoch, d.Now()))
	defer q.Close()
	if got, _, err := q.LabelValues(t.Context(), "__name__", nil, pattern...); err != nil || !slices.Equal(got, []string{"fails"}) {
		t.Errorf("completion offers %q, %v", got, err)
	}
}

func TestTheStartAndTheEndOfARuleAreItsOwnStep(t *testing.T) {
	const minute = 60_000
	d := newDesk(t, epoch+10*minute)
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="h"} 0+1x10`)...)
	for _, expr := range []string{
		`sum(x @ end())`, `sum(x @ start())`, `max_over_time(x[2m] @ end())`, `max_over_time(x[2m:1m] @ start())`, `x offset (step())`, `x + step() + range()`,
		`x + end() - time()`, `min_over_time((x @ end())[5m:1m])`,
	} {
		d.load("rules", `groups: [{name: g, rules: [{record: r, expr: '`+expr+`'}]}]`)
		var got []float64
		for _, s := range engine.ToMatrix(must(d.Ask("r", engine.Grid{Start: epoch + 2*minute, End: epoch + 6*minute, Step: 2 * minute})).Value) {
			for _, p := range s.Floats {
				got = append(got, p.F)
			}
		}
		if !slices.Equal(got, []float64{2, 4, 6}) {
			t.Errorf("%s gives %v", expr, got)
		}
		d.wantValues(`r offset 2m`, epoch+5*minute, "", 3)
	}
}

// The busiest host is a, until b begins. The rule then keeps a's last value beside b's, in Prometheus.
func TestARuleWithTheEndInsideASubqueryKeepsItsOwnResults(t *testing.T) {
	const minute = 60_000
	d := newDesk(t, epoch+10*minute)
	d.Push(querytest.Series(t, epoch, time.Minute, `x{instance="a"} 5x10`+"\n"+`x{instance="b"} 1x4 9x5`)...)
	d.load("rules", `groups: [{name: g, rules: [{record: r, expr: 'max_over_time((x and topk(1, x @ end()))[2m:1m]) or r'}]}]`)
	d.wantValues(`r`, d.Now(), "", 5, 9)
}

func TestAnAlertFollowsARuleWithTheEndInsideASubquery(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 60, func(second int64, say func(string, ...any)) {
		say("x{instance='a'} %d\nx{instance='b'} 7", map[bool]int{true: 9, false: 1}[second < 0])
	}, `record: busiest, expr: 'max_over_time((x and topk(1, x @ end()))[10s:5s])'`, `alert: High, expr: busiest > 5`, `alert: Was, expr: busiest offset 1m > 5`)
	slices.Sort(told)
	wantTold(t, told, "firing High a at -105", "firing High b at 0", "firing Was a at -105", "firing Was b at 60", "resolved High a at 0", "resolved Was a at 60")
}

func TestARuleThatKeepsAValueDoesSoThroughAnEditARestartAndTheRetention(t *testing.T) {
	d := newArchiveDesk(t)
	const rules = `groups: [{name: g, interval: 1m, rules: [{record: kept, expr: 'max(event > %d) or kept'}]}]`
	d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `event{instance="e"} 7 stale`)...)
	d.load("rules", fmt.Sprintf(rules, 0))
	d.archiveAll()
	d.load("rules", fmt.Sprintf(rules, 10))
	for range 14 {
		d.Advance(10 * time.Minute)
		d.archiveAll()
	}
	d.Rig.Delete(`event`, batch.Span{From: 0, To: batch.Forever})
	d.Checkpoint()
	d.Restart()
	d.wantValues(`kept`, d.Now(), "", 7)
}

func TestAnAggregationOfRecordedSeriesIsJudgedByTheHostsBehindThem(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, rules: [{record: host, expr: 2 * load}, {record: depot, expr: sum by (depot) (host)}]}]`)
	hosts := newHosts(2, 15)
	for second := int64(0); second <= 900; second++ {
		d.Jump(epoch + 1000*second)
		for i, h := range hosts {
			h.load = 1
			if dark := i < 2 && second/100 == 2 || h.depot == "d1" && second/100 == 6; !dark {
				d.Push(h.scrape(d.Now(), 1, 1)...)
			}
		}
	}
	for recorded, raw := range map[string]string{
		`host * 1`: `2 * load`, `sum(host)`: `sum(2 * load)`, `sum(depot)`: `sum(2 * load)`, `depot * 1`: `sum by (depot) (2 * load)`,
		`sum(host{depot="d1"})`: `sum(2 * load{depot="d1"})`, `1 * depot{depot="d0"}`: `sum by (depot) (2 * load{depot="d0"})`,
		`min_over_time(host[1h])`: `2 * min_over_time(load[1h])`, `sum(host offset 1m) / sum(load)`: `sum(2 * load offset 1m) / sum(load)`,
		`sum(load * on (instance) host)`: `sum(2 * load)`, `depot{depot="d1"} * 1 or on () vector(0)`: `sum by (depot) (2 * load{depot="d1"}) or on () vector(0)`,
	} {
		for _, g := range []engine.Grid{{Start: epoch + 90_000, End: epoch + 870_000, Step: 15_000}, querytest.At(epoch + 270_000), querytest.At(epoch + 660_000), querytest.At(epoch + 855_000)} {
			if got, want := outcome(d.Ask(recorded, g)), outcome(d.Ask(raw, g)); got != want {
				t.Errorf("%s on %v is\n%s\nand %s is\n%s", recorded, g, got, raw, want)
			}
		}
	}
	// A range has just the steps that a graph shows.
	var shown []float64
	for _, s := range engine.ToMatrix(must(d.Ask(`depot`, engine.Grid{Start: epoch + 30_000, End: epoch + 855_000, Step: 15_000})).Value) {
		shown = append(shown, float64(len(s.Floats)))
	}
	slices.Sort(shown)
	d.wantValues(`count_over_time(depot[14m])`, epoch+855_000, "certificate", shown...)
	if slices.Max(shown) == 56 {
		t.Errorf("the graph has %v steps", shown)
	}
	if a := must(d.Ask(`count_over_time(depot[14m])`, querytest.At(epoch+855_000), querytest.MinCoverage(0))); !slices.Equal(values(a), []float64{56, 56}) {
		t.Errorf("with nothing withheld there are %v steps", values(a))
	}
}

func TestRemoteReadHasRecordedSeriesAndAlerts(t *testing.T) {
	d := newDeskWithAnAlert(t)
	d.load("rules", `groups: [{name: g, rules: [{record: r, expr: load and on () vector(time()) % 60 != 45}]}]`)
	for selector, want := range map[string]string{`r`: "r 1 1 NaN 1", `ALERTS`: "ALERTS 1 1 1 1", `{instance="h"}`: "ALERTS 1 1 1 1 load 1 1 1 1 r 1 1 NaN 1", `r{__sent__=""}`: ""} {
		matchers := must(engine.ParseSelector(selector))
		q := must(must(d.Engine.Samples(t.Context(), matchers, epoch, d.Now())).Querier(epoch, d.Now()))
		var got []string
		for set := q.Select(t.Context(), true, nil, matchers...); set.Next(); {
			got = append(got, strings.Clone(set.At().Labels().Get("__name__")))
			for _, p := range engine.AppendSamples(promql.Series{}, set.At().Iterator(nil)).Floats {
				got = append(got, fmt.Sprint(p.F))
			}
		}
		q.Close()
		if strings.Join(got, " ") != want {
			t.Errorf("%s has %q, want %q", selector, got, want)
		}
	}
}

// BenchmarkRefresh is that of a panel over an hour of 2,000 hosts, which have a rule's series each.
func BenchmarkRefresh(b *testing.B) {
	d := newDesk(b, epoch+3600_000)
	for i := range 2000 {
		d.Push(querytest.Series(b, epoch, 15*time.Second, fmt.Sprintf(`x_total{instance="h%d",depot="d%d"} 0+%[1]dx240`, i, i%10))...)
	}
	d.load("rules", `groups: [{name: g, rules: [{record: host, expr: 'rate(x_total[1m])'}, {record: depot, expr: 'sum by (depot) (rate(x_total[1m]))'}]}]`)
	for _, expr := range []string{`sum by (depot) (rate(x_total[1m]))`, `depot`, `sum by (depot) (host)`, `host{instance="h7"}`, `topk(5, host)`} {
		b.Run(expr, func(b *testing.B) {
			req := query.Request{Expr: expr, Grid: engine.Grid{Start: epoch + 120_000, End: d.Now(), Step: 15_000}, Options: query.Defaults(), Encode: make([]byte, 0, 1<<20)}
			for range 3 {
				must(d.Engine.Query(b.Context(), req))
			}
			b.ReportAllocs()
			for b.Loop() {
				must(d.Engine.Query(b.Context(), req))
			}
		})
	}
}

func TestAQueryOverManyRulesFollowsEachEdit(t *testing.T) {
	d := newDesk(t, epoch)
	for i := range 22 {
		d.Push(querytest.Series(t, epoch, 0, fmt.Sprintf(`x{instance="%d"} 1`, i))...)
	}
	for i := range 22 {
		d.load(fmt.Sprint(i), fmt.Sprintf(`groups: [{name: g, rules: [{record: r, expr: 'x{instance="%d"}'}]}]`, i))
		if i == 19 { // Two edits come between two reads.
			continue
		} else if got := vectorOf(must(d.Ask(`r`, querytest.At(epoch)))); len(got) != i+1 {
			t.Fatalf("%d rules give %v", i+1, got)
		}
	}
}
