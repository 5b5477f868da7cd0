package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
)

func values(a *query.Answer) (all []float64) {
	for _, s := range vectorOf(a) {
		all = append(all, s.F)
	}
	slices.Sort(all)
	return all
}

func (d *desk) wantValues(expr string, at int64, warning string, want ...float64) {
	d.t.Helper()
	a := must(d.Ask(expr, querytest.At(at)))
	warnings := strings.Join(a.Warnings, " ")
	if !slices.Equal(values(a), want) || !strings.Contains(warnings, warning) || warning == "" && warnings != "" {
		d.t.Errorf("%s gives %v with the warnings %q, want %v and %q", expr, values(a), warnings, want, warning)
	}
}

func TestWhatIsSentUnderABuiltInNameChangesNothing(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{alert: Hot, expr: load > 0}]}]`)
	for range 4 {
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, `load{instance="h"} 1`+"\n"+`ALERTS{instance="h",alertname="Hot",alertstate="firing"} 1`)...)
		d.catchUp()
	}
	d.Push(querytest.Series(t, d.Now()-30_000, 0, `ALERTS{instance="gone"} 1`)...)
	d.wantValues(`count(ALERTS)`, d.Now(), "left out", 1)
	d.wantValues(`count_over_time(ALERTS[1m]) * on (instance) load`, d.Now(), "left out", 4)
}

// newDeskWithAnAlert has the series load and ALERTS.
func newDeskWithAnAlert(t *testing.T) *desk {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{alert: Hot, expr: load > 0}]}]`)
	for range 4 {
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, `load{instance="h"} 1`)...)
		d.catchUp()
	}
	return d
}

func TestALookUpByAPatternFindsAlerts(t *testing.T) {
	d := newDeskWithAnAlert(t)
	for selector, want := range map[string][]string{
		`{__name__=~"load|ALERTS"}`:                    {"ALERTS", "load"},
		`{__name__=~"AL.*|load",alertname="Hot"}`:      {"ALERTS"},
		`{__name__=~"load|ALERTS",alertname="Other"}`:  nil,
		`{__name__=~"load|ALERTS",__name__!="ALERTS"}`: {"load"},
		`{__name__=~"load|ALERTS",__sent__=""}`:        {"load"},
	} {
		matchers := must(engine.ParseSelector(selector))
		q := must(must(d.Engine.Lookup(t.Context(), [][]*labels.Matcher{matchers}, epoch, d.Now())).Querier(epoch, d.Now()))
		var got []string
		for set := q.Select(t.Context(), true, nil, matchers...); set.Next(); {
			got = append(got, strings.Clone(set.At().Labels().Get("__name__")))
		}
		q.Close()
		if !slices.Equal(got, want) {
			t.Errorf("%s finds %q", selector, got)
		}
	}
}

func TestAQueryByAPatternHasAlerts(t *testing.T) {
	d := newDeskWithAnAlert(t)
	d.wantValues(`count({__name__=~"load|other"})`, d.Now(), "", 1)
	d.wantValues(`count({__name__=~"load|ALERTS"})`, d.Now(), "", 2)
	d.wantValues(`count({instance="h"})`, d.Now(), "", 2)
	d.wantValues(`count_over_time({alertname="Hot"}[1m])`, d.Now(), "", 4)

	// A Prometheus with the same rule sends its own.
	d.Push(querytest.Series(t, d.Now(), 0, `ALERTS{instance="h",alertname="Hot",alertstate="firing"} 1`)...)
	d.wantValues(`count({__name__=~"load|ALERTS"})`, d.Now(), "are left out", 2)
}

func TestWhatIsSentUnderABuiltInNameCanBeRead(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{alert: Hot, expr: load > 0}, {alert: Storm, expr: 'count(ALERTS{alertname=~"Hot|Edge"}) == 2'}]}]`)
	for range 4 {
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, `load{instance="h"} 1
			ALERTS{instance="h",alertname="Hot",alertstate="firing",site="hq"} 1
			ALERTS{instance="e",alertname="Edge",alertstate="firing"} 1
			ALERTS_FOR_STATE{instance="e",alertname="Edge"} 9
			vouch_producer_up{instance="e"} 5
			__archived_0{instance="e"} 6`)...)
		d.catchUp()
	}
	wantTold(t, d.told, "firing Hot h", "firing Storm ")
	at := d.Now()
	d.wantValues(`ALERTS{alertname="Edge"}`, at, "", 1)
	d.wantValues(`count_over_time(ALERTS{instance="e"}[1m])`, at, "", 4)
	d.wantValues(`absent(ALERTS{alertname="Edge"})`, at, "")
	d.wantValues(`count by (alertname) (ALERTS)`, at, "left out", 1, 1, 1)
	d.wantValues(`count(ALERTS{__sent__=""})`, at, "", 2)
	d.wantValues(`ALERTS_FOR_STATE`, at, "", 9)
	d.wantValues(`vouch_producer_up{instance="e"}`, at, "left out", 1)
	d.wantValues(`vouch_producer_up{__sent__=""} + ignoring (__name__) __archived_0{__sent__=""}`, at, "", 11)
	d.wantValues(`__archived_0`, at, "", 6)

	// They are waited for like any other samples.
	d.Advance(5 * time.Second)
	if a := must(d.Ask(`ALERTS{alertname="Edge"}`, querytest.At(d.Now()))); a.Certificate.Producers.Required != 1 {
		t.Errorf("the certificate is %+v", a.Certificate)
	}
	// The cluster's own alert is still in ALERTS when its rule is gone.
	d.load("f", `groups: [{name: g, rules: [{alert: Other, expr: load < 0}]}]`)
	d.wantValues(`count(ALERTS{alertname="Hot"})`, at-1000, "left out", 1)
}

func TestWhatIsSentUnderAnArchivesAliasChangesNothing(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	const expr = `max(max_over_time(r[55m])) + 0 * count(load)`
	want := values(must(d.Ask(expr, querytest.At(d.Now()), querytest.MinCoverage(0))))
	d.Push(querytest.Series(t, d.Now()-1000, 0, `__archived_0{instance="l"} 1e6`)...)
	if got := values(must(d.Ask(expr, querytest.At(d.Now()), querytest.MinCoverage(0)))); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	d.wantValues(`time() - timestamp(r{depot="d2"} offset 5m)`, epoch+9*archiveMinute, "archive", 300)
}

func TestAlertsAreCertifiedOnlyAsFarAsTheyAreDecided(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", "groups: [{name: g, rules: [{alert: Always, expr: vector(1)}]}]")
	d.Advance(20 * time.Second)
	if a := must(d.Ask("ALERTS", querytest.At(d.Now()))); a.Certificate.Watermark >= float64(epoch/1000+15) || len(a.Warnings) > 0 {
		t.Errorf("before its first step is decided: %+v", a)
	}
	d.Advance(5 * time.Minute)
	d.wantValues("ALERTS", d.Now(), "yet to decide")
	d.wantValues(`ALERTS{alertname="Other"}`, d.Now(), "")
	d.catchUp()
	d.wantValues("ALERTS", d.Now(), "", 1)
}

func TestARecordedNameHasWhatWasSentUnderItToo(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{record: 'job:x', expr: sum(x), labels: {site: hq}}, {record: twice, expr: '2 * job:x'},
		{record: 'job:y', expr: 'sum(x{instance="h"}) + 1', labels: {site: hq}}, {record: all, expr: 'sum({__name__=~"job:.*"})'}]}]`)
	d.Push(querytest.Series(t, epoch-15_000, 15*time.Second, `x{instance="h"} 1 1`)...)
	d.wantValues(`job:x`, epoch, "", 1)
	d.wantValues(`{__name__=~"job:.*"}`, epoch, "", 1, 2)
	d.Push(querytest.Series(t, epoch-11_000, 5*time.Second, `job:x{site="edge"} 41x3`+"\n"+`job:x{site="hq"} 7x3`+"\n"+`job:z 5x3`)...)
	const at = epoch - 1000
	d.wantValues(`job:x{site="edge"}`, at, "", 41)
	d.wantValues(`job:x{site="hq"}`, at, "", 1)
	d.wantValues(`job:x{__sent__=""}`, at, "", 7, 41)
	d.wantValues(`job:x`, at, "", 1, 41)
	d.wantValues(`twice`, epoch, "", 2, 82)
	d.wantValues(`count_over_time((job:x[14s999ms]))`, at, "", 1, 3)
	d.wantValues(`quantile_over_time(scalar(job:y) / 2, job:x[1m])`, at, "", 1, 41)
	d.wantValues(`time() - timestamp(job:x offset 1s)`, at, "", 5, 14)
	d.wantValues(`absent(job:x{site=~"e.*|hq"}) or absent_over_time(job:x{site=~"e.*|hq"}[2s])`, at, "")
	d.wantValues(`{__name__=~"job:.*"}`, at, "", 1, 2, 5, 41)
	d.wantValues(`{__name__=~"job:.*",site="edge"}`, at, "", 41)
	d.wantValues(`all`, epoch, "", 49)
	d.wantValues(`count_over_time({__name__=~"job:[yz]"}[1m])`, at, "", 1, 3)
}

func TestTheResultsOfAPrometheusWithTheSameRuleAreNotCountedTwice(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, rules: [{record: r, expr: sum by (job) (x)}, {record: own, expr: 2 * x}]}]`)
	d.Push(querytest.Series(t, epoch-15_000, 15*time.Second, `x{instance="h",job="j",site="hq",region="eu"} 1 1
		r{job="j",site="hq",region="eu"} 1 1
		own{instance="h",job="j",site="hq",region="eu"} 2 2`)...)
	d.wantValues(`sum(own)`, epoch, "", 2)
	d.wantValues(`sum(r)`, epoch, "left out", 1)
	d.wantValues(`r{site="hq"}`, epoch, "", 1)
	d.Push(querytest.Series(t, epoch-15_000, 15*time.Second, `r{job="j",site="edge",region="eu"} 40 40`)...)
	d.wantValues(`sum(r)`, epoch, "left out", 1) // The edge may scrape h too.
	d.wantValues(`sum(max_over_time(r[1m]))`, epoch, "left out", 1)
	d.wantValues(`r{site="edge"}`, epoch, "", 40)
	d.Push(querytest.Series(t, epoch-15_000, 15*time.Second, `r{job="k",site="far"} 500 500`)...)
	d.wantValues(`sum(r)`, epoch, "left out", 501) // The rule has nothing of that job.
}

func TestWhatWasSentUnderARecordedNameIsFoundAfterItsSeriesIsForgotten(t *testing.T) {
	d := newDesk(t, epoch)
	d.Limits.MaxLabelBytes = 600 // That leaves no room for witnesses, so the series are forgotten.
	d.load("f", `groups: [{name: g, rules: [{record: r, expr: sum by (instance) (x)}]}]`)
	d.Push(querytest.Series(t, epoch-30_000, 15*time.Second, `r{instance="h"} 41 41 stale`+"\n"+`x{instance="a"} 1 1 1`+"\n"+`y{instance="h"} 1 1 1`)...)
	for range 200 {
		d.Jump(d.Now() + 600_000)
		d.Push(querytest.Series(t, d.Now(), 0, `y{instance="h"} 1`)...)
	}
	d.wantValues(`r`, epoch-15_000, "", 1, 41)
}

func TestARulePagesForWhatWasSentUnderARecordedName(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 200, func(second int64, say func(string, ...any)) {
		say("x{instance='h'} 1\nr{depot='edge'} %d", map[bool]int{true: 50, false: 1}[0 <= second && second < 60])
	}, `record: r, expr: sum(x)`, `alert: High, expr: r > 40`, `alert: Low, expr: sum(r) < 2`, `alert: Any, expr: '{__name__=~"r|s"} == 1 unless on (depot) r{depot="edge"}'`)
	wantTold(t, told, "firing Any at -105", "firing High edge at 0", "resolved High edge at 60")
}

func TestRecordedNamesKeepToTheStepsOfTheirRules(t *testing.T) {
	d := newDesk(t, epoch+600_000)
	d.Push(querytest.Series(t, epoch, time.Second, `x{instance="h"} 0+1x600`)...)
	for name, every := range map[string]string{"a": "30s", "b": "20s"} {
		d.load(name, fmt.Sprintf(`groups: [{name: g, interval: %[1]s, rules: [{record: r, expr: sum(x), labels: {every: %[1]s}}]}]`, every))
	}
	const at = epoch + 595_000
	d.wantValues(`count_over_time(r[5m])`, at, "", 10, 15)
	d.wantValues(`count_over_time(r{every="20s"}[5m])`, at, "", 15)
	d.wantValues(`r offset 1m`, at, "", 510, 520)
	d.wantValues(`time() - timestamp((r offset 1m))`, at, "", 75, 85)
}

func TestLookUpsFindARecordedSeriesThatLivedForOneStep(t *testing.T) {
	d := newDesk(t, epoch+8*3600_000)
	d.Push(querytest.Series(t, epoch+14_000, 2*time.Second, `x{instance="h",task="brief"} 1 stale`)...)
	d.load("f", `groups: [{name: g, rules: [{record: r, expr: 'sum by (task) (x)'}]}]`)
	matchers := must(engine.ParseSelector("r"))
	q := must(must(d.Engine.Lookup(t.Context(), [][]*labels.Matcher{matchers}, epoch, d.Now())).Querier(epoch, d.Now()))
	defer q.Close()
	if got, _, err := q.LabelValues(t.Context(), "task", nil, matchers...); err != nil || len(got) != 1 {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAnArchiveIsShortenedOnlyByTheRuleThatAskedForIt(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	serial := d.pinningOf("r").rule.Term
	days := func() int64 { return d.ledger.Terms[serial].Retention / (24 * 3600_000) }
	namesake := `groups: [{name: g, rules: [{record: r, expr: sum(load), labels: {team: b, vouch_retention: %s}}]}]`
	d.load("b", fmt.Sprintf(namesake, "2d"))
	d.record(alert.Record{Edit: &alert.Edit{Basis: d.ledger.Edited(), Remove: []string{"rules"}}})
	for _, c := range []struct {
		setting string
		days    int64
	}{{"2d", 30}, {"1d", 30}, {"30d", 30}, {"3d", 30}} {
		d.load("b", fmt.Sprintf(namesake, c.setting))
		if got := days(); got != c.days {
			t.Errorf("%+v: the archive keeps %d days", c, got)
		}
	}
	d.load("rules", strings.ReplaceAll(retainedRule("1m", "sum by (depot) (load)"), "30d", "5d"))
	if days() != 5 {
		t.Errorf("its own rule asks for 5 days, and it keeps %d", days())
	}
}

func TestARuleThatReadsWhatWasSentWaitsForNoExactQuery(t *testing.T) {
	s := newStory(t, `record: r, expr: sum by (depot) (x)`, `alert: High, expr: r > 40`)
	const edge = "\n" + `r{depot="edge"} 1`
	s.until(20, 5, hostUp+edge)
	before := s.exact
	s.until(100, 5, hostUp+edge)
	if s.exact > before {
		t.Errorf("%d more steps were decided from raw samples", s.exact-before)
	}
}

func TestASenderOfRecordedSeriesThatGoesDarkMutesNoPage(t *testing.T) {
	s := newStory(t, `record: r, expr: sum by (depot) (x)`, `alert: High, expr: r > 40`, `alert: Total, expr: sum(r) > 40`)
	s.until(30, 5, hostUp+"\n"+`r{depot="d"} 1`+"\n"+`r{depot="edge"} 1`)
	for range 6 { // Until it is absent, the rules' steps are tried again.
		s.Advance(5 * time.Second)
		s.Push(querytest.Series(t, s.Now(), 0, hostUp)...)
	}
	s.second += 30
	s.until(90, 5, `up{instance="h",depot="d"} 1`+"\n"+`x{instance="h",depot="d"} 50`)
	wantTold(t, s.heard, "firing High d at 65", "firing Total at 65")
}

// Counting series reads none of their samples.
func TestOwnSeriesDoNotCountBeforeTheyExisted(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, rules: [{alert: A, expr: x > 0}]}]`)
	for range 4 {
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, `x{instance="h"} 1`)...)
		d.catchUp()
	}
	for _, selector := range []string{`ALERTS`, `{__name__=~"A.+"}`, `{__name__=~".+",alertname="A"}`} {
		for end, want := range map[int64]bool{d.Now(): true, epoch - 3600_000: false} {
			matchers := must(engine.ParseSelector(selector))
			q := must(must(d.Engine.Samples(t.Context(), matchers, end-300_000, end)).Querier(end-300_000, end))
			if got := q.Select(t.Context(), false, nil, matchers...).Next(); got != want {
				t.Errorf("%s has a series %d ms ago: %t", selector, d.Now()-end, got)
			}
			q.Close()
		}
	}
}
