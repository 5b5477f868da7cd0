package roster

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A refused series has no interval that could be relied on, and none is guessed. A selector would have
// seen its sample for the whole lookback, so that is how long the sample is missing. Only the next sample of that very
// series ends this sooner: a stale marker, or one that is taken. Whatever is not remembered thus names more.

// These bound the refused series that are remembered: those of a producer, and the labels of a whole shard's.
const maxRefusedSeries, maxRefusedBytes = 1024, 4 << 20

// A refusedSeries is one whose samples have been refused from first to last, with no more than a lookback between two.
type refusedSeries struct {
	labels      labels.Labels // abridged
	team        string        // its team's selector, if that is known
	first, last int64
}

// missing is for a series whose next sample is at a time.
func (s refusedSeries) missing(next int64) absence.Extent {
	return absence.Extent{Cause: Limited, Span: batch.Span{From: s.first - 1, To: min(max(s.last, next-1), s.last+rosterview.Lookback)}}
}

func (p *Producer) findRefused(abridged labels.Labels) (int, bool) {
	return slices.BinarySearchFunc(p.refused, abridged, func(s refusedSeries, l labels.Labels) int { return labels.Compare(s.labels, l) })
}

// noteRefused notes a sample that a limit has refused, unless it may be a replay of one that is saved. The labels are from brief,
// and next is from nextTaken.
func (in *intake) noteRefused(s Sample, l labels.Labels, team string, next int64) {
	r := in.roster
	p := in.producer
	if s.T <= batch.Never || in.mayBeSaved(s) {
		return
	} else if s.IsMarker() {
		if len(p.refused) == 0 || !in.hasFailure(s.T) {
			r.endRefused(p, l, s.T)
		}
		return
	} else if s.IsZero() && isUp(l) {
		r.reopenRefused(p, s.T)
	}
	if until, known := in.sender.orNil().RefusedUntil(s.Series, s.T, next); known {
		r.noteEpisode(s.T, until).Series.Add(s.Series)
		return
	} else if s.Series >= 0 && s.T < p.columns.last(s.Series) && !in.sender.orNil().WasRetiredAt(p.columns.last(s.Series)) { // Another sender has had it since.
		r.noteEpisode(s.T, min(p.columns.last(s.Series)-1, next-1, s.T+rosterview.Lookback)).Series.Add(s.Series)
		return
	}
	if i, known := p.findRefused(l); known && s.T > p.refused[i].last+rosterview.Lookback {
		r.endRefused(p, l, s.T)
	}
	switch i, known := p.findRefused(l); {
	case known && s.T >= p.refused[i].first:
		p.refused[i].last = max(p.refused[i].last, s.T)
	case known && s.T+rosterview.Lookback >= p.refused[i].first:
		p.refused[i].first = s.T
	case !known && p != r.standIn && len(p.refused) < maxRefusedSeries && r.refusedBytes+labelBytes(l) <= maxRefusedBytes:
		p.refused, r.refusedBytes = slices.Insert(p.refused, i, refusedSeries{l, team, s.T, s.T}), r.refusedBytes+labelBytes(l)
	default:
		r.noteEpisode(s.T, s.T+rosterview.Lookback).Include(l, team)
	}
	p.recatalog = true
	r.touch(p)
}

// hasFailure reports whether a scrape is known to have failed at a time. The whole target may have been refused, up and all,
// and then nothing else shows that its stale markers end nothing.
func (in *intake) hasFailure(at int64) bool {
	if in.failures == nil {
		in.failures = map[int64]bool{}
		for _, t := range in.batch.Failing {
			in.failures[t] = true
		}
		samples := &in.batch.Samples
		for n, i := range in.columns {
			if in.sender.orNil().Has(i) && in.sender.IsUp(i) || i < 0 && isUp(in.names[n]) {
				for j, end := samples.Bounds(n); j < end; j++ {
					in.failures[samples.Times[j]] = in.failures[samples.Times[j]] || samples.Floats[j] == 0
				}
			}
		}
	}
	return in.failures[at] || in.sender != nil && in.sender.FailedAt(at)
}

// reopenRefused is for a failure that is told after its markers have ended some refusals. Their series are no longer
// followed one by one, so they are missing for a whole lookback.
func (r *Roster) reopenRefused(p *Producer, failed int64) {
	for _, all := range [...][]*Absence{p.absences, r.noted} {
		for _, a := range all {
			if a.Followed && a.To == failed-1 {
				longer := r.noted.Find(absence.Extent{Cause: Limited, Span: batch.Span{From: a.To, To: failed + rosterview.Lookback}})
				longer.Unlisted = a.Unlisted.Clone().Union(longer.Unlisted)
			}
		}
	}
}

// nextTaken returns the time of the sample that follows a refused one in its batch, if that is taken, and else batch.Forever.
func nextTaken(refused int64, following []int64, oldest int64) int64 {
	if len(following) > 0 && following[0] > refused && following[0] >= oldest {
		return following[0]
	}
	return batch.Forever
}

// endRefusals takes a batch's saved samples, before its lane has learned from them.
func (in *intake) endRefusals() {
	r := in.roster
	p := in.producer
	if len(p.refused)+len(p.absences)+len(r.noted) == 0 {
		return
	}
	for _, turn := range in.batch.Turns {
		if turn.Outcome == batch.ScrapeFailed {
			r.reopenRefused(p, turn.At)
		}
	}
	for samples := range lane.BySeries(in.samples) {
		i := samples[0].Series
		brief := labels.EmptyLabels()
		// A late sample from among the refused ones gives the series an interval, and ends nothing.
		if len(p.refused) > 0 && (!in.sender.Timed(i) || !in.sender.CarriesOnEvenly(samples)) {
			brief = absence.Brief(p.name(i))
		}
		for _, s := range samples {
			if !brief.IsEmpty() && s.T > in.sender.Standing(i).Last {
				r.endRefused(p, brief, s.T)
			}
			if s.IsZero() && in.sender.IsUp(i) {
				r.reopenRefused(p, s.T)
			}
		}
	}
}

// noteEpisode notes a refusal that is not followed up. It makes one absence with all the refusals that it overlaps.
func (r *Roster) noteEpisode(t, to int64) *Absence {
	e := absence.Extent{Cause: Limited, Span: batch.Span{From: t - 1, To: to}}
	if n := len(r.noted); n > 0 && r.noted[n-1].Episode && r.noted[n-1].Overlaps(e.Span) {
		r.noted[n-1].Extent = r.noted[n-1].Hull(e)
		return r.noted[n-1]
	}
	a := r.noted.Find(e)
	a.Episode = true
	return a
}

// endRefused takes a sample that is a stale marker, or the first to be taken, of a series that may have been refused. The labels are from brief.
func (r *Roster) endRefused(p *Producer, l labels.Labels, t int64) {
	if i, known := p.findRefused(l); known && t >= p.refused[i].last {
		r.closeRefused(p.refused[i], t)
		p.refused = slices.Delete(p.refused, i, i+1)
	}
}

func (r *Roster) closeRefused(s refusedSeries, next int64) {
	e := s.missing(next)
	e.Followed = e.To < s.last+rosterview.Lookback
	r.noted.AddUnlisted(e, s.labels, s.team)
	r.refusedBytes -= labelBytes(s.labels)
}

// expireRefused forgets the series whose next sample could no longer shorten anything.
func (r *Roster) expireRefused(p *Producer) {
	var kept []refusedSeries
	for _, s := range p.refused {
		if s.last+rosterview.Lookback+lane.MaxDelay < r.clock {
			r.closeRefused(s, batch.Forever)
		} else {
			kept = append(kept, s)
		}
	}
	for _, a := range r.noted { // Each absence describes its series in some kilobytes, so a full server keeps fewer, and names more.
		a.Episode = a.Episode || a.Cause == Limited && r.under(PressureHigh)
	}
	p.refused = kept
	r.record(p)
}

// hasRecentRefusals reports whether refusedMeanwhile may depend on the producer's state, or on how far it has come.
func (p *Producer) hasRecentRefusals() bool {
	return len(p.refused) > 0 || p.missingUntil > p.lastSeen()
}

// refusedMeanwhile returns the further time for which refused series are missing, because their producer fell silent
// or lost other series while they were being refused. They are not in its catalog, and no refusal shows them then.
func (p *Producer) refusedMeanwhile(all []*Absence) (more []*Absence) {
	if p.ID == batch.UnreadPush { // Its silence means that pushes fit again.
		return nil
	}
	for _, a := range all {
		if a.Cause != Limited || a.Unlisted == nil {
			continue
		}
		to := a.To
		for _, other := range all {
			failed := other.From == a.To // What has ended the refusals may be the stale marker of a scrape that failed.
			beginsWithin := a.From < other.From && other.From <= a.To
			if other.Cause != Limited && beginsWithin && (!a.Followed || failed) {
				to = max(to, other.To)
			}
		}
		if p.state == Absent && a.To > p.lastSeen() {
			to = batch.Forever
		}
		if to > a.To {
			more = append(more, &Absence{Extent: absence.Extent{Cause: Limited, Span: batch.Span{From: a.From, To: to}}, Unlisted: a.Unlisted})
		}
	}
	return more
}

func (p *Producer) lastSeen() int64 {
	if p.Through == batch.Never {
		return p.heard
	}
	return p.Through
}

// hearUnsaved is for a producer that has had no sample saved, and so has no gap that could stand for a silence.
func (r *Roster) hearUnsaved(p *Producer) {
	all := p.absences
	justEnded := func(s refusedSeries) bool {
		return p.heard < s.last+rosterview.Lookback && s.last+rosterview.Lookback <= r.clock
	}
	if slices.ContainsFunc(p.refused, justEnded) { // Describing them takes far longer than a small batch may.
		all = slices.Concat(all, p.openRefusals())
	}
	for _, a := range all {
		if a.Unlisted != nil && p.heard < a.To && a.To <= r.clock && p.ID != batch.UnreadPush {
			longer := r.noted.Find(absence.Extent{Cause: Limited, Span: batch.Span{From: a.From, To: r.clock}})
			longer.Unlisted = a.Unlisted.Clone().Union(longer.Unlisted)
		}
	}
	p.heard = r.clock
	p.Arrived = r.clock
}

// mayBeSaved reports whether a sample's series has gone past it for some sender, and nothing shows that it went past without it.
func (in *intake) mayBeSaved(s Sample) bool {
	if in.sender.orNil().Has(s.Series) {
		return in.sender.MayHave(s.Series, s.T, in.batch)
	}
	for other := range in.producer.lanes {
		if other.MayHave(s.Series, s.T, in.batch) {
			return true
		}
	}
	return false
}

// openRefusals are not kept, since they follow from the refused series. They have an end, which may yet move.
func (p *Producer) openRefusals() []*Absence {
	var open absence.Builder
	for _, s := range p.refused {
		open.AddUnlisted(s.missing(batch.Forever), s.labels, s.team)
	}
	return open.Done()
}

func isUp(l labels.Labels) bool { return l.Get(model.MetricNameLabel) == "up" }
