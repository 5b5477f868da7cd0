package coverage

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A producerCount counts, for each group of an operand and for every step, the producers that are missing and those
// that are complete. It goes from one completeness report to the next by taking out the absentees that have gone and
// entering those that are new. What an absentee adds is a pure function of it, so nothing is kept for each.
type producerCount struct {
	*operand
	idle int // sweeps since it was last used; guarded by the cache's lock

	mu      sync.Mutex
	horizon int64 // what bears only on earlier steps has not been entered
	ceiling int64 // what bears only on later ones may be wrong
	shards  []entered
	divided []string // the producers that count as several members, in order
	pairing *pairing // by which the absentees were excused
	fleet   *follower
	classification
	// lifetimes are kept if the operand has a join, which makes them dear. Under a backlog each absentee is entered anew at every refresh.
	lifetimes map[*rosterview.Catalog]lifetime
}

// entered is the producer list that a producer count has of one shard. Members are counted only until no group needs more, and
// while few are absent, that is after the first few.
type entered struct {
	*rosterview.ProducerList
	counted int
}

// follow brings the producer count to a completeness report, for the steps from start on.
func (t *producerCount) follow(r *rosterview.Completeness, start int64) {
	const mostSheds = 64
	size := 256
	var divided []string
	for _, list := range r.Lists {
		divided = append(divided, list.Divided...)
		size += 2*len(list.Catalogs) + 8*len(list.Absentees)
	}
	slices.Sort(divided)
	if !slices.Equal(divided, t.divided) {
		t.shards, t.divided = nil, divided
	}
	if t.size() > size || len(t.lifetimes) > size { // Old catalogs pile up.
		t.shed()
		t.lifetimes = nil
		if t.size() > size*3/4 || t.sheds == mostSheds { // So do old groups.
			t.shards = nil
		}
	}
	if len(t.shards) != len(r.Lists) {
		t.shards = slices.Repeat([]entered{{ProducerList: &rosterview.ProducerList{}}}, len(r.Lists))
		t.horizon = batch.Forever
		t.classification = newClassification()
	}
	earlier := start < t.horizon
	if earlier {
		for i, s := range t.shards {
			rosterview.Changes(s.Absentees, nil, t.enter)
			t.shards[i].counted = t.recount(s, &rosterview.ProducerList{})
		}
		t.horizon = start - 60_000 // Viewers' clocks differ.
		t.lifetimes = nil
	}
	for i, list := range r.Lists {
		s := &t.shards[i]
		if earlier {
			rosterview.Changes(nil, list.Absentees, t.enter)
		} else {
			rosterview.Changes(s.Absentees, list.Absentees, t.enter)
		}
		s.ProducerList, s.counted = list, t.recount(*s, list)
	}
}

// lookAheadTo raises the ceiling beyond a step, and enters anew the absentees whose series are presumed down by then.
func (t *producerCount) lookAheadTo(step int64) {
	const ahead = 20_000
	if step <= t.ceiling {
		return
	}
	was, now := t.ceiling, min(step, batch.Forever)+ahead
	for _, s := range t.shards {
		for _, a := range s.Absentees {
			if down := t.firstDown(a); was <= down && down < now {
				t.enter(a, -1)
				t.ceiling = now
				t.enter(a, 1)
				t.ceiling = was
			}
		}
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
func (t *producerCount) leave() {
	if t.fleet.used() || t.fleet.effort.overrun() {
		t.shards = nil
		t.classification = classification{}
		t.lifetimes = nil
	}
	t.fleet = nil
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
func (t *producerCount) countMore() (more bool) {
	for i := range t.shards {
		s := &t.shards[i]
		for end := min(2*s.counted+1, len(s.Catalogs)); s.counted < end; s.counted++ {
			t.count(s.Catalogs[s.counted], 1)
			more = true
		}
	}
	return more
}

// count adds a member, or with a sign of -1 takes it out again.
func (t *producerCount) count(c *rosterview.Catalog, sign int) {
	own := t.find(part{catalog: c}).countIn()
	own.members += sign
	l := t.lifetimeOf(c, own)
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

// A lifetime says when a member was there. It is complete in a group only from its first sample there on, or else
// a new host, or a new job on an old one, would make good an outage that was over before it started.
type lifetime struct {
	born   int64                   // the last step before its first sample
	joined map[*group]int64        // likewise, for the groups that it came to feed later
	former map[*group]int64        // the last step at which it fed those that it has left
	away   map[*group][]batch.Span // the steps between leaving a group and feeding it again
	alone  []batch.Span            // see [operand.alone]; away has them for the groups that it feeds or has left
}

func (t *producerCount) lifetimeOf(c *rosterview.Catalog, own *class) lifetime {
	if !t.joins {
		return t.findLifetime(c, own)
	}
	l, known := t.lifetimes[c]
	if !known {
		if t.lifetimes == nil {
			t.lifetimes = map[*rosterview.Catalog]lifetime{}
		}
		l = t.findLifetime(c, own)
		t.lifetimes[c] = l
	}
	return l
}

func (t *producerCount) findLifetime(c *rosterview.Catalog, own *class) lifetime {
	l := lifetime{born: t.lastStep(c.Born - 1), former: t.former(c, own), alone: t.alone(c)}
	l.joined, l.away = t.joined(c)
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
		own.timeline.add(batch.Span{From: batch.Never, To: l.born}, stepCount{complete: -1}, sign)
	}
	for g, joined := range l.joined {
		if own.has(g) {
			t.classOf(g).timeline.add(batch.Span{From: l.born, To: joined}, stepCount{complete: -1}, sign)
		}
	}
	for g, to := range l.former {
		t.classOf(g).timeline.add(batch.Span{From: l.from(g), To: to}, stepCount{complete: 1}, sign)
	}
	for g, pauses := range l.away {
		_, former := l.former[g]
		for i := 0; i < len(pauses) && (former || own.has(g)); i++ {
			t.classOf(g).timeline.add(pauses[i], stepCount{complete: -1}, sign)
		}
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

func (t *producerCount) enter(a *rosterview.Absentee, sign int) { t.enterAs(a, t.pairing.of(a), sign) }

// A lack is something that an absentee is missing, with the groups that it would have fed.
type lack struct {
	rosterview.Missing
	from *class
}

// enterAs adds an absentee to the groups that it bears on. It is missing only from those of the series
// concerned, and complete in its others.
func (t *producerCount) enterAs(a *rosterview.Absentee, replaced Replacement, sign int) {
	lacks := make([]lack, 0, 16)
	for _, m := range a.Missing {
		if unexcused, excused := a.Unexcused(m); excused {
			lacks = t.appendExcused(lacks, a, unexcused)
		} else if m.Of != nil && m.Of.Open() || t.reaches(m.To) {
			lacks = append(lacks, lack{m, t.remember(t.partOf(a.Base(), m))})
		}
	}
	outages := t.outagesOf(a)
	if len(lacks)+len(outages) == 0 && a.State == rosterview.Live {
		return
	}
	t.enterOutages(a, outages, replaced, sign)
	own := t.remember(part{catalog: a.Base()}).countIn()
	own.aside += sign
	life := t.lifetimeOf(a.Base(), own)
	t.countLifetime(life, own, -sign)
	feeds := batch.Span{From: life.born, To: t.lastStep(a.Gone)}
	var left map[*group]int64
	if a.State != rosterview.Retired {
		own.timeline.add(batch.Span{From: batch.Never, To: feeds.To}, stepCount{present: 1}, sign)
	} else if len(lacks) > 0 || t.reaches(a.Through) {
		// It was complete while it lasted, or else a scale-down would take steps out of a graph that had been shown.
		own = t.remember(part{catalog: a.Catalog, ended: true}).countIn()
		feeds.To = t.lastStep(a.Through - 1)
		left = t.left(a)
	} else {
		return
	}
	carried := t.carried(a, lacks)
	feedsAllAlike := replaced.By == nil && len(life.former)+len(life.joined)+len(life.away)+len(life.alone)+len(left)+len(carried) == 0 &&
		!slices.ContainsFunc(outages, func(o outage) bool { return o.over })
	if feedsAllAlike && !slices.ContainsFunc(lacks, func(l lack) bool { return !own.hasAll(l.from) }) {
		t.traceWithin(own, lacks, feeds, a.StandsFor(), sign)
		return
	}
	groups := map[*group]batch.Span{} // with the steps at which it feeds them
	for _, l := range lacks {
		for _, g := range l.from.groups {
			groups[g] = batch.Span{}
		}
	}
	for g, to := range life.former { // It may be their partners that have ended, long after it went silent.
		groups[g] = batch.Span{From: life.from(g), To: min(to, t.lastStep(a.Gone))}
	}
	for _, g := range own.groups {
		groups[g] = batch.Span{From: life.from(g), To: feeds.To}
	}
	for g, to := range left {
		groups[g] = batch.Span{From: life.from(g), To: to}
	}
	for g, feeds := range groups {
		excused := batch.Forever
		if replaced.By != nil && !g.own && !g.pattern.rulesOut(a.Catalog, replaced.By) {
			excused = t.lastStep(replaced.gone(a))
		}
		here := appendLacksOf(make([]lack, 0, 8), lacks, g)
		since, carries := carried[g]
		if !carries {
			since = batch.Forever
		}
		away := appendPastOutages(slices.Concat(life.away[g], life.alone), outages, g)
		t.trace(t.classOf(g), here, t.untilDown(feeds, here, since), away, excused, a.StandsFor(), sign)
		if excused != batch.Forever && len(here) > 0 && t.isLeftUnfed(g, a, replaced.By) {
			for _, m := range union(t.appendMissing(nil, here), batch.Forever) {
				t.classOf(g).timeline.add(batch.Span{From: max(m.From, excused), To: m.To}, stepCount{replaced: 1}, sign)
			}
		}
	}
}

// traceWithin is for an absentee that feeds all its groups at the same steps, and lacks nothing of any other.
func (t *producerCount) traceWithin(own *class, lacks []lack, feeds batch.Span, producers, sign int) {
	if !slices.ContainsFunc(lacks, func(l lack) bool { return l.from != own }) {
		t.trace(own, lacks, t.untilDown(feeds, lacks, batch.Forever), nil, batch.Forever, producers, sign)
		return
	}
	here := make([]lack, 0, 16)
	for _, g := range own.groups {
		here = appendLacksOf(here[:0], lacks, g)
		t.trace(t.classOf(g), here, t.untilDown(feeds, here, batch.Forever), nil, batch.Forever, producers, sign)
	}
}

func appendLacksOf(dst, lacks []lack, g *group) []lack {
	for _, l := range lacks {
		if l.from.has(g) {
			dst = append(dst, l)
		}
	}
	return dst
}

// appendExcused has series that their sender leaves out count only in the groups that it has not fed with others. Or else those would seem to be zero.
func (t *producerCount) appendExcused(lacks []lack, a *rosterview.Absentee, m rosterview.Missing) []lack {
	if !t.reaches(m.To) {
		return lacks
	}
	if starved := t.starved(a, m, a.Beside(m.Of)); len(starved.groups) > 0 {
		return append(lacks, lack{m, starved})
	}
	return lacks
}

// starved returns the groups of something missing that some other series of the absentee do not feed.
func (t *producerCount) starved(a *rosterview.Absentee, m rosterview.Missing, others *rosterview.Absence) *class {
	fed := t.find(t.partOf(a.Base(), rosterview.Missing{Span: m.Span, Of: others}))
	return t.classWith(slices.DeleteFunc(slices.Clone(t.remember(t.partOf(a.Base(), m)).groups), fed.has)...)
}

// carried returns the groups that an absentee goes on feeding though some of its series have stopped, with the steps after which it has.
// That matters only once those are presumed down, which in most outages is never.
func (t *producerCount) carried(a *rosterview.Absentee, lacks []lack) (since map[*group]int64) {
	if t.firstDown(a) >= t.ceiling || !slices.ContainsFunc(lacks, func(l lack) bool { return l.Of != nil && l.Of.Open() && l.To != batch.Forever }) {
		return nil
	}
	f, scratch := t.fleet.of(a.Catalog), make(Pattern, 0, 8)
	for i := range t.sources {
		s := &t.sources[i]
		s.selector.CarriedOn(a.Catalog, func(l labels.Labels, first int64) {
			t.groupsOf(s, l, f, scratch, func(pattern Pattern) {
				if t.owns(pattern) {
					return
				} else if since == nil {
					since = map[*group]int64{}
				}
				g, from := t.group(slices.Clone(pattern)), t.lastStep(first-1)
				if was, known := since[g]; !known || from < was {
					since[g] = from
				}
			})
		})
	}
	return since
}

// untilDown ends the steps at which an absentee feeds a group where its series are presumed down, unless others had carried
// on there since an earlier step. Or else one broken exporter on every host would leave nobody complete, for good.
func (t *producerCount) untilDown(feeds batch.Span, lacks []lack, carried int64) batch.Span {
	for _, l := range lacks {
		if down := t.lastStep(l.To); l.Of != nil && l.Of.Open() && down < carried {
			feeds.To = min(feeds.To, down)
		}
	}
	return feeds
}

// trace adds to a class's timeline the steps at which an absentee is missing, and the others of those that it
// feeds and is not away at, at which it is complete. After the step excused it is neither.
func (t *producerCount) trace(c *class, lacks []lack, feeds batch.Span, away []batch.Span, excused int64, producers, sign int) {
	gone := min(feeds.To, excused)
	if len(lacks) > 0 {
		c.lacking += sign * producers
	}
	missing := union(t.appendMissing(make([]batch.Span, 0, 16), lacks), excused)
	for _, m := range missing {
		c.timeline.add(m, stepCount{missing: int32(producers)}, sign)
	}
	done := batch.Never
	for _, m := range union(append(missing, away...), batch.Forever) {
		c.timeline.add(batch.Span{From: max(done, feeds.From), To: min(m.From, gone)}, stepCount{complete: 1}, sign)
		done = m.To
	}
	c.timeline.add(batch.Span{From: max(done, feeds.From), To: gone}, stepCount{complete: 1}, sign)
}

// appendMissing appends the steps that are inside what a producer lacks.
func (o *operand) appendMissing(steps []batch.Span, lacks []lack) []batch.Span {
	for _, l := range lacks {
		for i := range o.sources {
			first := len(steps)
			steps = l.AppendCounted(steps)
			for n := first; n < len(steps); n++ {
				steps[n] = o.sources[i].steps(steps[n])
			}
		}
	}
	return steps
}

// steps returns those at which the source reads up to a time in a span.
func (s *source) steps(span batch.Span) batch.Span {
	switch {
	case !s.pinned:
		return batch.Span{From: span.From + s.lag, To: span.To + s.lag}
	case span.From < -s.lag && -s.lag <= span.To:
		return batch.Span{From: batch.Never, To: batch.Forever}
	}
	return batch.Span{From: batch.Forever, To: batch.Forever}
}

// lastStep returns the last at which the operand reads nothing after a time.
func (o *operand) lastStep(t int64) int64 {
	last := batch.Forever
	for i := range o.sources {
		last = min(last, o.sources[i].steps(batch.Span{From: t, To: batch.Forever}).From)
	}
	return last
}

// reaches reports whether some step from the horizon on reads only up to a time, or less far.
func (t *producerCount) reaches(to int64) bool {
	return slices.ContainsFunc(t.sources, func(s source) bool { return s.pinned || to+s.lag >= t.horizon })
}
