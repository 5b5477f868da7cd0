package roster

import (
	"cmp"
	"slices"

	"vouch/internal/roster/lane"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A restore or a recovery may lose series, and whole producers, that the roster has never seen. No absence can
// stand for those, so the shard also keeps the time itself, and it concerns every query that reads it.
//
// Where a loss is only possible and seldom real, the time is kept apart as doubted. Answers warn of it, and that is all.
//
// Nothing that the roster decides depends on it.

// Doubt comes before the first record after a point at which the log may have lost some, with that record's time.
// Nobody is named for it. If samples are gone, their series show that as they show any hole, and a collector's receipt leads to Lose.
func (r *Roster) Doubt(until int64) {
	r.lost.Doubted = withLost(r.lost.Doubted, r.lostUntil(until))
	r.doubtFloor = max(r.doubtFloor, uint64(max(until, 0)))
	for _, p := range r.producers {
		p.Foreign = max(p.Foreign, until)
		r.record(p)
	}
}

// lostUntil takes the time of the first record after a break. If that has none, Begin ends the span.
func (r *Roster) lostUntil(restored int64) batch.Span {
	lost := batch.Span{From: r.clock, To: batch.Forever}
	for _, p := range r.producers { // What they had yet to send by then may have had new series.
		if p.state == Live {
			lost.From = min(lost.From, p.seal, p.lateSeal)
		}
	}
	if r.clock == 0 {
		lost.From = batch.Never
	}
	if restored > r.clock {
		lost.To = restored + r.nextSamples()
	}
	return lost
}

// Lose notes a loss that has come to light later. The span is the time in which the lost samples were acknowledged.
func (r *Roster) Lose(span batch.Span) {
	if slices.ContainsFunc(r.lost.Sure, func(known batch.Span) bool { return known.From <= span.From && span.To <= known.To }) {
		return // Several servers may have found it out.
	}
	if span.From != batch.Never {
		span.From -= r.nextSamples()
	}
	span.To += r.nextSamples()
	r.lost.Sure = withLost(r.lost.Sure, span)
}

func withLost(spans []batch.Span, lost batch.Span) []batch.Span {
	all := append(slices.Clone(spans), lost) // Readers hold the old list.
	if len(all) > rosterview.MaxLost {
		all[1] = batch.Span{From: min(all[0].From, all[1].From), To: max(all[0].To, all[1].To)}
		all = all[1:]
	}
	return all
}

// endLost comes with each record that has a time.
func (r *Roster) endLost() {
	for _, spans := range [...]*[]batch.Span{&r.lost.Sure, &r.lost.Doubted} {
		for i, lost := range *spans {
			if lost.To == batch.Forever {
				*spans = slices.Clone(*spans)
				(*spans)[i].To = r.clock + r.nextSamples()
			}
		}
	}
}

// nextSamples is how long a series that was lost may take to show itself again. Nobody waits for it meanwhile.
func (r *Roster) nextSamples() int64 {
	var longest int64
	for _, p := range r.producers {
		longest = max(longest, min(p.interval, lane.FirstInterval))
	}
	return cmp.Or(longest, lane.FirstInterval)
}

// LostIn returns the time that a checkpoint names as lost.
func LostIn(label string, checkpoint []byte) []batch.Span {
	return startOf(label, checkpoint).lost.Sure
}

// LogTimeIn returns a checkpoint's LogTime.
func LogTimeIn(label string, checkpoint []byte) int64 { return startOf(label, checkpoint).clock }

// startOf reads a checkpoint without its producers. One that cannot be read gives an empty roster.
func startOf(label string, checkpoint []byte) *Roster {
	r, d := New(label), rosterview.LabelDecoder{Decoder: codec.NewDecoder(checkpoint)}
	if _, _, err := r.decodeStart(label, &d); err != nil || d.Err() != nil {
		return New(label)
	}
	return r
}
