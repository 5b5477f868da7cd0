package roster

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// A refused series has no interval that could be relied on, and none is guessed. A selector would have seen its
// sample for the whole lookback, so that is how long the sample is missing. Only the next sample of that very
// series ends this sooner: a stale marker, or one that is taken. Whatever is not remembered thus names more.

var lookback = engine.Lookback.Milliseconds()

// These bound the refused series whose next sample is looked out for, in a producer and in a shard.
const maxRefusedByProducer, maxRefusedByShard = 1 << 13, 1 << 16

// noteRefused notes a sample that a limit has refused, unless it may be a replay of one that is saved.
func (r *Roster) noteRefused(in *Intake, s Sample, l labels.Labels) {
	if s.T <= batch.Never || in.mayBeSaved(s) {
		return
	}
	p, hash := in.Producer, labels.StableHash(l)
	before, known := p.refused[hash]
	if known && s.T >= before {
		r.succeed(p, hash, s.T)
	}
	if s.isMarker() {
		return
	}
	least := s.T
	switch {
	case s.Series >= 0 && s.T < p.series[s.Series].last:
		least = min(s.T+lookback, p.series[s.Series].nextAfter(s.T)-1)
	case known && s.T < before:
		least = min(s.T+lookback, before)
	case len(p.refused) >= maxRefusedByProducer || r.refusedSeries >= maxRefusedByShard:
		least += lookback
	default:
		r.awaitRefused(p, hash, s.T)
	}
	a := r.noteLimited(s.T-1, s.T+lookback, least)
	if s.Series >= 0 {
		a.series.add(s.Series)
	} else if !known || s.T < before || s.T > before+lookback { // Else it joins an absence that has the series.
		a.unlisted = a.unlisted.with(l)
	}
}

// nextAfter bounds the time of a series' first saved sample after t, unless a gap lies between.
func (s *series) nextAfter(t int64) int64 {
	return max(s.first, min(s.last, t+s.usual(lookback)*3/2))
}

func (r *Roster) awaitRefused(p *Producer, hash uint64, t int64) {
	if p.refused == nil {
		p.refused = map[uint64]int64{}
	}
	p.refused[hash] = t
	r.refusedSeries++
}

// succeed ends the time for which a series' last refused sample is missing, as it has another at t.
func (r *Roster) succeed(p *Producer, hash uint64, t int64) {
	last := p.refused[hash]
	r.noteLimited(last-1, last+lookback, min(max(t-1, last), last+lookback))
	delete(p.refused, hash)
	r.refusedSeries--
}

// noteTaken is for samples that have been saved, by series and then time.
func (r *Roster) noteTaken(p *Producer, samples []Sample) {
	for i := 0; i < len(samples) && len(p.refused) > 0; i++ {
		hash := labels.StableHash(p.name(samples[i].Series))
		if last, known := p.refused[hash]; known && samples[i].T >= last {
			r.succeed(p, hash, samples[i].T)
		}
	}
}

// expireRefused stops looking out for the series whose next sample could no longer shorten anything.
func (r *Roster) expireRefused(p *Producer) {
	for _, hash := range slices.Sorted(maps.Keys(p.refused)) {
		if p.refused[hash]+lookback+maxDelay < r.clock {
			r.succeed(p, hash, batch.Forever)
		}
	}
	r.record(p)
	if len(p.refused) == 0 {
		p.refused = nil
	}
}

func (r *Roster) noteLimited(from, to, least int64) (a *Absence) {
	e := absenceSpan{Cause: Limited, Span: batch.Span{From: from, To: to}}
	if n := len(r.noted); n > 0 && r.noted[n-1].joins(e) {
		a = r.noted[n-1]
		a.absenceSpan = a.hull(e)
	} else {
		a = r.noted.find(e)
	}
	a.Least = max(a.Least, least)
	return a
}

// joins reports whether two absences are of one episode of refusals.
func (e absenceSpan) joins(o absenceSpan) bool {
	return e.Cause == Limited && o.Cause == Limited && e.overlaps(o.Span)
}

// shorten ends each episode of refusals as early as its series allow. It changes the list.
func (p *Producer) shorten(all []*Absence) {
	var awaited []int64
	for i, a := range all {
		if a.Cause != Limited || a.Least >= a.To {
			continue
		} else if awaited == nil {
			awaited = slices.Sorted(maps.Values(p.refused))
		}
		shorter := &Absence{absenceSpan: a.absenceSpan, Least: a.Least, series: a.series, unlisted: a.unlisted}
		shorter.To = a.Least
		if n, _ := slices.BinarySearch(awaited, a.To+1); n > 0 {
			shorter.To = max(a.Least, awaited[n-1]+lookback)
		}
		if shorter.To < a.To {
			all[i] = shorter
		}
	}
}

// refusedMeanwhile returns the further time for which refused series are missing, because their producer fell silent
// or lost other series while they were being refused. They are not in its catalog, and no refusal shows them then.
func (p *Producer) refusedMeanwhile(all []*Absence) (more []*Absence) {
	for _, a := range all {
		if a.Cause != Limited || a.unlisted == nil {
			continue
		}
		to := a.To
		for _, other := range all {
			if other.Cause != Limited && a.From < other.From && other.From <= a.To {
				to = max(to, other.To)
			}
		}
		if p.state == Absent && a.To > p.lastSeen() {
			to = batch.Forever
		}
		if to > a.To {
			more = append(more, &Absence{absenceSpan: absenceSpan{Cause: Limited, Span: batch.Span{From: a.From, To: to}}, unlisted: a.unlisted})
		}
	}
	return more
}

func (p *Producer) lastSeen() int64 {
	if p.through == batch.Never {
		return p.heard
	}
	return p.through
}

// hearUnsaved is for a producer that has had no sample saved, and so has no gap that could stand for a silence.
func (r *Roster) hearUnsaved(p *Producer) {
	for _, a := range p.absences {
		if p.heard < a.To && a.To <= r.clock {
			r.noteLimited(a.From, r.clock, r.clock)
		}
	}
	p.heard, p.arrived = r.clock, r.clock
}

// mayBeSaved reports whether a sample's series has gone past it, and nothing shows that it went past without it.
func (in *Intake) mayBeSaved(s Sample) bool {
	p := in.Producer
	if s.Series < 0 || s.T > p.series[s.Series].last || in.batch.Kind == batch.Sequenced && s.T > in.stream.sealed {
		return false
	}
	// Any other absence stays as it is, and goes on naming the sample.
	return !slices.ContainsFunc(p.absences, func(a *Absence) bool {
		return a.untimed && a.From < s.T && s.T <= a.To && a.series.has(s.Series)
	})
}
