package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// senders checks hosts that have had two collectors. Plain selectors show each turn once, so a scrape may be missing
// there. It must be on every server under its own collector's __sender__.
func (c *checker) senders() {
	for _, q := range c.Queries {
		if q.Class != record.BySender {
			continue
		}
		if reply := q.Reply(); q.OK() && reply.Data != nil {
			c.keptBySender(q, reply.Data.Result)
		} else {
			c.broke(Recovers, q.Sent, "%s gives no samples by sender: %d %s", q.URL, q.Status, q.Body)
		}
	}
}

// jitter is by how much the time between two collectors' turns may be under half an interval, or over one and a half.
const jitter = workload.Interval / 20

// keptStamps returns the times of a host's scrapes by their numbers, whether or not they are shown. It is empty for a host with one collector.
func (c *checker) keptStamps(host string) map[int]int64 {
	stamps := map[int]int64{}
	i := slices.IndexFunc(c.Queries, func(q record.Query) bool { return q.Class == record.BySender && q.Reply().Data != nil })
	if i < 0 || !c.happened(record.Contested, host, c.begin, c.end) {
		return stamps
	}
	for _, s := range c.Queries[i].Reply().Data.Result {
		for _, point := range s.Values {
			if s.Metric["instance"] == host {
				stamps[int(point.V)] = point.T
			}
		}
	}
	return stamps
}

// keepShown leaves a host's writes only the samples that a dump has, since the collector that is shown is chosen metric by metric.
// Each series must have each turn once. A scrape that was read out of order is the only one that may leave a hole.
func (c *checker) keepShown(p *history, dump []record.Series) {
	shown := map[string][]record.Point{}
	for _, s := range dump {
		shown[labels.FromMap(s.Metric).String()] = s.Values
	}
	last := map[string]*write{}
	for _, w := range p.writes {
		w.readings = slices.DeleteFunc(w.readings, func(r workload.Reading) bool {
			series := r.Labels.String()
			points := shown[series]
			i, found := slices.BinarySearchFunc(points, w.t, func(point record.Point, t int64) int { return cmp.Compare(point.T, t) })
			if found {
				if before := last[series]; before != nil && before.collector != w.collector && w.t-before.t < workload.Interval/2-jitter {
					c.broke(Saved, time.UnixMilli(w.t), "%s has one turn at both %d and %d", series, before.t, w.t)
				}
				last[series] = w
				return false
			}
			if i == 0 || i == len(points) || points[i].T-points[i-1].T <= workload.Interval*3/2+jitter {
				return true
			}
			p.gaps = append(p.gaps, hole{after: points[i-1].T, before: points[i].T})
			inHole := points[i-1].T+workload.Interval/2 < w.t && w.t < points[i].T-workload.Interval/2
			if inHole && points[i-1].V <= r.V && r.V <= points[i].V {
				c.broke(Saved, time.UnixMilli(w.t), "%s has a hole at %d, where %s has a sample", series, w.t, w.collector)
			}
			return !value.IsStaleNaN(r.V)
		})
	}
	p.writes = slices.DeleteFunc(p.writes, func(w *write) bool { return len(w.readings) == 0 })
}

func (c *checker) keptBySender(q record.Query, ordinals []record.Series) {
	type scrape struct {
		producer string
		n        int
	}
	senders := map[scrape]string{}
	for _, s := range ordinals {
		for _, point := range s.Values {
			key := scrape{s.Metric["instance"], int(point.V)}
			if senders[key] != "" {
				c.broke(Saved, q.Sent, "%s has scrape %d of %s under two senders", q.URL, key.n, key.producer)
			}
			senders[key] = s.Metric["__sender__"]
		}
	}
	collectors := map[string]string{} // by sender
	for _, s := range c.Scrapes {
		sender, kept := senders[scrape{s.Producer, s.N}]
		if !kept {
			if s.At.Before(c.end) && c.hasRival(s) && !c.neverPromised(s, c.producers[s.Producer].failures()) {
				c.broke(Saved, s.At, "%s lacks scrape %d of %s by %s under any sender", q.URL, s.N, s.Producer, s.Collector)
			}
			continue
		}
		if other, seen := collectors[sender]; seen && other != s.Collector {
			c.broke(Saved, s.At, "%s has scrapes of %s and %s under the sender %s", q.URL, other, s.Collector, sender)
		}
		collectors[sender] = s.Collector
	}
}

// hasRival reports whether another collector's scrape may be shown in place of this one.
func (c *checker) hasRival(s record.Scrape) bool {
	return c.happened(record.Contested, s.Producer, c.begin, s.At)
}

// failures returns the times at which a host's up is 0.
func (p *history) failures() (times []time.Time) {
	for _, w := range p.writes {
		if w.collector == "" {
			times = append(times, time.UnixMilli(w.t))
		}
	}
	return times
}
