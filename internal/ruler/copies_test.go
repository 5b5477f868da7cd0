package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

func TestCopiesOfARulesResultsAreKnownWhateverTheRule(t *testing.T) {
	for name, c := range map[string]struct {
		rules, sent string
		want        float64
		warning     string
	}{
		"a constant":         {`{record: r, expr: vector(5)}`, `r{region="eu"} 5`, 5, "left out"},
		"federated":          {`{record: r, expr: sum(x)}`, `r{job="federate",region="eu"} 1`, 1, "left out"},
		"and relabelled":     {`{record: r, expr: sum by (job) (x)}`, `r{job="federate",exported_job="j",instance="p"} 1`, 1, "left out"},
		"a chain":            {`{record: q, expr: sum by (job) (x)}, {record: r, expr: sum(q)}`, `q{job="j",region="us"} 1` + "\n" + `r{region="us"} 1`, 1, "left out"},
		"a chain of others":  {`{record: q, expr: sum by (job) (x)}, {record: r, expr: sum(q)}`, `q{job="k",region="us"} 40` + "\n" + `r{region="us"} 40`, 41, "left out"},
		"absent":             {`{record: r, expr: absent(y)}`, `r{region="eu"} 1`, 1, "left out"},
		"a union":            {`{record: r, expr: sum by (job) (x) or 0 * y}`, `r{job="j",region="eu"} 1`, 1, "left out"},
		"namesakes":          {`{record: r, expr: sum by (job) (x)}, {record: r, expr: y}`, `r{job="j",region="eu"} 1`, 1, "left out"},
		"only results":       {`{record: r, expr: sum(x)}`, `r{prometheus="old"} 1`, 1, "left out"},
		"a label more":       {`{record: r, expr: 2 * x}`, `r{instance="h",job="j",region="eu",prometheus="old"} 2`, 2, "left out"},
		"a label less":       {`{record: r, expr: 2 * x}`, `r{instance="h",job="j"} 2`, 2, "left out"},
		"other labels":       {`{record: r, expr: 2 * x}`, `r{instance="h",job="j",prometheus="old"} 2`, 2, "left out"},
		"the same labels":    {`{record: r, expr: 2 * x}`, `r{instance="h",job="j",region="eu"} 2`, 2, ""},
		"another group":      {`{record: r, expr: sum by (region) (x)}`, `r{region="us",prometheus="edge"} 40`, 41, ""},
		"a label of its own": {`{record: r, expr: sum(x), labels: {site: hq}}`, `r{site="edge"} 40`, 41, ""},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, epoch)
			d.load("f", "groups: [{name: g, rules: ["+c.rules+"]}]")
			d.Push(querytest.Series(t, epoch, 0, `x{instance="h",job="j",region="eu"} 1`+"\n"+c.sent)...)
			for _, expr := range []string{`sum(r)`, `sum(max_over_time(r[1m]))`, `max_over_time(sum({__name__=~"r|s"})[1m:15s])`} {
				d.wantValues(expr, epoch, c.warning, c.want)
			}
			if sent := values(must(d.Ask(`r{__sent__=""}`, querytest.At(epoch)))); len(sent) != 1 {
				t.Errorf("what was sent is %v", sent)
			}
		})
	}
}

// The rule's results begin late, and come and go, while a Prometheus sends its own all along.
func TestAStepCountsACopyAlikeInEveryRange(t *testing.T) {
	compareRangesOfCopies(t, withinLookback)
	d := compareRangesOfCopies(t, beyondLookback)
	for _, expr := range []string{`all`, `most`} {
		for i, want := range []float64{77, 71, 17, 77, 11} {
			d.wantValues(expr, epoch+int64(beyondLookback*i+5)*15_000, map[bool]string{true: "left out"}[want != 77], want)
		}
	}
}

const withinLookback, beyondLookback = 6, 26

// compareRangesOfCopies has the results change after so many steps.
func compareRangesOfCopies(t *testing.T, steps int) *desk {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{record: r, expr: sum by (job) (x) > 0}, {record: all, expr: sum(r)}, {record: most, expr: 'sum(max_over_time(r[40s]))'}]}]`)
	const copies = "r{job='j',region='eu'} 7\nr{job='k',region='eu'} 70\n"
	d.pushSteps(6, copies)
	for _, values := range [][]any{{1, 0}, {0, 10}, {0, 0}, {1, 10}} {
		d.pushSteps(steps, copies+fmt.Sprintf("x{instance='a',job='j',region='eu'} %d\nx{instance='b',job='k',region='eu'} %d", values...))
	}
	g := engine.Grid{Start: epoch + 30_000, End: d.Now(), Step: 15_000}
	for _, expr := range []string{`all`, `most`, `sum(r)`, `sum(r offset 7s)`, `sum(timestamp(r))`, `sum(sum_over_time(r[40s]))`,
		`sum(sum_over_time(r[40s] offset 7s))`, `sum(quantile_over_time(scalar(vector(1)), r[40s]))`,
		`sum_over_time(sum(r)[40s:10s])`, `sum_over_time(sum(max_over_time(r[20s]))[30s:10s])`} {
		graph := engine.ToMatrix(must(d.Ask(expr, g)).Value)
		if len(graph) != 1 || steps == beyondLookback && len(graph[0].Floats) != g.Len() {
			t.Fatalf("%s is %v", expr, graph)
		}
		inGraph := map[int64][]float64{}
		for _, p := range graph[0].Floats {
			inGraph[p.T] = []float64{p.F}
		}
		for at := g.Start; at <= g.End; at += g.Step {
			if alone := values(must(d.Ask(expr, querytest.At(at)))); !slices.Equal(alone, inGraph[at]) {
				t.Errorf("%s at %d s is %v by itself, and %v in a graph", expr, (at-epoch)/1000, alone, inGraph[at])
			}
		}
	}
	return d
}

// newPodDesk has a pod of 7 throughout 20 minutes, and one of 100 whose result is there from minute 4 to minute 8.
// The copy of that begins 30 s before it, and ends 90 s after.
func newPodDesk(t *testing.T) *desk {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, interval: 1m, rules: [{record: r, expr: sum by (pod) (x)}, {record: same, expr: r * 1},
		{record: peak, expr: 'max_over_time(r[2m])'}]}, {name: h, interval: 15s, rules: [{record: finer, expr: r * 1}]}]`)
	d.Advance(time.Duration(60_000-epoch%60_000) * time.Millisecond)
	for step := range 80 {
		var text strings.Builder
		text.WriteString("x{instance='h',pod='q',region='eu'} 7\nr{pod='q',region='eu'} 7")
		for series, life := range map[string][2]int{"x{instance='h',pod='p',region='eu'}": {13, 31}, "r{pod='p',region='eu'}": {14, 38}} {
			if step >= life[0] && step <= life[1] {
				text.WriteString("\n" + series + map[bool]string{true: " 100", false: " stale"}[step < life[1]])
			}
		}
		d.Push(querytest.Series(t, d.Now(), 0, text.String())...)
		d.Advance(15 * time.Second)
	}
	return d
}

func TestAWindowCountsNoEndOfACopyBesideItsResult(t *testing.T) {
	t.Parallel()
	d := newPodDesk(t)
	g := engine.Grid{Start: epoch + 135_000, End: d.Now() - 30_000, Step: 45_000}
	for _, window := range []string{`r[10m]`, `r[10m:1m]`, `r[10m:10s]`, `(r * 1)[10m:]`, `max_over_time(r[1m])[10m:10s]`, `same[10m]`, `peak[10m]`} {
		expr, most := "sum(max_over_time("+window+"))", 0.0
		for _, p := range engine.ToMatrix(must(d.Ask(expr, g)).Value)[0].Floats {
			most = max(most, p.F)
			if alone := values(must(d.Ask(expr, querytest.At(p.T)))); !slices.Equal(alone, []float64{p.F}) {
				t.Errorf("%s at %d s is %v by itself, and %v in a graph", expr, (p.T-epoch)/1000, alone, p.F)
			}
		}
		if most != 107 {
			t.Errorf("%s reaches %v", expr, most)
		}
	}
}

func TestAFinerRuleKeepsTheBeginningOfACopyAsASecondSeries(t *testing.T) {
	t.Parallel()
	d := newPodDesk(t)
	got := values(must(d.Ask(`sum(max_over_time(finer[19m]))`, querytest.At(d.Now()))))
	if want := []float64{207}; !slices.Equal(got, want) {
		t.Errorf("the sum is %v, want %v: 107 of results, and a copy", got, want)
	}
}

// The rule has no result at its own watermark, and has one at the earlier watermark of the sender.
func TestACopyIsKnownAtTheTimeThatIsAnswered(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{record: r, expr: sum(x) > 0}]}]`)
	for i := range 12 {
		d.Advance(time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, `x{instance="h"} `+map[bool]string{true: "1", false: "0"}[i < 10])...)
		if i < 6 {
			d.Push(querytest.Series(t, d.Now(), 0, `r{prometheus="old"} 1`)...)
		}
	}
	if a := must(d.Ask(`sum(r)`, querytest.At(d.Now()))); slices.Contains(values(a), 2) {
		t.Errorf("got %v with the warnings %q", a.Value, a.Warnings)
	}
}

// The hosts have 10 until second 0, and 2 from then on. A Prometheus sends the same.
func TestARulePagesOnlyForWhatIsTrueWhetherOrNotASeriesIsACopy(t *testing.T) {
	t.Parallel()
	for inputs, want := range map[string][]string{
		`instance="h"`:                  {"firing Above at -105", "firing Join h at -105", "firing Far at 0", "resolved Above at 0"},
		`instance="h",prometheus="old"`: {"firing Above at -105", "firing Join h at -105", "firing Near at 0", "firing Far at 0", "resolved Above at 0"},
	} {
		d, told := watchScript(t, 120, func(second int64, say func(string, ...any)) {
			say("x{%s} %d\nr{prometheus='old'} %[2]d", inputs, map[bool]int{true: 10, false: 2}[second < 0])
		}, `record: r, expr: sum(x)`, `alert: Doubled, expr: sum(r) > 15`, `alert: Near, expr: sum(r) < 3`, `alert: Far, expr: sum(r) < 5`,
			`alert: Above, expr: sum(r) > 5`, `alert: Join, expr: x / on () group_left r > 0.5`)
		wantTold(t, told, want...)
		if held := d.ledger.UnknownRules(d.Now()).Cause != ""; held == strings.Contains(inputs, "old") {
			t.Errorf("%s: whether a page is held back is %v", inputs, held)
		}
	}
}

// Nobody has had an error yet. The Prometheus that is being moved from sends all else that the rule reads, and an edge sends none of it.
func TestAnInputWithoutSeriesPutsNoCopyInDoubt(t *testing.T) {
	t.Parallel()
	for sent, want := range map[string][]string{
		"x{instance='h',site='north'} 2\nr{site='north'} 2": {"firing High at -105", "firing Low at -105"},
		"r{site='edge'} 40": {"firing High at -105"},
	} {
		d, told := watchScript(t, 60, func(_ int64, say func(string, ...any)) { say(sent) },
			`record: r, expr: '(sum(x) or vector(0)) - (sum(errors) or vector(0))'`, `alert: High, expr: r > 1`, `alert: Low, expr: sum(r) < 3`)
		wantTold(t, told, want...)
		if held := d.ledger.UnknownRules(d.Now()).Cause != ""; held != strings.Contains(sent, "edge") {
			t.Errorf("%s: whether a page is held back is %v", sent, held)
		}
	}
}

func TestAPatternHasRecordedSeriesInAnyFunction(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{record: 'job:x', expr: sum(x), labels: {site: hq}}, {record: 'twin:x', expr: sum(x), labels: {site: hq}},
		{record: 'place:x', expr: x, labels: {row: '2'}}]}]`)
	d.Push(querytest.Series(t, epoch-15_000, 15*time.Second, `x{instance="h",job="j"} 1 1
		job:x{site="edge"} 41 41
		job:y{site="far"} 7 7
		host:x{instance="h",job="j",rack="r1"} 1 1`)...)
	d.wantValues(`max_over_time({__name__=~"job:.*"}[1m])`, epoch, "", 1, 7, 41)
	d.wantValues(`last_over_time({__name__=~"job:x|twin:x"}[1m])`, epoch, "", 1, 1, 41)
	d.wantValues(`time() - timestamp({__name__=~"job:.*"})`, epoch, "", 0, 0, 0)
	d.wantValues(`absent_over_time({__name__=~"job:.*",site="hq"}[1m]) or absent_over_time({__name__=~"job:.*",site="far"}[1m])`, epoch, "")
	if _, err := d.Ask(`max_over_time({__name__=~"job:x|twin:x"}[1m])`, querytest.At(epoch)); err == nil {
		t.Error("two series that lose their names do not clash")
	}
	for _, expr := range []string{`absent({__name__=~"job:.*",rack="r9"})`, `absent_over_time({__name__=~"job:.*",rack="r9"}[1m])`} {
		if got := vectorOf(must(d.Ask(expr, querytest.At(epoch)))); len(got) != 1 || got[0].Metric.String() != `{rack="r9"}` {
			t.Errorf("%s gives %v", expr, got)
		}
	}
	const info = `info(x, {__name__=~"(host|place):x"})`
	if a := must(d.Ask(info, querytest.At(epoch))); vectorOf(a)[0].Metric.Get("rack") != "r1" || vectorOf(a)[0].Metric.Get("row") != "2" || len(a.Warnings) != 0 {
		t.Errorf("info gives %v with the warnings %q", a.Value, a.Warnings)
	}
}

func TestARuleOnARangeOverAPatternSeesRecordedSeries(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 60, func(second int64, say func(string, ...any)) {
		say("x{instance='h'} %d", map[bool]int{true: 1, false: 50}[second < 0])
	}, `record: 'job:x', expr: sum(x)`, `alert: High, expr: 'max_over_time({__name__=~"job:.*"}[1m]) > 40'`, `alert: Gone, expr: 'absent_over_time({__name__=~"job:.*"}[1m])'`)
	wantTold(t, told, "firing High at 0")
}

func TestABareRangeOfARecordedNameHasWhatWasSent(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{record: r, expr: sum(x), labels: {site: hq}}]}]`)
	d.Push(querytest.Series(t, epoch-15_000, 15*time.Second, `x{instance="h"} 1 1`)...)
	d.Push(querytest.Series(t, epoch-50_000, 10*time.Second, `r{site="edge"} 41x5`+"\n"+`r{site="hq"} 7x5`)...)
	if a := must(d.Ask(`r[1m]`, querytest.At(epoch))); len(a.Warnings) > 0 || len(engine.ToMatrix(a.Value)) != 2 {
		t.Errorf("it is %v, with the warnings %q", a.Value, a.Warnings)
	}
	// Samples with a result's own labels, as those of an import have, count until the rule has one.
	d.wantValues(`sum_over_time(r{site="hq"}[1m])`, epoch, "", 4*7+2*1)
}
