package check

import (
	"time"

	"vouch/tools/faults/record"
)

// never is the wait for a question that no server answered.
const never = time.Hour

// speed requires that summary answers stay quick under overload. The machine may be busy with other work, and
// the clients with their flood, so the limit is on top of what an idle server took to say "1" at the same times.
func (c *checker) speed() {
	limit := c.Header.Demands.Speed
	if limit == 0 {
		return
	}
	overloads := c.overloads()
	var during, otherwise, idle []time.Duration
	seen := map[int64]bool{}
	for _, q := range c.Queries {
		if q.Class != record.Recurring || seen[q.Question] {
			continue
		}
		seen[q.Question] = true
		wait := never
		if answer, ok := c.answered[q.Question]; ok {
			if certificate := answer.Reply().Certificate; certificate == nil || certificate.Source != "summary" {
				continue // It counts against the share.
			}
			wait = answer.Done.Sub(q.Sent)
		}
		if within(overloads, q.Sent) {
			during = append(during, wait)
		} else {
			otherwise = append(otherwise, wait)
		}
	}
	for _, p := range c.Probes {
		if p.Kind == record.Bystander && p.OK() && within(overloads, p.Sent) {
			idle = append(idle, p.Done.Sub(p.Sent))
		}
	}
	c.figure("summary answers at p99: %v for %d under overload, %v otherwise; the bystander's %v", p99(during), len(during), p99(otherwise), p99(idle))
	if p99(idle) > limit {
		c.figure("the bystander itself was over %v, so this run says little of speed", limit)
	}
	if len(during) == 0 {
		c.broke(Speed, c.end, "no summary answer was given under overload")
	} else if p99(during) > limit+p99(idle) {
		c.broke(Speed, overloads[0].from, "summary answers took %v at p99, against %v and the bystander's %v", p99(during), limit, p99(idle))
	}
}

func (c *checker) overloads() (spans []span) {
	began := map[string]time.Time{}
	for _, e := range c.Events {
		switch e.Kind {
		case record.Overload:
			began[e.Subject] = e.At
		case record.Relief:
			spans = append(spans, span{began[e.Subject], e.At})
		}
	}
	return spans
}
