package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"vouch/tools/scale/api"
	"vouch/tools/scale/host"
	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

// ackedPast reports whether a log is final up to t, since a collector delivers in order.
func ackedPast(h world.Host, entries []host.Entry, t time.Time) bool {
	return slices.ContainsFunc(entries, func(e host.Entry) bool { return e.Event == host.Acked && h.TimeOf(e.N) > t.UnixMilli() })
}

// account adds a host's log to the record, as a ledger and on the timeline.
func account(r *record.Record, h world.Host, entries []host.Entry, skew api.Skew) {
	ledger := record.Ledger{Host: h.Index, Late: map[int64]int64{}}
	waiting := map[int64]time.Time{} // since each was first sent
	for _, e := range entries {
		at := time.UnixMicro(e.Micros)
		if e.Event == host.Sent {
			ledger.Began = cmp.Or(ledger.Began, at.UnixMilli())
		}
		sent, waits := waiting[e.N]
		switch {
		case e.Event == host.Sent && !waits && !ledger.Has(e.N):
			waiting[e.N] = at
		case e.Event == host.Acked && waits:
			delete(waiting, e.N)
			ledger.Save(e.N)
			if at.After(r.Start) {
				r.Add(record.Acked, at, 1)
				r.Observe(record.Ack, sent, at.Sub(sent).Seconds())
			}
			if latest := at.Add(skew.Most).UnixMilli() + 1; latest > max(h.TimeOf(e.N)+record.OnTime, r.Start.Add(-time.Second).UnixMilli()) {
				ledger.Late[e.N] = latest
			}
		case e.Event == host.Refused:
			r.Broken = append(r.Broken, fmt.Sprintf("verdicts: the good samples of %s at %d were refused", h.Name, h.TimeOf(e.N)))
		case e.Event == host.Pushes:
			ledger.Pushes = true
		case at.Before(r.Start):
		case e.Event == host.Requested:
			r.Add(record.Requests, at, 1)
			r.Add(record.BytesUp, at, float64(e.N))
		case e.Event == host.Replied:
			r.Add(record.BytesDown, at, float64(e.N))
		case e.Event == host.Replayed:
			r.Add(record.Replays, at, 1)
		}
	}
	if lost := dropped(entries, h.ScrapeAt(r.End().UnixMilli())); len(lost) > 0 {
		r.Broken = append(r.Broken, fmt.Sprintf("saved: the collector of %s never delivered %d scrapes, from %d on", h.Name, len(lost), h.TimeOf(slices.Min(lost))))
	}
	if !ackedPast(h, entries, r.End()) {
		r.Broken = append(r.Broken, fmt.Sprintf("recovers: %s had no ack for a scrape after the run's end", h.Name))
	}
	ledger.Unscraped = unscraped(entries, &ledger, skew)
	ledger.Unacked = slices.Sorted(maps.Keys(waiting))
	r.Ledgers = append(r.Ledgers, ledger)
}

// unscraped returns the pauses around a collector's restarts that are too long to be an interval. The exporter
// serves ahead, and so may make up for one, but no server can know that.
func unscraped(entries []host.Entry, ledger *record.Ledger, skew api.Skew) (all []record.Pause) {
	served := map[int64]int64{} // when, for the last time: what was served before may have died with the collector
	for _, e := range entries {
		if e.Event == host.Served && ledger.Has(e.N) {
			served[e.N] = e.Micros / 1000
		}
	}
	times := slices.Sorted(maps.Values(served))
	for _, e := range entries {
		if e.Event != host.Started {
			continue
		}
		if i, _ := slices.BinarySearch(times, e.Micros/1000); 0 < i && i < len(times) && times[i]-times[i-1] > world.Interval*5/4 {
			all = append(all, record.Pause{From: times[i-1] + skew.Least.Milliseconds(), To: times[i] + skew.Most.Milliseconds()})
		}
	}
	return all
}

// inHand is how long before its restart a collector's scrapes may die with it, not yet being spooled.
const inHand = 15 * time.Second

// dropped returns the scrapes, up to the last, that a collector took and then lost without being killed.
func dropped(entries []host.Entry, last int64) []int64 {
	served := map[int64]int64{} // when
	for _, e := range entries {
		switch {
		case e.Event == host.Served && e.N <= last:
			served[e.N] = e.Micros
		case e.Event == host.Acked:
			delete(served, e.N)
		case e.Event == host.Started:
			maps.DeleteFunc(served, func(_, at int64) bool { return e.Micros-at < inHand.Microseconds() })
		}
	}
	return slices.Collect(maps.Keys(served))
}
