package rosterview

import (
	"math"
	"slices"

	"vouch/internal/wire/batch"
)

// A producer is slow if its samples usually come so late that some requests do not wait for them. Whether it is absent then
// depends on the request. In a bad hour that is true of thousands, and nearly all requests decide alike about them. So a shared
// scope keeps its last decision, with the range of demands for which that holds, and each producer keeps its last Absentee.

// LeastDelay is the usual delay up to which a sender is waited for by every request.
const LeastDelay = 5000

// maxDelay is the longest usual delay that the request always waits for.
func (d Demand) maxDelay() int64 { return max(d.Staleness, LeastDelay) }

// leaves reports whether the query does not wait for series that have a usual delay and are complete up to a time.
func (d Demand) leaves(delay Centis, seal int64) bool {
	return seal < d.Time && delay.Millis() > d.maxDelay()
}

// leavesDelayed is for series that summaries do not wait for either, and so need never make a query stale.
func (d Demand) leavesDelayed(g *Progress) bool {
	return d.leaves(g.LateDelay, g.lateSeal()) || g.lateSeal() < d.oldestFresh()
}

// oldestFresh goes by the cut's time, so that the same question about an earlier time, such as the answer's watermark, leaves the same series.
func (d Demand) oldestFresh() int64 { return min(d.Time, max(d.Time, d.Taken)-d.Staleness) }

func (g *Progress) lateSeal() int64 { return g.Seal - int64(g.LateLag) }

func (g *Progress) longestDelay() int64 { return max(g.Delay, g.LateDelay).Millis() }

// A decision is what a request makes of a slow producer. Equal decisions about it give equal absentees.
type decision struct {
	progress      uint64 // the position of the producer's last update
	leavesAll     bool
	leavesDelayed bool
}

func (d Demand) decide(g *Progress) decision {
	return decision{progress: g.Position, leavesAll: g.Waited && d.leaves(g.Delay, g.Seal), leavesDelayed: d.leavesDelayed(g)}
}

// A decided producer's absentee is nil if it lacks nothing.
type decided struct {
	decision
	absentee *Absentee
}

// absenteeBy gives all scopes the same Absentee for the same decision. The caller holds the lock.
func (p *Row) absenteeBy(d decision, position uint64) *Absentee {
	if last := p.Producer.decided.Load(); last != nil && last.decision == d {
		return last.absentee
	}
	progress, catalog, a := p.absenteeAt(position)
	a = d.apply(p.orComplete(a, catalog, &progress), &progress)
	p.Producer.decided.Store(&decided{d, a})
	return a
}

// apply returns an absentee that lacks what is not waited for, and not what is, or nil if nothing is left to say.
func (d decision) apply(a Absentee, g *Progress) *Absentee {
	known := a.Missing
	a.Missing = nil
	for _, m := range known {
		if !m.isDelayed() {
			a.Missing = append(a.Missing, m)
		} else if d.leavesDelayed {
			a.Missing = append(a.Missing, Missing{batch.Span{From: g.lateSeal(), To: batch.Forever}, m.Of})
		}
	}
	if d.leavesAll {
		a.Missing = append(a.Missing, Missing{Span: batch.Span{From: g.Seal, To: batch.Forever}})
	}
	if len(a.Missing) == 0 && a.State != Retired {
		return nil
	}
	return a.shared()
}

func (m Missing) isDelayed() bool { return m.Of != nil && m.Of.Cause == Delayed }

// decisions sums up those about a shared scope's slow members.
type decisions struct {
	// They hold at this position, for the demands with this maxDelay whose Time and oldestFresh are in these spans.
	position          uint64
	maxDelay          int64
	time, oldestFresh batch.Span

	seal         int64 // the least that every scope waits for
	unsummarized bool  // see [Completeness.Unsummarized]
	// awaited has the members with delayed series that are waited for, but only by the scopes that select them.
	awaited   []*Absentee
	lateSeals []int64 // theirs
}

func (all *decisions) holdFor(position uint64, d Demand) bool {
	within := func(s batch.Span, t int64) bool { return s.From < t && t <= s.To }
	return all.position == position && all.maxDelay == d.maxDelay() && within(all.time, d.Time) && within(all.oldestFresh, d.oldestFresh())
}

// keepSide narrows a span to the times that are on the same side of a seal as t.
func keepSide(s *batch.Span, t, seal int64) {
	if seal < t {
		s.From = max(s.From, seal)
	} else {
		s.To = min(s.To, seal)
	}
}

// decide brings the slow members' absentees to a position and a demand. The caller holds both locks.
func (c *sharedScope) decide(r *View, position uint64, d Demand) {
	if c.decisions.holdFor(position, d) {
		return
	}
	ever := batch.Span{From: math.MinInt64, To: math.MaxInt64}
	all := decisions{position: position, maxDelay: d.maxDelay(), time: ever, oldestFresh: ever, seal: batch.Forever}
	edit := listEdit{from: c.list}
	for i, place := range c.slow {
		if i%lookAhead == 0 {
			c.prefetchAt(r, c.slow[i:min(i+lookAhead, len(c.slow))], position)
		}
		p := &r.published[c.producers[place]]
		state := &c.memberStates[place]
		progress, _, plain := p.absenteeAt(position)
		if now := d.decide(&progress); now != state.decision {
			absentee := p.absenteeBy(now, position)
			edit.replace(state.absentee, absentee)
			state.decided = decided{now, absentee}
		}
		all.add(d, &progress, state.decision)
		if !state.leavesDelayed {
			all.await(plain, progress.lateSeal())
		}
	}
	if slices.Equal(all.awaited, c.decisions.awaited) { // Scopes know it by its address.
		all.awaited = c.decisions.awaited
	}
	c.decisions = all
	c.list = edit.done()
}

func (all *decisions) add(d Demand, g *Progress, made decision) {
	keepSide(&all.time, d.Time, g.Seal)
	keepSide(&all.time, d.Time, g.lateSeal())
	keepSide(&all.oldestFresh, d.oldestFresh(), g.lateSeal())
	if made.leavesAll {
		all.unsummarized = true
	} else if g.Waited {
		all.seal = min(all.seal, g.Seal)
	}
}

// await has requests wait for the delayed series of an absentee, which may be nil.
func (all *decisions) await(a *Absentee, lateSeal int64) {
	switch {
	case a == nil || !a.delayed:
	case a.delaysAll:
		all.seal = min(all.seal, lateSeal)
	default:
		all.awaited = append(all.awaited, a)
		all.lateSeals = append(all.lateSeals, lateSeal)
	}
}

// A delayFilter says whose delayed series a scope selects, among those that its shared scope awaits.
type delayFilter struct {
	awaited []*Absentee
	verdict []delayVerdict // by place in that
}

type delayVerdict uint8

const (
	unasked delayVerdict = iota
	selectsNone
	selectsSome
)

// followed returns the filter for other absentees, with the verdicts on those that stay. It may be nil.
func (f *delayFilter) followed(awaited []*Absentee) *delayFilter {
	next := &delayFilter{awaited, make([]delayVerdict, len(awaited))}
	// Those that stay keep their order, and few change at once. One that is not found is only asked about again.
	const nearby = 32
	for i, was := 0, 0; f != nil && i < len(awaited); i++ {
		if skipped := slices.Index(f.awaited[was:min(was+nearby, len(f.awaited))], awaited[i]); skipped >= 0 {
			next.verdict[i], was = f.verdict[was+skipped], was+skipped+1
		}
	}
	return next
}

// lateSeal returns how far the delayed series are complete that the scope waits for.
func (s *Scope) lateSeal(all *decisions) int64 {
	if len(all.awaited) == 0 {
		s.delayFilter = nil
		return batch.Forever
	}
	if s.delayFilter == nil || &s.delayFilter.awaited[0] != &all.awaited[0] {
		s.delayFilter = s.delayFilter.followed(all.awaited)
	}
	seal := batch.Forever
	for i, a := range all.awaited {
		verdict := &s.delayFilter.verdict[i]
		if all.lateSeals[i] >= seal {
			continue
		} else if *verdict == unasked {
			*verdict = selectsNone
			if slices.ContainsFunc(a.Missing, func(m Missing) bool { return m.isDelayed() && s.touches(a.Catalog, m.Of) }) {
				*verdict = selectsSome
			}
		}
		if *verdict == selectsSome {
			seal = all.lateSeals[i]
		}
	}
	return seal
}
