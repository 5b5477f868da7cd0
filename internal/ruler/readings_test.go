package ruler

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/clock"
	"vouch/internal/query/querytest"
)

func TestOneHostsGapRaisesNoRuleOnAMinimum(t *testing.T) {
	t.Parallel()
	pods := six("p", func(i int, p *pod) {
		if i == 0 {
			p.dark = span{0, 150}
		}
	})
	_, told := watchPods(t, pods, 200, `alert: Idle, expr: 'min(rate(requests_total[2m])) < 5'`)
	wantTold(t, told)
}

// exprFrom makes an expression wait for a second, since the first rates are low.
func exprFrom(second int64, expr string) string {
	return fmt.Sprint("expr: '", expr, " and on () vector(time()) >= ", epoch/1000+300+second, "'")
}

// Each host serves 10 requests a second throughout. So none of these is ever true, and the opposite of each always is.
func TestNoGapRaisesOrEndsAnAlert(t *testing.T) {
	t.Parallel()
	rules := []string{`record: own, ` + exprFrom(-180, `rate(requests_total[1m])`)}
	var want []string
	for i, never := range []string{
		`rate(sum(requests_total)[3m:15s]) < 55`,
		`rate(sum(requests_total)[3m:15s]) > 70`,
		`rate(sum(requests_total)[3m:]) < 50`,
		`sum(rate(requests_total[2m])) / count(up == 1) < 9.5`,
		`sum(rate(requests_total[2m])) / count(up == 1) > 11`,
		`sum(rate(requests_total[2m])) / count(up) < 9.5`,
		`avg(rate(requests_total[2m])) < 9.5`,
		`stddev(rate(requests_total[2m])) > 1`,
		`sum(rate(requests_total[1m])) < 0.95 * sum(rate(requests_total[1m] offset 2m))`,
		`min(count_over_time(load[3m])) < 12`,
		`min(min_over_time(own[1h])) < 5`,
	} {
		always := strings.NewReplacer(" < ", " >= ", " > ", " <= ").Replace(never)
		rules = append(rules, fmt.Sprintf("alert: Never%d, %s", i, exprFrom(-30, never)), fmt.Sprintf("alert: Always%d, %s", i, exprFrom(-30, always)))
		want = append(want, fmt.Sprintf("firing Always%d at -30", i))
	}
	for _, dark := range [][6]span{
		{{0, 45}},
		{{0, 400}},
		{{50, 205}, {125, 395}},
		{{95, 470}, {60, 425}, {115, 265}},
		{{5, 400}, {30, 430}, {185, 500}, {40, 330}, {35, 410}},
		{{0, 150}, {0, 150}, {0, 150}, {0, 150}, {0, 150}, {0, 150}},
	} {
		t.Run(fmt.Sprint(dark), func(t *testing.T) {
			t.Parallel()
			_, told := watchPods(t, six("p", func(i int, p *pod) { p.dark = dark[i] }), 720, rules...)
			wantTold(t, told, want...)
		})
	}
}

func TestWhatOneMissingHostCannotExplainPagesAtOnce(t *testing.T) {
	t.Parallel()
	pods := six("p", func(i int, p *pod) {
		if i == 0 {
			p.dark = span{0, 1000}
		} else if i == 1 {
			p.failing = span{120, 240}
		}
	})
	d, told := watchPods(t, pods, 330,
		`alert: Idle, expr: 'min(rate(requests_total{code="200"}[1m])) < 6'`,
		`alert: Drop, expr: 'sum(rate(requests_total{code="200"}[1m])) < 57'`,
		`alert: Fewer, expr: 'count(load) < 6'`,
		`alert: Five, expr: 'count(count by (instance) (count_over_time(requests_total[1m]))) == 5'`)
	wantTold(t, told, "firing Five at 60", "firing Drop at 150", "firing Idle at 165", "resolved Idle at 255", "firing Fewer at 300")
	if d.exact > 40 {
		t.Errorf("%d steps were decided from raw samples", d.exact)
	}
}

func TestAnAlertDoesNotResolveBecauseItsOneCauseWentDark(t *testing.T) {
	t.Parallel()
	pods := six("p", func(i int, p *pod) {
		p.runs.to = 2000
		if i == 0 {
			p.dark, p.failing, p.busy = span{0, 2000}, forever, forever
		}
	})
	_, told := watchPods(t, pods, 1000, `alert: Errors, expr: 'sum(rate(requests_total[1m])) - sum(rate(requests_total{code="200"}[1m])) > 3'`, `alert: Load, expr: max(load) > 50`)
	wantTold(t, told, "firing Errors at -105", "firing Load at -105", "resolved Load at 915", "resolved Errors at 945") // It is down by then.
}

func TestAFailingTargetRaisesNoRuleOnTheOthersTotals(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 240, func(second int64, say func(string, ...any)) {
		for i := range 3 {
			n := second + 1000
			if i > 0 || second < 0 || second > 120 {
				say("up{instance='p%d'} 1\nx{instance='p%[1]d'} %d\nh{instance='p%[1]d'} {{schema:0 count:%[2]d sum:1 buckets:[%[2]d]}}", i, n)
			} else if second == 0 {
				say("up{instance='p0'} 0\nx{instance='p0'} stale\nh{instance='p0'} stale")
			} else {
				say("up{instance='p0'} 0")
			}
		}
	}, `alert: Drop, expr: 'sum(rate(x[1m])) < 2.5'`, `alert: Reset, expr: 'rate(sum(x)[1m:5s]) > 4'`, `alert: Native, expr: 'sum(histogram_count(rate(h[1m]))) < 2.5'`,
		`alert: Down, expr: up == 0`, `alert: Fewer, expr: count(x) < 3`, `alert: Either, expr: 'absent(x{instance="p0"}) or sum(x) < 0'`)
	wantTold(t, told, "firing Down p0 at 0", "firing Fewer at 0", "firing Either p0 at 0", "resolved Down p0 at 135", "resolved Fewer at 135", "resolved Either p0 at 135")
}

// The drop at second 60 is real. If it ends, the missing host alone keeps the total low.
func TestAPendingAlertFiresOnlyIfItStaysTrueInBothReadings(t *testing.T) {
	t.Parallel()
	for until, want := range map[int64][]string{150: nil, 1000: {"firing Drop at 255"}} {
		pods := six("p", func(i int, p *pod) {
			p.failing = span{60, until}
			if i == 0 {
				p.dark = span{45, 1000}
			}
		})
		_, told := watchPods(t, pods, 280, `alert: Drop, expr: 'sum(rate(requests_total{code="200"}[1m])) < 52', for: 3m`)
		wantTold(t, told, want...)
	}
}

// Each host is scraped at its own moment, and the rules decide five minutes at once.
func TestStepsThatAreCaughtUpAreWeighedLikeLiveOnes(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	for second := range int64(600) {
		d.Advance(time.Second)
		for host := range int64(5) {
			if second%10 != 2*host || host == 0 && 300 < second && second < 420 {
				continue
			}
			d.Push(querytest.Series(t, d.Now()-7*second%40, 0, fmt.Sprintf(`x{instance="%d"} %d`, host, second))...)
		}
		if second%10 == 0 {
			d.Push(querytest.Series(t, d.Now(), 0, `r{prometheus="old"} 5`)...)
		}
		if second == 200 {
			d.load("f", `groups: [{name: g, rules: [{record: r, expr: count(x)}, {alert: Idle, expr: 'min(rate(x[1m])) < 0.9'},
				{alert: Busy, expr: 'sum(rate(x[1m])) > 4.5'}, {alert: Doubled, expr: sum(r) > 7}, {alert: Some, expr: sum(r) > 3}]}]`)
		}
		if second > 200 && second < 250 || second > 550 {
			d.catchUp()
		}
	}
	wantTold(t, d.told, "firing Busy ", "firing Some ")
	if d.exact == 0 {
		t.Error("nothing was confirmed")
	}
}

// One host of two goes at second 0, and the other is overloaded from then on. Those that are left page as they would in a withheld group.
func TestOneMissingHostHoldsBackNoEstimateForLong(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"dark", "failing"} {
		_, told := watchScript(t, 400, func(second int64, say func(string, ...any)) {
			const text = "up{instance='%s'} %d\nload{instance='%[1]s'} %[3]v\nh{instance='%[1]s',le='1'} %[4]v\nh{instance='%[1]s',le='+Inf'} %[5]v"
			served := 100 * (second + 1000)
			if second < 0 {
				say(text, "a", 1, 10, served, served)
				say(text, "b", 1, 10, served, served)
				return
			}
			say(text, "a", 1, 80, served-15*second, served)
			if how == "failing" && second == 0 {
				say(text, "b", 0, "stale", "stale", "stale")
			} else if how == "failing" {
				say("up{instance='b'} 0")
			}
		}, `alert: Mean, expr: avg(load) > 50`, `alert: Slow, expr: 'histogram_quantile(0.9, sum by (le) (rate(h[1m]))) >= 1'`,
			`alert: Waits, expr: avg(load) > 50, for: 1m`, `alert: Held, expr: avg(load) > 50, annotations: {vouch_when_partial: hold}`,
			`alert: Drop, expr: 'sum(rate(h{le="+Inf"}[1m])) < 150'`)
		wantTold(t, told, "firing Mean at 45", "firing Slow at 45", "firing Waits at 105")
	}
}

// The host with most of the requests, none of which fail, is cut off for too short a time for an estimate.
func TestOneHostsShortGapRaisesNoEstimate(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 200, func(second int64, say func(string, ...any)) {
		say("errors{instance='small'} %d\nrequests{instance='small'} %d", second+1000, 2*(second+1000))
		if second < 0 || second > 35 {
			say("errors{instance='big'} 0\nrequests{instance='big'} %d", 100*(second+1000))
		}
	}, `alert: Ratio, expr: 'sum(rate(errors[20s])) / sum(rate(requests[20s])) > 0.1'`)
	wantTold(t, told)
}

// The last sample of the host that goes is higher than those before. The others change at second 120.
func TestAGaugeThatHadJustRisenIsNotTakenToGoOnRising(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 150, func(second int64, say func(string, ...any)) {
		if second < 0 {
			say("free{instance='gone'} %d", map[bool]int{true: 20, false: 10}[second == -5])
		}
		for i := range 3 {
			say("free{instance='%d'} %d", i, map[bool]int{true: 100, false: 10}[second < 120])
		}
	}, `alert: Low, expr: sum(free) < 100`, `alert: High, expr: max(free) > 50`)
	wantTold(t, told, "firing High at -105", "firing Low at 120", "resolved High at 120")
}

// A process restarts, and soon after that its host is cut off. It goes on serving, and so do the others.
func TestACounterThatHadJustBeenResetIsTakenToGoOn(t *testing.T) {
	t.Parallel()
	for _, reset := range []int64{-5, -10, -15} {
		_, told := watchScript(t, 150, func(second int64, say func(string, ...any)) {
			if second < reset {
				say("x{instance='gone'} %d\nbeat{instance='gone'} %d", second+1000, epoch/1000+300+second)
			} else if second < 0 {
				say("x{instance='gone'} %d\nbeat{instance='gone'} %d", second-reset+5, epoch/1000+300+second)
			}
			say("x{instance='a'} %d\nx{instance='b'} %[1]d\nbeat{instance='a'} %d", second+1000, epoch/1000+300+second)
		}, `alert: Drop, expr: 'sum(rate(x[1m])) < 2.5'`, `alert: Silent, expr: time() - min(beat) > 60`)
		wantTold(t, told)
	}
}

// takenForTrue returns whether a step that one missing host sways is taken for true. Reading raw samples takes at least the time that is given.
func takenForTrue(t *testing.T, reading time.Duration, expr string) bool {
	pods := six("p", func(i int, p *pod) {
		if i == 0 {
			p.dark = span{0, 1000}
		}
	})
	d, _ := watchPods(t, pods, 30, `alert: Drop, expr: '`+expr+`', for: 1h`)
	r, state := d.named("Drop")
	earlier := *state
	earlier.Last, earlier.Alerts = state.Last-r.Group.Interval, nil // So that the last step is decided again.
	d.ledger.States[r.ID] = &earlier
	d.cfg.Clock = clock.NewCollector(func() (_, _ time.Duration) { return millis(d.Now()), 0 })
	s := d.slot(r)
	d.Distance = reading
	d.evaluate(t.Context(), s, certificate.Auto)
	return len(s.decisions[0].True) > 0
}

func TestOneMissingHostRaisesNoAlertThoughTheExactPathIsBusy(t *testing.T) {
	t.Parallel()
	for expr, isTrue := range map[string]bool{
		`sum(rate(requests_total[1m])) < 57`:                 false,
		`sum(rate(requests_total[1m])) < 61`:                 true,
		`sum by (job) (increase(requests_total[1m])) < 3500`: false,
		`min(rate(requests_total[1m])) < 9`:                  false,
		`min(rate(requests_total[1m])) < 11`:                 true,
		`stddev(rate(requests_total[1m])) > 1`:               false,
		`count(rate(requests_total[1m]) > 9) * 2 < 12`:       false,
	} {
		if takenForTrue(t, 0, expr) != isTrue {
			t.Errorf("%s is not taken to be %t", expr, isTrue)
		}
	}
}

// dropFromRawSamples cannot be answered from summaries.
const dropFromRawSamples = `sum(rate(requests_total[1m] @ end())) < 57`

func TestOneMissingHostRaisesNoAlertThoughRawSamplesAreSlow(t *testing.T) {
	t.Parallel()
	const slowly = 260 * time.Millisecond
	if takenForTrue(t, slowly, dropFromRawSamples) {
		t.Error("the missing host has raised it")
	}
	if !takenForTrue(t, slowly, strings.Replace(dropFromRawSamples, "57", "61", 1)) {
		t.Error("what is true in both readings is not taken for true")
	}
}

func TestADeadHostsPageDoesNotWaitForAllTheRulesThatNeedRawSamples(t *testing.T) {
	t.Parallel()
	pods := six("p", func(i int, p *pod) {
		if i == 0 {
			p.dark = span{0, 1000}
		}
	})
	d, _ := watchPods(t, pods, 90, `alert: Drop, expr: '`+dropFromRawSamples+`'`, `alert: Dead, expr: up == 0`)
	d.cfg.Clock = clock.NewCollector(func() (_, _ time.Duration) { return millis(d.Now()), 0 })
	queue := func(name string) *slot {
		r, state := d.named(name)
		earlier := *state
		earlier.Last, earlier.Alerts = state.Last-r.Group.Interval, nil
		d.ledger.States[r.ID] = &earlier
		s := d.slot(r)
		d.evaluate(t.Context(), s, certificate.Summary)
		return s
	}
	const many = 100
	d.queues = newQueues()
	for drop := queue("Drop"); d.slow.len() < many; {
		d.hand(d.slow, drop)
	}
	dead := queue("Dead")
	if d.slow.len()+d.slowOnUp.len() <= many {
		t.Fatal("it needs no raw samples")
	}
	for range many {
		if s, _ := takeSlot(t.Context(), d.slow, d.slowOnUp); s == dead {
			return
		}
	}
	t.Error("it comes after all the others")
}

// Each host's queue drains by 10 a second, until the others' stall at some second.
func TestAMissingHostsFallingGaugeKeepsItsSlope(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		dark   span
		stalls int64
		jitter int64 // is added to every third sample
	}{{span{0, 1000}, 1000, 0}, {span{0, 40}, 1000, 0}, {span{0, 1000}, 120, 0}, {span{0, 1000}, 1000, 55}} {
		var rules, want []string
		for i, slow := range []string{
			`sum(delta(queue[1m])) > -3300`, `sum(deriv(queue[1m])) > -55`, `deriv(sum(queue)[1m:5s]) > -55`, `sum(queue) - sum(queue offset 1m) > -3300`,
		} {
			rules = append(rules, fmt.Sprintf("alert: Slow%d, expr: '%s'", i, slow), fmt.Sprintf("alert: Quick%d, expr: '%s'", i, strings.Replace(slow, ">", "<=", 1)))
			want = append(want, fmt.Sprintf("firing Quick%d at -105", i))
		}
		_, told := watchScript(t, 240, func(second int64, say func(string, ...any)) {
			for i := range 6 {
				if i > 0 || !c.dark.has(second) {
					say("queue{instance='p%d'} %d", i, 100_000-10*min(second, c.stalls)+c.jitter*((second/5+100+int64(i))%3/2))
				}
			}
		}, rules...)
		for i := range len(rules) / 2 {
			if c.stalls < 240 {
				want = append(want, fmt.Sprintf("firing Slow%d at 135", i), fmt.Sprintf("resolved Quick%d at 135", i))
			}
		}
		slices.Sort(told)
		slices.Sort(want)
		wantTold(t, told, want...)
	}
}

// Ten hosts serve 10 requests a second each, and some are lost from second 0 to 200. In a surge, the others serve 15 from second 90 to 150.
func TestLoadPerLiveHostIsThatOfTheHostsThatAreLeft(t *testing.T) {
	t.Parallel()
	const load = `sum(rate(x[1m]))`
	for _, how := range []string{"dead", "failing"} {
		for _, lost := range []int{1, 3} {
			for _, surge := range []int64{0, 5} {
				var rules, want []string
				for i, expr := range []string{load + ` / count(up == 1) > 10.5`, load + ` / sum(up) > 10.5`, load + ` > 10.5 * count(up == 1)`, `sum(up) * 10.5 < ` + load} {
					rules = append(rules, fmt.Sprintf("alert: High%d, expr: '%s'", i, expr))
					if surge > 0 {
						want = append(want, fmt.Sprint("firing High", i), fmt.Sprint("resolved High", i))
					}
				}
				rules = append(rules, `alert: Under, expr: '`+load+` / count(up == 1) < 16'`, `alert: Low, expr: '`+load+` / count(up == 1) < 9.5'`,
					`alert: Balancer, expr: 'sum(rate(front[1m])) / count(up == 1) > 10.5'`, `alert: Capacity, expr: 'sum(rate(front[1m])) > 10.5 * sum(up)'`)
				want = append(want, "firing Under", "firing Balancer", "resolved Balancer", "firing Capacity", "resolved Capacity")
				_, told := watchScript(t, 330, func(second int64, say func(string, ...any)) {
					say("front{instance='balancer'} %d", 100*(second+1000))
					for i := range 10 {
						if i >= lost {
							say("up{instance='h%d'} 1\nx{instance='h%[1]d'} %d", i, 10*(second+1000)+surge*min(max(second-90, 0), 60))
						} else if second < 0 || second >= 200 {
							say("up{instance='h%d'} 1\nx{instance='h%[1]d'} %d", i, 10*(second+1000))
						} else if how == "failing" && second == 0 {
							say("up{instance='h%d'} 0\nx{instance='h%[1]d'} stale", i)
						} else if how == "failing" {
							say("up{instance='h%d'} 0", i)
						}
					}
				}, rules...)
				var got []string
				for _, page := range told {
					what, when, _ := strings.Cut(page, " at ")
					if second, _ := strconv.Atoi(when); strings.HasPrefix(what, "firing High") && (second < 90 || second > 120) {
						what = page
					}
					got = append(got, what)
				}
				slices.Sort(got)
				if !slices.Equal(got, slices.Sorted(slices.Values(want))) {
					t.Errorf("%d %s, a surge of %d: told %q", lost, how, surge, told)
				}
			}
		}
	}
}

// Twenty hosts have 10 connections each, and some are lost from second 0. In a surge, the others have 15 from second 90 to 150.
func TestAGaugePerLiveHostIsThatOfTheHostsThatAreLeft(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"dead", "failing"} {
		for _, lost := range []int{1, 6} {
			for _, surge := range []int{0, 5} {
				var rules, want []string
				for i, expr := range []string{`sum(open) / count(up == 1) > 10.2`, `sum(open) > 10.2 * count(up == 1)`, `sum(up) * 10.2 < sum(open)`} {
					rules = append(rules, fmt.Sprintf("alert: High%d, expr: '%s'", i, expr))
					if surge > 0 {
						want = append(want, fmt.Sprint("firing High", i), fmt.Sprint("resolved High", i))
					}
				}
				// These say how many hosts there ought to be, or are measured elsewhere.
				for i, expr := range []string{`sum(wanted) > 1.02 * count(up == 1)`, `sum(wanted) > sum(up)`, `sum(front) > 10.2 * sum(up)`} {
					rules, want = append(rules, fmt.Sprintf("alert: Few%d, expr: '%s'", i, expr)), append(want, fmt.Sprint("firing Few", i))
				}
				_, told := watchScript(t, 330, func(second int64, say func(string, ...any)) {
					say("wanted{instance='inventory'} 20\nfront{instance='balancer'} 200")
					for i := range 20 {
						if i >= lost && second >= 90 && second < 150 {
							say("up{instance='h%d'} 1\nopen{instance='h%[1]d'} %d", i, 10+surge)
						} else if i >= lost || second < 0 {
							say("up{instance='h%d'} 1\nopen{instance='h%[1]d'} 10", i)
						} else if how == "failing" && second == 0 {
							say("up{instance='h%d'} 0\nopen{instance='h%[1]d'} stale", i)
						} else if how == "failing" {
							say("up{instance='h%d'} 0", i)
						}
					}
				}, rules...)
				var got []string
				for _, page := range told {
					what, when, _ := strings.Cut(page, " at ")
					if second, _ := strconv.Atoi(when); strings.HasPrefix(what, "firing High") && second != 90 || strings.HasPrefix(what, "firing Few") && second > 30 {
						what = page
					}
					got = append(got, what)
				}
				slices.Sort(got)
				if !slices.Equal(got, slices.Sorted(slices.Values(want))) {
					t.Errorf("%d %s, a surge of %d: told %q", lost, how, surge, told)
				}
			}
		}
	}
}

// The hosts are those of the test before.
func TestASmoothedGaugePerLiveHostIsThatOfTheHostsThatAreLeft(t *testing.T) {
	t.Parallel()
	for _, fails := range []bool{false, true} {
		_, told := watchScript(t, 240, func(second int64, say func(string, ...any)) {
			say("wanted{instance='inventory'} 20")
			for i := range 20 {
				if i > 0 && second >= 90 && second < 150 {
					say("up{instance='h%d'} 1\nopen{instance='h%[1]d'} 15\nmember{instance='h%[1]d'} 1", i)
				} else if i > 0 || second < 0 {
					say("up{instance='h%d'} 1\nopen{instance='h%[1]d'} 10\nmember{instance='h%[1]d'} 1", i)
				} else if fails && second == 0 {
					say("up{instance='h0'} 0\nopen{instance='h0'} stale\nmember{instance='h0'} stale")
				} else if fails {
					say("up{instance='h0'} 0")
				}
			}
		},
			`alert: High, expr: 'sum(avg_over_time(open[1m])) > 10.2 * sum(up)'`, `alert: Wanted, expr: 'sum(avg_over_time(wanted[1m])) > 1.02 * sum(up)'`,
			`alert: Long, expr: 'sum(avg_over_time(member[1h])) > 1.02 * sum(up)'`, `alert: Most, expr: 'sum(max_over_time(member[5m])) > 1.02 * sum(up)'`)
		lost := map[bool]string{false: " at 30", true: " at 0"}[fails]
		slices.Sort(told)
		wantTold(t, told, "firing High at 90", "firing Long"+lost, "firing Most"+lost, "firing Wanted"+lost, "resolved High at 210")
	}
}

// Gauges stepped three minutes before one host of twenty is lost.
func TestAnOldStepOfAMissingHostsGaugeIsNoTrend(t *testing.T) {
	t.Parallel()
	for _, failing := range []bool{false, true} {
		_, told := watchScript(t, 150, func(second int64, say func(string, ...any)) {
			stepped := map[bool]int64{true: 1}[second >= -200]
			for i := range int64(20) {
				if i > 0 || second < 0 {
					say("up{instance='h%d'} 1\nworkers{instance='h%[1]d'} %d\nready{instance='h%[1]d'} %[3]d\nnoisy{instance='h%[1]d'} %[4]d",
						i, 8-4*stepped, stepped, 8000-4000*stepped+(second/5+100+i)%2)
				} else if failing && second == 0 {
					say("up{instance='h0'} 0\nworkers{instance='h0'} stale\nready{instance='h0'} stale\nnoisy{instance='h0'} stale")
				} else if failing {
					say("up{instance='h0'} 0")
				}
			}
		}, `alert: Fewer, expr: 'sum(workers) < sum(workers offset 1m)'`, `alert: Falls, expr: 'delta(sum(workers)[1m:5s]) < 0'`,
			`alert: Differs, expr: 'sum(ready) != sum(ready offset 1m)'`, `alert: Ready, expr: 'sum(ready == 1) / sum(ready offset 1m == 1) < 0.97'`,
			`alert: Noisy, expr: 'sum(noisy) - sum(noisy offset 1m) < -50'`)
		wantTold(t, told)
	}
}

func TestARampThatHasEndedIsNoTrend(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 270, func(second int64, say func(string, ...any)) {
		for i := range 20 {
			if i > 0 || second < 180 {
				say("up{instance='h%d'} 1\nworkers{instance='h%[1]d'} %d", i, 4+max(0, 60-second)/30)
			} else if second == 180 {
				say("up{instance='h0'} 0\nworkers{instance='h0'} stale")
			} else {
				say("up{instance='h0'} 0")
			}
		}
	}, `alert: Fewer, expr: 'sum(workers) < sum(workers offset 1m)'`)
	wantTold(t, told, "firing Fewer at -105", "resolved Fewer at 105")
}
