package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

// A story runs rules, second by second, on what some hosts push.
type story struct {
	*desk
	second int64
	heard  []string
}

func newStory(t *testing.T, rules ...string) *story {
	t.Parallel()
	s := &story{desk: newDesk(t, epoch)}
	s.load("rules", "groups: [{name: g, interval: 5s, rules: [{"+strings.Join(rules, "}, {")+"}]}]")
	return s
}

// until pushes a text whenever the second is a multiple of every.
func (s *story) until(second, every int64, text string) {
	for s.second < second {
		s.second++
		s.Advance(time.Second)
		if text != "" && s.second%every == 0 {
			s.Push(querytest.Series(s.t, s.Now(), 0, text)...)
		}
		s.catchUp()
		for _, page := range s.told[len(s.heard):] {
			s.heard = append(s.heard, fmt.Sprint(strings.TrimSpace(page), " at ", s.second))
		}
	}
}

const (
	hostUp    = `up{instance="h",depot="d"} 1` + "\n" + `x{instance="h",depot="d"} 1`
	hostDown  = `alert: Down, expr: up == 0`
	hostDead  = `alert: Dead, expr: vouch_producer_absent`
	depotDark = `alert: Dark, expr: 'max by (depot) (vouch_producer_up) == 0'`
)

func TestRulesOnThePresenceOfUpFireAsTheirQueriesDo(t *testing.T) {
	s := newStory(t, `alert: Gone, expr: 'absent_over_time(up[1m])', for: 20s`, `alert: Absent, expr: 'absent((up))', for: 20s`,
		`alert: NoneUp, expr: 'absent(up == 1)', for: 20s`, `alert: There, expr: 'present_over_time(up[1m])'`, `alert: Ahead, expr: 'up == 0 unless up offset -100y == 1'`)
	s.until(100, 10, hostUp)
	s.until(430, 0, "")
	wantTold(t, s.heard[1:], "firing Ahead dh at 140", "firing NoneUp at 160", "resolved There dh at 160", "firing Gone at 180", "firing Absent at 420")
}

func TestANewPushedTargetPagesOnlyOnceNoIntervalExplainsItsSilence(t *testing.T) {
	s := newStory(t, hostDown, hostDead, depotDark)
	s.until(240, 240, hostUp)
	s.until(720, 240, hostUp)
	wantTold(t, s.heard)
	s.until(721, 1, `up{instance="once",depot="e"} 1`)
	s.until(1040, 240, hostUp)
	wantTold(t, s.heard, "firing Down eonce at 1035", "firing Dead eonce at 1035", "firing Dark e at 1035")
}

func TestANewSlowTargetOfAKnownHostPagesNobody(t *testing.T) {
	s := newStory(t, hostDown, hostDead, depotDark)
	const fast = `up{instance="h",depot="d",job="fast"} 1`
	s.until(60, 5, fast)
	s.until(61, 1, `up{instance="h",depot="d",job="slow"} 1`)
	s.until(300, 5, fast)
	wantTold(t, s.heard)
}

func TestAPushedTargetThatIsRemovedPagesNobody(t *testing.T) {
	s := newStory(t, hostDown, hostDead)
	s.until(240, 60, hostUp)
	s.until(240+60+66+5, 0, "") // as Prometheus waits
	s.Push(querytest.Series(t, epoch+300_000, 0, strings.ReplaceAll(hostUp, " 1", " stale"))...)
	s.until(500, 0, "")
	wantTold(t, s.heard)
}

func TestOurOwnOutageIsNoHostsDowntime(t *testing.T) {
	s := newStory(t, hostDown, `alert: Flaky, expr: 'min_over_time(up{instance="h"}[5m]) == 0'`)
	s.until(30, 5, hostUp+"\n"+`up{instance="dead"} 1`)
	s.until(100, 5, hostUp)
	s.second += 90
	s.Jump(s.Now() + 90_000)
	s.Checkpoint()
	s.Restart()
	s.until(215, 0, "")
	s.until(300, 5, hostUp) // What it sent meanwhile is lost.
	wantTold(t, s.heard, "firing Down dead at 65")
}

func TestZerosComeAtTheTargetsIntervalAndStay(t *testing.T) {
	s := newStory(t, `alert: Mostly, expr: 'avg_over_time(up[5m]) < 0.65'`, `alert: Flaky, expr: 'avg_over_time(up[5m]) < 0.95'`)
	s.until(360, 30, hostUp)
	s.until(449, 0, "")
	s.until(800, 30, hostUp)
	wantTold(t, s.heard, "firing Flaky dh at 435", "resolved Flaky dh at 750")
}

func TestATargetThatHasOnlyBeenImportedPagesNobody(t *testing.T) {
	s := newStory(t, hostDown, hostDead, depotDark)
	s.until(60, 10, hostUp)
	for _, age := range []int64{10 * 24 * 3600_000, 100_000} {
		for _, old := range querytest.Series(t, s.Now()-age, 15*time.Second, `up{instance="gone",depot="e"} 1x5`+"\n"+`up{instance="h",depot="d",job="old"} 1x5`) {
			b := batch.Batch{Producer: old.Metric.Get("instance"), Imported: true}
			b.Samples.Add(old.Metric, old.Floats, nil)
			s.Send(&b)
		}
		s.until(s.second+200, 10, hostUp)
	}
	wantTold(t, s.heard)
	s.until(500, 10, hostUp+"\n"+`up{instance="gone",depot="e"} 1`)
	s.until(560, 10, hostUp)
	if len(s.heard) != 3 {
		t.Errorf("once it has been live and has died, the pages are %q", s.heard)
	}
}

func TestASlowJobsPausesAreNoDowntime(t *testing.T) {
	const slow, fast = `up{instance="h",job="slow"} 1`, `up{instance="h",job="fast"} 1`
	for name, neighbour := range map[string]string{"alone": "", "beside a fast job": fast} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, `alert: Flaky, expr: 'min_over_time(up[5m]) == 0'`)
			for minute := int64(2); minute <= 10; minute += 2 {
				s.until(60*minute, 5, neighbour)
				s.Push(querytest.Series(t, s.Now(), 0, slow)...)
			}
			wantTold(t, s.heard)
		})
	}
}

func TestAJobThatSlowsDownIsSoonNoLongerTakenForDown(t *testing.T) {
	s := newStory(t, `alert: Flaky, expr: 'min_over_time(up[3m]) == 0'`)
	s.until(120, 15, hostUp)
	s.until(720, 120, hostUp)
	if _, state := s.named("Flaky"); len(state.Alerts) > 0 {
		t.Errorf("after five scrapes at the new interval, it has told %q", s.heard)
	}
}

func TestAHostThatAloneIsTurnedAwayPagesOnlyOnceItStopsTrying(t *testing.T) {
	s := newStory(t, hostDown, hostDead)
	s.until(60, 5, hostUp+"\n"+`up{instance="refused"} 1`+"\n"+`up{instance="dead"} 1`)
	s.Limits.HeldUp = holdup.ListOf(holdup.Sender{Producer: holdup.HashOf("refused")})
	s.until(150, 5, hostUp)
	s.Limits.HeldUp += holdup.ListOf(holdup.Sender{Producer: holdup.HashOf("dead")}) // That takes back no page.
	s.Checkpoint()
	s.Restart()
	s.until(300, 5, hostUp)
	s.Limits.HeldUp = ""
	s.until(400, 5, hostUp)
	wantTold(t, s.heard, "firing Dead dead at 85", "firing Down dead at 95", "firing Down refused at 330", "firing Dead refused at 330")
}

func TestRulesOnThePresenceOfWhatIsMadeOfUpFireToo(t *testing.T) {
	s := newStory(t, `record: r, expr: sum by (depot) (up)`, `alert: Gone, expr: 'absent_over_time(r[1m])'`,
		`alert: Recorded, expr: 'absent(r{depot="d"})'`, `alert: Counted, expr: absent(count(up))`, `alert: NoneUp, expr: absent(r > 0)`)
	s.until(100, 5, hostUp)
	s.until(470, 0, "")
	wantTold(t, s.heard, "firing NoneUp at 135", "firing Recorded d at 400", "firing Counted at 400", "firing Gone at 455")
}

func TestASenderThatTriesAgainSoonAfterOurOutageIsNotDead(t *testing.T) {
	s := newStory(t, hostDead, depotDark)
	s.until(100, 5, hostUp+"\n"+`up{instance="dead",depot="e"} 1`)
	s.second += 90
	s.Jump(s.Now() + 90_000)
	s.until(210, 0, "")
	s.until(300, 5, hostUp)
	wantTold(t, s.heard, "firing Dead edead at 220", "firing Dark e at 220")
}

// One host of four has no more samples from second 0 to 120, but for the zeros of failing scrapes.
func TestUpPagesWhateverStandsBesideIt(t *testing.T) {
	t.Parallel()
	for how, from := range map[string]int{"dead": 30, "failing": 0} {
		for _, expr := range []string{
			`up == 0 or pg_up == 0`, `pg_up == 0 or up == 0`, `up == 0 or avg(pg_up) < 0.1`,
			`up == 0 or sum(rate(bad[1m])) / sum(rate(all[1m])) > 0.5`, `recorded`,
			`(pg_up == 0 or up == 0) and on () vector(1)`, `max by (instance) (pg_up == 0 or up == 0)`,
			`(up == 0 or pg_up == 0) * on (instance) group_left (node) last_over_time(uname[1h])`,
			`up * on (instance) group_left (node) last_over_time(uname[1h]) == 0`,
			`last_over_time(uname[1h]) * on (instance) group_right (node) up < 1`,
		} {
			_, told := watchScript(t, 200, func(second int64, say func(string, ...any)) {
				const text = "up{instance='h%d'} %d\npg_up{instance='h%[1]d'} %[3]v\nuname{instance='h%[1]d',node='n'} %[3]v\nbad{instance='h%[1]d'} %[3]v\nall{instance='h%[1]d'} %[4]v"
				for i := range 4 {
					if i > 0 || second < 0 || second >= 120 {
						say(text, i, 1, 1, second+1000)
					} else if how == "failing" && second == 0 {
						say(text, i, 0, "stale", "stale")
					} else if how == "failing" {
						say("up{instance='h0'} 0")
					}
				}
			}, `record: recorded, expr: 'pg_up == 0 or up == 0'`, `alert: Down, expr: '`+expr+`'`,
				`alert: Low, expr: 'sum(rate(all[1m])) < 3.5 or sum(up) < 2'`, `alert: Filled, expr: '(sum(rate(all[1m])) or vector(0)) < 3.5'`)
			if len(told) != 2 || told[0] != fmt.Sprint("firing Down h0 at ", from) || !strings.HasPrefix(told[1], "resolved Down h0") {
				t.Errorf("%s, %s: told %q", how, expr, told)
			}
		}
	}
}

func TestTooFewHostsPageBesideADropThatIsHeldBack(t *testing.T) {
	t.Parallel()
	_, told := watchPods(t, six("p", halfGone), 200, `alert: Few, expr: 'sum(rate(requests_total[1m])) < 10 or sum(up) < 6'`)
	wantTold(t, told, "firing Few at 45")
}

// One host of four dies at second 0. None of these looks at a value of `up`, but for those that need its zeros.
func TestRulesForAVanishedHostFireAsTheirQueriesDo(t *testing.T) {
	t.Parallel()
	for expr, want := range map[string][]string{
		`time() - timestamp(up) > 60`:                                                 {"firing R h0 at 60", "resolved R h0 at 300"},
		`time() - max_over_time(timestamp(up)[1h:15s]) > 60`:                          {"firing R h0 at 60"},
		`last_over_time(up[1h]) unless last_over_time(up[1m])`:                        {"firing R h0 at 60"},
		`count_over_time(up[1m]) < 6`:                                                 {"firing R h0 at 30", "resolved R h0 at 60"},
		`up offset 6m unless up`:                                                      {"firing R h0 at 300"},
		`up offset 6m == 1 unless up`:                                                 {"firing R h0 at 300", "resolved R h0 at 390"},
		`group by (instance) (max_over_time(up[1h])) unless group by (instance) (up)`: {"firing R h0 at 300"},
		`count(up) < 4`:                         {"firing R at 300"},
		`targets < 4`:                           {"firing R at 300"},
		`count(up) < 4 or sum(up) < 1`:          {"firing R at 300"},
		`count(up) / count(up offset 6m) < 0.9`: {"firing R at 300"},
		`count(up) < sum(wanted)`:               {"firing R at 300"},

		`sum(up) / count(up) < 0.9`:                             {"firing R at 30"},
		`count(up == 1) < count(up)`:                            {"firing R at 30"},
		`sum_over_time(up[1m]) / count_over_time(up[1m]) < 0.1`: {"firing R h0 at 60"},
		`up == 0 unless on () count(up) < 4`:                    {"firing R h0 at 30"},
		`sum(wanted) > 3 and count(up) > 3`:                     {"firing R at -105"},
		`sum(wanted) / count(up) > 1.1`:                         nil,
	} {
		_, told := watchScript(t, 420, func(second int64, say func(string, ...any)) {
			say("wanted{instance='inventory'} 4")
			for i := range 4 {
				if i > 0 || second < 0 {
					say("up{instance='h%d'} 1", i)
				}
			}
		}, `record: targets, expr: count(up)`, `alert: R, expr: '`+expr+`'`)
		if !slices.Equal(told, want) {
			t.Errorf("%s: told %q, want %q", expr, told, want)
		}
	}
}

// One host of four sends nothing from second 0 to 70, and another dies then.
func TestAHostThatIsUpButLostSamplesPages(t *testing.T) {
	t.Parallel()
	for expr, want := range map[string][]string{
		`count_over_time(up[2m]) < 14 and up == 1`:                        {"firing R h0 at 85", "resolved R h0 at 135"},
		`up == 1 and count_over_time(up[2m]) < 14 and on () sum(up) > 1`:  {"firing R h0 at 85", "resolved R h0 at 135"},
		`count_over_time(up[2m]) > 14 and up{instance="h1"} == 0`:         {"firing R h1 at 105"},
		`up{instance="h1"} == 0 unless count_over_time(up[2m]) < 14`:      {"firing R h1 at 105"},
		`sum(up) / count(up) < 0.8 and on () count(up{instance="h1"}==0)`: {"firing R at 105"},
	} {
		_, told := watchScript(t, 420, func(second int64, say func(string, ...any)) {
			for i := range 4 {
				if i > 1 || i == 1 && second < 70 || i == 0 && (second < 0 || second >= 70) {
					say("up{instance='h%d'} 1", i)
				}
			}
		}, `alert: R, expr: '`+expr+`'`)
		if !slices.Equal(told, want) {
			t.Errorf("%s: told %q, want %q", expr, told, want)
		}
	}
}

// Three hosts of ten die at second 0, as a prober sees. Another is hot throughout.
func TestTheSizeOfAFleetKeepsItsDead(t *testing.T) {
	t.Parallel()
	for expr, want := range map[string][]string{
		`count(up) > 8 and max(temp) > 90`:                                     {"firing R at -105"},
		`(max(temp) and count(up) > 8) < 99`:                                   {"firing R at -105"},
		`max(temp) > 90 and 8 < count(up)`:                                     {"firing R at -105"},
		`max(temp) > 90 unless count(up) < 9`:                                  {"firing R at -105"},
		`sum(probed) < count(up)`:                                              {"firing R at 15"},
		`count(up) - sum(probed) > 1`:                                          {"firing R at 15"},
		`sum(probed) < 0.8 * count(up)`:                                        {"firing R at 15"},
		`up{instance="h0"} == 0 and time() - timestamp(up) < 60`:               {"firing R h0 at 30"},
		`up == 0 and on () count(up{instance="h0"}) < 2 and up{instance="h0"}`: {"firing R h0 at 30"},

		`10 - count(up) > 0`:                     {"firing R at 300"},
		`count(up) != 10`:                        {"firing R at 300"},
		`vector(1) unless count(up) > 8`:         {"firing R at 300"},
		`count(count_over_time(up[1m]) < 6) > 2`: {"firing R at 30", "resolved R at 60"},
		`count(up) > count(up{instance=~"h.*"})`: nil,
		`count(time() - timestamp(up) < 60) < 8`: {"firing R at 60"},
	} {
		_, told := watchScript(t, 420, func(second int64, say func(string, ...any)) {
			say("probed{instance='prober'} %d", map[bool]int{true: 10, false: 7}[second < 0])
			for i := range 10 {
				if i > 2 || second < 0 {
					say("up{instance='h%d'} 1\ntemp{instance='h%[1]d'} %d", i, 50+45*(i/9))
				}
			}
		}, `alert: R, expr: '`+expr+`'`)
		if !slices.Equal(told, want) {
			t.Errorf("%s: told %q, want %q", expr, told, want)
		}
	}
}

// The host's other job goes on. Nobody sends markers for the one that is removed, whether or not it was failing by then.
func TestAJobThatIsRemovedWithoutMarkersIsNotDownForEver(t *testing.T) {
	t.Parallel()
	const node, app = "up{instance='h',job='node'} 1\nx{instance='h',job='node'} 1\n", "up{instance='h',job='app'} %d\nx{instance='h',job='app'} %v"
	for _, failing := range []bool{false, true} {
		d := newDesk(t, epoch)
		d.load("f", `groups: [{name: g, interval: 1m, rules: [{alert: Down, expr: up == 0}]}]`)
		for minute := range 30 * 60 {
			d.Advance(time.Minute)
			text := node
			switch {
			case minute >= 8:
			case minute < 5 || !failing:
				text += fmt.Sprintf(app, 1, 1)
			case minute == 5:
				text += fmt.Sprintf(app, 0, "stale")
			default:
				text += "up{instance='h',job='app'} 0"
			}
			d.Push(querytest.Series(t, d.Now(), 0, text)...)
			d.catchUp()
		}
		_, state := d.named("Down")
		if named := must(d.Ask(`sum(x)`, querytest.At(d.Now()))).Certificate.Producers.Absent; len(state.Alerts)+len(named) > 0 {
			t.Errorf("failing: %t: the alerts are %v, and the absent %v", failing, state.Alerts, named)
		}
	}
}
