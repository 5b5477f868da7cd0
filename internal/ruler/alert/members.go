package alert

import "slices"

// Members are the lists of servers by which leases on the rules are counted. A server goes by the last that it has applied, so one
// that is cut off may still go by an earlier one. They are replaced, never changed.
type Members struct {
	Lists   [][]string `json:",omitempty"` // each is sorted
	Changed uint64     `json:",omitempty"` // the position at which the last came
}

// Current returns the last list, or nil if there is none.
func (m Members) Current() []string {
	if len(m.Lists) == 0 {
		return nil
	}
	return m.Lists[len(m.Lists)-1]
}

func (l *Ledger) noteMembers(r *Record) {
	if r.Settled != 0 && r.Settled == l.Members.Changed {
		l.Members.Lists = [][]string{l.Members.Current()}
	}
	same := func(list []string) bool { return slices.Equal(list, r.Members) }
	if len(r.Members) > 0 && !same(l.Members.Current()) {
		l.Members = Members{append(slices.DeleteFunc(slices.Clone(l.Members.Lists), same), r.Members), l.Position}
	}
}
