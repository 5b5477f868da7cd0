package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"vouch/internal/promql/plan"
)

const (
	// A learned query's use is recorded at most every renewAfter, and looked at every sweepEvery, so
	// it outlives its last use by 8 to 12 minutes.
	lifetime   = 11 * time.Minute
	renewAfter = 2 * time.Minute
	sweepEvery = time.Minute

	// One that comes back after a longer pause is then kept for pauseFactor such pauses, which takes a
	// daily dashboard over a weekend. It is remembered, and kept at most, for two weeks and a day.
	pauseFactor = 4
	longestKept = 15 * 24 * time.Hour
	maxKept     = 5000 // Each costs its work at every step, whether or not anybody looks.

	maxLearned      = 50_000
	maxLearnedBytes = 64 << 20
)

// A Status says whether a learned query is in the plan.
type Status string

// The statuses.
const (
	Planned Status = ""
	Idle    Status = "idle"    // nobody has asked lately; one use brings it back
	Dropped Status = "dropped" // it is not learned again for a while
)

type learned struct {
	Query   plan.Query
	Used    int64  // in log time; or when it was dropped
	Keep    int64  `json:",omitempty"` // for how long after that, if not for the usual lifetime
	Extra   int    `json:",omitempty"` // bytes that it counts for, beyond its text
	Renewed bool   `json:",omitempty"` // it has been used since it was first learned
	Status  Status `json:",omitempty"`
	Why     string `json:",omitempty"` // it was dropped
}

func (l learned) bytes() int { return len(l.Query.Expr) + l.Extra }

func (l learned) lifetime() int64 {
	if l.Status == Idle {
		return longestKept.Milliseconds()
	}
	return cmp.Or(l.Keep, lifetime.Milliseconds())
}

// learn goes in the order of keys, so that every node makes the same choices when room is short.
func (s *state) learn(r *learn) {
	kept := 0
	for _, l := range s.Learned {
		if l.Status == Planned && l.Keep > 0 {
			kept++
		}
	}
	use := func(l learned) learned {
		if pause := s.Now - l.Used; pause > lifetime.Milliseconds() && (kept < maxKept || l.Keep > 0) {
			if l.Keep == 0 {
				kept++
			}
			l.Keep = max(l.Keep, min(pauseFactor*pause, longestKept.Milliseconds()))
		}
		l.Renewed = l.Renewed || s.Now-l.Used >= renewAfter.Milliseconds()
		l.Used = s.Now
		l.Status = Planned
		return l
	}
	for _, id := range r.Renew {
		if l, ok := s.Learned[id]; ok && l.Status == Planned {
			s.Learned[id] = use(l)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.Add)) {
		q := r.Add[id]
		switch l, known := s.Learned[id]; {
		case !known:
			l = learned{Query: q, Used: s.Now, Extra: r.Extra[id]}
			s.makeRoom(l.bytes())
			s.store(id, l)
		case l.Status == Idle:
			l.Query.Range = q.Range
			s.store(id, use(l))
		case l.Status == Planned: // Other expressions may have the same key. Keeping the first keeps the version.
			l.Query.Range = max(q.Range, l.Query.Range)
			s.store(id, use(l))
		}
	}
	for id, d := range r.Drop {
		if l, ok := s.Learned[id]; ok {
			l.Status, l.Why, l.Used, l.Keep = Dropped, d.Why, s.Now, d.For.Milliseconds()
			s.store(id, l)
		}
	}
}

func (s *state) store(id keyID, l learned) {
	s.forget(id)
	s.Learned[id], s.learnedBytes = l, s.learnedBytes+l.bytes()
	if l.Status == Planned {
		s.hold(owners{keys: 1}, l.Query)
	}
}

func (s *state) forget(id keyID) {
	l, ok := s.Learned[id]
	if !ok {
		return
	}
	delete(s.Learned, id)
	s.learnedBytes -= l.bytes()
	if l.Status == Planned {
		s.hold(owners{keys: -1}, l.Query)
	}
}

// makeRoom lets every new query in, so that nobody can fill the plan against the others. Nor can a
// flood of new ones push out those that have proved themselves: once newcomers hold a quarter of the
// room, they displace only each other. It frees a little more than is needed, since it sorts them all.
func (s *state) makeRoom(bytes int) {
	if len(s.Learned) < maxLearned && s.learnedBytes+bytes <= maxLearnedBytes {
		return
	}
	var idle, fresh, proved []keyID
	freshBytes := 0
	for _, id := range s.longestUnusedFirst() {
		switch l := s.Learned[id]; {
		case l.Status == Idle:
			idle = append(idle, id)
		case l.Renewed:
			proved = append(proved, id)
		default:
			fresh, freshBytes = append(fresh, id), freshBytes+l.bytes()
		}
	}
	order := slices.Concat(idle, proved, fresh)
	if len(fresh) >= maxLearned/4 || freshBytes >= maxLearnedBytes/4 {
		order = slices.Concat(idle, fresh, proved)
	}
	for _, id := range order {
		if len(s.Learned) >= maxLearned-maxLearned/64 || s.learnedBytes+bytes > maxLearnedBytes-maxLearnedBytes/64 {
			s.forget(id)
		}
	}
}

// longestUnusedFirst goes by the share of each one's lifetime that has passed.
func (s *state) longestUnusedFirst() []keyID {
	type aged struct {
		id    keyID
		share int64
	}
	all := make([]aged, 0, len(s.Learned))
	for id, l := range s.Learned {
		all = append(all, aged{id, min(s.Now-l.Used, l.lifetime()) << 20 / l.lifetime()})
	}
	slices.SortFunc(all, func(a, b aged) int { return cmp.Or(cmp.Compare(b.share, a.share), cmp.Compare(a.id, b.id)) })
	ids := make([]keyID, len(all))
	for i, a := range all {
		ids[i] = a.id
	}
	return ids
}

// sweep expires learned queries in batches, which makes fewer versions.
func (s *state) sweep() {
	if s.Now-s.Swept < sweepEvery.Milliseconds() {
		return
	}
	s.Swept = s.Now
	for id, l := range s.Learned {
		switch {
		case s.Now-l.Used < l.lifetime():
		case l.Status == Planned:
			s.hold(owners{keys: -1}, l.Query)
			l.Status = Idle
			l.Keep = 0
			s.Learned[id] = l
		default:
			s.forget(id)
		}
	}
}

// review sorts out the queries that a node has seen recur. It leaves in seen those that are to be
// added or lengthened unless the plan covers them, and returns those that are due for renewal.
func (s *state) review(seen map[keyID]plan.Query, now int64) (renew []keyID) {
	for id, q := range seen {
		known, ok := s.Learned[id]
		if !ok || known.Status == Idle {
			continue
		}
		if known.Status == Planned && now-known.Used >= renewAfter.Milliseconds() {
			renew = append(renew, id)
		}
		if known.Status == Dropped || q.Range <= known.Query.Range {
			delete(seen, id)
		}
	}
	return renew
}
