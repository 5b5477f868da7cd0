package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
)

// One target falls silent a minute after another has started.
func TestWhoPagesThoughAnotherHasJustStarted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		old, added     string
		scraped, pages bool
	}{
		"a host with a collector":       {`job="node"`, `job="node"`, true, false},
		"and one of another job":        {`job="db"`, `job="web"`, true, true},
		"a pod whose node has died":     {`job="shop",pod="a"`, `job="shop",pod="b"`, true, false},
		"a pod of a new release":        {`pod="a",image_tag="1",helm_sh_chart="s-1"`, `pod="b",image_tag="2",helm_sh_chart="s-2"`, false, false},
		"a pod that moves":              {`pod="a",zone="1"`, `pod="b",zone="2"`, false, false},
		"a host, and one in a new zone": {`job="node",zone="1"`, `job="node",zone="2"`, false, true},
	} {
		for _, id := range []string{"a", "d"} { // One shard is seen through a mirror.
			t.Run(name+" "+id, func(t *testing.T) {
				t.Parallel()
				d := newDesk(t, epoch)
				d.load("f", `groups: [{name: g, rules: [{alert: Down, expr: up == 0}, {alert: Dead, expr: vouch_producer_absent}]}]`)
				send := map[bool]func(...promql.Series){false: d.Push, true: d.Collect}[c.scraped]
				for second := 5; second <= 420; second += 5 {
					d.Advance(5 * time.Second)
					if second <= 300 {
						send(querytest.Series(t, d.Now(), 0, fmt.Sprintf(`up{instance=%q,%s} 1`, id, c.old))...)
					}
					if second >= 240 {
						send(querytest.Series(t, d.Now(), 0, fmt.Sprintf(`up{instance="added",%s} 1`, c.added))...)
					}
					d.catchUp()
				}
				slices.Sort(d.told)
				wantTold(t, d.told, map[bool][]string{true: {"firing Dead " + id, "firing Down " + id}}[c.pages]...)
			})
		}
	}
}

// deploy replaces ten pods, one every 5 s from second 0, and leaves no stale markers. Each new one starts some seconds after
// the old one's last turn. Besides, there are three hosts, of which one may die at second -20.
func deploy(after int64, hostDies bool, connections func(isNew bool, second int64) int) func(int64, func(string, ...any)) {
	return func(second int64, say func(string, ...any)) {
		send := func(who string, isNew bool) {
			say("up{%s} 1\nconnections{%[1]s} %d\nlast_success{%[1]s} %[3]d\nserved{%[1]s} %[4]d",
				who, connections(isNew, second), epoch/1000+300+second, 10*(second+1000))
		}
		for i := range int64(10) {
			if second < 5*i {
				send(fmt.Sprintf("job='shop',instance='old%d'", i), false)
			}
			if second >= 5*i+after {
				send(fmt.Sprintf("job='shop',instance='new%d'", i), true)
			}
		}
		for i := range 3 {
			if i > 0 || !hostDies || second < -20 {
				send(fmt.Sprintf("job='db',instance='db%d'", i), false)
			}
		}
	}
}

func TestTheLastValuesOfReplacedPodsChangeNoAlert(t *testing.T) {
	t.Parallel()
	for _, after := range []int64{-5, 0, 10} {
		for _, hostDies := range []bool{false, true} {
			t.Run(fmt.Sprint(after, hostDies), func(t *testing.T) {
				t.Parallel()
				d, told := watchScript(t, 400, deploy(after, hostDies, func(bool, int64) int { return 100 }),
					`alert: Many, expr: 'sum(connections) > 1600', for: 30s`,
					`alert: Few, expr: 'sum(connections) < 1000'`,
					`record: total, expr: 'sum(connections)'`, `alert: Recorded, expr: 'total > 1600'`,
					`alert: Peak, expr: 'max_over_time(sum(connections)[2m:15s]) > 1600'`,
					`alert: Replicas, expr: 'count(up{job="shop"}) > 13'`,
					`alert: Stuck, expr: 'time() - last_success > 40', for: 30s`,
					`alert: AnyStuck, expr: 'max(time() - last_success) > 40', for: 30s`,
					`alert: Idle, expr: 'sum(rate(served[1m])) / count(up == 1) < 7', for: 30s`,
					`alert: Always, expr: 'sum(connections) < 1600'`)
				wantTold(t, told, "firing Always at -105")
				if b := d.ledger.UnknownRules(d.Now()); b.Cause != "" && !hostDies {
					t.Errorf("some rules are unknown: %+v", b)
				}
			})
		}
	}
}

func TestWhatTheNewPodsDoStillPagesDuringADeploy(t *testing.T) {
	t.Parallel()
	for hostDies, page := range map[bool]string{false: "firing Many at 60", true: "firing Many at 75"} { // Without the dead host, the total is 1900 at second 30.
		_, told := watchScript(t, 120, deploy(0, hostDies, func(isNew bool, _ int64) int { return map[bool]int{false: 100, true: 200}[isNew] }),
			`alert: Many, expr: 'sum(connections) > 1950', for: 30s`, `alert: Own, expr: 'connections{instance=~".*4"} > 150'`)
		wantTold(t, told, "firing Own new4 at 35", page)
	}
}

// Each run of a job is a new pod, which reports once. No step comes between the one that fails and the next.
func TestTheOneReportOfAReplacedPodStillPages(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 400, func(second int64, say func(string, ...any)) {
		if (second+295)%20 == 0 {
			say("failed{job='cron',instance='run%d'} %d", (second+295)/20, map[bool]int{true: 1}[second == 5])
		}
	}, `alert: Failed, expr: 'failed == 1', for: 1m`)
	if len(told) == 0 {
		t.Error("nobody was told")
	}
}

// The new pods take no connections, so the total is 300 from second 45 on.
func TestTheLastValuesOfReplacedPodsDelayNoPage(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 400, deploy(0, false, func(isNew bool, _ int64) int { return map[bool]int{false: 100}[isNew] }), `alert: Few, expr: 'sum(connections) < 350'`)
	wantTold(t, told, "firing Few at 60")
}

// Each run of a job is a new pod, which leaves no stale markers. Those that begin from second 0 on fail, and say so from some time into the run.
func TestTheRunsOfAFailingJobPage(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ every, lasts, knows int64 }{{30, 15, 0}, {30, 15, 10}, {180, 165, 150}} {
		_, told := watchScript(t, 420, func(second int64, say func(string, ...any)) {
			run, into := (second+360)/c.every, (second+360)%c.every
			if into >= c.lasts {
				return
			}
			failed := map[bool]int{true: 1}[second-into >= 0 && into >= c.knows]
			say("failed{job='cron',instance='run%d'} %d", run, failed)
			if second-into < 0 && into >= c.knows {
				say("last_success{job='cron',instance='run%d'} %d", run, epoch/1000+300+second)
			}
		}, `alert: Failed, expr: 'failed == 1', for: 1m`, `alert: Late, expr: 'time() - max(last_success) > 200'`, `alert: Again, expr: 'sum(failed) >= 2'`)
		for _, name := range []string{"Failed", "Late", "Again"} {
			if !strings.Contains(strings.Join(told, ", "), "firing "+name) {
				t.Errorf("%+v: %s is not among %q", c, name, told)
			}
		}
	}
}

// Producers follow one another, and leave no stale markers. The series may be the state of a pod, which ends with the pod, or
// the report of a job's run, which a rule counts on the lookback to keep. Both send the same, so each script has one outcome.
func TestABriefSeriesIsTakenForAReportAndALongOneForAState(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		lasts int64
		value func(age int64) int64
		rule  string
		pages bool // as it should for a report, and should not for a state
	}{
		{60, func(int64) int64 { return 100 }, `alert: R, expr: 'sum(m) > 250'`, true},
		{180, func(age int64) int64 { return age }, `alert: R, expr: 'm > 160', for: 1m`, false},
	} {
		const text = "m{job='j',instance='p%d'} %d"
		pods := func(second int64) string {
			return fmt.Sprintf(text, (second+360)/c.lasts, c.value((second+360)%c.lasts))
		}
		runs := map[int64]string{}
		for run := range int64(20) {
			for age := range c.lasts {
				runs[run*c.lasts+age-360] = fmt.Sprintf(text, run, c.value(age))
			}
		}
		_, told := watchScript(t, 300, func(second int64, say func(string, ...any)) {
			if pods(second) != runs[second] {
				t.Fatalf("the worlds can be told apart at second %d", second)
			}
			say("%s", runs[second])
		}, c.rule)
		told = slices.DeleteFunc(told, func(page string) bool { return strings.Contains(page, " p0 ") }) // The script lacks its beginning.
		if paged := len(told) > 0; paged != c.pages {
			t.Errorf("%s told %q", c.rule, told)
		}
	}
}

func TestAPodThatStopsBeforeItsAgentIsNotDown(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 200, func(second int64, say func(string, ...any)) {
		for i := range int64(10) {
			if second < 5*i+15 {
				say("up{job='shop',instance='old%d'} %d", i, map[bool]int{true: 1}[second < 5*i+5])
			}
			if second >= 5*i {
				say("up{job='shop',instance='new%d'} 1", i)
			}
		}
	}, `alert: Down, expr: 'up == 0', for: 1m`, `alert: Mean, expr: 'avg(up) < 0.7', for: 1m`,
		`alert: Share, expr: 'count(up == 0) / count(up) > 0.3', for: 1m`)
	wantTold(t, told)
}
