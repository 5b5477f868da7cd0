package query_test

import (
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// A producer keeps 128 absences, so most of these are merged.
func TestAFailedScrapeEachDayCountsAgainstCoverageOnlyThen(t *testing.T) {
	const days, day, turn, failsAt, turns = 400, 24 * 3600_000, 4 * 60_000, 180, 360
	start := querytest.Epoch - days*day
	for way, sender := range map[string]batch.Batch{"imported at once": {Imported: true}, "pushed day by day": {}} {
		r := querytest.New(t, 1, start)
		for n := range int64(days) {
			r.Jump(max(r.Now(), start+(n+1)*day-turn))
			if sender.Imported {
				r.Jump(querytest.Epoch)
			}
			b := sender
			b.Producer = "a"
			before, after := strings.Repeat("1 ", failsAt), strings.Repeat(" 1", turns-failsAt-1)
			for _, s := range querytest.Series(t, start+n*day, turn*time.Millisecond, "up{instance='a'} "+before+"0"+after+"\nx{instance='a'} "+before+"stale"+after) {
				b.Samples.Add(s.Metric, s.Floats, nil)
			}
			if v := r.Send(&b); v.Outcome != batch.Saved || v.Refused > 0 {
				t.Fatalf("%s: day %d gets %+v", way, n, v)
			}
		}
		r.Restart()
		refused := func(at int64) (n int) {
			for i := range int64(days) {
				if _, err := r.Ask(`sum(x)`, querytest.At(start+i*day+at)); err != nil {
					n++
				}
			}
			return n
		}
		if during, later := refused(failsAt*turn), refused((failsAt+2)*turn); during != days || later != 0 {
			t.Errorf("%s: of %d days, %d are refused during their failure, and %d two scrapes later", way, days, during, later)
		}
	}
}
