package ruler

import (
	"fmt"
	"slices"
	"testing"

	"vouch/internal/query/querytest"
)

// One of twenty hosts dies, and half of them later miss a minute. However a sum reaches a step, it has that step's verdict.
func TestASumIsJudgedAtTheStepThatItsOffsetReaches(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	hosts := newHosts(20, 1)
	for second := int64(0); second <= 400; second++ {
		d.Jump(epoch + 1000*second)
		for i, h := range hosts {
			if isDark := i == 0 && second >= 100 || i >= 10 && second >= 202 && second < 262; !isDark {
				d.Push(h.scrape(d.Now(), 1, 1)...)
			}
		}
	}
	d.load("rules", `groups: [{name: g, interval: 15s, rules: [{record: part, expr: 2 * load}, {record: earlier, expr: part offset 10s}]}]`)
	at := func(expr string, ms int64) []float64 {
		a, err := d.Ask(expr, querytest.At(ms))
		if err != nil && a.Certificate.Refused != "incomplete" {
			t.Fatal(err)
		}
		return values(a)
	}
	stepOf := func(ms int64) int64 { return ms - ms%15_000 }
	shown := map[bool]int{}
	for ms := int64(epoch + 170_000); ms < epoch+330_000; ms += 3000 {
		for expr, step := range map[string]int64{
			`sum(part offset 10s)`: stepOf(ms - 10_000), `sum(part offset -7s)`: stepOf(ms + 7000), `sum(last_over_time(part[15s] offset 22s))`: stepOf(ms - 22_000),
			`sum(earlier)`: stepOf(ms) - 15_000, `sum(earlier offset 4s)`: stepOf(ms-4000) - 15_000,
			fmt.Sprintf(`sum(part @ %d offset 1s)`, ms/1000): stepOf(ms - 1000),
		} {
			want := at(`sum(part)`, step)
			shown[len(want) > 0]++
			if got := at(expr, ms); !slices.Equal(got, want) {
				t.Errorf("%s at %d is %v, and not %v", expr, ms-epoch, got, want)
			}
		}
	}
	if shown[true] == 0 || shown[false] == 0 {
		t.Errorf("the steps that are shown and withheld are %v", shown)
	}
}
