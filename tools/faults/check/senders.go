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
// there. It must be whole on every server under its own collector's __sender__.
func (c *checker) senders() {
	for _, q := range c.Queries {
		if q.Class != record.BySender {
			continue
		}
		if reply := q.Reply(); q.OK() && reply.Data != nil {
			c.keptBySender(q, ordinals(reply.Data.Result))
			c.wholeBySender(q, reply.Data.Result)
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
	for _, s := range ordinals(c.Queries[i].Reply().Data.Result) {
		for _, point := range s.Values {
			if s.Metric["instance"] == host {
				stamps[int(point.V)] = point.T
			}
		}
	}
	return stamps
}

func ordinals(all []record.Series) []record.Series {
	return slices.DeleteFunc(slices.Clone(all), func(s record.Series) bool { return s.Metric["__name__"] != workload.Ordinal })
}

// pointsOf returns each series' points by its labels, as text.
func pointsOf(dump []record.Series) map[string][]record.Point {
	points := map[string][]record.Point{}
	for _, s := range dump {
		points[labels.FromMap(s.Metric).String()] = s.Values
	}
	return points
}

func placeOf(points []record.Point, t int64) (i int, found bool) {
	return slices.BinarySearchFunc(points, t, func(point record.Point, t int64) int { return cmp.Compare(point.T, t) })
}

// keepShown leaves a host's writes only the samples that a dump has, since the collector that is shown is chosen metric by metric.
// Each series must have each turn once, from the first to the last. A scrape that was read out of order is the only one that may leave a hole.
func (c *checker) keepShown(p *history, dump []record.Series) {
	shown := pointsOf(dump)
	last := map[string]*write{}
	for _, w := range p.writes {
		w.readings = slices.DeleteFunc(w.readings, func(r workload.Reading) bool {
			series := r.Labels.String()
			points := shown[series]
			i, found := placeOf(points, w.t)
			if found {
				if before := last[series]; before != nil && before.collector != w.collector && w.t-before.t < workload.Interval/2-jitter {
					c.broke(Saved, time.UnixMilli(w.t), "%s has one turn at both %d and %d", series, before.t, w.t)
				}
				last[series] = w
				return false
			}
			atEdge := i == 0 || i == len(points)
			if atEdge && w.t <= c.end.UnixMilli() && !value.IsStaleNaN(r.V) && !hasTurn(points, w.t) {
				c.broke(Saved, time.UnixMilli(w.t), "%s does not reach to %d, where %s has a sample", series, w.t, w.collector)
			}
			if atEdge || points[i].T-points[i-1].T <= workload.Interval*3/2+jitter {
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

// hasTurn reports whether some point is less than an interval from a time.
func hasTurn(points []record.Point, t int64) bool {
	i, _ := placeOf(points, t-workload.Interval+1)
	return i < len(points) && points[i].T < t+workload.Interval
}

// wholeBySender requires each scrape to have all its values under the sender that has its ordinal.
func (c *checker) wholeBySender(q record.Query, all []record.Series) {
	kept := pointsOf(all)
	for _, ordinal := range ordinals(all) {
		p := c.producers[ordinal.Metric["instance"]]
		if p == nil {
			continue
		}
		for _, scrape := range ordinal.Values {
			for _, r := range p.scraped(int(scrape.V)) {
				series := labels.NewBuilder(r.Labels).Set("__sender__", ordinal.Metric["__sender__"]).Labels().String()
				if i, found := placeOf(kept[series], scrape.T); !found || kept[series][i].V != r.V {
					c.broke(Saved, q.Sent, "%s lacks %v for %s at %d", q.URL, r.V, series, scrape.T)
				}
			}
		}
	}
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
