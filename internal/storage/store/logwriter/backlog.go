package logwriter

import (
	"maps"
	"time"
)

const (
	// maxGrants keeps a shard busy however cheap their backlogs are. Each that waits in vain closes
	// leastGrants places, and each that is served opens one, so that about a fifth at most come for nothing.
	leastGrants, maxGrants = 4, 32
	// grantLife covers the way back to the collector, and then its backlog's time in the write queue.
	grantLife = time.Second + MaxLag
)

// A backlogAdmission lets a few collectors at a time bring their backlogs to a write queue. The others probe again
// later, which costs next to nothing, so that the work of refusing does not grow with what is owed.
type backlogAdmission struct {
	grants map[string]time.Duration // until when each host is expected
	closed int                      // places
	swept  time.Duration
}

// probe reports whether a host is admitted. It has one place for all its ports, or one token could take every place.
func (d *backlogAdmission) probe(host string, t time.Duration) bool {
	if t >= d.swept+expireEvery {
		maps.DeleteFunc(d.grants, func(_ string, until time.Duration) bool { return t > until })
		d.swept = t
	}
	if _, granted := d.grants[host]; !granted && len(d.grants) >= maxGrants-d.closed {
		return false
	}
	if d.grants == nil {
		d.grants = map[string]time.Duration{}
	}
	d.grants[host] = t + grantLife
	return true
}

func (d *backlogAdmission) leave(host string, served bool) {
	if _, granted := d.grants[host]; !granted {
		return
	}
	delete(d.grants, host)
	if served {
		d.closed = max(0, d.closed-1)
	} else {
		d.closed = min(d.closed+leastGrants, maxGrants-leastGrants)
	}
}
