package roster

import (
	"maps"
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/rosterview"
)

// A life is what forgetting needs to know of a series, over all of its senders.
type life struct {
	first, last int64
	heard       int64 // the log time of its last news
	ended       bool
}

func (p *Producer) lifeOf(i int) life {
	all := life{first: p.columns.first(int32(i)), last: p.columns.last(int32(i)), ended: p.Ended(int32(i))}
	if !all.ended {
		return all
	}
	for s := range p.lanes {
		if s.Has(int32(i)) {
			all.last = max(all.last, s.Standing(int32(i)).Last)
			all.heard = max(all.heard, s.HeardAt(int32(i)))
		}
	}
	all.ended = p.splice == nil || !p.splice.Waits(int32(i))
	return all
}

// forget drops the series that have ended and are too old to get another sample without our noticing. A
// producer with many labels loses them as soon as no cut or cached point can depend on them, and so does
// everybody while memory is short. For one that is retired, far fewer count as many.
func (r *Roster) forget(p *Producer) {
	p.madeUp.expire(r.clock-r.limits.Late.Milliseconds(), mostMadeUp(p.columns.size))
	if p.Active() == p.columns.size {
		return
	}
	recent := r.clock - cutLife.Milliseconds()
	horizon, heavy := recent-max(r.limits.Late, p.Times.Retire).Milliseconds(), r.isHeavy(p, recent)
	// One that was retired just now may only have been cut off by our outage, and no backlog can fill an absence of unlisted series.
	if !heavy && p.state == Retired && p.complete > recent {
		return
	}
	var old absence.Set
	for i := range p.columns.size {
		if s := p.lifeOf(i); s.ended && (s.last < horizon || heavy && s.heard < recent) {
			old.Add(int32(i))
		}
	}
	var witnesses absence.Set
	if old != nil {
		witnesses = r.witnesses(p, old)
	}
	for i := range witnesses.All {
		old.Remove(i)
	}
	if len(old) > 0 {
		r.forgetColumns(p, old)
	} else {
		r.forgetEarly(p, witnesses)
	}
}

func (r *Roster) isHeavy(p *Producer, recent int64) bool {
	many := r.limits.MaxLabelBytes / 4
	longRetired := p.state == Retired && p.complete <= recent
	if p.bytes > many || longRetired && p.bytes > retiredLabelBytes {
		return true
	}
	crowded := r.under(PressureHigh) || r.hosts.HostOf(p.ID).Bytes > many || r.hosts.IsFull(p.ID, r.clock)
	return crowded && p.worthForgetting(recent)
}

// forgetColumns chooses afresh if a scrape is being gathered, since that may bring some of them back.
func (r *Roster) forgetColumns(p *Producer, old absence.Set) {
	if !p.IsGathering() {
		r.dropColumns(p, old)
		return
	}
	r.admitGathered(p)
	r.forget(p)
}

// dropColumns moves the other columns down, in everything that has them.
func (r *Roster) dropColumns(p *Producer, old absence.Set) {
	for s := range p.lanes {
		s.BeforeForgetting(old)
	}
	r.keepUnshown(p, r.clock, old)
	p.settleAbsencesOf(old)
	names, had := p.Labels.List, p.columns
	places := make([]int32, p.columns.size)
	var columns columnTable
	for i, c := range p.columns.all {
		if old.Has(int32(i)) {
			places[i] = -1
			p.Forgotten = max(p.Forgotten, p.lifeOf(i).last)
			p.bytes -= labelBytes(names.At(i))
		} else {
			places[i] = int32(columns.size)
			columns.add(c)
		}
	}
	p.columns = columns
	p.renumberReborn(places)
	p.Labels = p.Labels.Without(func(i int) bool { return places[i] < 0 })
	p.lists = seriesLists{}
	p.endGatherings()
	p.scopes = p.scopes.Renumbered(places)
	p.origins.renumber(places)
	p.madeUp.renumber(places)
	p.Common.Renumber(places)
	for s := range p.lanes {
		s.Renumber(places, names)
		s.hidden = nil
		s.rising = risingCounter{}
		s.witnesses = s.witnesses.Renumbered(places)
		s.contested = s.witnesses.AnyHeld()
	}
	if p.splice != nil {
		p.splice.Renumber(places, names.At, had.last)
	}
	if p.former != nil {
		p.former.Renumber(places)
	}
	r.setAbsences(p, absence.Renumbered(p.absences, places, names))
	r.reclassify(p)
	p.generation++
	p.renumbered++
}

// These bound the witnesses of a producer, for an exporter or two, and those of a shard. Pods come and go without end.
const witnessBytesOfOne, witnessBytesOfAll = 128 << 10, 4 << 20

// witnesses picks the old series that a producer keeps after all, because nothing else would show that it fed their metric's
// groups at old steps. That is one for each metric and job, the one that lasted longest, unless a series that stays had taken over from it.
func (r *Roster) witnesses(p *Producer, old absence.Set) (kept absence.Set) {
	if r.witnessRoom < witnessBytesOfOne || r.under(PressureHigh) || r.hosts.IsFull(p.ID, r.clock) {
		return nil
	}
	type kind struct{ metric, job string }
	kindOf := func(i int) kind {
		l := p.Labels.Shapes()[i]
		return kind{l.Get(model.MetricNameLabel), l.Get(model.JobLabel)}
	}
	longest := map[kind]int{}
	for i, s := range p.columns.all {
		if !old.Has(int32(i)) || s.last <= s.first || r.limits.Keep > 0 && s.last < r.clock-r.limits.Keep.Milliseconds() {
			continue
		} else if j, known := longest[kindOf(i)]; !known || s.last-s.first > p.columns.last(int32(j))-p.columns.first(int32(j)) {
			longest[kindOf(i)] = i
		}
	}
	for i, s := range p.columns.all {
		if j, known := longest[kindOf(i)]; known && !old.Has(int32(i)) && s.first <= p.columns.last(int32(j))+rosterview.StartingTogether {
			delete(longest, kindOf(i))
		}
	}
	room := min(r.limits.MaxLabelBytes/8, witnessBytesOfOne)
	for _, i := range slices.Sorted(maps.Values(longest)) {
		if size := labelBytes(p.name(int32(i))); size <= room {
			kept.Add(int32(i))
			room -= size
			r.witnessRoom -= size
		}
	}
	if kept != nil { // Queries look at each producer that has any, so there must not be many.
		r.witnessRoom -= witnessBytesOfOne / 8
	}
	return kept
}

// worthForgetting reports whether a quarter of the series had ended by a time. Forgetting keeps the whole old
// catalog for a CutLife, so doing it for a few series every minute would take more memory than it frees.
func (p *Producer) worthForgetting(by int64) bool {
	n := 0
	for i := range p.columns.size {
		if s := p.lifeOf(i); s.ended && s.heard < by {
			n++
		}
	}
	return 4*n >= p.columns.size
}
