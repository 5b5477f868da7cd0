package coverage

import (
	"maps"
	"slices"
	"sync"

	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// maxTallies bounds a memo. Each value of an @ needs a tally of its own.
const maxTallies = 64

// A Memo is what earlier readings have left behind, so that the next costs only what has changed. Any
// memo gives the same answers. It saves most if all its readings are of the same selectors. It is safe
// for concurrent use.
type Memo struct {
	mu         sync.Mutex
	tallies    map[string]*tally
	paired     *pairing
	selections map[string]selection // by selector
}

func (m *Memo) tally(o *operand) *tally {
	key := o.identity()
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.tallies[key]
	if t == nil {
		if m.tallies == nil || len(m.tallies) == maxTallies {
			m.tallies = map[string]*tally{}
		}
		t = &tally{operand: o}
		m.tallies[key] = t
	}
	t.idle = 0
	return t
}

// Sweep frees the memory of an incident that is over: that which no query has used for a few sweeps.
func (m *Memo) Sweep() {
	const patience = 4
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.tallies, func(_ string, t *tally) bool {
		t.idle++
		return t.idle > patience
	})
	if len(m.tallies) == 0 {
		m.tallies, m.paired, m.selections = nil, nil, nil
	}
}

// A selection is the lines that lack something which one selector does not select. There are seldom any.
type selection struct {
	rolls    []*roster.Roll
	doubtful map[*roster.Absentee]bool // replaced, never changed
}

func (m *Memo) doubtful(u *use, r *roster.Reading) map[*roster.Absentee]bool {
	key := u.selector.String()
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.selections[key]
	if len(s.rolls) != len(r.Rolls) {
		s = selection{slices.Repeat([]*roster.Roll{{}}, len(r.Rolls)), map[*roster.Absentee]bool{}}
	}
	own := sync.OnceFunc(func() { s.doubtful = maps.Clone(s.doubtful) })
	for i, roll := range r.Rolls {
		roster.Changes(s.rolls[i].Lines, roll.Lines, func(a *roster.Absentee, sign int) {
			if sign < 0 && s.doubtful[a] {
				own()
				delete(s.doubtful, a)
			} else if sign > 0 && slices.ContainsFunc(a.Missing, func(m roster.Missing) bool { return !u.selects(a.Catalog, m.Of) }) {
				own()
				s.doubtful[a] = true
			}
		})
		s.rolls[i] = roll
	}
	if m.selections == nil {
		m.selections = map[string]selection{}
	}
	m.selections[key] = s
	return s.doubtful
}

// A pairing is the Replacements of a reading, with all that they depend on.
type pairing struct {
	rolls []*roster.Roll
	since int64 // the first successor of the retired producers that it names
	found map[string]Replacement
}

// pairing returns nil if nobody can have been replaced.
func (m *Memo) pairing(r *roster.Reading, producerLabel string) *pairing {
	if !mayBeReplaced(r) {
		return nil
	}
	since := batch.Forever
	for a := range r.RetiredAbsent {
		since = min(since, firstSuccessor(a))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.paired; p == nil || p.since != since || !slices.Equal(p.rolls, r.Rolls) {
		m.paired = &pairing{slices.Clone(r.Rolls), since, Replacements(r, producerLabel)}
	}
	return m.paired
}

// of is for a pairing that may be nil. By is nil for one who has not been replaced.
func (p *pairing) of(a *roster.Absentee) Replacement {
	if p == nil || a.State == roster.Live {
		return Replacement{}
	}
	return p.found[a.ID]
}
