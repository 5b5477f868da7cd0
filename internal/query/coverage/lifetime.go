package coverage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A lifetime says when a member was there. It is complete in a group only from its first sample there on, or else
// a new host, or a new job on an old one, would make good an outage that was over before it started.
type lifetime struct {
	born   int64                   // the last step before its first sample
	joined map[*group]int64        // likewise, for the groups that it came to feed later
	former map[*group]int64        // the last step at which it fed those that it has left
	away   map[*group][]batch.Span // the steps between leaving a group and feeding it again
	alone  []batch.Span            // see [operand.alone]; away has them for the groups that it feeds or has left
}

// findLifetime is told whether the selected series, and their partners, have all been there from the producer's start until now.
func (t *producerCount) findLifetime(c *rosterview.Catalog, own *class, lasting bool) lifetime {
	l := lifetime{born: t.lastStep(c.Born - 1), alone: t.alone(c)}
	if !lasting {
		l.former = t.former(c, own)
		l.joined, l.away = t.joined(c)
	}
	for _, steps := range l.alone {
		for _, g := range slices.AppendSeq(slices.Clone(own.groups), maps.Keys(l.former)) {
			if pause := overlap(steps, l.during(g)); !g.own && max(pause.From, t.horizon-1) < pause.To {
				if l.away == nil {
					l.away = map[*group][]batch.Span{}
				}
				l.away[g] = union(append(l.away[g], pause), batch.Forever)
			}
		}
	}
	return l
}

// isUneventful reports whether it has fed the same groups ever since it was born.
func (l lifetime) isUneventful() bool {
	return len(l.former)+len(l.joined)+len(l.away)+len(l.alone) == 0
}

// from returns the step after which it feeds a group.
func (l lifetime) from(g *group) int64 {
	if joined, later := l.joined[g]; later {
		return joined
	}
	return l.born
}

// during returns the steps from its first in a group to its last.
func (l lifetime) during(g *group) batch.Span {
	to, left := l.former[g]
	if !left {
		to = batch.Forever
	}
	return batch.Span{From: l.from(g), To: to}
}

func (t *producerCount) joined(c *rosterview.Catalog) (joined map[*group]int64, away map[*group][]batch.Span) {
	if !t.joins && !slices.ContainsFunc(t.sources, func(s source) bool { return s.selector.BeganSince(c, t.since(&s)) }) {
		return nil, nil
	}
	fed := map[*group][]batch.Span{}
	t.eachStay(c, t.fleet.of(c), func(pattern Pattern, steps batch.Span) {
		if !t.owns(pattern) {
			g := t.group(pattern)
			fed[g] = append(fed[g], steps)
		}
	})
	joined, away = map[*group]int64{}, map[*group][]batch.Span{}
	for g, stays := range fed {
		from := slices.MinFunc(stays, func(a, b batch.Span) int { return cmp.Compare(a.From, b.From) }).From
		if from >= t.horizon && from != t.lastStep(c.Born-1) {
			joined[g] = from
		}
		if pauses := between(stays); len(pauses) > 0 && pauses[len(pauses)-1].To >= t.horizon {
			away[g] = pauses
		}
	}
	return joined, away
}

// eachStay visits, for each of a producer's series, the groups that it has fed, and at which steps.
func (o *operand) eachStay(c *rosterview.Catalog, f *follower, visit func(Pattern, batch.Span)) {
	for i := range o.sources {
		s := &o.sources[i]
		s.selector.Stays(c, func(l labels.Labels, life batch.Span) {
			steps := batch.Span{From: o.lastStep(max(life.From, c.Born-1)), To: o.lastStep(life.To)}
			o.groupsEver(s, l, f, nil, func(pattern Pattern, during batch.Span) { visit(pattern, overlap(steps, during)) })
		})
	}
}

// between returns the steps at which a producer had left a group that it came back to, as a machine does that is
// given a pod of the same namespace again. A series that soon follows another has taken over from that.
func between(stays []batch.Span) (pauses []batch.Span) {
	stays = union(stays, batch.Forever)
	for i := 1; i < len(stays); i++ {
		if pause := (batch.Span{From: stays[i-1].To, To: stays[i].From}); pause.From+endingTogether < pause.To {
			pauses = append(pauses, pause)
		}
	}
	return pauses
}

// alone returns the steps at which a producer fed nothing because it had only one of two operands that match on all their labels.
func (o *operand) alone(c *rosterview.Catalog) (pauses []batch.Span) {
	changed := func(s source) bool { return s.selector.BeganSince(c, 0) || s.selector.EndedBefore(c, batch.Forever) }
	if !slices.ContainsFunc(o.sources, func(s source) bool { return slices.ContainsFunc(s.beside, changed) }) {
		return nil
	}
	var had, fed []batch.Span
	for i, s := range o.sources {
		own, others := stepsReading(c, o.sources[i:i+1]), []batch.Span{always}
		if s.beside != nil {
			others = stepsReading(c, s.beside)
		}
		had, fed = append(had, own...), append(fed, except(own, except(own, others))...)
	}
	for _, pause := range except(union(had, batch.Forever), union(fed, batch.Forever)) {
		if pause.From+endingTogether < pause.To {
			pauses = append(pauses, pause)
		}
	}
	return pauses
}

// stepsReading returns, in order, the steps at which some sources read series of a producer.
func stepsReading(c *rosterview.Catalog, sources []source) (steps []batch.Span) {
	for _, s := range sources {
		s.selector.Stays(c, func(_ labels.Labels, life batch.Span) {
			steps = append(steps, s.stepsWith(life))
		})
	}
	return union(steps, batch.Forever)
}

// except returns the times of some spans that are in none of some others. Both are as union gives them.
func except(spans, others []batch.Span) (rest []batch.Span) {
	for _, s := range spans {
		for len(others) > 0 && others[0].From < s.To {
			rest, s.From = append(rest, batch.Span{From: s.From, To: others[0].From}), max(s.From, others[0].To)
			if s.From >= s.To {
				break
			}
			others = others[1:]
		}
		rest = append(rest, s)
	}
	return union(rest, batch.Forever)
}

// since returns the earliest time that a source reads at the steps from the horizon on.
func (t *producerCount) since(s *source) int64 {
	if s.pinned {
		return batch.Never
	}
	return t.horizon - s.lag
}

// former returns the last steps at which a producer fed the groups in which all its series, or their partners, have ended since. It was
// complete there, or else a label that changes would take steps out of a graph that had been shown.
func (t *producerCount) former(c *rosterview.Catalog, own *class) (fed map[*group]int64) {
	f := t.fleet.of(c)
	for i := range t.sources {
		s := &t.sources[i]
		until := func(l labels.Labels, last int64) {
			t.groupsEver(s, l, f, nil, func(pattern Pattern, during batch.Span) {
				if t.owns(pattern) {
					return
				} else if fed == nil {
					fed = map[*group]int64{}
				}
				g, to := t.group(pattern), min(last, during.To)
				if was, known := fed[g]; !own.has(g) && (!known || was < to) {
					fed[g] = to
				}
			})
		}
		s.selector.Ended(c, t.since(s), func(l labels.Labels, last int64) { until(l, t.lastStep(last)) })
		if t.joins {
			s.selector.Active(c, func(l labels.Labels) { until(l, batch.Forever) })
		}
	}
	return fed
}

// endingTogether is how far apart the last samples of a producer's series may be when it stops, as their intervals differ.
const endingTogether = 2 * 60_000

// left is former for a retired producer, of the groups that it had left before it stopped.
func (t *producerCount) left(a *rosterview.Absentee) (fed map[*group]int64) {
	stopped := a.Through - endingTogether
	if !t.joins && !slices.ContainsFunc(t.sources, func(s source) bool { return s.selector.EndedBefore(a.Catalog, stopped) }) {
		return nil
	}
	fed = map[*group]int64{}
	t.eachStay(a.Catalog, t.fleet.of(a.Catalog), func(pattern Pattern, steps batch.Span) {
		g := t.group(pattern)
		if was, known := fed[g]; !known || was < steps.To {
			fed[g] = steps.To
		}
	})
	maps.DeleteFunc(fed, func(_ *group, to int64) bool { return to >= t.lastStep(stopped) })
	return fed
}

// countLifetime corrects the count of a member, which its class takes for complete at every step.
func (t *producerCount) countLifetime(l lifetime, own *class, sign int) {
	if l.born >= t.horizon {
		t.add(&own.timeline, batch.Span{From: batch.Never, To: l.born}, stepCount{complete: -1}, sign)
	}
	for g, joined := range l.joined {
		if own.has(g) {
			t.add(&t.classOf(g).timeline, batch.Span{From: l.born, To: joined}, stepCount{complete: -1}, sign)
		}
	}
	for g, to := range l.former {
		t.add(&t.classOf(g).timeline, batch.Span{From: l.from(g), To: to}, stepCount{complete: 1}, sign)
	}
	for g, pauses := range l.away {
		_, former := l.former[g]
		for i := 0; i < len(pauses) && (former || own.has(g)); i++ {
			t.add(&t.classOf(g).timeline, pauses[i], stepCount{complete: -1}, sign)
		}
	}
}
