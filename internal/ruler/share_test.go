package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// depots has 12 hosts in three depots, and asks of each second how many requests a host has served and failed, if its samples come.
func depots(host func(i int, second int64) (served, failed int64, comes bool)) func(int64, func(string, ...any)) {
	return func(second int64, say func(string, ...any)) {
		for i := range 12 {
			if served, failed, comes := host(i, second); comes {
				say("up{%s} 1\nx{%[1]s,code='200'} %d\nx{%[1]s,code='500'} %[3]d\ncores{%[1]s} 4",
					fmt.Sprintf("job='j',instance='h%d',depot='d%d'", i, i%3), served-failed, failed)
			}
		}
	}
}

// All hosts are alike and steady, so every quotient is known, and only missing samples can take it 3% from that.
func TestNoLackMovesAQuotientOfSteadyHosts(t *testing.T) {
	t.Parallel()
	type total struct {
		expr  string
		value float64
	}
	parts := []total{
		{`sum by (depot) (rate(x[1m]))`, 40}, {`sum by (instance) (rate(x[1m]))`, 10}, {`sum by (job) (rate(x[1m]))`, 120},
		{`sum without (instance, code) (rate(x[1m]))`, 40}, {`sum by (code) (rate(x{code="500"}[1m]))`, 12}, {`depot:x`, 40},
		{`count by (depot) (cores)`, 4}, {`sum(rate(x[1m]))`, 120},
	}
	wholes := []total{
		{`sum(rate(x[1m]))`, 120}, {`job:x`, 120}, {`count(count by (job) (x))`, 1}, {`count(count by (instance) (x))`, 12},
		{`count(rate(x[1m]))`, 24}, {`sum(max by (job) (cores))`, 4}, {`sum(cores)`, 48},
	}
	for seed, dark := range []func(i int, second int64) bool{
		func(i int, second int64) bool { return i%3 == 0 },
		func(i int, second int64) bool { return i == 4 },
		func(i int, second int64) bool { return i == 4 && second < 35 },
		func(i int, second int64) bool { return i < 5 && second < 70 },
		func(i int, second int64) bool { return second < 40 },
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rules := []string{`record: 'depot:x', expr: 'sum by (depot) (rate(x[1m]))'`, `record: 'job:x', expr: 'sum by (job) (rate(x[1m]))'`}
			var exprs []string
			for _, part := range parts {
				for _, whole := range wholes {
					for op, factor := range map[string]float64{">": 1.03, "<": 0.97} {
						form := []string{`%s / on () group_left %s %s %g`, `%s %[3]s %[4]g * scalar(%[2]s)`}[(len(exprs)/2+seed)%2]
						expr := fmt.Sprintf(form, part.expr, whole.expr, op, factor*part.value/whole.value)
						rules, exprs = append(rules, fmt.Sprintf("alert: 'R%d_', expr: '%s'", len(exprs), expr)), append(exprs, expr)
					}
				}
			}
			_, told := watchScript(t, 150, depots(func(i int, second int64) (_, _ int64, _ bool) {
				return 10 * (second + 1000), second + 1000, second < 0 || !dark(i, second)
			}), rules...)
			for i, expr := range exprs {
				if at := slices.IndexFunc(told, func(s string) bool { return strings.Contains(s, fmt.Sprintf("R%d_", i)) }); at >= 0 {
					t.Errorf("%s: %s", expr, told[at])
				}
			}
		})
	}
}

func TestAShareStillPagesWhileADepotIsDark(t *testing.T) {
	t.Parallel()
	_, told := watchScript(t, 120, depots(func(i int, second int64) (served, failed int64, comes bool) {
		if i%3 == 1 { // This depot stops serving, and the last one fails all its requests.
			second = min(second, 0)
		}
		return 10 * (second + 1000), 10 * max(second, 0), second < 0 || i%3 > 0
	}),
		`record: 'job:errors', expr: 'sum by (job) (rate(x{code="500"}[1m]))'`, `record: 'job:all', expr: 'sum by (job) (rate(x[1m]))'`,
		`record: 'job:ratio', expr: 'job:errors / job:all'`,
		`alert: Recorded, expr: 'job:errors / job:all > 0.3'`, `alert: Ratio, expr: 'job:ratio{job="j"} > 0.3'`, `alert: Scaled, expr: 'job:errors > 0.3 * job:all'`,
		`alert: Code, expr: 'sum by (code) (rate(x{code="500"}[1m])) / ignoring (code) group_left sum(rate(x[1m])) > 0.3'`,
		`alert: Starved, expr: 'sum by (depot) (rate(x[1m])) / on () group_left sum(rate(x[1m])) < 0.1'`)
	wantTold(t, told, "firing Recorded at 45", "firing Ratio at 45", "firing Scaled at 45", "firing Code at 45", "firing Starved d1 at 60")
}

func TestNoLackSwaysTheseFormsOfRule(t *testing.T) {
	t.Parallel()
	// A third of the hosts go dark at second 0, and another third then serve so many times as much.
	thirds := func(times int64) func(int64, func(string, ...any)) {
		return func(second int64, say func(string, ...any)) {
			for i := range 12 {
				served := 10 * (second + 1000)
				if i%3 == 1 {
					served += 10 * (times - 1) * max(second, 0)
				}
				if i%3 > 0 || second < 0 {
					say("up{%s} 1\nx{%[1]s,tenant='t%d'} %d\nx{%[1]s,tenant='u%[2]d'} %d", fmt.Sprintf("job='j',instance='h%d',depot='d%d'", i, i%3), i%3, served)
				}
			}
		}
	}
	// One host of twenty dies at second 0, and the others have so many more connections from second 90 to 150.
	oneDies := func(surge int) func(int64, func(string, ...any)) {
		return func(second int64, say func(string, ...any)) {
			for i := range 20 {
				if i > 0 && second >= 90 && second < 150 {
					say("up{instance='h%d'} 1\nopen{instance='h%[1]d'} %d", i, 10+surge)
				} else if i > 0 || second < 0 {
					say("up{instance='h%d'} 1\nopen{instance='h%[1]d'} 10", i)
				}
			}
		}
	}
	for _, c := range []struct {
		expr   string
		script func(int64, func(string, ...any))
		want   []string
	}{
		{`sum by (tenant) (rate(x[1m])) / on () group_left sum(rate(x[1m])) > 0.2`, thirds(1), nil},
		{`sum by (depot) (rate(x[1m])) / on () group_left sum(rate(x[1m])) > 0.6`, thirds(10), []string{"firing R d1"}},
		{`sum(max_over_time(open[1m])) > 10.2 * sum(up)`, oneDies(0), nil},
		{`sum(open) / sum(up) > 10.2`, oneDies(5), []string{"firing R", "resolved R"}},
	} {
		_, told := watchScript(t, 200, c.script, `alert: R, expr: '`+c.expr+`'`)
		if !slices.EqualFunc(told, c.want, strings.HasPrefix) {
			t.Errorf("%s: told %q, want %q", c.expr, told, c.want)
		}
	}
}

// All hosts lose 40 s of samples, and one may have died long before. They serve 10 requests a second, or 30 from second 20.
func TestALoadThatIsTooHighPagesJustAfterAGap(t *testing.T) {
	t.Parallel()
	for _, oneIsDead := range []bool{false, true} {
		for _, surge := range []int64{0, 20} {
			var rules []string
			for i, load := range []string{`4 * sum(rate(x[5m])) / sum(cores)`, `2 * sum(rate(x[5m])) / count(x)`, `2 * sum(rate(x[1m])) / count(rate(x[1m]))`} {
				rules = append(rules, fmt.Sprintf("alert: High%d, expr: '%s > 11'", i, load), fmt.Sprintf("alert: Low%d, expr: '%s < 5'", i, load))
			}
			const gap = 400 // by when the windows are full, and the dead host has left them
			_, told := watchScript(t, gap+75, depots(func(i int, second int64) (_, _ int64, _ bool) {
				return 10*(second+1000) + surge*max(0, second-gap-20), 0, (second < gap || second >= gap+40) && (i > 0 || !oneIsDead || second < 30)
			}), rules...)
			told = slices.DeleteFunc(told, func(s string) bool { return strings.HasSuffix(s, " at -105") })
			if got := strings.Count(strings.Join(told, ", "), "firing High"); got != 3*int(surge/20) || strings.Contains(strings.Join(told, ", "), "firing Low") {
				t.Errorf("a surge of %d, and one is dead: %t: told %q", surge, oneIsDead, told)
			}
		}
	}
}

// Each host serves one tenant, whose label is not on its `up`. Those of t0 go dark at second 0, when those of t1 may stop serving.
func TestAShareByALabelOfOneMetricIsLikeOneByDepot(t *testing.T) {
	t.Parallel()
	for stops, want := range map[bool][]string{false: {"firing Code at 30", "firing Reason at 30"}, true: {"firing Code at 30", "firing Reason at 30", "firing Starved at 60"}} {
		_, told := watchScript(t, 120, func(second int64, say func(string, ...any)) {
			for i := range 12 {
				served, who := 10*(second+1000), fmt.Sprintf("job='j',instance='h%d'", i)
				if i%3 == 0 && second >= 0 {
					continue
				}
				say("up{%s} 1\ny{%[1]s,code='200'} %d\ny{%[1]s,code='50%[3]d'} %d\nfailed{%[1]s,reason='r%[3]d'} %d", who, served, i%2, 10*max(second, 0)*int64(i%2))
				if stops && i%3 == 1 {
					served = min(served, 10_000)
				}
				say("x{%s,tenant='t%d'} %d", who, i%3, served)
			}
		},
			`alert: Code, expr: 'sum by (code) (rate(y{code=~"5.."}[1m])) / on () group_left sum(rate(y[1m])) > 0.1'`,
			`alert: Reason, expr: 'sum by (reason) (rate(failed[1m])) / on () group_left sum(rate(y[1m])) > 0.1'`,
			`alert: Starved, expr: 'sum by (tenant) (rate(x[1m])) / on () group_left sum(rate(x[1m])) < 0.1'`,
			`alert: Greedy, expr: 'sum by (tenant) (rate(x[1m])) / on () group_left sum(rate(x[1m])) > `+map[bool]string{false: "0.4", true: "0.6"}[stops]+`'`)
		wantTold(t, told, want...)
	}
}

// Half of a depot's hosts are cut off, and its traffic then eases by a fifth. It still has 86% of the mean. The hosts that are left also begin to fail.
func TestTheHostsThatAreLeftPageForNoShareOfTheFleet(t *testing.T) {
	t.Parallel()
	for _, traffic := range []string{`sum by (depot) (rate(x[1m]))`, `sum without (instance, code) (rate(x[1m]))`, `traffic`} {
		rules := []string{`record: traffic, expr: 'sum by (depot) (rate(x[1m]))'`, `record: all, expr: 'sum(rate(x[1m]))'`}
		for _, expr := range []string{
			`min(X) / avg(X) < 0.55`, `bottomk(1, X) < 0.55 * scalar(avg(X))`, `X / scalar(sum(rate(x[1m]))) < 0.185`, `X / on () group_left all < 0.185`,
			`max(X) / min(X) > 2.2`, `sum(bottomk(1, X)) / sum(X) < 0.185`, `sum(rate(x{depot="d0"}[1m])) / sum(rate(x{depot="d1"}[1m])) < 0.45`,
		} {
			rules = append(rules, fmt.Sprintf(`alert: Quiet%d, expr: '%s'`, len(rules), strings.ReplaceAll(expr, "X", traffic)))
		}
		rules = append(rules, fmt.Sprintf(`alert: Failing, expr: 'sum by (depot) (rate(x{code="500"}[1m])) / on (depot) %s > 0.3 and on (depot) %[1]s / scalar(all) > 0.1'`, traffic))
		_, told := watchScript(t, 120, depots(func(i int, second int64) (served, failed int64, comes bool) {
			served = 10 * (second + 1000)
			if i%3 == 0 {
				served, failed = served-2*max(0, second-15), 3*max(0, second-15)
			}
			return served, failed, second < 0 || i != 0 && i != 3
		}), rules...)
		wantTold(t, told, "firing Failing d0 at 75")
	}
}

// Each of a hundred depots loses one of its three hosts, and the others begin to fail. Those are more groups than a query has room to name.
func TestTheHostsThatAreLeftPageHoweverManyGroupsAreShort(t *testing.T) {
	t.Parallel()
	const failed, all = `sum without (instance) (rate(failed[1m]))`, `sum without (instance) (rate(x[1m]))`
	const ratio, worst = `avg(` + failed + ` / ` + all + `)`, `max(` + failed + ` / ` + all + `)`
	_, told := watchScript(t, 75, func(second int64, say func(string, ...any)) {
		for i := range 300 {
			if second%15 == 0 && (second < 0 || i%3 > 0) {
				say("up{%s} 1\nx{%[1]s} %d\nfailed{%[1]s} %[3]d", fmt.Sprintf("job='j',instance='h%d',depot='d$%d',region='r%d'", i, i/3, i/30), 10*(second+1000), 4*max(0, second))
			}
		}
	}, `record: lost, expr: '`+failed+`'`, `record: served, expr: '`+all+`'`, `alert: Recorded, expr: 'avg(lost / served) > 0.35'`,
		`alert: Two, expr: '`+ratio+` > 0.35'`, `alert: Six, expr: '`+ratio+` + `+ratio+` + `+ratio+` > 1.05'`,
		`alert: Worst, expr: 'max(lost / served) > 0.35'`, `alert: Worse, expr: '`+worst+` + `+worst+` + `+worst+` > 1.05'`)
	wantTold(t, told, "firing Recorded at 60", "firing Two at 60", "firing Six at 60", "firing Worst at 60", "firing Worse at 60")
}

// Three of a depot's four hosts are cut off, and another depot then fails all its requests. Those are 44% of what is left, and 33% by depots.
func TestTheHostsThatAreLeftPageForARatioOfTheFleetHoweverItIsSummed(t *testing.T) {
	t.Parallel()
	const failed, all = `sum by (depot) (rate(x{job="j",code="500"}[30s]))`, `sum by (depot) (rate(x{job="j"}[30s]))`
	rules := []string{`record: failed, expr: '` + failed + `'`, `record: all, expr: '` + all + `'`, `record: ratio, expr: 'sum(failed) / sum(all)'`}
	var want []string
	for i, ratio := range []string{
		`sum(rate(x{code="500"}[30s])) / sum(rate(x[30s]))`, `sum(` + failed + `) / sum(` + all + `)`, `sum(failed) / sum(all)`, `ratio`, `avg(failed) / avg(all)`,
		`sum(failed{depot=~"d.*"}) / sum(all{depot=~"d.*"})`, `sum(failed and on (depot) all) / sum without (depot) (all)`,
		`max(all) > 1 and sum(failed) / sum(all)`, `max(all) > 1 and ratio`,
	} {
		rules, want = append(rules, fmt.Sprintf(`alert: R%d, expr: '%s > 0.4'`, i, ratio)), append(want, fmt.Sprintf("firing R%d at 45", i))
	}
	_, told := watchScript(t, 75, depots(func(i int, second int64) (served, failed int64, comes bool) {
		if i%3 == 1 {
			failed = 10 * max(0, second)
		}
		return 10 * (second + 1000), failed, second < 0 || i%3 > 0 || i == 0
	}), rules...)
	wantTold(t, told, want...)
}
