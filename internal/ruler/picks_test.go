package ruler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

// darkenTwo sends a load of 10 for three minutes, from depots of three hosts. The first depot's hosts have another, and two of them stop halfway.
func (d *desk) darkenTwo(t *testing.T, hostLabel, depotLabel string, hosts, ofFirst int) {
	for round := range 12 {
		var text strings.Builder
		for h := 2 * (round / 6); h < hosts; h++ {
			fmt.Fprintf(&text, "load{%s='h%d',%s='d%d'} %d\n", hostLabel, h, depotLabel, h/3, []int{ofFirst, 10}[min(h/3, 1)])
		}
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, text.String())...)
	}
}

// Twenty depots have three hosts each. The first is the busiest, and two of its hosts are dark for most of the window.
func TestNoWindowOfAWithheldRecordedTotalIsPicked(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, interval: 15s, rules: [{record: total, expr: 'sum by (depot) (last_over_time(load[20s]))'}]}]`)
	d.darkenTwo(t, "instance", "depot", 60, 40)
	for expr, want := range map[string]int{
		`W`: 19, `min(W)`: 0, `quantile(0, W)`: 0, `bottomk(1, W) * 2`: 0, `min(count_over_time(total[2m]))`: 0, `quantile(0.5, W)`: 1,
	} {
		expr = strings.ReplaceAll(expr, "W", `sum_over_time(total[105s])`)
		a, err := d.Ask(expr, querytest.At(d.Now()))
		if got := querytest.Flatten(a.Value); len(got) != want || err != nil && a.Certificate.Refused != "incomplete" {
			t.Errorf("%s is %v, %v", expr, got, err)
		}
	}
}

// wantShown asks some queries, and takes a refusal as incomplete for no values.
func (d *desk) wantShown(t *testing.T, want map[string][]float64) {
	t.Helper()
	for expr, want := range want {
		a, err := d.Ask(expr, querytest.At(d.Now()))
		if got := values(a); !slices.Equal(got, want) || err != nil && a.Certificate.Refused != "incomplete" {
			t.Errorf("%s is %v, %v, and not %v", expr, got, err, want)
		}
	}
}

// Twelve depots have three hosts each, and two of the first depot's are dark.
func TestNoSumOfARecordedPickHasAPartialTotal(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, interval: 15s, rules: [
		{record: total, expr: 'sum by (depot) (last_over_time(load[20s]))'},
		{record: lowest, expr: 'min(sum by (depot) (last_over_time(load[20s])))'}, {record: highest, expr: max(total)},
		{record: each, expr: 'min by (depot) (total)'}, {record: twice, expr: 2 * lowest}, {record: summed, expr: sum(twice)},
		{record: last, expr: 'bottomk(1, total)'}, {record: last2, expr: 'bottomk(2, total)'},
		{record: first, expr: 'topk(1, total)'}, {record: first2, expr: 'topk(2, total)'}]}]`)
	d.darkenTwo(t, "instance", "depot", 36, 10)
	d.wantShown(t, map[string][]float64{
		`lowest`: nil, `lowest * 2`: nil, `min(lowest)`: nil, `sum(lowest)`: nil, `sum(lowest) or vector(0)`: nil, `avg(last_over_time(lowest[1m]))`: nil,
		`sum(twice)`: nil, `summed`: nil, `sum(summed)`: nil, `last`: nil, `sum(last)`: nil, `sum(last2)`: nil, `sum(each)`: nil, `sum(lowest) + sum(highest)`: nil,
		`last2`: {30}, `first`: {30}, `sum(first)`: {30}, `sum(first2)`: {60}, `sum(highest)`: {30}, `max(each)`: {30}, `sum(total)`: {340}, `sum(lowest offset 2m)`: {30},
	})
}

// Twenty depots have three hosts each, which the label instance does not tell apart. Two of the first depot's are dark.
func TestNoMinimumHasAPartialTotalThatKeepsTheProducerLabel(t *testing.T) {
	const load = `last_over_time(load[20s])`
	for _, c := range []struct{ host, depot, totals string }{
		{"host", "depot", `sum without (host) (` + load + `)`},
		{"cluster", "instance", `sum by (instance) (` + load + `)`},
		{"instance", "depot", `sum by (instance) (label_replace(label_join(` + load + `, "was", "", "instance"), "instance", "$1", "depot", "(.*)"))`},
	} {
		d := newDesk(t, epoch)
		d.load("rules", `groups: [{name: g, interval: 15s, rules: [{record: total, expr: '`+c.totals+`'}]}]`)
		d.darkenTwo(t, c.host, c.depot, 60, 10)
		for _, totals := range []string{c.totals, "total"} {
			d.wantShown(t, map[string][]float64{
				totals: slices.Repeat([]float64{30}, 19), "min(" + totals + ")": nil, "quantile(0, " + totals + ")": nil, "bottomk(1, " + totals + ")": nil,
				"max(" + totals + ")": {30},
			})
		}
		// A dark host's own total is no partial one.
		d.wantShown(t, map[string][]float64{`min(sum without (cpu) (count_over_time(load[5m])))`: {6}})
	}
}

// The oracle is plain arithmetic on what was sent, and knows nothing of how a pick is written.
func FuzzNoWayOfWritingAPickShowsAPartialTotal(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		names := [][2]string{{"instance", "depot"}, {"host", "depot"}, {"cluster", "instance"}}[seed%3]
		totals := fmt.Sprintf("sum without (%s) (last_over_time(load[20s]))", names[0])
		var whole, left strings.Builder
		var sums []float64
		isShort := map[float64]bool{} // by the depots' sums, which all differ
		for depot, size := range rng.Perm(21) {
			dark, value := 0, 1000*(1+rng.IntN(4))+size
			if depot < 3 { // At most 6 of 63 are dark, so the fleet has enough.
				dark, value = rng.IntN(3), value<<(3*rng.IntN(2))
			}
			for h := range 3 {
				line := fmt.Sprintf("load{%s='h%d',%s='d%d'} %d.%03[4]d\n", names[0], 3*depot+h, names[1], depot, value)
				whole.WriteString(line)
				if h >= dark {
					left.WriteString(line)
				}
			}
			sum := float64(3-dark) * (float64(value) + float64(depot)/1000)
			sums, isShort[sum] = append(sums, sum), dark > 1
		}
		slices.Sort(sums)
		picks := map[string]float64{"min(%s)": sums[0], "bottomk(1, %s)": sums[0], "quantile(0.5, %s)": sums[10], "max(%s)": sums[20], "topk(1, %s)": sums[20]}
		rules, want := fmt.Sprintf("{record: total, expr: '%s'}", totals), map[string]float64{}
		for form, sum := range picks {
			for _, of := range []string{totals, "total"} {
				pick, name := fmt.Sprintf(form, of), fmt.Sprint("pick", len(want))
				rules += fmt.Sprintf(", {record: %s, expr: '%s'}", name, pick)
				for _, above := range []string{"%s", "sum(%s)", "avg(abs(%s))", "max(%s)"} {
					want[fmt.Sprintf(above, pick)], want[fmt.Sprintf(above, name)] = sum, sum
				}
			}
		}
		d := newDesk(t, epoch)
		d.load("rules", "groups: [{name: g, interval: 15s, rules: ["+rules+"]}]")
		for round := range 12 {
			d.Advance(15 * time.Second)
			d.Push(querytest.Series(t, d.Now(), 0, []string{whole.String(), left.String()}[round/6])...)
		}
		for expr, sum := range want {
			a, err := d.Ask(expr, querytest.At(d.Now()))
			got := values(a)
			if isRight := len(got) == 1 && math.Abs(got[0]-sum) < 1e-6; isShort[sum] && len(got) > 0 || !isShort[sum] && !isRight {
				t.Errorf("seed %d: %s is %v, %v; it picks %v, which lacks too much: %t", seed, expr, got, err, sum, isShort[sum])
			}
		}
	})
}
