package oracle

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/wire/batch"
)

const (
	// firstRhythm is the interval that a series may turn out to have, while it has only one sample.
	firstRhythm = 60_000
	lookback    = 300_000
	// endAfter is how long a producer must carry on without a series to end it.
	endAfter = 300_000
	// longestDelay is the most that a sender's usual delay can be.
	longestDelay = 330_000
)

// closest is the shortest time between two of a series' samples.
func (s series) closest() int64 {
	closest := int64(firstRhythm)
	for i := 1; i < len(s.samples); i++ {
		closest = min(closest, s.samples[i].t-s.samples[i-1].t)
	}
	return closest
}

// holes returns the times at which a series may lack a sample: between two that are further apart than its
// closest two suggest, and after its last unless that is a stale marker.
func (s series) holes() (all []batch.Span) {
	closest := min(s.closest(), firstRhythm*2/3)
	for i, x := range s.samples[:len(s.samples)-1] {
		next := s.samples[i+1]
		ends := x.marker() && (x.position <= next.position || !s.beneathFirst(i)) // One from before the series' first may be that of a failed scrape.
		if !ends && next.t-x.t > closest*3/2 {
			all = append(all, batch.Span{From: x.t, To: next.t - 1})
		}
	}
	if !s.last().marker() {
		all = append(all, batch.Span{From: s.last().t, To: batch.Forever})
	}
	return all
}

// beneathFirst reports whether a sample is older than all those with which its series began.
func (s series) beneathFirst(i int) bool {
	first := slices.MinFunc(s.samples, func(a, b sample) int { return cmp.Compare(a.position, b.position) })
	return s.samples[i].t < first.t
}

// mayLack reports whether some of the matching series in a group may lack a sample in a span. One that is merely between two
// scrapes does not, while its producer is on time.
func (v *view) mayLack(group labels.Labels, span batch.Span) bool {
	overlaps := func(s batch.Span) bool { return s.From < span.To && s.To > span.From }
	lost := batch.Span{From: batch.Forever, To: batch.Never}
	for _, a := range v.heard {
		for _, s := range a.lost {
			lost = batch.Span{From: min(lost.From, s.From), To: max(lost.To, s.To)}
		}
	}
	return overlaps(lost) || v.wasRefused(group, span) || v.mayClash(group, span) || slices.ContainsFunc(v.within(group), func(s series) bool {
		if v.disputed(s) && span.To >= s.last().t || slices.ContainsFunc(v.heldBack(s), overlaps) {
			return true
		}
		return slices.ContainsFunc(append(s.holes(), v.dueAtSignOff(s)...), func(hole batch.Span) bool {
			return overlaps(hole) && v.mayBeReal(hole)
		})
	})
}

// wasRefused reports whether a refused sample of a matching series in a group may be missed in a span.
func (v *view) wasRefused(group labels.Labels, span batch.Span) bool {
	for _, a := range v.heard {
		for _, d := range a.tooOld {
			if selected(v.selectors, d.labels) && isIn(group, d.labels) && d.t <= span.To &&
				span.From < max(d.t+d.every*3/2, v.silentUntil(batch.Span{From: d.t, To: v.missedUntil(d)})) {
				return true
			}
		}
	}
	return false
}

// dueAtSignOff returns the times from a turn that a series had missed until its collector signed off.
// That is judged at once, and so however soon the series then has another sample.
func (v *view) dueAtSignOff(s series) (all []batch.Span) {
	sealed := map[batch.Stream]int64{}
	for _, a := range v.heard {
		if a.kind == batch.Sequenced {
			sealed[a.stream] = max(sealed[a.stream], a.seal)
		} else if i, _ := s.search(sealed[a.stream] + 1); a.kind == batch.Retire && i > 0 && !s.samples[i-1].marker() {
			turn, jitter := s.samples[i-1].t+s.closest(), min(s.closest()/10, 1000)
			if by, scraped := (series{samples: s.samples[:i]}).scraper(); scraped && by == a.stream && sealed[a.stream] > turn+jitter {
				all = append(all, batch.Span{From: turn - jitter, To: sealed[a.stream]})
			}
		}
	}
	return all
}

func (v *view) mayBeReal(hole batch.Span) bool {
	return hole.To != batch.Forever || hole.From < v.through || v.mayBeRetired() || !v.punctual()
}

// silentUntil extends the time for which a refused sample is missing. No refusal can show its series while its
// producer's other series are missing too.
func (v *view) silentUntil(missed batch.Span) int64 {
	until := missed.To
	if heard := v.log[v.heard[len(v.heard)-1].position].clock; len(v.saved) == 0 && heard < missed.To {
		// It has no other series, and is silent until it is retired. That is at the first entry after its time, however late.
		retired := slices.IndexFunc(v.log, func(m moment) bool { return m.clock > heard+v.limits.Retire })
		if retired < 0 {
			return batch.Forever
		}
		return max(until, v.log[retired].clock)
	}
	for _, s := range v.saved {
		for _, hole := range s.holes() {
			end := hole.To
			if end == batch.Forever && v.through > hole.From+endAfter { // The producer has carried on without it.
				end = hole.From + endAfter
			}
			if hole.From <= missed.To && v.mayBeReal(hole) {
				until = max(until, end)
			}
		}
	}
	return until
}

// missedUntil is the last step at which a selector would have seen a refused sample.
func (v *view) missedUntil(d debt) int64 {
	for _, s := range v.saved {
		if i, _ := s.search(d.t + 1); i < len(s.samples) && labels.Equal(s.labels, d.labels) {
			return min(s.samples[i].t, d.t+lookback)
		}
	}
	return d.t + lookback
}

// partly reports whether some of the producer's series may be overdue while others are not.
func (v *view) partly() bool {
	return slices.ContainsFunc(v.saved, func(s series) bool { return !s.last().marker() && s.last().t < v.through || v.disputed(s) })
}

// delay is the most that can be taken for a sender's usual delay: that of two samples in a row, or of the oldest
// new ones in two batches in a row, since a sender may flush less often than it samples.
func (v *view) delay() (most int64) {
	for _, s := range v.saved {
		for _, samples := range [][]sample{s.samples, s.firstOfBatches(), v.takenOver(s)} {
			before := int64(0)
			for _, x := range samples {
				late := v.log[x.position].clock - x.t
				most, before = max(most, min(late, before, longestDelay)), late
			}
		}
	}
	return most
}

// held is the most by which a slow scrape holds back the seal of one of the producer's collectors. That is waited for, but
// only if the collector has said so, while it is still heard from, and for no longer than the scrape really takes.
func (v *view) held() (most int64) {
	last := map[batch.Stream]arrival{}
	for _, a := range v.heard {
		if a.kind == batch.Sequenced && !a.replay {
			last[a.stream] = a
		}
	}
	for _, a := range last {
		if a.held > longestDelay || v.now().clock > v.log[a.position].clock+v.limits.Overdue+2000 {
			continue
		}
		for _, scrape := range v.scrapes {
			if scrape.From <= a.seal && a.seal < scrape.To {
				most = max(most, min(a.held, scrape.To-scrape.From))
			}
		}
	}
	return most
}

// firstOfBatches returns, newest first, the oldest sample of each batch among those that extended the series.
func (s series) firstOfBatches() (first []sample) {
	for _, x := range slices.Backward(s.samples) {
		if n := len(first); n == 0 || x.position < first[n-1].position {
			first = append(first, x)
		} else if x.position == first[n-1].position {
			first[n-1] = x
		}
	}
	return first
}

// reach is no less than how far before its steps an expression's windows begin.
func reach(expr parser.Expr) (ms int64) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.MatrixSelector:
			ms += n.Range.Milliseconds()
		case *parser.SubqueryExpr:
			ms += n.Range.Milliseconds()
		case *parser.VectorSelector:
			ms += n.OriginalOffset.Milliseconds()
		}
		return nil
	})
	return ms + 1
}

// untimed reports whether no sample has come after one that was older, so that no interval can be known.
func (s series) untimed() bool {
	return !slices.ContainsFunc(s.samples, func(x sample) bool { return x.position <= s.last().position && x.t < s.last().t })
}

// mayHaveEnded reports whether, since a series' last sample, its producer has been retired or has carried on for 5 minutes.
func (v *view) mayHaveEnded(s series) bool {
	since := v.log[s.last().position].clock
	for _, a := range v.heard {
		clock := v.log[a.position].clock
		if a.position > s.last().position {
			if a.kind == batch.Retire || clock > since+v.limits.Retire {
				return true
			} else if a.news {
				since = clock
			}
		}
	}
	return v.through > s.last().t+endAfter
}

// longestGap bounds what can be taken for the producer's interval.
func (p *producer) longestGap() (gap int64) {
	for _, s := range p.series {
		for i := 1; i < len(s.samples); i++ {
			gap = max(gap, s.samples[i].t-s.samples[i-1].t)
		}
	}
	return min(gap, longestRhythm)
}

// scraper returns the collector that is waited for on a series' account, until three samples in a row have been pushed.
func (s series) scraper() (_ batch.Stream, ok bool) {
	pushes, arrived := 0, s.last().position
	for _, x := range slices.Backward(s.samples) {
		if x.position > arrived { // It came late, so was never the newest.
			continue
		} else if !x.pushed {
			return x.stream, pushes < 3
		}
		pushes, arrived = pushes+1, x.position
	}
	return 0, false
}

// sealedBy is the highest seal that has been taken from a collector.
func (v *view) sealedBy(stream batch.Stream) int64 {
	sealed := batch.Never
	for _, a := range v.heard {
		if a.stream == stream && v.takesSeal(a) {
			sealed = max(sealed, a.seal)
		}
	}
	return sealed
}

// takesSeal is false of a seal that is so far ahead that its samples were refused.
func (v *view) takesSeal(a arrival) bool {
	return a.kind == batch.Sequenced && a.seal <= v.log[a.position].clock+v.limits.Ahead
}

// between is how long a series may go without a sample while its producer sends news. A push has them all.
func (s series) between() int64 {
	if s.last().pushed {
		return 0
	}
	return s.closest()
}
