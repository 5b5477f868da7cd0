package rawstore

import (
	"slices"
	"time"
)

// notice is how long samples stay after the horizon has passed them, so that every server that
// answers for them hears of it first.
const notice = 20 * time.Second

// Notices remembers when the horizon first passed each time. On a full disk a DB is reopened every few seconds, from a checkpoint
// with the old horizon. If each began its notices anew, none would run out.
//
// The owner may hand one Notices to each DB of a folder in turn. It must then go on telling of a DB's horizon once that is closed.
type Notices struct {
	given []givenNotice // by horizon; guarded by the open DB's lock
}

type givenNotice struct {
	horizon int64
	ends    time.Time
}

// give returns when the samples before a horizon may go.
func (n *Notices) give(horizon int64, now time.Time) time.Time {
	for len(n.given) > 1 && !now.Before(n.given[1].ends) {
		n.given = n.given[1:] // The next has run out too, and covers it.
	}
	if i := slices.IndexFunc(n.given, func(g givenNotice) bool { return g.horizon >= horizon }); i >= 0 {
		return n.given[i].ends
	}
	ends := now.Add(notice)
	n.given = append(n.given, givenNotice{horizon, ends})
	return ends
}
