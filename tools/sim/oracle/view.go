package oracle

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// longestRhythm is the most that a pusher is waited for beyond Limits.Overdue, unless it keeps to a longer interval.
const longestRhythm = 300_000

// A view is one producer at a cut, as far as one query is concerned.
type view struct {
	*producer
	limits    Limits
	selectors [][]*labels.Matcher
	log       []moment // up to the cut
	saved     []series
	matching  []series
	heard     []arrival

	through      int64 // its newest sample
	shownThrough int64 // the newest that queries read
	sealed       int64 // its highest seal
	rhythm       int64 // the longest that it may be thought to take between pushes
}

func (o *Oracle) views(cut []uint64, selectors [][]*labels.Matcher) (all []*view) {
	for _, id := range slices.Sorted(maps.Keys(o.producers)) {
		p := o.producers[id]
		all = append(all, p.viewAt(o.logs[p.shard][:cut[p.shard]+1], o.limits, selectors))
	}
	return all
}

// viewAt returns the producer at the end of a log.
func (p *producer) viewAt(log []moment, limits Limits, selectors [][]*labels.Matcher) *view {
	v := &view{producer: p, limits: limits, selectors: selectors, log: log, through: batch.Never, shownThrough: batch.Never, sealed: batch.Never}
	for _, s := range p.series {
		v.add(s, selectors)
	}
	for _, a := range p.arrivals {
		if a.position <= v.position() {
			v.heard = append(v.heard, a)
			if a.kind == batch.Sequenced {
				v.sealed = max(v.sealed, a.seal)
			}
		}
	}
	if slices.ContainsFunc(v.saved, func(s series) bool { return s.last().pushed && s.untimed() }) {
		v.rhythm = max(v.rhythm, min(p.longestGap(), firstRhythm)) // A new series is taken to be like the others.
		isTakenOver := func(s series) bool { return len(v.takenOver(s)) > 0 }
		keepsPace := func(s series) bool { return !s.untimed() && !v.endedBetween(s.last().position, v.position()) }
		if slices.ContainsFunc(v.saved, isTakenOver) && !slices.ContainsFunc(v.saved, keepsPace) {
			v.rhythm = max(v.rhythm, firstRhythm) // Those are its pusher's too, and have nothing of their collector's interval.
		}
	}
	return v
}

func (v *view) add(s *series, selectors [][]*labels.Matcher) {
	at := series{labels: s.labels, samples: make([]sample, 0, len(s.samples)), kept: s.kept}
	for _, x := range s.samples {
		if x.position > v.position() {
			continue
		}
		if n := len(at.samples); n > 0 && x.pushed {
			v.rhythm = max(v.rhythm, rhythmAt(at.samples, x))
		}
		at.samples, v.through = append(at.samples, x), max(v.through, x.t)
	}
	if len(at.samples) == 0 {
		return
	}
	at.shown = s.shownAt(v.position())
	if n := len(at.shown); n > 0 {
		v.shownThrough = max(v.shownThrough, at.shown[n-1].t)
	}
	for _, w := range s.withdrawn { // A certificate goes on giving its time.
		if w.position <= v.position() {
			v.shownThrough = max(v.shownThrough, w.t)
		}
	}
	v.saved = append(v.saved, at)
	if selected(selectors, s.labels) {
		v.matching = append(v.matching, at)
	}
}

// rhythmAt is the longest of the two gaps that led up to x when it arrived. Beyond longestRhythm, they are a
// usual interval only if they are alike.
func rhythmAt(earlier []sample, x sample) int64 {
	var gaps []int64
	for i := len(earlier) - 1; i >= 0 && len(gaps) < 2; i-- {
		if e := earlier[i]; e.position <= x.position {
			gaps, x = append(gaps, x.t-e.t), e
		}
	}
	gaps = append(gaps, 0, 0)
	least, most := min(gaps[0], gaps[1]), max(gaps[0], gaps[1])
	if most <= least+least/50 {
		return most
	}
	return min(most, longestRhythm)
}

func selected(selectors [][]*labels.Matcher, l labels.Labels) bool {
	return slices.ContainsFunc(selectors, func(matchers []*labels.Matcher) bool {
		return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(l.Get(m.Name)) })
	})
}

func (v *view) position() uint64 { return uint64(len(v.log) - 1) }
func (v *view) now() moment      { return v.log[len(v.log)-1] }
func (s series) last() sample    { return s.samples[len(s.samples)-1] }

func (v *view) lastNews() (arrival, bool) {
	for _, a := range slices.Backward(v.heard) {
		if a.news {
			return a, true
		}
	}
	return arrival{}, false
}

// mayBeRetired allows for every ground that docs/absence.md gives.
func (v *view) mayBeRetired() bool {
	news, ok := v.lastNews()
	signedOff := slices.ContainsFunc(v.heard, func(a arrival) bool { return a.kind == batch.Retire && a.position >= news.position })
	ended := !slices.ContainsFunc(v.saved, func(s series) bool { return !s.last().marker() && v.remembers(s) })
	return !ok || signedOff || ended || v.now().clock-v.log[news.position].clock > v.limits.Retire || v.onlyEmptyCollectors()
}

// onlyEmptyCollectors reports whether all news for as long as retires a producer is from collectors that have never had a sample saved.
func (v *view) onlyEmptyCollectors() bool {
	for _, a := range slices.Backward(v.heard) {
		if v.now().clock-v.log[a.position].clock > v.limits.Retire {
			break
		}
		itsOwn := func(x sample) bool { return x.stream == a.stream && x.position <= v.position() }
		if a.news && slices.ContainsFunc(v.saved, func(s series) bool { return slices.ContainsFunc(s.kept, itsOwn) }) {
			return false
		}
	}
	return true
}

// remembers reports whether a series is recent enough that its producer must still be linked with it.
func (v *view) remembers(s series) bool {
	return s.last().t >= v.horizon() && !v.mayHaveEnded(s)
}

// horizon is the time before which the cluster need know nothing of a producer but its samples.
func (v *view) horizon() int64 { return v.now().clock - max(v.limits.Retire, v.limits.Late) }

// known reports whether the producer must be either required or named.
func (v *view) known() bool { return slices.ContainsFunc(v.matching, v.remembers) && !v.mayBeRetired() }

// silence is for how long nothing has come from the producer, with the log working all the while.
func (v *view) silence() int64 {
	last := v.log[v.heard[len(v.heard)-1].position]
	return v.now().clock - max(last.clock, v.now().since)
}

func (v *view) overdue() bool {
	return v.silence() > v.limits.Overdue+v.rhythm+v.delay()+1000 && !v.awaitsPush()
}

func (v *view) mustBeRetired() bool {
	last := v.heard[len(v.heard)-1]
	others := func(s series) bool { return !s.last().marker() && s.last().stream != last.stream || v.lingers(s, last) }
	return last.kind == batch.Retire && !slices.ContainsFunc(v.saved, others) || v.overdue() && v.silence() > v.limits.Retire+1000
}

// lingers reports whether another sender had a series too lately to have lapsed when a collector signed off. It may still have it.
func (v *view) lingers(s series, signOff arrival) bool {
	return slices.ContainsFunc(s.kept, func(x sample) bool {
		return x.stream != signOff.stream && x.position < signOff.position &&
			v.log[x.position].listened+firstRhythm+endAfter+v.limits.Overdue > v.log[signOff.position].listened
	})
}

// punctual reports whether the producer's last news was on time and, but for outages, is recent.
func (v *view) punctual() bool {
	news, ok := v.lastNews()
	if !ok {
		return false
	}
	then, grace := v.log[news.position], v.limits.Overdue*4/10
	fresh := func(t int64) bool { return t >= then.clock-grace && t <= then.clock+v.limits.Ahead }
	for _, s := range v.saved {
		if v.disputed(s) {
			return false
		}
		if last := s.last(); !last.marker() && v.log[last.position].clock+s.between() < then.clock-grace {
			return false // Its sender's clock is fast, so it is fresher than it seems.
		}
		// A collector whose clock was fast has a seal that looks fresh for a while after its death.
		if stream, scraped := s.scraper(); scraped && !s.last().marker() && (!fresh(v.sealedBy(stream)) || !v.sealedSince(stream, then.clock-grace)) {
			return false
		}
		if last := s.last(); !last.marker() && (last.pushed && !fresh(last.t) || !last.pushed && (news.kind != batch.Sequenced || !fresh(news.seal) || last.t+s.closest() < then.clock-grace)) {
			return false
		}
	}
	// The timer starts when its next push is due, and runs only while the log works.
	next := then.clock + v.steadyRhythm()
	due := slices.IndexFunc(v.log[news.position:], func(m moment) bool { return m.clock >= next })
	return (due < 0 || v.now().listened-v.log[news.position:][due].listened <= grace) && !v.mayBeRetired()
}

// sealedSince reports whether a collector's seal has arrived at a time or later.
func (v *view) sealedSince(stream batch.Stream, t int64) bool {
	return slices.ContainsFunc(v.heard, func(a arrival) bool {
		return a.kind == batch.Sequenced && a.stream == stream && v.log[a.position].clock >= t
	})
}

// steadyRhythm is the interval at which all of its series have lately been pushed, or 0.
func (v *view) steadyRhythm() (every int64) {
	for _, s := range v.saved {
		if s.last().marker() {
			continue
		}
		gap := s.steadyUpTo(len(s.samples) - 1)
		if _, scraped := s.scraper(); scraped || gap == 0 || every != 0 && gap != every {
			return 0
		}
		every = gap
	}
	return every
}

// steadyUpTo returns the gap between the three samples up to the i-th, if they were pushed evenly and in order.
func (s series) steadyUpTo(i int) int64 {
	if i < 2 {
		return 0
	}
	a, b, c := s.samples[i-2], s.samples[i-1], s.samples[i]
	if !c.pushed || c.marker() || c.t-b.t != b.t-a.t || c.t-b.t > longestRhythm || a.position > b.position || b.position > c.position {
		return 0
	}
	return c.t - b.t
}

// lacks reports whether a debt is unpaid, and is one that the cluster is bound to wait for.
func (v *view) lacks(d debt) bool {
	if d.every == 0 && v.signedOffBefore(d.t) {
		return false
	}
	i := slices.IndexFunc(v.saved, func(s series) bool { return labels.Equal(s.labels, d.labels) })
	if i < 0 {
		return d.every == 0
	}
	s := v.saved[i]
	at, _ := s.search(d.t)
	paid := slices.ContainsFunc(s.kept, func(x sample) bool { return x.t == d.t && x.position <= v.position() })
	if _, scraped := s.scraper(); d.every == 0 && !scraped {
		return false // A pusher has taken it over.
	} else if paid || d.every == 0 {
		return !paid
	}
	// A pusher promises nothing: only its rhythm tells of a sample, and only until that is overdue.
	last := s.last()
	return at == len(s.samples) && s.steadyUpTo(at-1) == d.every && last.t+d.every == d.t && !v.lapsed(last) &&
		v.rhythm == d.every && max(v.now().clock, v.through) <= d.t+v.limits.Overdue
}

// signedOffBefore reports whether every series that was scraped had been ended by a sign-off before a time, and has had
// no sample since. A collector that has started again is then as unknown as that of a new host.
func (v *view) signedOffBefore(t int64) bool {
	ended := false
	for _, s := range v.saved {
		if last := s.last(); !last.pushed && !last.marker() {
			if ended = slices.ContainsFunc(v.heard, func(a arrival) bool {
				return a.kind == batch.Retire && a.stream == last.stream && a.position >= last.position && v.log[a.position].clock < t
			}); !ended {
				break
			}
		}
	}
	return ended
}

// wentPast reports whether a debt's series has a later sample.
func (v *view) wentPast(d debt) bool {
	return slices.ContainsFunc(v.saved, func(s series) bool { return labels.Equal(s.labels, d.labels) && s.last().t > d.t })
}

// lapsed reports whether a sample came overdue, after its producer had sent others as new. The
// producer was then sealed by those alone, and a seal does not go back.
func (v *view) lapsed(late sample) bool {
	overtook := func(x sample) bool { return x.position < late.position && x.t >= late.t }
	return v.log[late.position].clock > late.t+v.limits.Overdue &&
		slices.ContainsFunc(v.saved, func(s series) bool { return slices.ContainsFunc(s.samples, overtook) })
}
