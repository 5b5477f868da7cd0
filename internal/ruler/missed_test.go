package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
)

// A darkSpell is some of 20 hosts being cut off from second 300 to 510. Their backlog comes in pieces.
type darkSpell struct {
	hosts  int
	hot    span  // in which those are
	isLost bool  // there is no backlog
	late   int64 // instead, they are always so late
	deploy bool  // one of the others is replaced at second 400
	goLive int64 // until this second, the rules are in the shadow
}

const watchingHeat = `groups: [{name: g, rules: [
  {alert: Hot, expr: heat > 50, for: 30s, labels: {severity: 'page-{{ $value }}'}}, {alert: Total, expr: sum(heat) > 250, for: 30s},
  {alert: Lasting, expr: heat > 50, for: 5m}, {alert: Cold, expr: sum(heat) < 195}, {alert: Few, expr: count(heat) < 20, for: 6m},
  {alert: Dropped, expr: 'sum(rate(served[1m])) < 195'}, {alert: Idle, expr: 'rate(served[1m]) < 5'}]}]`

// play returns the names of the alerts that were listed.
func (spell darkSpell) play(t *testing.T) (d *desk, listed []string) {
	d = newDesk(t, epoch)
	c := rechecker{Ruler: d.Ruler}
	var backlog [][]promql.Series
	for second := int64(15); second <= 780; second += 15 {
		d.Advance(15 * time.Second)
		var dark []promql.Series
		for h := range 20 {
			heat := map[bool]int{false: 10, true: 90}[h < spell.hosts && spell.hot.has(second)]
			id := h
			if spell.deploy && h == 19 && second >= 400 {
				id++
			}
			series := querytest.Series(t, d.Now(), 0, fmt.Sprintf("heat{instance='h%d'} %d\nserved{instance='h%[1]d'} %[3]d", id, heat, 10*second))
			if h < spell.hosts {
				dark = append(dark, series...)
			} else {
				d.Push(series...)
			}
		}
		backlog = append(backlog, dark)
		isCutOff := spell.late == 0 && span{300, 510}.has(second)
		if isCutOff && spell.isLost {
			backlog = nil
		}
		for n := 0; !isCutOff && n < 4 && len(backlog) > int(spell.late/15); n++ {
			d.Push(backlog[0]...)
			backlog = backlog[1:]
		}
		if second == 240 || second == spell.goLive {
			f := must(rule.Parse([]byte(watchingHeat)))
			f.Shadow = second < spell.goLive
			d.loadUnchecked("f", f)
		}
		if second >= 240 {
			d.catchUp()
			d.recheck(&c)
			found := c.findMissed(t.Context(), d.readers())
			d.record(alert.Record{Missed: found})
			d.record(alert.Record{Missed: found}) // as by a server that has been asleep
		}
	}
	for _, e := range d.ledger.Ended {
		if e.Missed {
			listed = append(listed, e.Labels.Get("alertname"))
		}
	}
	slices.Sort(listed)
	return d, listed
}

func TestAnEpisodeThatEndsWhileItsHostIsCutOffIsListed(t *testing.T) {
	t.Parallel()
	d, listed := darkSpell{hosts: 1, hot: span{360, 460}}.play(t)
	wantTold(t, d.told)
	wantTold(t, listed, "Hot", "Total")
	if a := must(d.Ask(`max_over_time(ALERTS{alertstate="firing"}[15m])`, querytest.At(d.Now()))); len(values(a)) > 0 {
		t.Errorf("the decisions no longer stand: %v", a.Value)
	}
}

func TestAListOfEpisodesInTheDarkReachesAlertmanager(t *testing.T) {
	t.Parallel()
	d, _ := darkSpell{hosts: 2, hot: span{360, 460}}.play(t)
	var lines []string
	for _, a := range d.firstPost() {
		if a.Name() == alert.MissedName && a.Labels.Get("severity") == "page-90" {
			lines = append(lines, strings.Split(strings.TrimSpace(a.Annotations.Get("description")), "\n")...)
		} else if a.Name() != alert.MissedName {
			t.Errorf("%v is sent by itself", a.Labels)
		}
	}
	if len(lines) != 2 {
		t.Errorf("the lists with the labels of Hot have %q", lines)
	}
}

func TestNothingIsListedThatDidNotHappenOrHasPaged(t *testing.T) {
	t.Parallel()
	for name, spell := range map[string]darkSpell{
		"one healthy host":             {hosts: 1},
		"half of them":                 {hosts: 10},
		"one whose samples are lost":   {hosts: 1, isLost: true},
		"all, whose samples are lost":  {hosts: 20, isLost: true},
		"too short an episode":         {hosts: 1, hot: span{360, 390}},
		"one that goes on":             {hosts: 1, hot: span{360, 650}},
		"one that is always late":      {hosts: 1, hot: span{360, 460}, late: 120},
		"one that had paged before it": {hosts: 1, hot: span{245, 400}},
		"one in the shadow":            {hosts: 1, hot: span{360, 460}, goLive: 690},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, listed := spell.play(t)
			wantTold(t, listed)
		})
	}
}

func TestAnEpisodeIsListedIfItsForWasPausedUntilTooLate(t *testing.T) {
	t.Parallel()
	d, listed := darkSpell{hosts: 1, hot: span{360, 700}}.play(t)
	wantTold(t, d.told, "firing Hot h0", "firing Total ", "resolved Hot h0", "resolved Total ")
	wantTold(t, listed, "Lasting")
}

// One of three pods stops at second 300, with no stale markers. Traffic is low until its successor has begun.
func TestAReplacedPodIsNoEpisode(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	c := rechecker{Ruler: d.Ruler}
	for second := int64(5); second <= 400; second += 5 {
		d.Advance(5 * time.Second)
		for pod, lives := range map[string]span{"0": {0, 300}, "1": {0, 999}, "2": {0, 999}, "new": {335, 999}} {
			if lives.has(second) {
				d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf("served{job='web',instance='%s',pod='%[1]s'} %d", pod, 10*second))...)
			}
		}
		if second == 280 {
			d.load("f", `groups: [{name: g, interval: 5s, rules: [{alert: Pod, expr: 'rate(served[30s]) < 8 and served offset 2m'},
  {alert: Job, expr: 'sum by (job) (rate(served[30s])) < 26', for: 25s}]}]`)
		}
		if second >= 280 {
			d.catchUp()
			d.recheck(&c)
			if found := c.findMissed(t.Context(), d.readers()); len(found) > 0 {
				t.Fatalf("at second %d these are listed: %v", second, found)
			}
		}
	}
	wantTold(t, d.told)
}

func TestADeployHidesNoEpisodeOfAnotherHost(t *testing.T) {
	t.Parallel()
	if _, listed := (darkSpell{hosts: 1, hot: span{360, 460}, deploy: true}).play(t); !slices.Contains(listed, "Hot") {
		t.Errorf("only %v are listed", listed)
	}
}
