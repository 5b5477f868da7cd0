package oracle

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

// Each sample is kept once under its sender, and queries show each scrape once. Whose they show is the shard's
// choice, so the oracle is told of it, and checks that it was allowed.

const senderLabel = "__sender__"

func (s sample) sameSender(other sample) bool {
	return s.pushed == other.pushed && s.stream == other.stream
}

func (s sample) sameValue(other sample) bool {
	if s.h != nil || other.h != nil {
		return s.h != nil && s.h.Equals(other.h)
	}
	return math.Float64bits(s.f) == math.Float64bits(other.f)
}

// keep takes each sender's first value for a time, and reports false for a different one.
func (p *producer) keep(l labels.Labels, s sample, a *arrival) bool {
	in := p.find(l)
	if in == nil {
		in = &series{labels: l}
		p.series = append(p.series, in)
	}
	i, _ := search(in.kept, s.t)
	later := slices.IndexFunc(in.kept[i:], s.sameSender)
	if later >= 0 && in.kept[i+later].t == s.t {
		return in.kept[i+later].sameValue(s)
	}
	in.kept = slices.Insert(in.kept, i, s)
	p.unstored = append(p.unstored, arrived{in, s})
	stray := s.pushed && in.collected() // It is shown, but promises nothing.
	if stray && s.t > in.last().t {
		return true
	}
	copied := slices.ContainsFunc(in.kept[i+1:], func(x sample) bool { return x.pushed && p.turns[x.t] })
	a.news = a.news || later < 0 && !stray && !copied
	if i, had := in.search(s.t); !had {
		in.samples = slices.Insert(in.samples, i, s)
	}
	return true
}

func (s *series) collected() bool {
	return slices.ContainsFunc(s.kept, func(x sample) bool { return !x.pushed })
}

// clashes returns the times at which a pushed sample and its neighbour cannot be from one source, and so may be named as a conflict.
func (s series) clashes() (all []batch.Span) {
	for i := 1; i < len(s.kept); i++ {
		a, b := s.kept[i-1], s.kept[i]
		twoSources := (a.pushed || b.pushed) && (!a.sameSender(b) || a.position > b.position)
		if twoSources && (b.count() < a.count() || a.t == b.t && !a.sameValue(b)) {
			all = append(all, batch.Span{From: a.t - 1, To: b.t + firstRhythm})
		}
	}
	return all
}

// disputed reports whether one collector has ended a series that another may still have.
func (v *view) disputed(s series) bool {
	return s.last().marker() && v.lingers(s, arrival{position: v.position(), stream: s.last().stream})
}

// An arrived is a sample of the record in hand.
type arrived struct {
	in *series
	sample
}

// Stored takes what a record has left in a shard's raw store, after the verdicts on its batches.
func (o *Oracle) Stored(shard int, position uint64, stored []promql.Series) error {
	for _, found := range stored {
		p := o.producer(found.Metric.Get("instance"))
		in := p.find(labels.NewBuilder(found.Metric).Del(senderLabel).Labels())
		for _, s := range samplesOf(found) {
			s.position = position
			if in == nil {
				return fmt.Errorf("nobody sent %s", found.Metric)
			} else if err := o.store(p, in, s, found.Metric.Has(senderLabel), o.logs[shard]); err != nil {
				return err
			} else if err := in.checkWithdrawn(s.t); err != nil {
				return err
			}
		}
	}
	for _, p := range o.producers {
		if p.shard == shard && len(p.unstored) > 0 {
			return fmt.Errorf("%s at %d is not stored, or is not shown though it has no rival", p.unstored[0].in.labels, p.unstored[0].t)
		}
	}
	return nil
}

func samplesOf(s promql.Series) (all []sample) {
	for _, p := range s.Floats {
		all = append(all, sample{t: p.T, f: p.F})
	}
	for _, p := range s.Histograms {
		all = append(all, sample{t: p.T, h: p.H})
	}
	return all
}

func (o *Oracle) store(p *producer, in *series, s sample, hidden bool, log []moment) error {
	same := func(other sample) bool { return other.t == s.t && other.sameValue(s) }
	p.unstored = slices.DeleteFunc(p.unstored, func(a arrived) bool { return a.in == in && same(a.sample) && (!hidden || p.hasRival(a)) })
	i, had := search(in.shown, s.t)
	sent := slices.IndexFunc(in.kept, same)
	switch {
	case sent < 0 && !s.marker():
		return fmt.Errorf("nobody sent %v for %s at %d", s.f, in.labels, s.t)
	case hidden:
	case had && !same(in.shown[i]):
		return fmt.Errorf("%s at %d has changed from %v to %v", in.labels, s.t, in.shown[i].f, s.f)
	case had:
	case sent >= 0:
		shown := in.kept[sent]
		shown.position = s.position
		in.shown = slices.Insert(in.shown, i, shown)
	case i == 0 || in.shown[i-1].marker():
		return fmt.Errorf("%s was marked stale at %d, after no value", in.labels, s.t)
	case !p.hasCause(in, s, log) && o.retires(in, in.shown[i-1], s, log):
		s.unsent, s.retires, s.pushed, s.stream = true, true, true, in.last().stream
		in.shown = slices.Insert(in.shown, i, s)
	case !p.hasCause(in, s, log):
		return fmt.Errorf("%s was marked stale at %d without cause", in.labels, s.t)
	default:
		s.unsent = true
		s.stream = in.last().stream
		s.pushed = !p.scrapedAt(s.t) && !p.signsOff(in, s)
		in.shown = slices.Insert(in.shown, i, s)
		if i, had := in.search(s.t); !had && !s.pushed {
			in.samples = slices.Insert(in.samples, i, s)
		}
	}
	return nil
}

// hasRival reports whether another sender has had a sample's metric, or any of its job. A target changes hands whole.
func (p *producer) hasRival(a arrived) bool {
	return slices.ContainsFunc(p.series, func(s *series) bool {
		shares := func(name string) bool { return s.labels.Get(name) == a.in.labels.Get(name) }
		isRivals := func(other sample) bool { return !other.sameSender(a.sample) }
		return (shares(model.MetricNameLabel) || shares(model.JobLabel)) && slices.ContainsFunc(s.kept, isRivals)
	})
}

// hasCause reports whether a shard may write a stale marker that nobody has sent.
func (p *producer) hasCause(in *series, marker sample, log []moment) bool {
	endsForASender := p.mayMark(in, marker.t) || p.signsOff(in, marker) || p.lapses(in, marker, log)
	return endsForASender || p.isLeftByTakeover(in, marker.t) || in.keepsAnswers(marker)
}

// isLeftByTakeover reports whether a collector's series has missed two turns, so that its host is named, and a pusher's scrape of the next millisecond has come without it.
func (p *producer) isLeftByTakeover(in *series, t int64) bool {
	isRecent := func(x sample) bool { return t-2*p.interval < x.t && x.t <= t+1 }
	i, _ := search(in.shown, t)
	isOfScrape := func(x sample) bool { return x.pushed && x.t == t+1 }
	hasPiece := slices.ContainsFunc(p.series, func(s *series) bool { return slices.ContainsFunc(s.kept, isOfScrape) })
	isTakenOver := p.pushesUp() && hasPiece && !in.shown[i-1].pushed
	return isTakenOver && !slices.ContainsFunc(in.kept, isRecent)
}

// keepsAnswers reports whether a marker only keeps a value of its own record from a time at which the series has had none.
func (s *series) keepsAnswers(marker sample) bool {
	i, _ := search(s.shown, marker.t)
	for _, x := range slices.Backward(s.shown[:i]) {
		if x.position < marker.position {
			return s.shown[i-1].position == marker.position && (x.marker() || x.t <= marker.t-lookback)
		}
	}
	return false
}

// mayMark reports whether a shard may write a stale marker of its own: at the time of a scrape that lacked the series.
func (p *producer) mayMark(in *series, t int64) bool {
	return slices.ContainsFunc(p.series, func(s *series) bool {
		isUp := s.labels.Get(model.MetricNameLabel) == "up" // A push is a scrape only if it has one.
		return slices.ContainsFunc(s.kept, func(scrape sample) bool {
			return scrape.t == t && (scrape.pushed && isUp || !scrape.pushed && p.hasWhole(scrape)) && !slices.ContainsFunc(in.kept, func(x sample) bool { return x.t == t && x.sameSender(scrape) })
		})
	})
}

// hasWhole reports whether a collector has sealed a sample's scrape, or sent it from a spool.
func (p *producer) hasWhole(x sample) bool {
	return slices.ContainsFunc(p.arrivals, func(a arrival) bool {
		return a.stream == x.stream && (a.kind == batch.Sequenced && a.seal >= x.t || a.kind == batch.Resend && a.position == x.position)
	})
}

func (p *producer) scrapedAt(t int64) bool {
	return slices.ContainsFunc(p.series, func(s *series) bool {
		return slices.ContainsFunc(s.kept, func(x sample) bool { return x.t == t && !x.pushed })
	})
}

// signsOff reports whether a marker comes with the sign-off of its series' collector, whose own marker a restore may have lost.
func (p *producer) signsOff(in *series, marker sample) bool {
	a := p.arrivals[len(p.arrivals)-1]
	return p.resumed != 0 && a.kind == batch.Retire && a.position == marker.position && a.stream == in.last().stream && marker.t > in.last().t
}

// lapses reports whether a marker is for the present, the series' last collector has signed off, and the one before,
// which never did, has been silent on it for endAfter.
func (p *producer) lapses(in *series, marker sample, log []moment) bool {
	signedOffSince := func(x sample) bool {
		return slices.ContainsFunc(p.arrivals, func(a arrival) bool {
			return a.kind == batch.Retire && a.stream == x.stream && a.position >= x.position
		})
	}
	last, now := in.last(), log[marker.position]
	if last.pushed || marker.t != now.clock || !signedOffSince(last) {
		return false
	}
	for _, x := range slices.Backward(in.kept) {
		if !x.pushed && !x.sameSender(last) {
			return !signedOffSince(x) && now.listened-log[x.position].listened >= endAfter
		}
	}
	return false
}

// checkShown looks for a value that an answer reads past, though it names nobody. Only one scrape may stand in for another.
func (c *check) checkShown(v *view) error {
	for _, s := range v.matching {
		for _, x := range s.kept {
			read := x.t > c.Start-c.reach && x.t >= v.horizon() && x.t <= c.lastStep()
			if x.position > v.position() || x.marker() || !read {
				continue
			}
			i, shown := search(s.shown, x.t)
			isScrape := !x.pushed || v.pushesUp()
			if shown && s.shown[i].unsent || !shown && !(isScrape && s.standsIn(i, x, v.interval, c.lastStep())) {
				return fmt.Errorf("%s at %d is kept, and neither shown nor named", s.labels, x.t)
			}
		}
	}
	return nil
}

// pushesUp reports whether the producer's pusher is a scraper too.
func (p *producer) pushesUp() bool {
	return slices.ContainsFunc(p.series, func(s *series) bool {
		return s.labels.Get(model.MetricNameLabel) == "up" && slices.ContainsFunc(s.kept, func(x sample) bool { return x.pushed })
	})
}

// standsIn reports whether the shown samples beside a place leave no turn empty, up to a time, for a value that is not shown.
func (s series) standsIn(i int, x sample, interval, until int64) bool {
	next := batch.Forever
	if i < len(s.shown) {
		next = s.shown[i].t
	}
	if i == 0 || s.shown[i-1].marker() { // Two senders see a series begin up to an interval apart.
		return next < x.t+interval && !s.shown[i].marker()
	}
	before := s.shown[i-1].t
	if x.t-before >= interval && next-x.t >= interval { // It is a scrape of its own, however soon the answer ends.
		return false
	}
	sameTurn := x.t-before <= interval/2 || next-x.t <= interval/2 && !s.shown[i].marker()
	return sameTurn || min(next, until)-before <= max(interval*155/100, s.stepBefore(x, interval))
}

// stepBefore returns the gap before a sample if its sender's clock or turn has moved in that, and no scrape is missing. Otherwise it is 0.
func (s series) stepBefore(x sample, interval int64) int64 {
	i, _ := search(s.kept, x.t)
	for _, before := range slices.Backward(s.kept[:i]) {
		if before.sameSender(x) && x.t-before.t < 2*interval {
			return x.t - before.t
		}
	}
	return 0
}

// showsAtOnce reports whether a sample was shown by the record that brought it, and so was no copy and no standby's.
func (s *series) showsAtOnce(x sample) bool {
	i, shown := search(s.shown, x.t)
	return shown && s.shown[i].position == x.position
}

// mayClash reports whether a conflict may be named in a span. Unlike a gap, it counts against every window that it touches.
func (v *view) mayClash(group labels.Labels, span batch.Span) bool {
	return slices.ContainsFunc(v.within(group), func(s series) bool {
		return slices.ContainsFunc(append(s.clashes(), s.interleavings()...), func(clash batch.Span) bool { return clash.From < span.To && clash.To > span.From })
	})
}

// interleavings returns the times around three pushed samples in a row that each lie just before one that had arrived earlier, as
// after a clock is set back. A second host under the same labels sends just that.
func (s series) interleavings() (all []batch.Span) {
	for i := 6; i < len(s.kept); i++ {
		run := s.kept[i-6 : i+1]
		between := func(n int) bool { return run[n].pushed && run[n].position > run[n+1].position && run[n].t < run[n+1].t }
		if between(0) && between(2) && between(4) {
			interval := run[2].t - run[0].t
			all = append(all, batch.Span{From: run[0].t - 3*interval, To: run[6].t + 5*interval})
		}
	}
	return all
}

// newest is the time of the producer's newest sample, were it a stray.
func (v *view) newest() int64 { return max(v.through, v.shownThrough) }

// heldBack returns the turns of the values that are kept and not shown for a reason: their sender has yet to show
// its interval, or a counter of their scrape has just been reset, so that another sender's may be from either side of that.
func (v *view) heldBack(s series) (all []batch.Span) {
	for _, x := range s.kept {
		if _, shown := search(s.shown, x.t); shown || x.position > v.position() {
			continue
		}
		if first := s.kept[slices.IndexFunc(s.kept, x.sameSender)]; first.t == x.t || v.scrapeFallsNear(x) {
			all = append(all, batch.Span{From: x.t - v.interval, To: x.t + v.interval})
		}
	}
	return all
}

// scrapeFallsNear is fallsNear for any series that a sample's scrape had. A scrape is shown whole or not at all.
func (v *view) scrapeFallsNear(x sample) bool {
	return slices.ContainsFunc(v.series, func(s *series) bool {
		inScrape := slices.ContainsFunc(s.kept, func(y sample) bool { return y.t == x.t && y.sameSender(x) })
		return inScrape && v.fallsNear(*s, x.t)
	})
}

// fallsNear reports whether a counter falls, in all its senders' samples, so near a time that their clocks may differ on its side.
func (v *view) fallsNear(s series, t int64) bool {
	if !strings.HasSuffix(s.labels.Get(model.MetricNameLabel), "_total") && s.kept[0].h == nil {
		return false
	}
	doubt := v.limits.Ahead + v.interval + v.delay()
	near := slices.DeleteFunc(slices.Clone(s.kept), func(x sample) bool {
		return x.marker() || x.position > v.position() || x.t < t-5*doubt || x.t > t+doubt
	})
	return !slices.IsSortedFunc(near, func(a, b sample) int { return cmp.Compare(a.count(), b.count()) })
}

func (s sample) count() float64 {
	if s.h != nil {
		return s.h.Count
	}
	return s.f
}
