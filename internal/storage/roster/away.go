package roster

import (
	"cmp"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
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

func (a awayTime) isLong() bool { return a.next-a.last > shortestPause }

// A lateEnding is a late stale marker that has turned out to be an ending.
type lateEnding struct {
	series int32
	at     int64
}

func (p *Producer) noteAway(i int32, last, next, interval int64) {
	if next-last > interval*3/2 {
		p.away = append(p.away, awayTime{i, int32(min(interval, maxGap)), last, next})
		p.recatalog = p.recatalog || p.away[len(p.away)-1].isLong()
	}
}

// noteReturn comes before a sample extends a series that has ended, or may have. The time since a failed scrape is named as a whole.
func (r *Roster) noteReturn(in *Intake, sample *Sample) {
	s := &in.Producer.series[sample.Series]
	if s.status != failing || r.targetsOf(in).began[s.last] == (recoveries{}) {
		interval := s.scrapeInterval()
		if s.said(covered) && s.has(stale) && s.replica == in.batch.HAReplica && sample.T-s.last <= interval*3/2 {
			interval = 0 // However short the time, the other replica may have had the series in it; see noteOutlived.
		}
		in.Producer.noteAway(sample.Series, s.last, sample.T, interval)
	}
}

// shrink notes what one series' late samples leave of an absence, if any of them is in it. A marker that ends the series
// in the middle of a gap closes that until the series' next sample. Only an import is sure to know which that is.
func (r *Roster) shrink(p *Producer, e absence.Extent, late []Sample) (touched bool) {
	if last := late[len(late)-1]; e.Merged && last.final && last.stated == 0 { // It says nothing of the other outages in there.
		last.final = false
		late = append(slices.Clone(late[:len(late)-1]), last)
	}
	for _, s := range late {
		if s.final && s.stated == 0 && e.Cause == Gap && e.Interval > 0 && e.From-e.Interval/2 < s.T {
			p.noteAway(s.Series, s.T, min(cmp.Or(s.resumes, batch.Forever), e.To+1), e.Interval)
		}
	}
	if e.Cause == Overdue && e.Interval > 0 { // The series had not ended before them, so later steps' windows lack that time too.
		end := slices.IndexFunc(late, func(s Sample) bool { return s.isMarker() && s.T > e.From-e.Interval/2 })
		if end < 0 {
			end = len(late) - 1
		}
		gap := e
		gap.Cause, gap.To = Gap, min(e.To, late[end].T)
		addRest(&r.noted, gap, late)
	}
	return addRest(&r.noted, e, late)
}

// resumeGaps opens a gap wherever a late sample shows that its series was not away.
func (r *Roster) resumeGaps(in *Intake) (opened bool) {
	p, span := in.Producer, in.Span(func(s *Sample) bool { return s.Doubtful })
	for n, a := range p.away {
		if a.next <= span.From || a.last >= span.To {
			continue
		}
		late := in.between(a.series, a.last, a.next)
		for len(late) > 0 && late[0].isMarker() && p.leader != 0 { // Each of a pair has a marker for one ending.
			late = late[1:]
		}
		if len(late) == 0 {
			continue
		}
		p.away[n].next, p.recatalog, opened = late[0].T, p.recatalog || a.isLong(), true
		interval := cmp.Or(int64(a.interval), p.series[a.series].scrapeInterval(), medianGap(late), firstInterval)
		r.shrink(p, absence.Extent{Cause: Gap, Span: batch.Span{From: late[0].T - 1, To: a.next - 1}, Interval: interval}, late)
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

// noteLateEnding is for a pushed marker whose scrape has not failed, as far as the ups show. If none has spoken for it,
// one may yet, so it must be young enough for unexplained.go to remember it.
func (r *Roster) noteLateEnding(in *Intake, i int32, at int64) {
	p := in.Producer
	if in.batch.Kind != batch.Push || in.batch.Imported || p.leader != 0 {
		return
	}
	if p.series[i].has(isUp) || r.targetsOf(in).speaksFor(i, batch.Span{From: at - 1, To: at}) || at > r.clock-unexplainedLife/2 {
		if in.endings == nil {
			in.endings = map[lateEnding]bool{}
		}
		in.endings[lateEnding{i, at}] = true
	}
}

// endGaps takes back the gaps that follow a batch's late endings.
func (r *Roster) endGaps(in *Intake) {
	if len(in.endings) == 0 {
		return
	}
	r.revisit(in, func(e absence.Extent) bool { return e.Cause == Gap && e.Interval > 0 && !e.Merged }, func(e absence.Extent, i int32) absence.Extent {
		marked := e.From - shortOf(0, e.Interval)
		if !in.endings[lateEnding{i, marked}] {
			return e
		}
		in.Producer.noteAway(i, marked, e.To+1, e.Interval)
		if !in.Producer.series[i].has(isUp) {
			r.keepUnexplained(in, i, afterMarker(marked, e.To+1))
		}
		return absence.Extent{}
	})
}

// wasAway reports whether one of some ups was away in a span.
func (t *targetIndex) wasAway(ups []int32, span batch.Span) bool {
	if t.awayUps == nil {
		t.awayUps = map[int32][]awayTime{}
		for _, a := range t.away {
			if t.ups.Has(a.series) {
				t.awayUps[a.series] = append(t.awayUps[a.series], a)
			}
		}
	}
	return slices.ContainsFunc(ups, func(up int32) bool {
		return slices.ContainsFunc(t.awayUps[up], func(a awayTime) bool { return a.last < span.To && a.next-1 > span.From })
	})
}

// trimAway drops the times for which no sample is taken any more, and then the oldest of those that are too many.
func (r *Roster) trimAway(p *Producer) {
	had := len(p.away)
	p.away = slices.DeleteFunc(p.away, func(a awayTime) bool { return a.next+r.limits.Late.Milliseconds() < r.clock })
	if extra := len(p.away) - leastAway - len(p.series); extra > 0 {
		slices.SortStableFunc(p.away, func(a, b awayTime) int { return cmp.Compare(a.next, b.next) })
		p.away = slices.Clone(p.away[extra:])
	} else if len(p.away) == 0 {
		p.away = nil
	}
	if len(p.away) < had {
		p.recatalog = true
		r.touch(p)
	}
}

// renumberAway follows the series to their new places.
func (p *Producer) renumberAway(places []int32) {
	for i, a := range p.away {
		p.away[i].series = places[a.series]
	}
	p.away = slices.DeleteFunc(p.away, func(a awayTime) bool { return a.series < 0 })
}

func (p *Producer) encodeAway(e *encoding.Encbuf) {
	e.PutUvarint(len(p.away))
	for _, a := range p.away {
		e.PutUvarint(int(a.series))
		e.PutUvarint(int(a.interval))
		e.PutVarint64(p.through - a.next)
		e.PutVarint64(a.next - a.last)
	}
}

func (p *Producer) decodeAway(d *codec.Decoder) {
	for range d.Count() {
		i := d.Uvarint64()
		d.Require(i < uint64(len(p.series)))
		a := awayTime{series: int32(i), interval: int32(d.UpTo(maxGap)), next: p.through - d.Varint64()}
		a.last = a.next - d.Varint64()
		p.away = append(p.away, a)
	}
}
