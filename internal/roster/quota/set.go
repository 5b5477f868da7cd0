package quota

import (
	"encoding/json"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
)

// These are in milliseconds of the log's time.
const (
	// life is how long a server's own quota outlasts the last list that had it. Of a shard's owners, perhaps only one is full.
	life = 5000
	// countingLag is how long a server may take to learn of a new series. Until then its lists offer that room again.
	countingLag = 3000
)

// A Set is the quotas that are in force in a shard. The zero value has none.
type Set struct {
	entries []entry
	teams   teams
	drops   bool
	changed int64 // the latest of any list's basis
}

type entry struct {
	Quota
	Heard    int64 // when a list last had it
	Refilled int64 // when its room last could rise
	// Freed is the room of the series that have ended here, and that no list has offered yet: since Aged, and in the time before that.
	Freed    [2]int `json:",omitzero"`
	Aged     int64  `json:",omitzero"` // 0 until a list of format 7 has it
	matchers []*labels.Matcher
}

// Hear takes in a server's list, and reports whether it has a new drop.
// Teams' limits and drops are just those of the last list whose server had seen every change that the set has heard of.
// What cannot be read is passed over, as it is by every replica.
func (s *Set) Hear(list List, now int64) (hasNewDrop bool) {
	c, err := list.decode()
	if err != nil {
		return false
	}
	isClusters := func(q Quota) bool { return (q.Kind == Team || q.Kind == Drop) && c.Basis != nil }
	if c.Basis != nil && c.Basis.Known >= s.changed {
		s.changed = max(s.changed, c.Basis.Changed)
		if c.Teams != nil {
			s.teams.set(c.Teams)
		}
		s.entries = slices.DeleteFunc(s.entries, func(e entry) bool { return isClusters(e.Quota) && !slices.ContainsFunc(c.Quotas, e.is) })
	} else {
		c.Quotas = slices.DeleteFunc(c.Quotas, isClusters)
	}
	for _, q := range c.Quotas {
		if i := slices.IndexFunc(s.entries, func(e entry) bool { return e.is(q) }); i >= 0 {
			s.entries[i].renew(q, now)
			continue
		}
		matchers, err := q.parse()
		if err != nil {
			continue
		}
		s.entries = append(s.entries, entry{Quota: q, Heard: now, Refilled: now, matchers: matchers})
		hasNewDrop = hasNewDrop || q.Kind == Drop
	}
	s.entries = slices.DeleteFunc(s.entries, func(e entry) bool { return !isClusters(e.Quota) && e.Heard+life <= now })
	for i := range s.entries {
		if e := &s.entries[i]; e.Kind == Team && c.Basis != nil && now >= e.Aged+2*countingLag {
			e.Freed, e.Aged = [2]int{0, e.Freed[0]}, now
		}
	}
	s.drops = s.Has(Drop)
	return hasNewDrop
}

func (q Quota) parse() ([]*labels.Matcher, error) {
	if q.Kind == Producers {
		return nil, nil
	}
	return engine.ParseSelector(q.Selector)
}

// limits reports whether a new series needs some of its room.
func (e *entry) limits(series labels.Labels) bool {
	return (e.Kind == Memory || e.Kind == Team) && engine.Matches(e.matchers, series)
}

func (e *entry) is(q Quota) bool { return e.Kind == q.Kind && e.Selector == q.Selector }

func (e *entry) renew(q Quota, now int64) {
	if now < e.Refilled+countingLag {
		q.Room = min(q.Room, e.Room)
	} else {
		e.Refilled = now
	}
	e.useFreed(max(0, q.Room-e.Room))
	e.Quota = q
	e.Heard = now
}

// useFreed takes up to so much of that room, the oldest first, and returns how much there was.
func (e *entry) useFreed(most int) int {
	older := min(most, e.Freed[1])
	newer := min(most-older, e.Freed[0])
	e.Freed = [2]int{e.Freed[0] - newer, e.Freed[1] - older}
	return older + newer
}

// Has reports whether any quota is of a kind.
func (s *Set) Has(kind Kind) bool {
	return slices.ContainsFunc(s.entries, func(e entry) bool { return e.Kind == kind })
}

// HasDrops is Has(Drop), at the cost of one load.
func (s *Set) HasDrops() bool { return s.drops }

// Drops returns their selectors.
func (s *Set) Drops() (all [][]*labels.Matcher) {
	for _, e := range s.entries {
		if e.Kind == Drop {
			all = append(all, e.matchers)
		}
	}
	return all
}

// Refuses reports whether Take would.
func (s *Set) Refuses(series labels.Labels) bool {
	return slices.ContainsFunc(s.entries, func(e entry) bool { return e.Room <= 0 && e.limits(series) })
}

// Find returns the first quota of a kind that covers a series, or nil.
func (s *Set) Find(kind Kind, series labels.Labels) *Quota {
	if e := s.find(kind, series); e != nil {
		return &e.Quota
	}
	return nil
}

func (s *Set) find(kind Kind, series labels.Labels) *entry {
	for i := range s.entries {
		if e := &s.entries[i]; e.Kind == kind && engine.Matches(e.matchers, series) {
			return e
		}
	}
	return nil
}

// Take counts a new series against every quota that covers it. If one has no room, it counts nothing, and says why.
func (s *Set) Take(series labels.Labels, now int64) (why string) {
	covering := make([]*entry, 0, 4)
	for i := range s.entries {
		e := &s.entries[i]
		if !e.limits(series) {
			continue
		}
		if e.Room <= 0 {
			return e.Why
		}
		covering = append(covering, e)
	}
	for _, e := range covering {
		e.take(now)
	}
	return ""
}

// TakeProducer counts a new producer against the room of every server. If one has none, it counts nothing.
func (s *Set) TakeProducer() bool {
	if slices.ContainsFunc(s.entries, func(e entry) bool { return e.Kind == Producers && e.Room <= 0 }) {
		return false
	}
	for i := range s.entries {
		if e := &s.entries[i]; e.Kind == Producers {
			e.Room--
		}
	}
	return true
}

func (e *entry) take(now int64) {
	e.Room--
	if e.Room == 0 { // The next lists were made before it was used up.
		e.Refilled = now
	}
}

// Free takes a series that has ended, so that it can come back before any server has counted that.
func (s *Set) Free(series labels.Labels) {
	if e := s.find(Team, series); e != nil {
		e.Freed[0]++
	}
}

// Retake is Take for a series that comes back after it has ended. It has its memory already, so only its team's limit applies.
// In format 6 none did.
func (s *Set) Retake(series labels.Labels, now int64) (why string) {
	switch e := s.find(Team, series); {
	case e == nil || e.Aged == 0 || e.useFreed(1) == 1:
	case e.Room <= 0:
		return e.Why
	default:
		e.take(now)
	}
	return ""
}

type savedSet struct {
	Entries []entry
	Changed int64
	Teams   []string `json:",omitempty"`
}

// Checkpoint encodes the set.
func (s *Set) Checkpoint() []byte {
	if len(s.entries)+len(s.Teams()) == 0 && s.changed == 0 {
		return nil
	}
	text, _ := json.Marshal(savedSet{append([]entry{}, s.entries...), s.changed, s.Teams()}) // Strings and numbers cannot fail.
	return text
}

// Restore reads what Checkpoint gave into an empty set.
func (s *Set) Restore(checkpoint []byte) (err error) {
	if len(checkpoint) == 0 {
		return nil
	}
	var saved savedSet
	var into any = &saved
	if checkpoint[0] == '[' { // format 6
		into = &saved.Entries
	}
	if err = json.Unmarshal(checkpoint, into); err != nil {
		return err
	}
	s.entries, s.changed = saved.Entries, saved.Changed
	s.teams.set(saved.Teams)
	for i := range s.entries {
		if s.entries[i].matchers, err = s.entries[i].parse(); err != nil {
			return err
		}
	}
	s.drops = s.Has(Drop)
	return nil
}
