package check

import (
	"testing"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

func TestOnlyTheTimeBeforeASecondCollectorsFirstScrapeMayLack(t *testing.T) {
	f := func(next string, asked, step float64, want bool) {
		t.Helper()
		c := checkerOf(record.Record{
			Events:  []record.Event{{At: second(28.8), Kind: record.Paused, Subject: "h"}, {At: second(41), Kind: record.Resumed, Subject: "h"}},
			Scrapes: []record.Scrape{{At: second(27.9), Producer: "h", Collector: "h"}, {At: second(30.3), Producer: "h", Collector: next}},
		})
		a := &answer{asked: second(asked), through: map[string]int64{"h": 60_000}}
		if got := c.mayLack(a, &history{Producer: workload.Producer{ID: "h"}}, second(step).UnixMilli()); got != want {
			t.Errorf("with a next scrape by %s, asked at %v, whether the step at %v may lack is %t", next, asked, step, got)
		}
	}
	f("twin", 36, 30, true)
	f("twin", 36, 25, true)
	f("twin", 36, 35, false)
	f("twin", 36, 15, false)
	f("twin", 70, 30, false)
	f("h", 36, 30, false)
}
