package oracle

import "vouch/internal/wire/batch"

// longestCatchUp is how long after an outage answers may wait for a producer whose backlog is coming in.
const longestCatchUp = 3 * 60_000

// catchesUp reports whether the producer has sent news without a pause ever since a recent outage.
func (v *view) catchesUp() bool {
	now, pause := v.now(), v.limits.Overdue+2000
	last := now.since
	for _, a := range v.heard {
		if at := v.log[a.position].clock; a.news && at > last && at <= min(last+pause, now.since+longestCatchUp) {
			last = at
		}
	}
	return now.clock <= last+pause
}

// progress is how far the producer's backlog has come. It may hold the watermark there, and no further back.
func (v *view) progress() int64 {
	sealed := batch.Never
	for _, a := range v.heard {
		if v.takesSeal(a) {
			sealed = max(sealed, a.seal)
		}
	}
	if sealed == batch.Never {
		return v.through
	}
	return min(v.through, sealed)
}

// namedFor is how long after its backlog has come a producer that was absent may still be named.
const namedFor = 30_000

// returnedFrom returns how far the producer was surely complete before that, if it may have been absent within namedFor of a time.
func (v *view) returnedFrom(now int64) (complete int64, returned bool) {
	for _, a := range v.heard {
		if !a.news || v.log[a.position].clock < now-namedFor {
			continue
		}
		if then := v.producer.viewAt(v.log[:a.position], v.limits, v.selectors); len(then.saved) > 0 && !then.punctual() {
			return then.surelyComplete(), true
		}
	}
	return 0, false
}

// findReturned notes the named producers that the answer's cut may count as catching up.
func (c *check) findReturned() {
	c.returned = map[string]int64{}
	for _, v := range c.views {
		if isAway(c.named[v.id]) && c.CatchesUp {
			if complete, returned := v.returnedFrom(c.Now); returned {
				c.returned[v.id] = complete
			}
		}
	}
}
