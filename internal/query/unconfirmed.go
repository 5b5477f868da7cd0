package query

import (
	"math"
	"slices"

	"vouch/internal/certificate"
)

// forgiveStaleness counts staleness from when the shards' time stopped, since it stands still without a majority.
func (a *cutState) forgiveStaleness() {
	stopped := a.now
	for _, s := range a.shards {
		stopped = min(stopped, max(0, s.Roster().Time()))
	}
	a.req.MaxStaleness += min(millis(a.now-stopped), math.MaxInt64-a.req.MaxStaleness)
}

// disclaim takes back from an unconfirmed answer all that its certificate cannot stand for.
func (a *attempt) disclaim() {
	c := &a.answer.Certificate
	c.Certified = new(false)
	c.Cut = ""
	for i, check := range c.Checks {
		if check.Name == "complete" || check.Name == "fresh" {
			c.Checks[i] = certificate.Check{Name: check.Name, Detail: a.doubt.Reason()}
		}
	}
	a.answer.Warnings = slices.Insert(a.answer.Warnings, 0, a.doubt.Warning())
}
