package check

import (
	"testing"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

func TestOnlyTheTimeBeforeASecondCollectorsFirstScrapeMayLack(t *testing.T) {
	f := func(state string, paused, asked, step float64, want bool) {
		t.Helper()
		c := checkerOf(record.Record{Events: []record.Event{
			{At: second(20), Kind: record.Contested, Subject: "h"}, {At: second(paused), Kind: record.Paused, Subject: "h"}, {At: second(41), Kind: record.Resumed, Subject: "h"},
		}})
		p := &history{Producer: workload.Producer{ID: "h"}, writes: []*write{
			{t: 27_900, sent: second(27.9), collector: "h"}, {t: 30_300, sent: second(30.3), collector: "twin"}, {t: 35_300, sent: second(35.3), collector: "twin"},
		}}
		a := &answer{Certificate: new(record.Certificate), asked: second(asked), returned: second(asked), through: map[string]int64{"h": 60_000}}
		a.Producers.Absent = []record.Absent{{ID: "h", State: state}}
		if got := c.mayLack(a, p, second(step).UnixMilli()); got != want {
			t.Errorf("%s, paused at %v and asked at %v, whether the step at %v may lack is %t", state, paused, asked, step, got)
		}
	}
	f(record.Gap, 28.8, 36, 30, true)
	f(record.Gap, 28.8, 36, 35, false)
	f(record.Gap, 28.8, 36, 20, false)
	f(record.Gap, 28.8, 70, 30, false)
	f(record.Gap, 34, 36, 30, false) // It had sent everything.
	f("absent", 28.8, 36, 30, false)
}
