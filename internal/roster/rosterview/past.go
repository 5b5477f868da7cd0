package rosterview

import "vouch/internal/prefetch"

// Queries seldom cut at the newest position, and under a backlog they cut seconds behind it, in no order. What they ask of a
// producer's past is worked out once for all of them.

// absenteeAt returns the producer as it was at a position: its progress, its catalog's base, and its absentee or
// nil. The caller holds the lock.
func (p *Row) absenteeAt(position uint64) (Progress, *Catalog, *Absentee) {
	if p.transitionAt <= position {
		progress, _ := p.at(position)
		return progress, p.base, p.absentee
	}
	all := p.Producer.past.Load()
	for i := 0; all != nil && i < len(all); i++ {
		if past := all[i]; past.from <= position && position < past.replaced {
			return past.progress, past.base, past.absentee
		}
	}
	progress, replaced := p.before(position)
	if replaced == 0 {
		return progress, &Catalog{ID: p.Producer.ID}, nil
	}
	c := p.catalogAt(position)
	past := &pastState{progress, c.Base(), absenteeOf(p.Producer.Index, c, &progress)}
	if past.absentee != nil && p.absentee != nil {
		past.absentee.trailing = p.absentee.trailing
	}
	p.Producer.past.Store(all.with(heldState{progress.Position, replaced, past}))
	return progress, past.base, past.absentee
}

// A pastState is a producer before its last transition. Readers know an Absentee by its address, so they should keep getting the same.
type pastState struct {
	progress Progress
	base     *Catalog
	absentee *Absentee
}

// A heldState says at which positions one held.
type heldState struct {
	from, replaced uint64
	*pastState
}

// pastStates are the last that were made of a producer, newest first. They never change.
type pastStates [4]heldState

// with is for states that may be nil.
func (all *pastStates) with(s heldState) *pastStates {
	more := &pastStates{s}
	if all != nil {
		copy(more[1:], all[:])
	}
	return more
}

// recentSeals are a producer's last few, newest first, in one cache line. Every read asks for the seals of many producers, and
// these answer nearly all of that without their rows and histories.
type recentSeals [4]struct {
	since uint64 // the position; 0 if there has been no such seal
	seal  int64
}

func (recent *recentSeals) add(now *Progress) {
	copy(recent[1:], recent[:])
	recent[0].since, recent[0].seal = now.Position, now.Seal
}

// sealAt is the Seal of a producer's progress at a position. The caller holds the lock.
func (r *View) sealAt(producer int32, position uint64) int64 {
	for _, recent := range &r.seals[producer] {
		if recent.since != 0 && recent.since <= position {
			return recent.seal
		}
	}
	progress, _ := r.published[producer].at(position)
	return progress.Seal
}

// lookAhead is for how many producers memory is asked for at once.
const lookAhead = 16

// prefetchAt asks for what absenteeAt will read of some of a shared scope's members. Each pass needs what the one before has asked for.
func (c *sharedScope) prefetchAt(r *View, places []int32, position uint64) {
	for _, place := range places {
		prefetch.Of(&r.published[c.producers[place]])
		prefetch.Of(&c.memberStates[place])
	}
	for _, place := range places {
		p := &r.published[c.producers[place]]
		if p.Position > position || c.served != 0 {
			prefetch.Of(p.Producer)
		}
		prefetch.Of(p.absentee)
		prefetch.Of(c.memberStates[place].absentee)
	}
	for _, place := range places {
		if p := &r.published[c.producers[place]]; p.Position > position {
			prefetch.Of(p.Producer.past.Load())
			p.Producer.Prefetch()
		}
	}
}
