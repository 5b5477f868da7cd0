package coverage

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A producerCount counts, for each group of an operand and for every step, the producers that are missing and those
// that are complete. It goes from one completeness report to the next by taking out the absentees that have gone and
// entering those that are new. What an absentee adds is a pure function of it, so nothing is kept for each.
type producerCount struct {
	*operand
	idle  int // sweeps since it was last used; guarded by the cache's lock
	lease *lease

	mu      sync.Mutex
	horizon int64 // what bears only on earlier steps has not been entered
	ceiling int64 // what bears only on later ones may be wrong
	shards  []entered
	divided []string // the producers that count as several members, in order
	pairing *pairing // by which the absentees were excused
	fleet   *follower
	classification
	built int // the classification's size after the first report

	// nextDown is no later than the firstDown of the absentees that have been entered only up to that.
	nextDown int64
	until    int64 // that of the one that is being entered, or batch.Forever
	desk     *desk

	firstEnd int64 // of the first grid
	recurs   bool  // it has had another
	changed  bool  // since it was last weighed
}

// entered is the producer list that a producer count has of one shard. Members are counted only until no group needs more, and
// while few are absent, that is after the first few.
type entered struct {
	*rosterview.ProducerList
	counted int
}

// tidy begins afresh if the count cannot be brought to a completeness report and a first step, or is full of what has gone.
func (t *producerCount) tidy(r *rosterview.Completeness, start int64) {
	size := 256
	var divided []string
	for _, list := range r.Lists {
		divided = append(divided, list.Divided...)
		size += 2*len(list.Catalogs) + 8*len(list.Absentees)
	}
	slices.Sort(divided)
	fits := len(t.shards) == len(r.Lists) && t.horizon <= start && slices.Equal(divided, t.divided)
	if size = max(size, 2*t.built); fits && t.size() > size { // Old catalogs pile up,
		t.shed()
		t.desk.catalog = nil
		fits = t.size() <= size*3/4 // and so do old groups.
	}
	if !fits {
		t.shards = slices.Repeat([]entered{{ProducerList: &rosterview.ProducerList{}}}, len(r.Lists))
		t.horizon = start - 60_000 // Viewers' clocks differ.
		t.classification, t.divided, t.built, t.nextDown = newClassification(), divided, 0, math.MaxInt64
		t.desk.catalog = nil
	}
}

// follow brings the producer count to a completeness report.
func (t *producerCount) follow(r *rosterview.Completeness) {
	d := t.desk
	enterAll := func() {
		t.fetchAbsentees()
		for i, a := range d.absentees {
			t.enter(a, d.signs[i])
		}
		d.absentees, d.signs = d.absentees[:0], d.signs[:0]
	}
	for i, list := range r.Lists {
		rosterview.Changes(t.shards[i].Absentees, list.Absentees, func(a *rosterview.Absentee, sign int) {
			d.absentees, d.signs = append(d.absentees, a), append(d.signs, sign)
			if len(d.absentees) == batchSize {
				enterAll()
			}
		})
	}
	enterAll()
	for i, list := range r.Lists {
		if s := &t.shards[i]; s.ProducerList != list {
			s.ProducerList, s.counted, t.changed = list, t.recount(*s, list), true
		}
	}
}

// lookAheadTo raises the ceiling beyond a step, and enters anew the absentees whose series are presumed down by then.
func (t *producerCount) lookAheadTo(step int64) {
	const ahead = 20_000
	if step <= t.ceiling {
		return
	}
	was, now := t.ceiling, min(step, batch.Forever)+ahead
	if t.nextDown < now {
		next := int64(math.MaxInt64)
		for _, s := range t.shards {
			for _, a := range s.Absentees {
				if down := t.firstDown(a); down >= now {
					next = min(next, down)
				} else if down >= was {
					t.enter(a, -1)
					t.ceiling = now
					t.enter(a, 1)
					t.ceiling = was
				}
			}
		}
		t.nextDown = next
	}
	t.ceiling = now
}

// firstDown returns the last step before some of an absentee's series are presumed down.
func (t *producerCount) firstDown(a *rosterview.Absentee) int64 {
	first := int64(math.MaxInt64)
	for _, m := range a.Missing {
		_, goesDown := downFor(a, m)
		if m, _ = a.Unexcused(m); goesDown || m.Of != nil && m.Of.Open() {
			first = min(first, t.lastStep(m.To))
		}
	}
	return first
}

// owns reports whether a group is fed by one producer alone, which counts as one.
func (t *producerCount) owns(p Pattern) bool {
	if !t.operand.owns(p) {
		return false
	}
	i, _ := p.find(t.producerLabel)
	_, divided := slices.BinarySearch(t.divided, p[i].Value)
	return !divided
}

// leave lets go of a completeness report. Counts that depend on a join between producers are no use for the next,
// and nor are those that were not finished.
func (t *producerCount) leave(g engine.Grid) {
	t.firstEnd = cmp.Or(t.firstEnd, g.End)
	t.recurs = t.recurs || g.End != t.firstEnd
	isOfUse := !t.fleet.used() && !t.fleet.effort.overrun()
	if !isOfUse || (t.changed && !t.lease.renew(t.bytes(), t.recurs)) {
		t.shards, t.pairing, t.classification = nil, nil, classification{}
		t.lease.end()
	}
	t.built, t.changed = cmp.Or(t.built, t.size()), false
	t.desk.leave()
	t.fleet, t.desk = nil, nil
}

// recount follows the counted members into a new producer list, and returns how many they are there.
func (t *producerCount) recount(old entered, now *rosterview.ProducerList) (counted int) {
	if len(old.Catalogs) == len(now.Catalogs) && (old.counted == 0 || &old.Catalogs[0] == &now.Catalogs[0]) {
		return old.counted
	}
	for i, was := range old.Catalogs[:old.counted] {
		if counted < len(now.Catalogs) && now.Catalogs[counted] == was {
			counted++
			continue
		}
		t.count(was, -1)
		for ; counted < len(now.Catalogs) && now.Producers[counted] <= old.Producers[i]; counted++ {
			t.count(now.Catalogs[counted], 1)
		}
	}
	return counted
}

// countMore about doubles the members that are counted, and reports false if all are already.
func (t *producerCount) countMore() bool {
	var more []*rosterview.Catalog
	for i := range t.shards {
		s := &t.shards[i]
		end := min(2*s.counted+1, len(s.Catalogs))
		more, s.counted = append(more, s.Catalogs[s.counted:end]...), end
	}
	for c := range fetchingCatalogs(slices.Values(more)) {
		t.count(c, 1)
	}
	return len(more) > 0
}

// count adds a member, or with a sign of -1 takes it out again.
func (t *producerCount) count(c *rosterview.Catalog, sign int) {
	f := t.footprintOf(c)
	own, l := f.own.countIn(), t.lifetimeOf(c, f)
	own.members += sign
	t.until, t.changed = batch.Forever, true
	t.countLifetime(l, own, sign)
	if l.born >= t.horizon {
		own.young += sign
	}
	for g := range l.joined {
		t.classOf(g).young += sign
	}
	for g := range l.away {
		t.classOf(g).young += sign
	}
}

// excuse enters anew the absentees whose replacements have changed.
func (t *producerCount) excuse(now *pairing) {
	was := t.pairing
	if was == now {
		return
	}
	for _, s := range t.shards {
		for _, a := range s.Absentees {
			if was.of(a) != now.of(a) {
				t.enterAs(a, was.of(a), -1)
				t.enterAs(a, now.of(a), 1)
			}
		}
	}
	t.pairing = now
}
