package ruler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

// darkenTwo sends a load of 10 for three minutes, from depots of three hosts. The first depot's hosts have another, and two of them stop halfway.
func (d *desk) darkenTwo(t *testing.T, hostLabel string, hosts, ofFirst int) {
	for round := range 12 {
		var text strings.Builder
		for h := 2 * (round / 6); h < hosts; h++ {
			fmt.Fprintf(&text, "load{%s='h%d',depot='d%d'} %d\n", hostLabel, h, h/3, []int{ofFirst, 10}[min(h/3, 1)])
		}
		d.Advance(15 * time.Second)
		d.Push(querytest.Series(t, d.Now(), 0, text.String())...)
	}
}

// Twenty depots have three hosts each. The first is the busiest, and two of its hosts are dark for most of the window.
func TestNoWindowOfAWithheldRecordedTotalIsPicked(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("rules", `groups: [{name: g, interval: 15s, rules: [{record: total, expr: 'sum by (depot) (last_over_time(load[20s]))'}]}]`)
	d.darkenTwo(t, "instance", 60, 40)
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
