package oracle

import (
	"maps"
	"slices"

	"vouch/internal/wire/batch"
)

const usualTurn = 15_000

// Rewind takes a shard back to a position, as a restore does, and returns how many acknowledged samples that
// gives up. Their producers will not send them again, and must not pass for complete without them.
func (o *Oracle) Rewind(shard int, position uint64) (givenUp int) {
	o.logs[shard] = slices.Clip(o.logs[shard][:position+1])
	for _, p := range o.producers {
		if p.shard == shard {
			givenUp += p.rewind(position, o.logs[shard][position].clock-o.limits.Retire)
		}
	}
	return givenUp
}

func (p *producer) rewind(position uint64, retiredBefore int64) (givenUp int) {
	later := func(x sample) bool { return x.position > position }
	for _, s := range p.series {
		for _, x := range s.kept {
			if later(x) && x.acked {
				givenUp++
			}
		}
		s.samples = slices.DeleteFunc(s.samples, later)
		s.kept = slices.DeleteFunc(s.kept, later)
		s.shown = s.shownAt(position)
		s.withdrawn = slices.DeleteFunc(s.withdrawn, func(w withdrawal) bool { return w.at > position })
	}
	p.series = slices.DeleteFunc(p.series, func(s *series) bool { return len(s.samples) == 0 })
	p.arrivals = slices.DeleteFunc(p.arrivals, func(a arrival) bool { return a.position > position })
	maps.DeleteFunc(p.admitted, func(_ [3]uint64, a admission) bool { return a.position > position })

	// Nobody can know of a series that began after the backup, or began again.
	p.owed = slices.DeleteFunc(p.owed, func(d debt) bool {
		s := p.find(d.labels)
		return s == nil || s.last().marker() || s.last().t < retiredBefore || slices.ContainsFunc(p.arrivals, func(a arrival) bool {
			return a.kind == batch.Retire && a.position >= s.last().position
		})
	})
	p.rewound = true
	return givenUp
}

// resume is called with the time of a shard's next record. Up to then, a rewound producer may lack anything.
func (p *producer) resume(clock int64) {
	if !p.rewound {
		return
	}
	p.rewound, p.resumed = false, clock
	if len(p.arrivals) == 0 {
		return
	}
	lost := batch.Span{From: clock, To: clock + 1000}
	for _, s := range p.series {
		if !s.last().marker() {
			lost.From = min(lost.From, s.last().t)
		}
	}
	a := &p.arrivals[len(p.arrivals)-1]
	a.lost = append(slices.Clip(a.lost), lost)
	p.owed = slices.DeleteFunc(p.owed, func(d debt) bool {
		s := p.find(d.labels)
		givenUp := s != nil && d.t > s.last().t && d.t < clock
		if givenUp { // A pusher's is a debt like any other now.
			a.givenUp = append(a.givenUp, debt{labels: d.labels, t: d.t})
		}
		return givenUp
	})
}

// unpaid returns what a restore lost after an arrival, as far as the answer's last step. Nobody knows
// the times of those samples any more, so another in the same turn makes one good.
func (c *check) unpaid(v *view, a arrival) []debt {
	return slices.DeleteFunc(slices.Clone(a.givenUp), func(d debt) bool {
		return d.t > c.lastStep() || slices.ContainsFunc(v.find(d.labels).kept, func(x sample) bool {
			return x.pushed && x.position > a.position && max(x.t-d.t, d.t-x.t) < usualTurn
		})
	})
}

// justRestored reports whether the producer may not have had a sample since a restore. Until then, what
// it has sent again is under no seal, and it may be called absent although its collector is on time.
func (v *view) justRestored() bool { return v.now().clock < v.resumed+firstRhythm }
