package control

import (
	"slices"

	"vouch/internal/promql/plan"
)

// A set may have 100,000 queries, and is put again whenever one of them changes. So an edit has only those that are new, and
// says where the set already has the others.

// A run is some consecutive queries of a set as it was, and how many of the edit's own come before them.
type run struct{ After, From, Len int }

// abridge takes out the queries that the set has as of the edit's basis. No two runs overlap.
func (e *edit) abridge(old set) {
	var fresh []plan.Query
	var runs []run
	unused := make(map[plan.Query]int, len(old.Queries)) // a place of each
	for i, q := range slices.Backward(old.Queries) {
		unused[q] = i
	}
	counted := 0 // of the fresh, in some run
	for _, q := range e.Queries {
		at, found := unused[q]
		delete(unused, q)
		last := len(runs) - 1
		switch {
		case !found:
			fresh = append(fresh, q)
		case last >= 0 && counted == len(fresh) && runs[last].From+runs[last].Len == at:
			runs[last].Len++
		default:
			runs = append(runs, run{len(fresh) - counted, at, 1})
			counted = len(fresh)
		}
	}
	e.Queries, e.Kept = fresh, runs
}

// expand undoes abridge. It also returns the old queries that are in no run.
func (e *edit) expand(old []plan.Query) (queries, dropped []plan.Query) {
	fresh := e.Queries
	if len(e.Kept) == 0 {
		return fresh, old
	}
	kept := make([]bool, len(old))
	queries = make([]plan.Query, 0, len(old)+len(fresh))
	for _, r := range e.Kept {
		queries = append(append(queries, fresh[:r.After]...), old[r.From:r.From+r.Len]...)
		fresh = fresh[r.After:]
		for i := range r.Len {
			kept[r.From+i] = true
		}
	}
	for i, q := range old {
		if !kept[i] {
			dropped = append(dropped, q)
		}
	}
	return append(queries, fresh...), dropped
}
