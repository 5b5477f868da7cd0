package control

import (
	"maps"
	"slices"

	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
	"vouch/internal/team"
)

// state is a pure function of the control stream. Its exported fields are a snapshot.
type state struct {
	Position uint64 // of the last record applied
	Now      int64  // log time, which here never goes back
	Swept    int64  // when learned queries were last checked for expiry
	Version  uint64
	Doubt    statelog.Doubt `json:",omitempty"`

	Sets    map[string]set
	Deleted uint64 // the position of the last delete, which counts as a write to every set not in Sets
	Learned map[keyID]learned

	Policy        *team.Policy
	PolicyWritten uint64 // the position of its last change

	// The plan's content is the keys of wanted. The values count the sets and keys that want each.
	owners       map[plan.Query]int
	learnedBytes int
	before       map[plan.Query]bool // for queries that the current record has touched: were they held?
}

type set struct {
	Queries []plan.Query // never modified
	Written uint64       // the position of its last put
}

func newState() *state {
	return &state{Policy: new(team.Policy), Sets: map[string]set{}, Learned: map[keyID]learned{}, owners: map[plan.Query]int{}}
}

// restore rebuilds a state from its encoding.
func restore(snapshot []byte) (*state, error) {
	s := newState()
	if err := statelog.DecodeSnapshot(snapshot, s); err != nil {
		return nil, err
	}
	for _, set := range s.Sets {
		for _, q := range set.Queries {
			s.owners[q]++
		}
	}
	for _, l := range s.Learned {
		if l.Status == Planned {
			s.owners[l.Query]++
		}
		s.learnedBytes += l.bytes()
	}
	return s, nil
}

// clone copies the fields of a snapshot.
func (s *state) clone() *state {
	return &state{
		Position: s.Position, Now: s.Now, Swept: s.Swept, Version: s.Version, Doubt: s.Doubt,
		Sets: maps.Clone(s.Sets), Deleted: s.Deleted, Learned: maps.Clone(s.Learned), Policy: s.Policy, PolicyWritten: s.PolicyWritten,
	}
}

// apply takes in the next record, and reports whether it was an edit that took effect.
func (s *state) apply(position uint64, logTime int64, r record) (edited bool) {
	s.Position, s.Now = position, max(s.Now, logTime)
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
		if held != (s.owners[q] > 0) {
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
	s.hold(-1, old.Queries...)
	if e.Delete {
		delete(s.Sets, e.Set)
		s.Deleted = s.Position
	} else {
		s.Sets[e.Set] = set{Queries: e.Queries, Written: s.Position}
		s.hold(+1, e.Queries...)
	}
	return true
}

func (s *state) hold(delta int, queries ...plan.Query) {
	for _, q := range queries {
		n := s.owners[q]
		if _, touched := s.before[q]; !touched {
			s.before[q] = n > 0
		}
		if n += delta; n > 0 {
			s.owners[q] = n
		} else {
			delete(s.owners, q)
		}
	}
}

// queries returns the plan's content, in the same order on every node.
func (s *state) queries() []plan.Query {
	return slices.SortedFunc(maps.Keys(s.owners), plan.Query.Compare)
}

// ranked is queries, with those that no set declares marked as learned. Declaring one of them does not
// make a new version, so it keeps the lower rank until the next.
func (s *state) ranked() []plan.Query {
	learned, queries := map[plan.Query]int{}, s.queries()
	for _, l := range s.Learned {
		learned[l.Query]++
	}
	for i, q := range queries {
		queries[i].Learned = learned[q] >= s.owners[q]
	}
	return queries
}
