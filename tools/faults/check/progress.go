package check

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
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
		if p.Kind == record.Bystander {
			continue
		}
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
		for _, wait := range c.untilServed(exchanges) {
			if wait.length() > worst {
				worst, from = wait.length(), wait.from
			}
		}
		if limit := c.Header.Demands.Outage; limit > 0 && worst > limit {
			c.broke(Outage, from, "%s waited %v", client, worst.Round(time.Millisecond))
		}
		longest = max(longest, worst)
	}
	return longest.Round(time.Millisecond)
}

// A span is a stretch of time.
type span struct{ from, to time.Time }

func (s span) length() time.Duration { return s.to.Sub(s.from) }

func (s span) has(t time.Time) bool { return !t.Before(s.from) && t.Before(s.to) }

// untilServed returns the time from each of a client's requests to its next success, or to the end of the run.
func (c *checker) untilServed(exchanges []record.Exchange) (spans []span) {
	served := c.end.Add(time.Hour)
	for _, e := range slices.Backward(exchanges) {
		if e.OK() && e.Done.Before(served) {
			served = e.Done
		}
		wait := span{e.Sent, served}
		if served.After(c.end.Add(time.Minute)) {
			wait.to = e.Done.Add(max(0, c.end.Sub(e.Done)))
		}
		spans = append(spans, wait)
	}
	return spans
}

// everywhere requires that no two servers are silent at once for longer than an outage may last, unless they share a zone. Clients that
// try one server after another would hide it if one lost server took others with it.
func (c *checker) everywhere() {
	demands := c.Header.Demands
	if !demands.Everywhere {
		return
	}
	byServer := waits{}
	for _, q := range c.Queries {
		if q.Class == record.Recurring {
			server, _, _ := strings.Cut(q.URL, "/api/")
			byServer.note(server, q.Exchange)
		}
	}
	overrun := map[string][]span{}
	for server, exchanges := range byServer {
		retired, isRetired := c.since(record.Dismissed, record.Started, server, c.end)
		for _, wait := range c.untilServed(exchanges) {
			if isRetired && wait.to.After(retired) {
				wait.to = retired
			}
			if wait.length() > demands.Outage {
				overrun[server] = append(overrun[server], span{wait.from.Add(demands.Outage), wait.to})
			}
		}
	}
	for server, spans := range overrun {
		for other, others := range overrun {
			if zone := c.Header.Zones[server]; zone != "" && zone == c.Header.Zones[other] {
				continue
			}
			if i := slices.IndexFunc(spans, func(s span) bool { return server != other && within(others, s.from) }); i >= 0 {
				c.broke(Everywhere, spans[i].from, "neither %s nor %s had answered for %v", server, other, demands.Outage)
			}
		}
	}
}

func within(spans []span, t time.Time) bool {
	return slices.ContainsFunc(spans, func(s span) bool { return s.has(t) })
}

func p99(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)*99/100].Round(time.Millisecond)
}
