package roster

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
)

// A collector marks the series that a scrape lacks, but only those that it remembers. It forgets them with its folder, one
// of version 0.2 kept none, and a restore can lose the marker itself. The series would then be named until it was abandoned,
// with its last value in every answer. So the shard does what the collector would have done, in two steps:
//
//  1. A series was in one scrape of its target, and is not in the next. That is kept in Producer.unexplained, as
//     Overdue from the one to the other, with the number of the collector that made the second in place of an interval.
//  2. The collector has sealed a whole interval past that scrape, and a scrape of the target in its present epoch, so no other batch
//     or target of its own has the series. It gets a stale marker at the time of the first, whose up then says whether it has ended or is failing.
//
// The first of those scrapes may have been saved only in part: a large one takes several batches, and its collector can die between
// them. The series may then have been in it, and have gone at any time since. Such an entry is merged, since it stands for
// all of those times. Its marker is dated at a scrape of the present epoch, which leaves a gap before it. While the
// rest of the scrape may yet come, the entry is unproven too.

// A scrapeLog is the times of the scrapes that have had each of a producer's series, from its newest saved one on.
type scrapeLog struct {
	*Producer
	inBatch map[int32][]int64 // in order, for the series that have any
}

// scrapesIn includes the samples that were refused, since those too show that their series is there.
func scrapesIn(in *Intake) scrapeLog {
	l, samples := scrapeLog{in.Producer, map[int32][]int64{}}, &in.batch.Samples
	var mixed absence.Set
	for _, n := range in.notes {
		if n.Kind >= batch.Stamped {
			l.inBatch[int32(n.Series)] = append(l.inBatch[int32(n.Series)], (n.T+rounding)/1000*1000)
		}
	}
	for place, i := range in.series {
		if from, to := samples.Bounds(place); i >= 0 && from < to && l.inBatch[i] == nil {
			l.inBatch[i] = samples.Times[from:to:to]
		} else if i >= 0 && from < to {
			l.inBatch[i] = append(l.inBatch[i], samples.Times[from:to]...)
			mixed.Add(i)
		}
	}
	for i := range mixed.All {
		slices.Sort(l.inBatch[i])
	}
	return l
}

func (l scrapeLog) newest(i int32) int64 {
	if times := l.inBatch[i]; times != nil {
		return max(l.series[i].lastScrape(), times[len(times)-1])
	}
	return l.series[i].lastScrape()
}

// next returns the first new scrape from a time on of a series that was in the scrape at last, give or take slack. It is 0 if there is none.
func (l scrapeLog) next(i int32, last, slack, from int64) int64 {
	times, saved := l.inBatch[i], l.series[i].last
	first, _ := slices.BinarySearch(times, last-slack)
	had := first < len(times) && times[first] <= last+slack || last-slack <= saved && saved <= last+slack
	if n, _ := slices.BinarySearch(times, max(from, saved+1)); had && n < len(times) {
		return times[n]
	}
	return 0
}

// slack is the most by which a series' lastScrape can be off.
func (s *series) slack() int64 { return rounding * int64(bit(s.has(stamped))) }

// markForgotten takes a collector's batch once its notes are read, and adds the markers that are due to it.
func (r *Roster) markForgotten(in *Intake) {
	p, b := in.Producer, in.batch
	// A collector states the interval at a target's first scrape, so the batches of one that carries on cost nothing here.
	resumes := b.Kind == batch.Resend || b.Seq == 1 || slices.ContainsFunc(in.notes, func(n batch.Note) bool { return n.Kind == batch.Scraped })
	lacked := func(a *Absence) bool { return a.Cause == Overdue && len(a.Series) > 0 }
	overtaken := slices.ContainsFunc(p.streams, func(c stream) bool { return c.opened > b.Seal })
	if !resumes && !overtaken && !slices.ContainsFunc(p.unexplained, lacked) {
		return
	}
	scrapes := scrapesIn(in)
	for _, a := range p.unexplained {
		if lacked(a) && a.Unproven && a.Interval == int64(in.number) {
			a.Merged = b.Kind != batch.Sequenced || !in.completes(a.To)
			a.Unproven = a.Merged && b.Kind == batch.Sequenced && b.Seq > 1
		}
	}
	if resumes {
		r.noteLacking(in, scrapes)
	}
	silent := func(c *stream) bool { return r.silent(p, c) }
	targets := sync.OnceValue(func() *targetIndex { return r.indexTargets(p) })
	// An earlier epoch may have lost a part of a scrape, so only one of this epoch that has been sealed is known to be whole.
	whole := func(w int32) bool {
		s := &p.series[w]
		return s.stream == in.number && !s.has(unsealed) && s.last <= b.Seal
	}
	// A series with no up does not show its target, so that takes all that were in the scrape or have come since.
	newestInDoubt := sync.OnceValue(func() (newest int64) {
		for w := range p.series {
			s := &p.series[w]
			if c := p.collectorOf(s); c != nil && (c == in.stream || silent(c)) && s.status < failing && !s.has(stamped|stale) && !whole(int32(w)) {
				newest = max(newest, s.last)
			}
		}
		return newest
	})
	// The collector that made the scrape speaks for it, or else the one that has taken over the target from that.
	speaks := func(a *Absence, i int32) bool {
		if n := a.Interval; n != int64(in.number) && (n < 1 || n > int64(len(p.streams)) || !silent(&p.streams[n-1])) {
			return false
		} else if own := targets().of(i); own != nil {
			return slices.ContainsFunc(own, whole)
		}
		return newestInDoubt() < a.To
	}
	newestWhole := sync.OnceValue(func() (newest int64) {
		for w := range int32(len(p.series)) {
			if whole(w) {
				newest = max(newest, p.series[w].last)
			}
		}
		return newest
	})
	// This is the time of a scrape that surely lacked a series. It is before a.To while there is none.
	lacking := func(a *Absence, i int32) int64 {
		if !a.Merged {
			return a.To
		}
		ups := targets().of(i)
		if up := slices.IndexFunc(ups, whole); up >= 0 {
			return p.series[ups[up]].last
		}
		return newestWhole()
	}
	var marked absence.Set // Each batch of a scrape may have noted a series.
	for _, a := range p.unexplained {
		if !lacked(a) {
			continue
		}
		for i := range slices.Clone(a.Series).All {
			s := &p.series[i]
			c, interval := p.collectorOf(s), s.usual(firstInterval)
			switch {
			case c == nil || marked.Has(i) || s.status >= failing || s.has(stale) || scrapes.newest(i) != a.From || a.To < r.clock-r.limits.Late.Milliseconds():
			case b.Kind != batch.Sequenced || min(b.Seal, r.clock) < a.To+interval+jitter(interval)+2*s.slack():
				continue
			case c != in.stream && (!silent(c) || in.stream.beside&streamBit(s.stream) != 0), !speaks(a, i), lacking(a, i) < a.To:
				continue // Another collector may yet have it.
			case in.stream.fails(batch.UnknownTarget) && targets().of(i) == nil:
				// Its witness may be of another target that was scraped in the same millisecond, so only a later scrape can lack it.
				a.Merged, a.Unproven = true, false
				continue
			default:
				in.mark(i, cmp.Or(p.failingSince(targets().of(i), a.To), lacking(a, i)))
				marked.Add(i)
			}
			a.Series.Remove(i)
		}
	}
	if overtaken { // Only now, since these series are judged once the batch's samples have been taken.
		r.noteOvertaken(in, scrapes)
	}
}

// completes reports whether the shard has all of a scrape once it has this batch, given that it has had a part in this batch
// or in its epoch. Of the batches that were cut together, only the last moves the seal. The first of an epoch does not show that.
func (in *Intake) completes(scrape int64) bool {
	b := in.batch
	if b.Kind == batch.Resend {
		return !b.Partial
	}
	return b.Seq > 1 && b.Seal > in.stream.sealed && b.Seal >= scrape
}

// failingSince returns when a target began to fail, if it still does and that was after the first scrape that lacked a series, and
// else 0. A failed scrape does not show that the series has gone, so it then fails with the target.
func (p *Producer) failingSince(ups []int32, lacked int64) int64 {
	for _, f := range p.failures {
		if f.open() && f.from > lacked && slices.ContainsFunc(ups, func(up int32) bool { return labels.Equal(p.name(up), f.up) }) {
			return f.from
		}
	}
	return 0
}

// mark adds a stale marker to the batch. A stamped series is judged by notes, so it gets one of those too.
func (in *Intake) mark(i int32, at int64) {
	p := in.Producer
	marker := Sample{Series: i, T: at, F: math.Float64frombits(value.StaleNaN)}
	in.Samples, in.marked = append(in.Samples, marker), append(in.marked, marker)
	p.foreign = max(p.foreign, at) // The collector's partials lack it.
	if s := &p.series[i]; s.has(stamped) {
		n := batch.Note{T: at, Series: uint32(i), Interval: uint32(s.interval()), Kind: batch.Gone}
		place, _ := slices.BinarySearchFunc(in.notes, n, compareNotes)
		in.notes = slices.Insert(in.notes, place, n)
	}
}

// TakeMarked visits, once, the series and times of the stale markers that were added to the batch.
func (in *Intake) TakeMarked(visit func(labels.Labels, int64)) {
	for _, marker := range in.marked {
		visit(in.Producer.name(marker.Series), marker.T)
	}
	in.marked = nil
}

// noteLacking finds the series that a scrape has left behind. Labels alone could point to the wrong target, so it takes a
// witness that was in the series' last scrape, to the millisecond: its own up or, if labels name none, any other series.
func (r *Roster) noteLacking(in *Intake, scrapes scrapeLog) {
	p, latest := in.Producer, in.Span(func(*Sample) bool { return true }).To
	var targets *targetIndex
	type question struct {
		last, from int64
		stream     uint8
	}
	answers := map[question]int64{}
	for n := range p.series {
		i, s := int32(n), &p.series[n]
		if s.has(isUp|stale) || s.status >= failing || p.collectorOf(s) == nil && scrapes.inBatch[i] == nil {
			continue
		}
		q, slack := question{last: scrapes.newest(i), stream: s.stream}, s.slack()
		if q.from = q.last + slack + 1; latest < q.from {
			continue
		}
		if q.last > s.lastScrape() {
			q.stream = in.number
		}
		// Two collectors that run side by side need not have the same series, so then only a target's first scrape counts.
		beside := q.stream != in.number && in.stream.sealed > q.last-p.times.Overdue.Milliseconds()
		witness := func(w int32) int64 {
			if other := &p.series[w]; other.has(stamped) || other.stream != q.stream && other.last >= q.last {
				return 0
			}
			at := scrapes.next(w, q.last, slack, q.from)
			if _, first := in.noteOn(&Sample{Series: w, T: at}, batch.Scraped); beside && !first {
				return 0
			}
			return at
		}
		if targets == nil {
			targets = r.indexTargets(p)
		}
		at, own := int64(0), targets.of(i)
		if own == nil && q.stream == in.number { // A witness that is out of turn may have gone to another target, and its collector will say.
			q.from = max(q.from, q.last+s.interval()/2)
		}
		for _, up := range own {
			at = max(at, witness(up))
		}
		if known, asked := answers[q]; own == nil && slack == 0 && asked {
			at = known
		} else if own == nil && slack == 0 && len(answers) < absence.MaxNoted { // Each is a pass over the batch's series.
			for w := range scrapes.inBatch {
				at = max(at, witness(w))
			}
			answers[q] = at
		}
		if at != 0 && at <= r.clock+r.limits.Ahead.Milliseconds() {
			e := absence.Extent{Cause: Overdue, Span: batch.Span{From: q.last, To: at}, Interval: int64(in.number), Merged: !in.completes(at)}
			e.Unproven = e.Merged && in.batch.Kind == batch.Sequenced
			p.unexplained.Add(e, i)
		}
	}
}

// noteOvertaken is noteLacking for a batch that was held up until a later epoch had saved scrapes of its own. Those
// lack any series whose newest sample comes only now. Nothing says any more which was the first of them, nor that it was whole.
func (r *Roster) noteOvertaken(in *Intake, scrapes scrapeLog) {
	p, newest := in.Producer, batch.Never
	overtook := func(w int32, scrape int64) bool {
		s := &p.series[w]
		c := p.collectorOf(s)
		return c != nil && !s.has(stamped) && scrape < min(c.opened, s.last)
	}
	witnesses := map[int64][]int32{} // one for each scrape that has been overtaken
	for w := range int32(len(p.series)) {
		for _, at := range scrapes.inBatch[w] {
			if overtook(w, at) && witnesses[at] == nil {
				witnesses[at], newest = []int32{w}, max(newest, at)
			}
		}
	}
	targets := sync.OnceValue(func() *targetIndex { return r.indexTargets(p) })
	for i := range int32(len(p.series)) {
		s, last := &p.series[i], scrapes.newest(i)
		if s.has(isUp) || last <= s.lastScrape() || last > newest+rounding {
			continue
		}
		own, slack := targets().of(i), rounding*int64(bit(in.hasStamps(i)))
		if own == nil && slack == 0 {
			own = witnesses[last]
		}
		for _, w := range own {
			times := scrapes.inBatch[w]
			if n, _ := slices.BinarySearch(times, last-slack); n < len(times) && times[n] <= last+slack && overtook(w, last+slack) {
				p.unexplained.Add(absence.Extent{Cause: Overdue, Span: batch.Span{From: last, To: p.series[w].last}, Interval: int64(p.series[w].stream), Merged: true}, i)
			}
		}
	}
}

// hasStamps reports whether the batch says that a series' target dates its samples.
func (in *Intake) hasStamps(i int32) bool {
	n, _ := slices.BinarySearchFunc(in.notes, batch.Note{Series: uint32(i)}, compareNotes)
	return n < len(in.notes) && in.notes[n].Series == uint32(i) && in.notes[n].Kind == batch.Stamped
}
