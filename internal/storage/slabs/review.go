package slabs

import (
	"cmp"
	"slices"
	"time"

	"vouch/internal/storage/feeds"
)

// costlyShare is what the costly views get together, of the cores for new steps.
const costlyShare = 0.1

// review does now and then what takes a look at every view.
func (s *Summaries) review(clock int64) {
	const every = 10_000
	s.mu.Lock()
	defer s.mu.Unlock()
	if clock < s.schedule.reviewAt {
		return
	}
	s.schedule.reviewAt = clock + every
	s.views.reopen(clock)
	s.shareCores(clock)
	s.versions.expire(clock, s.views.budget)
	s.outbox.expire(clock)
	s.inUse = nil
	s.schedule.shed = 0
	var reach int64
	for _, v := range s.views.inOrder() {
		if reads := v.reads.Load(); reads > 0 {
			v.reads.Add(-(reads + 3) / 4)
		}
		if v.shed {
			s.schedule.shed++
		}
		if v.class == learned && v.used.Load() > clock-3*every && s.Copying() {
			s.inUse = append(s.inUse, v.ID)
		}
	}
	for _, v := range s.views.byID {
		if v.reach() <= feeds.SharedReach {
			reach = max(reach, v.reach())
		}
	}
	s.Forget(reach)
}

// shareCores sheds the views that do not fit in those for new steps. They are computed only when they are Wanted.
// For the other replicas that lasts until the view's next block. The caller holds the lock.
func (s *Summaries) shareCores(clock int64) {
	s.schedule.unshared = false
	if s.Copying() {
		return
	}
	for _, v := range s.views.inOrder() {
		s.schedule.setShed(v, false)
		v.tooCostly = false
	}
	var w slabWriter
	w.begin(0, false)
	for _, v := range tooMany(s.views.inOrder(), s.schedule.cores, clock) {
		s.schedule.setShed(v, true)
		w.add(entry{view: v.ID, mark: markOf(v)})
	}
	if w.entries > 0 {
		s.outbox.post(post{slab: w.end(), clock: clock})
	}
}

// cores is what the view's new steps have been measured to take.
func (v *view) cores() float64 { return float64(v.cost) / float64(time.Millisecond) / float64(v.step) }

// tooMany returns the views that do not fit in so many cores. Rules always do, and so do declared
// views unless they are costly. Then come learned ones, those with the most reads for their cost first.
func tooMany(all []*view, cores float64, clock int64) (left []*view) {
	var total, costly float64
	for _, v := range all {
		if v.eager(clock) {
			total += v.cores()
		}
		if v.eager(clock) && v.costly() {
			costly += v.cores()
		}
	}
	forCostly := costlyShare * cores
	if cores == 0 || total <= cores && costly <= forCostly {
		return nil
	}
	type claim struct {
		*view
		price float64
	}
	var claims []claim
	for _, v := range all {
		if v.eager(clock) {
			claims = append(claims, claim{v, v.cores() / float64(v.reads.Load()+1)})
		}
	}
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.price, b.price)) })
	for _, c := range claims {
		limited := c.class != forRule && c.costly()
		if limited && c.cores() > forCostly {
			left = append(left, c.view)
			continue
		} else if limited {
			forCostly -= c.cores()
		}
		cores -= c.cores()
		if cores < 0 && c.class == learned {
			left = append(left, c.view)
		}
	}
	return left
}
