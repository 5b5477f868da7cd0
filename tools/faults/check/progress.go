package check

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"vouch/tools/faults/record"
)

// plans requires that an acknowledged change of the plan has a higher version than those before it. It
// may have the same if it changed nothing, as when it deletes a set that was never put.
func (c *checker) plans() {
	var newest uint64
	for _, p := range c.Plans {
		var reply struct{ Version uint64 }
		if !p.OK() {
			continue
		}
		if err := json.Unmarshal([]byte(p.Body), &reply); err != nil || reply.Version < max(1, newest) {
			c.broke(Plans, p.Sent, "%s got %s, after version %d", p.URL, p.Body, newest)
		}
		newest = max(newest, reply.Version)
	}
}

func (c *checker) probes() {
	statuses := map[string]map[int]int{}
	for _, p := range c.Probes {
		if statuses[p.Kind] == nil {
			statuses[p.Kind] = map[int]int{}
		}
		statuses[p.Kind][p.Status]++
		switch {
		case p.OK() && (p.Got < p.Min || p.Got > p.Max):
			c.broke(Saved, p.Sent, "%s: %s gave %v, not from %v to %v", p.Kind, p.URL, p.Got, p.Min, p.Max)
		case !p.OK() && p.Required:
			c.broke(Recovers, p.Sent, "%s: %s gave %d %s", p.Kind, p.URL, p.Status, p.Body)
		case !p.OK() && (p.Status == 0 || p.Status == 500 || p.Body == ""):
			c.broke(Explicit, p.Sent, "%s: %s gave %d %q", p.Kind, p.URL, p.Status, p.Body)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(statuses)) {
		if statuses[kind][200] != len(c.Header.Servers) || len(statuses[kind]) > 1 {
			c.figure("%s, by status: %v", kind, statuses[kind])
		}
	}
}

// progress checks that the cluster did not keep its promises by refusing everything.
func (c *checker) progress() {
	demands := c.Header.Demands
	asked := map[int64]bool{}
	var summaries float64
	var ages, latencies []time.Duration
	answers := waits{}
	for _, q := range c.Queries {
		if q.Class != record.Recurring {
			continue
		}
		asked[q.Question] = true
		answers.note(q.Params.Get("query"), q.Exchange)
		if certificate := q.Reply().Certificate; q.OK() && certificate != nil {
			ages = append(ages, q.Done.Sub(time.UnixMilli(record.Millis(certificate.Watermark))))
			latencies = append(latencies, q.Done.Sub(q.Sent))
			if certificate.Source == "summary" {
				summaries++
			}
		} else if certificate != nil && certificate.Refused == "incomplete" && len(certificate.Withheld) > 0 {
			delete(asked, q.Question) // A panel of one host that is absent has no answer to give.
		}
	}
	share, age := summaries/float64(len(asked)), p99(ages)
	c.figure("recurring: %d asked, %.2f%% answered from summaries; at p99, in %v with a watermark %v old", len(asked), 100*share, p99(latencies), age)
	if !(share >= demands.SummaryShare) {
		c.broke(Summaries, c.end, "%.2f%% of recurring questions were answered from summaries, not %v%%", 100*share, 100*demands.SummaryShare)
	}
	if demands.WatermarkAge > 0 && age > demands.WatermarkAge {
		c.broke(Fresh, c.end, "the watermark was %v old at p99", age)
	}

	acks := waits{}
	for _, p := range c.Pushes {
		if p.Sent.After(c.begin) && p.Sent.Before(c.end) && p.Kind == record.Scrapes {
			acks.note(p.Producer, p.Exchange)
		} else if p.Kind == record.Late {
			acks.note("late samples", p.Exchange)
		}
	}
	c.figure("longest wait: %v for an answer, %v for an ack", c.longest(answers), c.longest(acks))
}

// waits holds, for each client, when it asked and when it was served.
type waits map[string][]record.Exchange

func (w waits) note(client string, e record.Exchange) { w[client] = append(w[client], e) }

// longest finds the longest time from a request to the next success of its client.
func (c *checker) longest(w waits) (longest time.Duration) {
	for client, exchanges := range w {
		var worst time.Duration
		var from time.Time
		served := c.end.Add(time.Hour)
		for _, e := range slices.Backward(exchanges) {
			if e.OK() && e.Done.Before(served) {
				served = e.Done
			}
			wait := served.Sub(e.Sent)
			if served.After(c.end.Add(time.Minute)) {
				wait = e.Done.Sub(e.Sent) + max(0, c.end.Sub(e.Done))
			}
			if wait > worst {
				worst, from = wait, e.Sent
			}
		}
		if limit := c.Header.Demands.Outage; limit > 0 && worst > limit {
			c.broke(Outage, from, "%s waited %v", client, worst.Round(time.Millisecond))
		}
		longest = max(longest, worst)
	}
	return longest.Round(time.Millisecond)
}

func p99(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)*99/100].Round(time.Millisecond)
}
