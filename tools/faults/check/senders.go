package check

import (
	"time"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// senders checks hosts that have had two collectors. Plain selectors show each turn once, so a scrape may be missing
// there. It must be on every server under its own collector's __sender__.
func (c *checker) senders() {
	for _, p := range c.producers {
		c.onceATurn(p)
	}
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

// jitter is how much closer than half an interval two collectors' turns may be at a failover.
const jitter = workload.Interval / 25

func (c *checker) onceATurn(p *history) {
	var last *write
	for _, w := range p.writes {
		if w.collector == "" {
			continue
		}
		if last != nil && last.collector != w.collector && w.t-last.t < workload.Interval/2-jitter {
			c.broke(Saved, w.sent, "%s has the scrapes of %s at %d and of %s at %d", p.ID, last.collector, last.t, w.collector, w.t)
		}
		last = w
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
