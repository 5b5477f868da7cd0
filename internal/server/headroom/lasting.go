package headroom

import (
	"time"

	"vouch/internal/wire/apiv1"
)

// alertAfter lets pass what a healthy fleet has now and then, such as a backfill, a backlog or one large query.
// The other resources do not rise and fall like that.
var alertAfter = map[apiv1.Resource]time.Duration{
	apiv1.Memory:      time.Minute,
	apiv1.Cores:       15 * time.Minute,
	apiv1.TeamSamples: 5 * time.Minute,
	apiv1.TeamExact:   5 * time.Minute,
}

// A Trouble is a use that has been close to its limit for long enough to alert.
type Trouble struct {
	apiv1.ResourceUse
	Since time.Time
}

// Streaks knows since when each use has had a warning. The zero value is ready.
type Streaks struct{ since map[streak]time.Time }

type streak struct{ team, alert, resource string }

// Lasting takes each look at all uses.
func (s *Streaks) Lasting(uses []apiv1.ResourceUse, now time.Time) (troubles []Trouble) {
	before := s.since
	s.since = map[streak]time.Time{}
	for _, u := range uses {
		if u.Level == "" {
			continue
		}
		key := streak{u.Team, u.Runbook, string(u.Resource)}
		since, goesOn := before[key]
		if !goesOn {
			since = now
		}
		s.since[key] = since
		if now.Sub(since) >= alertAfter[u.Resource] {
			troubles = append(troubles, Trouble{u, since})
		}
	}
	return troubles
}

// busyOver is the time that a server's busy cores are the mean of.
const busyOver = time.Minute

// A Load follows a process's time on the processors. The zero value is ready.
type Load struct{ looks []look }

type look struct{ age, used time.Duration }

// Busy takes the time since the first look, and the process's so far. It returns the cores that were busy in the last minute.
// The time before the first look counts as idle, so that a start raises no warning.
func (l *Load) Busy(age, used time.Duration) float64 {
	l.looks = append(l.looks, look{age, used})
	for len(l.looks) > 1 && age-l.looks[1].age >= busyOver {
		l.looks = l.looks[1:]
	}
	first := l.looks[0]
	return (used - first.used).Seconds() / max(busyOver, age-first.age).Seconds()
}
