package control

import (
	"maps"

	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
	"vouch/internal/roster/quota"
	"vouch/internal/team"
	"vouch/internal/wire/format"
)

// state is a pure function of the control stream. Its exported fields are a snapshot.
type state struct {
	Format   format.Stamp `json:",omitempty"` // the highest of its records, whose rules it goes by
	Position uint64       // of the last record applied
	Now      int64        // log time, which here never goes back
	Swept    int64        // when learned queries were last checked for expiry
	Version  uint64
	Doubt    statelog.Doubt `json:",omitempty"`

	Sets    map[string]set
	Deleted uint64 // the position of the last delete, which counts as a write to every set not in Sets
	Learned map[keyID]learned

	Policy        *team.Policy
	PolicyWritten uint64      // the position of its last change
	Stamps        quota.Basis `json:",omitzero"`

	owners       map[plan.Query]owners // its keys are the plan's content
	learnedBytes int
	before       map[plan.Query]bool // for queries that the current record has touched: were they held?
	touched      map[plan.Query]bool // since the last call of changes, or nil before the first
}

// owners counts the sets and the learned keys that want a query.
type owners struct{ sets, keys int32 }

type set struct {
	Queries []plan.Query // never modified
	Written uint64       // the position of its last put
}

func newState() *state {
	return &state{Policy: new(team.Policy), Sets: map[string]set{}, Learned: map[keyID]learned{}, owners: map[plan.Query]owners{}}
}

// restore rebuilds a state from its encoding.
func restore(snapshot []byte) (*state, error) {
	s := newState()
	if err := statelog.ReadSnapshot(snapshot, s); err != nil {
		return nil, err
	}
	for _, set := range s.Sets {
		s.hold(owners{sets: 1}, set.Queries...)
	}
	for _, l := range s.Learned {
		if l.Status == Planned {
			s.hold(owners{keys: 1}, l.Query)
		}
		s.learnedBytes += l.bytes()
	}
	return s, nil
}

// clone copies the fields of a snapshot.
func (s *state) clone() *state {
	return &state{
		Format: s.Format, Position: s.Position, Now: s.Now, Swept: s.Swept, Version: s.Version, Doubt: s.Doubt,
		Sets: maps.Clone(s.Sets), Deleted: s.Deleted, Learned: maps.Clone(s.Learned), Policy: s.Policy, PolicyWritten: s.PolicyWritten, Stamps: s.Stamps,
	}
}

// apply takes in the next record, and reports whether it was an edit that took effect.
func (s *state) apply(position uint64, logTime int64, r record) (edited bool) {
	s.Position = position
	s.Format = max(s.Format, r.Format)
	s.Now = max(s.Now, logTime)
	s.Stamps.Known = max(s.Stamps.Known+1, logTime)
	s.before = map[plan.Query]bool{}
	switch {
	case r.Edit != nil && r.Edit.Policy != nil:
		edited = s.changePolicy(r.Edit)
	case r.Edit != nil:
		edited = s.edit(r.Edit)
	case r.Learn != nil:
		s.learn(r.Learn)
	}
	s.sweep()

	for q, held := range s.before {
		if held != (s.owners[q].rank() != unwanted) {
			s.Version++
			break
		}
	}
	s.before = nil
	return edited
}

func (s *state) edit(e *edit) bool {
	old, exists := s.Sets[e.Set]
	if exists && old.Written > e.Basis || !exists && s.Deleted > e.Basis {
		return false
	}
	queries, dropped := e.expand(old.Queries)
	if e.Delete {
		delete(s.Sets, e.Set)
		s.Deleted = s.Position
	} else {
		s.Sets[e.Set] = set{Queries: queries, Written: s.Position}
		s.hold(owners{sets: 1}, e.Queries...)
	}
	s.hold(owners{sets: -1}, dropped...) // Last, so that those which stay are never without an owner.
	return true
}

// hold gives some queries more owners, or fewer.
func (s *state) hold(more owners, queries ...plan.Query) {
	for _, q := range queries {
		was, held := s.owners[q]
		if _, touched := s.before[q]; !touched && s.before != nil {
			s.before[q] = held
		}
		now := owners{was.sets + more.sets, was.keys + more.keys}
		if now == (owners{}) {
			delete(s.owners, q)
		} else {
			s.owners[q] = now
		}
		if s.touched != nil && now.rank() != was.rank() {
			s.touched[q] = true
		}
	}
}

// A rank is what the plan makes of a query.
type rank uint8

const (
	unwanted rank = iota
	onlyLearned
	declared
)

func (o owners) rank() rank {
	switch {
	case o.sets > 0:
		return declared
	case o.keys > 0:
		return onlyLearned
	}
	return unwanted
}

// A change leads from one plan to the next.
type change struct {
	has, lacks []plan.Query
	whole      bool // the plan has no other queries
}

// changes returns what has become of the plan's content since the last call. Declaring a learned query does not
// make a new version, so it keeps the lower rank until the next.
func (s *state) changes() change {
	c, queries := change{whole: s.touched == nil}, maps.Keys(s.touched)
	if c.whole {
		queries = maps.Keys(s.owners)
	}
	for q := range queries {
		if rank := s.owners[q].rank(); rank == unwanted {
			c.lacks = append(c.lacks, q)
		} else {
			q.Learned = rank == onlyLearned
			c.has = append(c.has, q)
		}
	}
	s.touched = map[plan.Query]bool{}
	return c
}
