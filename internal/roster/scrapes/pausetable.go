package scrapes

import (
	"maps"
	"slices"

	"vouch/internal/roster/absence"
)

// A pauseTable has each series' pauses, in order. A target that is removed leaves the same one in all its series, for
// a day, so that one is kept once. The zero value is empty.
type pauseTable struct {
	common  [1]pause
	sharing absence.Set // the series that have just that
	others  map[Column][]pause
}

// of returns a list that the caller must not change.
func (t *pauseTable) of(c Column) []pause {
	if t.sharing.Has(c) {
		return t.common[:]
	}
	return t.others[c]
}

// own returns one that it may.
func (t *pauseTable) own(c Column) []pause {
	if t.sharing.Has(c) {
		t.sharing.Remove(c)
		t.setApart(c, slices.Clone(t.common[:]))
	}
	return t.others[c]
}

func (t *pauseTable) setApart(c Column, all []pause) {
	if t.others == nil {
		t.others = map[Column][]pause{}
	}
	t.others[c] = all
}

// set is for a series that shares none, as after own.
func (t *pauseTable) set(c Column, all []pause) {
	if len(all) == 1 && (len(t.sharing) == 0 || all[0] == t.common[0]) {
		t.common[0] = all[0]
		t.sharing.Add(c)
	} else if len(all) > 0 {
		t.setApart(c, all)
		return
	}
	delete(t.others, c)
	if len(t.others) == 0 {
		t.others = nil
	}
}

// drop asks once about each of a series' pauses.
func (t *pauseTable) drop(c Column, goes func(pause) bool) {
	if !t.sharing.Has(c) {
		t.set(c, slices.DeleteFunc(t.others[c], goes))
	} else if goes(t.common[0]) {
		t.sharing.Remove(c)
	}
}

func (t *pauseTable) isEmpty() bool { return len(t.sharing)+len(t.others) == 0 }

// columns returns the series that have any, in order.
func (t *pauseTable) columns() []Column {
	all := slices.AppendSeq(slices.Collect(t.sharing.All), maps.Keys(t.others))
	slices.Sort(all)
	return all
}
