package format7

import (
	"cmp"
	"slices"

	"vouch/internal/wire/batch"
)

// readAhead is how much more is read than is asked for, since a round goes forward in time.
const readAhead = 5 * 60_000

type windowKey struct {
	column int32
	sender string
}

// A window is the samples of a hidden or a published series in a span.
type window struct {
	span    batch.Span
	samples []Sample
}

func around(t, reach int64) batch.Span { return batch.Span{From: t - reach - 1, To: t + reach} }

func placeOf(samples []Sample, t int64) (int, bool) {
	return slices.BinarySearchFunc(samples, t, func(s Sample, t int64) int { return cmp.Compare(s.T, t) })
}

func sampleAt(samples []Sample, t int64) (Sample, bool) {
	if i, ok := placeOf(samples, t); ok {
		return samples[i], true
	}
	return Sample{}, false
}

func within(samples []Sample, span batch.Span) []Sample {
	from, _ := placeOf(samples, span.From+1)
	to, _ := placeOf(samples, span.To+1)
	return samples[from:max(from, to)]
}

// neighbours returns the samples just before and after a time. One that is lacking has the time batch.Never or batch.Forever.
func neighbours(samples []Sample, t int64) (before, after Sample) {
	before.T, after.T = batch.Never, batch.Forever
	i, found := placeOf(samples, t)
	if i > 0 {
		before = samples[i-1]
	}
	if found {
		i++
	}
	if i < len(samples) {
		after = samples[i]
	}
	return before, after
}

// isValue is false for a marker, and for a neighbour that is lacking.
func isValue(s Sample) bool { return s.T != batch.Never && s.T != batch.Forever && !s.IsMarker() }

func valuesOf(samples []Sample) []Sample {
	if !slices.ContainsFunc(samples, Sample.IsMarker) {
		return samples
	}
	return slices.DeleteFunc(slices.Clone(samples), Sample.IsMarker)
}

// with returns samples and one more. Those before stay as they are for whoever holds them.
func with(samples []Sample, s Sample) []Sample {
	i, replaces := placeOf(samples, s.T)
	if replaces {
		return slices.Concat(samples[:i], []Sample{s}, samples[i+1:])
	} else if i < len(samples) {
		samples = slices.Clip(samples)
	}
	return slices.Insert(samples, i, s)
}

// stored is Source.Read, with what the round has published.
func (r *round) stored(i int32, sender string, span batch.Span) []Sample {
	w := r.windows[windowKey{i, sender}]
	if w == nil || span.From < w.span.From || span.To > w.span.To {
		w = &window{span: batch.Span{From: span.From - readAhead, To: span.To + readAhead}}
		w.samples = r.source.Read(i, sender, w.span)
		if sender == "" {
			for _, s := range within(r.added[i], w.span) {
				w.samples = with(w.samples, s)
			}
		}
		r.windows[windowKey{i, sender}] = w
	}
	return within(w.samples, span)
}

func (r *round) published(i int32, span batch.Span) []Sample { return r.stored(i, "", span) }

// publishedBeside is published, without a marker that the splice has made up for a waiting value's own scrape. That gives way if the value is published.
func (r *round) publishedBeside(q queued, span batch.Span) []Sample {
	all := r.published(q.column, span)
	if i, taken := placeOf(all, q.t); taken && !q.marker && all[i].IsMarker() && r.isMadeUp(q.column, q.t) && r.publishesTurn(q.lane, q.t, r.group.columns) {
		return slices.Concat(all[:i], all[i+1:])
	}
	return all
}

// isMadeUp reports whether no lane has sent a marker that is published.
func (r *round) isMadeUp(i int32, t int64) bool {
	return r.publisher(i, t) == "" && !slices.ContainsFunc(r.columns[i].tracks, func(own track) bool {
		return slices.ContainsFunc(r.stored(i, r.name(own.lane), around(t, 0)), Sample.IsMarker)
	})
}

// overlay lets the rest of the round read a sample that it has published.
func (r *round) overlay(i int32, s Sample) {
	r.added[i] = with(r.added[i], s)
	if w := r.windows[windowKey{i, ""}]; w != nil {
		w.samples = with(w.samples, s)
	}
}

func (s *Splice) name(lane Lane) string { return s.source.Sender(lane).Name }

// publisher returns the name of the sender that has published a column's sample.
func (s *Splice) publisher(i int32, t int64) string { return s.Owners(i).At(t) }

// isRivals reports whether a column's published sample is from a rival of a lane. A sender whose lane is gone counts as one.
func (s *Splice) isRivals(lane Lane, i int32, t int64) bool {
	sender := s.publisher(i, t)
	for _, other := range s.columns[i].tracks {
		if s.name(other.lane) == sender {
			return s.areRivals(lane, other.lane)
		}
	}
	return sender != s.name(lane)
}

// Sent returns the samples that a lane has sent of a column in a span.
func (s *Splice) Sent(lane Lane, i int32, span batch.Span) []Sample {
	return s.sentBy(s.name(lane), i, span, s.source.Read)
}

func (s *Splice) sentBy(sender string, i int32, span batch.Span, read func(int32, string, batch.Span) []Sample) []Sample {
	sent := slices.Clip(read(i, sender, span))
	hidden := len(sent)
	for owner, part := range s.Owners(i).During(span) {
		if owner == sender {
			sent = append(sent, read(i, "", part)...)
		}
	}
	if len(sent) > hidden {
		slices.SortStableFunc(sent, func(a, b Sample) int { return cmp.Compare(a.T, b.T) })
		sent = slices.CompactFunc(sent, func(a, b Sample) bool { return a.T == b.T })
	}
	return sent
}

func (r *round) sent(lane Lane, i int32, span batch.Span) []Sample {
	return r.sentBy(r.name(lane), i, span, r.stored)
}

// intervalAt is the interval that a lane had for a column at about a time, or 0 if it has not shown one.
func (r *round) intervalAt(lane Lane, i int32, t int64) int64 {
	const nearest = 4
	standing := r.source.Standing(lane, i)
	if standing.Interval != 0 && t > standing.Last-nearest*standing.Interval {
		return standing.Interval
	}
	values := valuesOf(r.sent(lane, i, around(t, nearest*max(standing.Interval, guessedInterval))))
	place, _ := placeOf(values, t)
	values = values[max(0, place-nearest):min(len(values), place+nearest)]
	if len(values) < nearest {
		return standing.Interval
	}
	gaps := make([]int64, 0, 2*nearest)
	for j, s := range values[1:] {
		gaps = append(gaps, s.T-values[j].T)
	}
	slices.Sort(gaps)
	return gaps[(len(gaps)-1)/2]
}

// A state is what a lane says of a series at a time.
type state uint8

const (
	none    state = iota // it has not sent it
	ended                // or its target is failing
	silent               // a value is overdue
	pending              // a value is due, and may yet come
	has
)

// holds reports whether the lane has not let go of the series.
func (s state) holds() bool { return s >= silent }

// surelyHas is a quick way to most cases of the state has.
func (s *Splice) surelyHas(lane Lane, i int32, t int64) bool {
	own := s.columns[i].track(lane)
	return own != nil && own.since <= t && t <= own.last
}

// stateAt also says when a series that is pending will be silent.
func (r *round) stateAt(lane Lane, i int32, t int64) (_ state, due int64) {
	own := r.columns[i].track(lane)
	if own == nil || t < own.first {
		return none, decided
	} else if r.surelyHas(lane, i, t) {
		return has, decided
	}
	standing := r.source.Standing(lane, i)
	interval := cmp.Or(standing.Interval, r.interval()) + standing.Count.Slack()
	if t < own.last {
		return stateAmong(r.sent(lane, i, around(t, max(apart, 2*interval))), t, own.closed, interval), decided
	}
	due = own.last + interval + standing.Delay + turnWait
	switch {
	case standing.Marker, own.last <= own.closed && own.closed <= t:
		return ended, decided
	case t < own.last+max(standing.Interval*9/10, leastGap(interval)):
		return has, decided
	case !standing.Open:
		return ended, decided
	case r.now < due:
		return pending, due
	}
	return silent, decided
}

// stateAmong is for a time that the lane has gone past.
func stateAmong(sent []Sample, t, closed, interval int64) state {
	before, after := neighbours(sent, t)
	if s, ok := sampleAt(sent, t); ok {
		before = s
	}
	switch {
	case !isValue(before), before.T < closed && closed <= t:
		return ended
	case t < before.T+interval, after.T-before.T <= widestGap(interval):
		return has
	}
	return silent
}

// interval is that of the group, or else a guess.
func (r *round) interval() int64 {
	return cmp.Or(shorter(r.shortest, r.group.interval()), guessedInterval)
}

// doubtful lists the group's columns that may be in answers at about t, and that a lane may not have then.
func (r *round) doubtful(lane Lane, t int64) []int32 {
	key := birth{r.group, lane, t}
	columns, known := r.lacking[key]
	if known {
		return columns
	}
	over := t - 2*r.interval()
	for _, i := range r.group.columns {
		c := &r.columns[i]
		if !r.surelyHas(lane, i, t) && (!c.ended || c.sentAfter(over)) {
			columns = append(columns, i)
		}
	}
	r.lacking[key] = columns
	return columns
}

func (c *column) sentAfter(t int64) bool {
	return slices.ContainsFunc(c.tracks, func(own track) bool { return own.last > t })
}
