package check

import (
	"testing"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// tenScrapes returns a checker, and a host with its series as a dump has them, under a sender unless that is empty.
func tenScrapes(sender string) (*checker, *history, []record.Series) {
	c, host := checkerOf(record.Record{}), &history{Producer: workload.Producer{ID: "h", Job: "host", Depot: "d0"}}
	c.producers = map[string]*history{"h": host}
	dump := make([]record.Series, len(host.scraped(0)))
	for n := range 10 {
		w := &write{producer: host, t: int64(n) * workload.Interval, readings: host.scraped(n), collector: "h"}
		host.writes = append(host.writes, w)
		for i, r := range w.readings {
			dump[i].Metric = r.Labels.Map()
			if sender != "" {
				dump[i].Metric["__sender__"] = sender
			}
			dump[i].Values = append(dump[i].Values, record.Point{T: w.t, V: r.V})
		}
	}
	return c, host, dump
}

func TestASeriesOfAHostWithTwoCollectorsMayLackNeitherEnd(t *testing.T) {
	f := func(from, to int, wantBroken bool) {
		t.Helper()
		shown, host, dump := tenScrapes("")
		dump[2].Values = dump[2].Values[from:to]
		shown.keepShown(host, dump)

		kept, _, bySender := tenScrapes("a")
		bySender[2].Values = bySender[2].Values[from:to]
		kept.wholeBySender(record.Query{}, bySender)

		if len(shown.Broken) > 0 != wantBroken || len(kept.Broken) > 0 != wantBroken {
			t.Errorf("with scrapes %d to %d: shown %v, by sender %v", from, to, shown.Broken, kept.Broken)
		}
	}
	f(0, 10, false)
	f(1, 10, true)
	f(0, 9, true)
	f(0, 0, true)
}
