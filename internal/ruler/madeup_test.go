package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

// Each host has a sensor that is never still, and a job that runs every 50 s. A third of the hosts are cut off for a time.
func TestSeriesThatStandStillOnlyBecauseTheyAreMissingChangeNoAlert(t *testing.T) {
	t.Parallel()
	for _, dark := range []span{{0, 1000}, {0, 100}} {
		var rules []string
		for i, never := range []string{
			`changes(sensor[2m]) < 12`, `stddev_over_time(sensor[2m]) == 0`, `count(changes(sensor[1m]) == 0) > 1`,
			`max_over_time(sensor[1m]) == min_over_time(sensor[1m])`, `increase(runs[2m]) < 1`, `sum(increase(runs[200s])) < 26`,
			`time() - max_over_time(last_run[1h]) > 120`, `time() - min(last_over_time(last_run[1h])) > 120`,
		} {
			rules = append(rules, fmt.Sprintf("alert: Never%d, %s", i, exprFrom(-30, never)))
		}
		_, told := watchScript(t, 400, func(second int64, say func(string, ...any)) {
			for i := range 9 {
				if i > 2 || !dark.has(second-5) {
					runs := (second + 1030) / 50
					say("sensor{instance='h%d'} %d\nruns{instance='h%[1]d'} %[3]d\nlast_run{instance='h%[1]d'} %[4]d", i, 20+(second+1000)/5*4%11, runs, epoch/1000-730+50*runs)
				}
			}
		}, append(rules, `alert: Always, `+exprFrom(-30, `sum(changes(sensor[1m])) > 90`))...)
		wantTold(t, told, "firing Always at -30")
	}
}

// The host's last sample shows a kill. No step comes before it is missed.
func TestWhatAHostDidBeforeItDiedPages(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 120, func(second int64, say func(string, ...any)) {
		say("up{instance='other'} 1")
		if second <= 5 {
			say("up{instance='h'} 1\nload{instance='h'} 9\nkills{instance='h'} %d", map[bool]int{true: 1}[second == 5])
		}
	}, `alert: Killed, expr: 'increase(kills[5m]) > 0 and increase(kills[1h]) > 0', for: 1m`, `alert: Busy, expr: 'up == 0 and max_over_time(load[1h]) > 5'`)
	wantTold(t, told, "firing Busy h at 45", "firing Killed h at 75")
}

// One exporter takes over from another, whose scrapes fail. Had that one carried on, the join would have two partners.
func TestAReadingInWhichARuleMakesNoSenseHoldsNoPageBack(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 90, func(second int64, say func(string, ...any)) {
		say("depth{instance='h',queue='q'} %d\nup{instance='b'} 1\nup{instance='a'} %d", max(0, second), map[bool]int{true: 1}[second < 0])
		if second == 0 {
			say("owner{instance='a',queue='q',team='t'} stale")
		}
		say("owner{instance='%s',queue='q',team='t'} 1", map[bool]string{true: "a", false: "b"}[second < 0])
	}, `alert: Deep, expr: 'depth * on (queue) group_left (team) owner > 50'`)
	wantTold(t, told, "firing Deep h at 60")
}

// One member of three is lost at second 0.
func TestALostQuorumPagesThroughARecordedCountToo(t *testing.T) {
	t.Parallel()
	for fails, at := range map[bool]string{true: " at 0", false: " at 300"} {
		_, told := watchScript(t, 330, func(second int64, say func(string, ...any)) {
			for i := range 3 {
				if i > 0 || second < 0 {
					say("up{instance='h%d'} 1\nterm{instance='h%[1]d'} 7", i)
				} else if fails && second == 0 {
					say("up{instance='h0'} 0\nterm{instance='h0'} stale")
				} else if fails {
					say("up{instance='h0'} 0")
				}
			}
		}, `record: members, expr: count(term)`, `record: total, expr: sum(term)`, `alert: Direct, expr: count(term) < 3`, `alert: Recorded, expr: members < 3`,
			`alert: Total, expr: total < 20`, `alert: Mean, expr: total / members < 6`)
		wantTold(t, told, "firing Direct"+at, "firing Recorded"+at)
	}
}

// Three hosts serve 10 requests a second each. After two hours one goes dark, and four minutes later the others fail all their requests.
func TestALongWindowOfARecordedNameIsDecidedLikeAShortOne(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.load("f", `groups: [{name: g, interval: 1m, rules: [{record: good, expr: 'sum(rate(ok[2m]))'}, {record: bad, expr: 'sum(rate(failed[2m]))'},
		{alert: Spent, expr: 'sum_over_time(bad[30d]) / sum_over_time(good[30d]) > 0.01'},
		{alert: Dipped, expr: 'min_over_time(good[100m]) < 25 and on () vector(time()) > `+fmt.Sprint(epoch/1000+110*60)+`'}]}]`)
	for second := 15; second <= 130*60; second += 15 {
		d.Advance(15 * time.Second)
		for i := range 3 {
			if i > 0 || second < 120*60 {
				d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf("ok{instance='h%d'} %d\nfailed{instance='h%[1]d'} %[3]d", i, 10*min(second, 124*60), 10*max(0, second-124*60)))...)
			}
		}
		d.catchUp()
		if second == 124*60 {
			wantTold(t, d.told)
		}
	}
	wantTold(t, d.told, "firing Dipped ", "firing Spent ")
}
