package coverage

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"vouch/internal/wire/batch"
)

// A stepCount is of some absentees, at one step.
type stepCount struct {
	missing, complete int32

	replaced int32 // by a successor that has shown no sign of feeding the group
	down     int32 // that give the group nothing, and no longer count against it
	present  int32 // not yet gone, whatever they lack
}

func (h stepCount) plus(o stepCount, sign int) stepCount {
	n := int32(sign)
	return stepCount{h.missing + n*o.missing, h.complete + n*o.complete, h.replaced + n*o.replaced, h.down + n*o.down, h.present + n*o.present}
}

// A timeline is a count for every time that a step can have, and so serves any grid.
type timeline struct {
	first   stepCount // before any edge. The levels leave it out
	isDraft bool      // it is only read from its pending edges
	levels  []edge    // in order, each with the count after it
	pending []edge    // each with the change at it
}

type edge struct {
	after int64
	stepCount
}

// change merges what it can at once, since an absentee that is entered anew has mostly the edges that it had.
func (l *timeline) change(after int64, h stepCount, sign int) {
	if after == batch.Never {
		l.first = l.first.plus(h, sign)
		return
	}
	for i := len(l.pending) - 1; i >= max(0, len(l.pending)-8); i-- {
		if e := &l.pending[i]; e.after == after {
			if e.stepCount = e.plus(h, sign); e.stepCount == (stepCount{}) {
				*e, l.pending = l.pending[len(l.pending)-1], l.pending[:len(l.pending)-1]
			}
			return
		}
	}
	l.pending = append(l.pending, edge{after, stepCount{}.plus(h, sign)})
	if len(l.pending) > 2*len(l.levels)+1024 && !l.isDraft {
		l.settle()
	}
}

// mergers are for the levels of a timeline, which are then copied back into its own array.
var mergers = sync.Pool{New: func() any { return new([]edge) }}

func (l *timeline) settle() {
	merger := mergers.Get().(*[]edge)
	defer mergers.Put(merger)
	slices.SortFunc(l.pending, func(a, b edge) int { return cmp.Compare(a.after, b.after) })
	levels, old, pending := (*merger)[:0], l.levels, l.pending
	var was, change, last stepCount
	for len(old)+len(pending) > 0 {
		var at int64
		if len(pending) == 0 || len(old) > 0 && old[0].after <= pending[0].after {
			at, was, old = old[0].after, old[0].stepCount, old[1:]
		} else {
			at = pending[0].after
		}
		for ; len(pending) > 0 && pending[0].after == at; pending = pending[1:] {
			change = change.plus(pending[0].stepCount, 1)
		}
		if now := was.plus(change, 1); now != last {
			levels, last = append(levels, edge{at, now}), now
		}
	}
	if len(levels) > cap(l.levels) || 2*len(levels) < cap(l.levels) {
		l.levels = make([]edge, 0, len(levels)*9/8)
	}
	l.levels, *merger = append(l.levels[:0], levels...), levels
	l.pending = nil
}

// at returns the count at a step, and the last time at which it is sure to be the same.
func (l *timeline) at(step int64) (h stepCount, through int64) {
	if len(l.pending) > min(len(l.levels)/32, 16) { // A few are looked at more cheaply than a long list is rewritten.
		l.settle()
	}
	i := sort.Search(len(l.levels), func(i int) bool { return l.levels[i].after >= step })
	through = batch.Forever
	if i < len(l.levels) {
		through = l.levels[i].after
	}
	if i > 0 {
		h = l.levels[i-1].stepCount
	}
	for _, e := range l.pending {
		if e.after < step {
			h = h.plus(e.stepCount, 1)
		} else {
			through = min(through, e.after)
		}
	}
	return h.plus(l.first, 1), through
}
