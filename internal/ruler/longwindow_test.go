package ruler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

func TestAMeanOverHoursOfARecordedSeriesPagesForTheHostsThatAreLeft(t *testing.T) {
	s := newStory(t, `record: twice, expr: 2 * load`,
		`alert: Raw, expr: '2 * sum(sum_over_time(load[2h])) / sum(count_over_time(load[2h])) > 50'`,
		`alert: Short, expr: 'sum(sum_over_time(twice[30m])) / sum(count_over_time(twice[30m])) > 50'`,
		`alert: Long, expr: 'sum(sum_over_time(twice[2h])) / sum(count_over_time(twice[2h])) > 50'`)
	s.until(60, 5, "load{instance='left'} 10\nload{instance='gone'} 10")
	s.until(300, 5, "load{instance='left'} 40")
	wantTold(t, s.heard, "firing Raw at 185", "firing Short at 185", "firing Long at 185")
}

// After three calm hours, half of the hosts are cut off for twelve minutes. The oracle is each rule's twin on raw samples.
func TestLongWindowsOnRecordedSeriesPageAsOnRawSamplesWhileHostsAreMissing(t *testing.T) {
	t.Parallel()
	var rules strings.Builder
	for name, expr := range map[string]string{
		"Ratio":   `sum_over_time(%s[2h%[3]s]) / sum_over_time(%[2]s[2h%[3]s]) > 0.035`,
		"Mean":    `avg_over_time((%s / %s)[2h:1m]) > 0.05%.0s`,
		"Dropped": `%.0ssum_over_time(%s[2h%s]) < 0.98 * 120 * 400`,
		"Usual":   `%.0s%s / avg_over_time(%[2]s[2h%s]) < 0.7`,
	} {
		fmt.Fprintf(&rules, `{alert: %s, expr: '%s'},`, name, fmt.Sprintf(expr, "bad", "total", ""))
		fmt.Fprintf(&rules, `{alert: Raw%s, expr: '%s'},`, name, fmt.Sprintf(expr, "sum(failed)", "sum(served)", ":1m"))
	}
	for failed, pages := range map[int]int{1: 0, 65: 4} {
		d, first := newDesk(t, epoch), map[string]int64{}
		for h := range 4 {
			d.Push(querytest.Series(t, epoch-3*time.Hour.Milliseconds(), time.Minute, fmt.Sprintf("served{instance='h%d'} 100x180\nfailed{instance='h%[1]d'} 1x180", h))...)
		}
		for minute := int64(1); minute <= 20; minute++ {
			d.Advance(time.Minute)
			for h := range map[bool]int{true: 4, false: 2}[minute <= 8] {
				d.Push(querytest.Series(t, d.Now(), 0, fmt.Sprintf("served{instance='h%d'} 100\nfailed{instance='h%[1]d'} %d", h, map[bool]int{true: 1, false: failed}[minute <= 9]))...)
			}
			if minute == 6 {
				d.load("f", `groups: [{name: g, interval: 1m, rules: [`+rules.String()+`{record: bad, expr: sum(failed)}, {record: total, expr: sum(served)}]}]`)
			}
			if minute >= 6 {
				d.catchUp()
			}
			noteFirst(first, d.told, minute)
		}
		if len(first) != pages || first["firing Ratio "] != first["firing RawRatio "] || first["firing Mean "] != first["firing RawMean "] {
			t.Errorf("with %d failures, the pages come at the minutes %v", failed, first)
		}
	}
}
