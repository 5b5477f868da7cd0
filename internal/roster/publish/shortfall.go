package publish

import (
	"slices"

	"vouch/internal/roster/dated"
	"vouch/internal/wire/batch"
)

// A shortfall says how bad a contender's scrape is. It counts the series that a scrape lacks, so 0 is a whole and good one.
type shortfall = int

const (
	failure shortfall = (iota + 1) << 24 // it has none of the target's own series
	silence                              // nor any other
	removal                              // nor does it lack any: its sender does not have the target
)

// A view is what one lane says of one target.
type view struct {
	kinds   []kind
	kindOf  []int32 // for each of the target's columns, a place among those
	leftOut int     // see isLeftOut
	delay   int64   // the longest usual one of the series that are awaited
	present Spans   // when it has the target
	shown   Spans   // when it has some of the target's own series
	reached Spans   // when it has the target, and does not lack all of those
}

// A kind is some series that have one trait; see classes.go.
type kind struct {
	example      int32
	cover, lacks Spans
	complete     int64 // just short of the next sample that the lane awaits
	count        int
	exposed      bool
	outOfTurn    bool
}

func (r *round) viewOf(lane Lane) *view { return r.claims.viewOf(r.Splice, r.target, lane) }

func (all *claims) viewOf(s *Splice, t *target, lane Lane) *view {
	if v := all.views[viewKey{t, lane}]; v != nil {
		return v
	} else if all.views == nil {
		all.views = map[viewKey]*view{}
	}
	v, c := &view{}, t.contender(lane)
	all.views[viewKey{t, lane}] = v
	if c == nil {
		return v
	}
	claim := all.of(lane)
	v.sort(s, t, c, claim)
	var lacked Spans
	for _, k := range v.kinds {
		v.present = v.present.WithAll(k.cover).WithAll(k.lacks)
		if k.exposed {
			v.shown, lacked = v.shown.WithAll(k.cover), lacked.WithAll(k.lacks)
		}
	}
	for _, up := range t.ups { // A scrape fails too if the lane had no series left to lack.
		lacked = lacked.WithAll(claim.Failures(up))
	}
	v.reached = v.present.WithoutAll(lacked.WithoutAll(v.shown))
	return v
}

// sort finds the kinds of a contender's series.
func (v *view) sort(s *Splice, t *target, c *contender, claim *Claim) {
	var traits sorter[trait]
	v.kindOf = make([]int32, len(t.columns))
	for n, i := range t.columns {
		k := trait{standing: s.source.Standing(c.lane, i), life: claim.Life(i), complete: batch.Forever, absences: claim.absencesOf(i)}
		k.role, k.dated = s.columns[i].role, s.columns[i].dated
		standing := k.standing
		standing.Dated, k.standing.Delay = k.dated, 0
		outOfTurn := s.isOutOfTurn(c, standing)
		if standing.isAwaited() && !outOfTurn {
			k.complete, v.delay = s.source.Complete(c.lane, i), max(v.delay, standing.Delay)
		}
		isUncounted := !standing.goesOn() || (standing.Lacking && outOfTurn) // by at, among the series that a scrape lacks
		if isUncounted && s.isLeftOut(t, c, i) {
			v.leftOut++
		}
		hash := k.hash()
		number, found := traits.find(&k, hash)
		if !found || (claim.Away != nil && !slices.Equal(claim.Away[i], claim.Away[v.kinds[number].example])) {
			number = traits.add(&k, hash)
			v.kinds = append(v.kinds, kind{example: i, cover: claim.Cover(i), lacks: claim.Lacks(i), complete: k.complete, exposed: k.role == exposed, outOfTurn: outOfTurn})
		}
		v.kinds[number].count++
		v.kindOf[n] = number
	}
}

// isLeftOut reports whether a contender goes on without a series, which a rival has had for two intervals since.
func (s *Splice) isLeftOut(t *target, c *contender, i int32) bool {
	own := s.standingOf(c.lane, i)
	return slices.ContainsFunc(t.contenders, func(rival contender) bool {
		theirs := s.standingOf(rival.lane, i)
		since := max(theirs.First, own.Last) + 2*max(c.interval, rival.interval) + theirs.slack()
		stillHasIt := theirs.isAwaited() && !theirs.Marker && !s.isOldHistory(rival.lane, theirs.Last, s.witnessOf(c).First)
		return rival.lane != c.lane && stillHasIt && min(theirs.Last, c.newest) >= since
	})
}

// slack is by how much more than an interval a healthy sender's samples of the series may be apart.
func (s Standing) slack() int64 {
	if s.Dated {
		return dated.Oldest
	}
	return 0
}

// awaits reports whether the lane may yet get samples for a time.
func (v *view) awaits(t int64) bool {
	return slices.ContainsFunc(v.kinds, func(k kind) bool { return k.complete < t && k.cover.Has(t) })
}

// sizeAt counts the target's own series that the lane shows at a time.
func (v *view) sizeAt(t int64) (size int) {
	for _, k := range v.kinds {
		if k.exposed && t <= k.complete && k.cover.Has(t) {
			size += k.count
		}
	}
	return size
}

// at takes the series that are still awaited for lacking.
func (v *view) at(t int64) shortfall {
	var lacked, shown, reported int
	anyLacked, anyExposed, anyInTurn := false, false, false
	for _, k := range v.kinds {
		if !anyInTurn && !k.outOfTurn {
			anyInTurn = k.cover.Has(t) || k.lacks.Has(t)
		}
		switch covered := k.cover.Has(t); {
		case covered && t <= k.complete && k.exposed:
			shown++
		case covered && t <= k.complete:
			reported++
		case covered || k.lacks.Has(t):
			anyLacked, anyExposed = true, anyExposed || k.exposed
			if !k.outOfTurn { // When a dated series is overdue is too vague to take a turn by.
				lacked += k.count
			}
		}
	}
	switch {
	case shown+reported == 0 && !anyLacked, !anyInTurn: // A dated series outlasts the up that its sender has let go.
		return removal
	case shown+reported == 0:
		return silence
	case shown == 0 && anyExposed:
		return failure
	}
	return lacked + v.leftOut
}

// holeAt returns the span around a time in which the lane shows none of the target's own series. Every answer about those has named
// them, or else the lane did not have the target.
func (v *view) holeAt(t int64) (_ batch.Span, found bool) {
	if v.at(t) < failure {
		return batch.Span{}, false
	}
	anyExposed := slices.ContainsFunc(v.kinds, func(k kind) bool { return k.exposed && k.cover != nil })
	return v.gapAt(t, func(k kind) Spans {
		if anyExposed && !k.exposed {
			return nil
		}
		return k.cover
	})
}

// blankAt returns the span around a time in which the lane has no good scrape. One that has failed counts though the lane had no series left to lack.
func (v *view) blankAt(t int64) (_ batch.Span, found bool) {
	empty := v.reached.WithoutAll(v.shown)
	return v.gapAt(t, func(k kind) Spans {
		if !k.exposed {
			return k.cover.WithoutAll(k.cover.WithoutAll(empty))
		}
		return k.cover
	})
}

// gapAt returns the span around a time that no kind has any part in.
func (v *view) gapAt(t int64, partOf func(kind) Spans) (_ batch.Span, found bool) {
	gap := batch.Span{From: batch.Never, To: batch.Forever}
	for _, k := range v.kinds {
		for _, covered := range partOf(k) {
			switch covered.To = min(covered.To, k.complete); {
			case covered.From >= covered.To:
			case covered.To < t:
				gap.From = max(gap.From, covered.To)
			default:
				gap.To = min(gap.To, covered.From)
			}
		}
	}
	return gap, t <= gap.To
}
