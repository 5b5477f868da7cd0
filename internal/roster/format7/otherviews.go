package format7

import (
	"slices"

	"vouch/internal/wire/batch"
)

// A laneTurn is one of a lane's scrapes.
type laneTurn struct {
	lane Lane
	t    int64
}

// A viewSearch is a question of otherViews.
type viewSearch struct {
	laneTurn
	within batch.Span
}

// otherViews lists the turns in a span at which rivals have published a series that a lane may lack at t.
// Every series of a scrape asks the same, and walking the group for each would take time by the square of its size.
func (r *round) otherViews(lane Lane, t int64, within batch.Span) []laneTurn {
	search := viewSearch{laneTurn{lane, t}, within}
	turns, known := r.searched[search]
	if known {
		return turns
	}
	for _, i := range r.doubtful(lane, t) {
		at, found := r.rivalsValue(lane, i, within)
		for _, w := range r.group.writers {
			turn := laneTurn{w.lane, at}
			if found && r.name(w.lane) == r.publisher(i, at) && !slices.Contains(turns, turn) {
				turns = append(turns, turn)
			}
		}
	}
	if r.searched == nil {
		r.searched = map[viewSearch][]laneTurn{}
	}
	r.searched[search] = turns
	r.searchers |= 1 << lane
	return turns
}

// A viewQuestion is all that lacksView goes by. The series of a scrape mostly have the same.
type viewQuestion struct {
	viewSearch
	target int32
	common bool
	tracks [3]track
}

// viewQuestionOf reports false for a series of which its tracks do not say all.
func (r *round) viewQuestionOf(q queued, scrape batch.Span, common bool) (_ viewQuestion, usual bool) {
	question := viewQuestion{viewSearch: viewSearch{laneTurn{q.lane, q.t}, scrape}, target: r.targetOf(q.column), common: common}
	tracks := r.columns[q.column].tracks
	isBroken := func(t track) bool { return t.since > scrape.From && t.since != t.first }
	return question, copy(question.tracks[:], tracks) == len(tracks) && !slices.ContainsFunc(tracks, isBroken)
}

func (r *round) noteAgreed(question viewQuestion, agreed bool) {
	if !agreed {
		return
	}
	if r.agreed == nil {
		r.agreed = map[viewQuestion]bool{}
	}
	r.agreed[question] = true
	r.searchers |= 1 << question.lane
}

// forgetViewsOf follows a lane's publication, which the other lanes' searches have not seen.
func (r *round) forgetViewsOf(lane Lane) {
	if r.searchers&^(1<<lane) != 0 {
		clear(r.searched)
		clear(r.agreed)
		r.searchers = 0
	}
}
