package query

import (
	"vouch/internal/certificate"
	"vouch/internal/storage/shard"
)

// mayNameCatchingUp reports whether that would spare the query much mending. A rule wants every host at once, and one host is cheap to mend.
func (a *attempt) mayNameCatchingUp(source certificate.Source) bool {
	isPanel := (a.req.isClients() || a.req.prefetch) && a.query.rules == nil && a.query.need.All
	return isPanel && source == certificate.Summary && a.req.MinCoverage > 0
}

// fixServed completes a new cut, if many hosts are returning to some of its shards.
func (a *attempt) fixServed(source certificate.Source) {
	if a.query.rules != nil { // The steps of recording rules are kept with what they lack, and shared by all cuts.
		a.cut.Served = nil
	}
	if a.req.Cut != "" || !a.mayNameCatchingUp(source) {
		return
	}
	for i, s := range a.shards {
		if s == shard.Omitted {
			continue
		}
		many := s.Roster().ManyReturning()
		if a.cfg.ManyReturning != nil {
			many = a.cfg.ManyReturning()
		}
		if served := s.Roster().ServedFor(s.Served(), a.cut.Taken, many); served != 0 && served < a.cut.Positions[i] {
			if a.cut.Served == nil {
				a.cut.Served = make([]uint64, len(a.shards))
			}
			a.cut.Served[i] = served
		}
	}
}
