package lane

import (
	"cmp"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
	"vouch/internal/wire/format"
)

// A series that has ended and come back lacks nothing in between, as far as anybody knows. But it may have had another
// life there, whose samples are yet to come. So that time is kept in Producer.away, where it names nobody, for as long
// as samples are taken for it. Late samples move time between there and the gaps, in whatever order they arrive:
//
//	a late sample in the time away             the rest of that time is a gap
//	a late marker, once known to be an ending  the gap that follows it is time away

// leastAway is how many such times a producer keeps, besides one for each of its series. They are
// never merged as absences are: one that was too wide would have a late sample name time that lacks nothing.
const leastAway = 256

// An awayTime lies between two samples of a series.
type awayTime struct {
	series, interval int32 // the interval is 0 if it was not known
	last, next       int64
}

// ShortestPause is as short as any time away that coverage heeds.
const ShortestPause = 2 * 60_000

func (a awayTime) isLong() bool { return a.next-a.last > ShortestPause }

// noteAway keeps even the shortest time if there are other senders, since this one does not cover that for them.
func (l *Lane) noteAway(i int32, last, next, interval int64) {
	if next-last > interval*3/2 || l.Shared && next > last {
		l.away = append(l.away, awayTime{i, int32(min(interval, MaxGap)), last, next})
		l.Changed = l.Changed || l.Shared || l.away[len(l.away)-1].isLong()
	}
}

// noteReturn comes before a sample extends a series that has ended, or may have. The time since a failed scrape is named as a whole.
func (in *Intake) noteReturn(sample *Sample) {
	s := in.at(sample.Series)
	if in.Shared && sample.IsMarker() && !s.has(stale) && s.status == ended { // It only confirms what a scrape has shown.
		return
	}
	last := s.last
	if !s.has(stale) && (in.batch.Imported || in.Shared) { // It may only have given way to another lane.
		if sample.T-last <= s.interval()*3/2 {
			return
		}
		last = shortOf(last, s.interval())
		in.keepUnheard(sample, last)
	}
	inferred := in.batch.Kind == batch.Push && !in.batch.Imported
	if inferred || in.Shared || s.status == failing {
		in.noteAway(sample.Series, last, sample.T, s.scrapeInterval())
	}
}

// keepUnheard follows the return of a series that only another sender had ended. For this one it had not, so the time since stays named.
func (in *Intake) keepUnheard(sample *Sample, since int64) {
	if b, stopped := in.scrapes.Stopped(sample.Series); !stopped || b.Inherited {
		unheard := in.Unheard(sample.Series, since+1, batch.Never)
		unheard.To = min(unheard.To, sample.T-1)
		in.noted.Add(unheard, sample.Series)
	}
}

// markFinal finds the late stale markers, and when their series resume if the batch shows that.
func (in *Intake) markFinal() {
	for i := range in.Samples {
		s := &in.Samples[i]
		late := s.Doubtful || in.batch.Imported // History fills the gap that leads up to its series' live samples.
		if !late || !s.IsMarker() {
			continue
		}
		s.final = true
		if s.resumes == 0 && i+1 < len(in.Samples) && in.Samples[i+1].Series == s.Series {
			s.resumes = in.Samples[i+1].T
		}
	}
}

// shrink notes what one series' late samples leave of an absence, if any of them is in it. A marker that ends the series
// in the middle of a gap closes that until the series' next sample. Only an import is sure to know which that is.
func (l *Lane) shrink(e absence.Extent, late []Sample) (touched bool) {
	if last := late[len(late)-1]; e.Merged && last.final && last.stated == 0 { // It says nothing of the other outages in there.
		last.final = false
		late = append(slices.Clone(late[:len(late)-1]), last)
	}
	for _, s := range late {
		if s.final && s.stated == 0 && e.Cause == absence.Gap && e.Interval > 0 && e.From-e.Interval/2 < s.T {
			l.noteAway(s.Series, s.T, min(cmp.Or(s.resumes, batch.Forever), e.To+1), e.Interval)
		}
	}
	if e.Cause == absence.Overdue && e.Interval > 0 { // The series had not ended before them, so later steps' windows lack that time too.
		end := slices.IndexFunc(late, func(s Sample) bool { return s.IsMarker() && s.T > e.From-e.Interval/2 })
		if end < 0 {
			end = len(late) - 1
		}
		gap := e
		gap.Cause = absence.Gap
		gap.To = min(e.To, late[end].T)
		addRest(&l.noted, gap, late)
	}
	return addRest(&l.noted, e, late)
}

// resumeGaps opens a gap wherever a late sample shows that its series was not away.
func (in *Intake) resumeGaps() (opened bool) {
	span := batch.Span{From: batch.Forever, To: batch.Never}
	for i := 0; len(in.away) > 0 && i < len(in.Samples); i++ {
		if s := &in.Samples[i]; s.Doubtful {
			span = batch.Span{From: min(span.From, s.T-1), To: max(span.To, s.T)}
		}
	}
	if span.From > span.To {
		return false
	}
	for n, a := range in.away {
		if a.next <= span.From || a.last >= span.To {
			continue
		}
		late := in.between(a.series, a.last, a.next)
		if len(late) == 0 {
			continue
		}
		in.away[n].next, in.Changed, opened = late[0].T, in.Changed || a.isLong(), true
		interval := cmp.Or(int64(a.interval), in.at(a.series).scrapeInterval(), medianGap(late), FirstInterval)
		in.shrink(absence.Extent{Cause: absence.Gap, Span: batch.Span{From: late[0].T - 1, To: a.next - 1}, Interval: interval}, late)
	}
	return opened
}

// between returns a series' samples between two times.
func (in *Intake) between(i int32, after, before int64) []Sample {
	place := func(t int64) int {
		return sort.Search(len(in.Samples), func(n int) bool {
			return cmp.Or(cmp.Compare(in.Samples[n].Series, i), cmp.Compare(in.Samples[n].T, t)) >= 0
		})
	}
	return in.Samples[place(after+1):place(max(before, after+1))]
}

// trimAway drops the times for which no sample is taken any more, and then the oldest of those that are too many.
func (l *Lane) trimAway() {
	had := len(l.away)
	l.away = slices.DeleteFunc(l.away, func(a awayTime) bool { return a.next+l.Late < l.Clock })
	if extra := len(l.away) - leastAway - l.size; extra > 0 && !l.SharesAway() {
		slices.SortStableFunc(l.away, func(a, b awayTime) int { return cmp.Compare(a.next, b.next) })
		l.away = slices.Clone(l.away[extra:])
	} else if len(l.away) == 0 {
		l.away = nil
	}
	if len(l.away) < had {
		l.Changed = true
	}
}

// SharesAway reports whether the lane's times away are held against other lanes'. Those that are too many then go by ForgetAway.
func (l *Lane) SharesAway() bool { return l.Shared && l.GoesBy(format.ReturnsAreJudgedFirst) }

// SurplusAway returns a time through which the times away must be forgotten, since they are too many, or batch.Never.
func (l *Lane) SurplusAway() int64 {
	room := leastAway + l.size
	if len(l.away) <= 3*room || !l.SharesAway() {
		return batch.Never
	}
	ends := make([]int64, len(l.away))
	for n, a := range l.away {
		ends[n] = a.next
	}
	slices.Sort(ends)
	return ends[len(ends)-room-1]
}

// ForgetAway drops the lanes' times away that end by a time. Where two lanes have seen one pause, it stays for both or for neither.
func ForgetAway(lanes []*Lane, through int64) {
	keptSince := map[int32]int64{}
	for _, l := range lanes {
		for _, a := range l.away {
			straddles := a.last < through && through < a.next
			if since, known := keptSince[a.series]; straddles && (!known || a.last < since) {
				keptSince[a.series] = a.last
			}
		}
	}
	for _, l := range lanes {
		keptOne := map[int32]bool{}
		l.away = slices.DeleteFunc(l.away, func(a awayTime) bool {
			since, known := keptSince[a.series]
			isSamePause := known && since < a.next && a.next <= through
			if isSamePause && !keptOne[a.series] {
				keptOne[a.series] = true
				return false
			}
			return a.next <= through
		})
		l.Changed = true
	}
}

// renumberAway follows the series to their new places.
func (l *Lane) renumberAway(places []int32) {
	for i, a := range l.away {
		l.away[i].series = places[a.series]
	}
	l.away = slices.DeleteFunc(l.away, func(a awayTime) bool { return a.series < 0 })
}

func (l *Lane) encodeAway(e *encoding.Encbuf) {
	e.PutUvarint(len(l.away))
	for _, a := range l.away {
		e.PutUvarint(int(a.series))
		e.PutUvarint(int(a.interval))
		e.PutVarint64(l.Through - a.next)
		e.PutVarint64(a.next - a.last)
	}
}

func (l *Lane) decodeAway(d *codec.Decoder) {
	for range d.Count() {
		i := d.Uvarint64()
		d.Require(i < uint64(len(l.places)) && l.Has(int32(i)))
		a := awayTime{series: int32(i), interval: int32(d.UpTo(MaxGap)), next: l.Through - d.Varint64()}
		a.last = a.next - d.Varint64()
		l.away = append(l.away, a)
	}
}
