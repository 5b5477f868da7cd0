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
	a.news = a.news || later < 0 && !stray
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
			} else if err := p.store(in, s, found.Metric.Has(senderLabel)); err != nil {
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

func (p *producer) store(in *series, s sample, hidden bool) error {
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
	case !p.mayMark(in, s.t) && !p.signsOff(in, s):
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

// hasRival reports whether another sender has had a sample's metric.
func (p *producer) hasRival(a arrived) bool {
	return slices.ContainsFunc(p.series, func(s *series) bool {
		return s.labels.Get(model.MetricNameLabel) == a.in.labels.Get(model.MetricNameLabel) &&
			slices.ContainsFunc(s.kept, func(other sample) bool { return !other.sameSender(a.sample) })
	})
}

// mayMark reports whether a shard may write a stale marker of its own: at the time of a scrape that lacked the series.
func (p *producer) mayMark(in *series, t int64) bool {
	return slices.ContainsFunc(p.series, func(s *series) bool {
		isUp := s.labels.Get(model.MetricNameLabel) == "up" // A push is a scrape only if it has one.
		return slices.ContainsFunc(s.kept, func(scrape sample) bool {
			return scrape.t == t && (!scrape.pushed || isUp) && !slices.ContainsFunc(in.kept, func(x sample) bool { return x.t == t && x.sameSender(scrape) })
		})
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

// checkShown looks for a value that an answer reads past, though it names nobody. Only one scrape may stand in for another.
func (c *check) checkShown(v *view) error {
	for _, s := range v.matching {
		for _, x := range s.kept {
			if x.position > v.position() || x.marker() || x.t < max(c.Start, v.horizon()) || x.t > c.lastStep() {
				continue
			}
			i, shown := search(s.shown, x.t)
			if shown && s.shown[i].unsent || !shown && (x.pushed && !v.pushesUp() || !s.standsIn(i, x, v.interval)) {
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

// standsIn reports whether a shown sample beside a place is within an interval of one that is not shown.
func (s series) standsIn(i int, x sample, interval int64) bool {
	around := batch.Span{From: x.t - interval, To: x.t + interval}
	return i > 0 && s.shown[i-1].t > around.From || i < len(s.shown) && s.shown[i].t < around.To
}

// showsAtOnce reports whether a sample was shown by the record that brought it, and so was no copy and no standby's.
func (s *series) showsAtOnce(x sample) bool {
	i, shown := search(s.shown, x.t)
	return shown && s.shown[i].position == x.position
}

// mayClash reports whether a conflict may be named in a span. Unlike a gap, it counts against every window that it touches.
func (v *view) mayClash(group labels.Labels, span batch.Span) bool {
	return slices.ContainsFunc(v.within(group), func(s series) bool {
		return slices.ContainsFunc(s.clashes(), func(clash batch.Span) bool { return clash.From < span.To && clash.To > span.From })
	})
}

// newest is the time of the producer's newest sample, were it a stray.
func (v *view) newest() int64 { return max(v.through, v.shownThrough) }

// heldBack returns the turns of the values that are kept and not shown for a reason: their sender has yet to show
// its interval, or their counter has been reset, so that another sender's may be from either side of that.
func (v *view) heldBack(s series) (all []batch.Span) {
	counter := strings.HasSuffix(s.labels.Get(model.MetricNameLabel), "_total") || s.last().h != nil
	reset := counter && !slices.IsSortedFunc(s.kept, func(a, b sample) int { return cmp.Compare(a.count(), b.count()) })
	for _, x := range s.kept {
		if _, shown := search(s.shown, x.t); shown || x.position > v.position() {
			continue
		}
		if first := s.kept[slices.IndexFunc(s.kept, x.sameSender)]; reset || first.t == x.t {
			all = append(all, batch.Span{From: x.t - v.interval, To: x.t + v.interval})
		}
	}
	return all
}

func (s sample) count() float64 {
	if s.h != nil {
		return s.h.Count
	}
	return s.f
}

// strayedTo is how far strays may make a producer complete. One that comes once its collector's series has ended is a pusher's sample.
func (v *view) strayedTo() int64 {
	to := v.shownThrough
	for _, s := range v.saved {
		var scraped sample
		for _, x := range s.kept {
			if !x.pushed {
				scraped = x
			} else if scraped.position != 0 && x.position <= v.position() && v.endedBetween(scraped.position, x.position) {
				to = max(to, x.t+longestRhythm)
			}
		}
	}
	return to
}

// endedBetween reports whether a series with no scrape from one position to another may have ended.
func (v *view) endedBetween(from, to uint64) bool {
	signedOff := slices.ContainsFunc(v.heard, func(a arrival) bool { return a.kind == batch.Retire && from <= a.position && a.position < to })
	return signedOff || from < to && v.log[to].clock > v.log[from].clock+min(v.limits.Retire, endAfter)
}
