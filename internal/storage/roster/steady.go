package roster

import (
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/storage/roster/lane"
	"vouch/internal/storage/roster/publish"
	"vouch/internal/wire/batch"
)

// Nearly every sample only carries a steady series on; see lane/steady.go. Those are taken first, in a few tight loops whose cache
// misses overlap. The rest of their batch then goes the whole way, as if another queue of the sender had brought it.

// timeOfPiece returns the time of a batch that has one sample of each series, all of one time. For any other it is batch.Never.
func timeOfPiece(s *batch.Samples) int64 {
	if len(s.Times) == 0 || len(s.Times) != len(s.Ends) {
		return batch.Never
	}
	for i, t := range s.Times {
		if t != s.Times[0] || s.Ends[i] != uint32(i+1) {
			return batch.Never
		}
	}
	return s.Times[0]
}

// mayBeSteady reports whether a batch is a recent piece of a scrape, from a sender about which nothing is in doubt.
func (r *Roster) mayBeSteady(in *intake) bool {
	p, b := in.producer, in.batch
	recent := r.clock-min(lane.MaxDelay, r.log.Late) <= in.at && in.at <= r.clock+r.log.Ahead
	if !recent || in.list == nil || in.sender == nil {
		return false
	}
	plain := b.Samples.Histograms == nil && b.Machine == 0 && !in.list.repeats
	settled := in.sender.mixedUntil == 0 && !in.sender.contested && in.at > p.Forgotten && (p.past == nil || in.at > p.past.through)
	return plain && settled && in.sender.HasSteadyScrapes()
}

// takeSteady stores such samples, has their lane learn from them, and lists their places in the batch.
func (r *Roster) takeSteady(in *intake) {
	if !r.mayBeSteady(in) {
		return
	}
	p, floats := in.producer, in.batch.Samples.Floats
	in.steady = in.sender.AppendSteady(in.steady, in.columns, in.at)
	in.steady = slices.DeleteFunc(in.steady, func(place int32) bool {
		return p.columns[in.columns[place]].last >= in.at && p.splice == nil || value.IsStaleNaN(floats[place])
	})
	straight, kept := in.steady, r.keptPlaces[:0]
	r.change.steady = len(in.steady) == len(in.columns) && len(in.batch.Turns)+len(in.batch.Failing) == 0 && !in.batch.Oversized
	if p.splice != nil {
		r.change.hold = p.splice.Hold()
		straight = r.straightPlaces[:0]
		for _, place := range in.steady {
			if p.splice.Offer(in.sender.number, in.columns[place], in.at, false, r.clock) {
				straight = append(straight, place)
			} else {
				kept = append(kept, place)
			}
		}
		r.straightPlaces = straight
		r.keptPlaces = kept
	}
	if len(kept) > 0 {
		r.keepSteady(in, kept)
	}
	if len(straight) > 0 {
		r.publishSteady(in, straight)
	}
}

// isUnmoved reports whether a piece that was all steady has left nothing to conclude, and nothing for readers to hear of.
func (r *Roster) isUnmoved(p *Producer) bool {
	quiet := r.change.steady && !r.change.reviewed && !p.Changed && !p.recatalog && p.postponed == nil
	return quiet && (p.splice == nil || p.splice.Due() > r.clock && p.splice.Hold() == r.change.hold)
}

func (r *Roster) publishSteady(in *intake, places []int32) {
	p := in.producer
	r.noteSteady(in, nil, places)
	for i, column := range r.columns {
		c := &p.columns[column]
		r.putSteady(in, places[i], &c.ref, "")
		c.last = in.at
	}
	r.notePublished(p, in.sender, r.columns, batch.Span{From: in.at - 1, To: in.at})
	in.sender.CarryOn(r.columns, in.at)
}

func (r *Roster) keepSteady(in *intake, places []int32) {
	p, from := in.producer, in.sender
	r.noteSteady(in, from, places)
	r.noteKept(p, in.at)
	from.makeHidden(slices.Max(r.columns))
	for i, column := range r.columns {
		r.putSteady(in, places[i], &from.hidden[column], from.Name)
		p.Changed = p.Changed || p.splice.Unsealed(column) != batch.Forever
	}
	r.tellKept(p, r.columns, batch.Span{From: in.at - 1, To: in.at})
	from.CarryOn(r.columns, in.at)
}

// noteSteady is noteLate, and leaves the places' columns in r.columns.
func (r *Roster) noteSteady(in *intake, hiddenBy *sender, places []int32) {
	r.columns = r.columns[:0]
	for _, place := range places {
		r.columns = append(r.columns, in.columns[place])
	}
	if r.notePiece(in, hiddenBy) {
		return
	}
	r.straight = r.straight[:0]
	for _, column := range r.columns {
		r.straight = append(r.straight, Sample{Series: column, Sample: publish.Sample{T: in.at}})
	}
	lane.Sort(r.straight)
	r.noteLate(in.producer, hiddenBy, r.straight)
}

// putSteady cannot refuse a sample. A store takes every float, unless it has failed altogether.
func (r *Roster) putSteady(in *intake, place int32, ref *storage.SeriesRef, sender string) {
	s := &r.steadySample
	s.Series = in.columns[place]
	s.T = in.at
	s.F = in.batch.Samples.Floats[place]
	if err := r.put(in.producer, ref, sender, s); err != nil && r.err == nil {
		r.err = err
	}
}
