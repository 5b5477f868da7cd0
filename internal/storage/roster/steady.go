package roster

import (
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/storage/alike"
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
	if slices.ContainsFunc(floats, value.IsStaleNaN) {
		in.steady = slices.DeleteFunc(in.steady, func(place int32) bool { return value.IsStaleNaN(floats[place]) })
	}
	if p.splice == nil && in.at <= p.Through {
		in.steady = slices.DeleteFunc(in.steady, func(place int32) bool { return p.columns.last(in.columns[place]) >= in.at })
	}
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

// A steadyRow is the steady samples that go to one place: the published series, or their sender's own.
type steadyRow struct {
	t       int64
	columns []int32
	floats  []float64
	groups  []alike.Group // of the columns
	sample  Sample        // for one that must be put by itself
}

func (row *steadyRow) set(in *intake, places []int32) *steadyRow {
	columns := slices.Grow(row.columns[:0], len(places))[:len(places)]
	floats := slices.Grow(row.floats[:0], len(places))[:len(places)]
	allColumns, allFloats := in.columns, in.batch.Samples.Floats
	for i, place := range places {
		columns[i] = allColumns[place]
		floats[i] = allFloats[place]
	}
	*row = steadyRow{t: in.at, columns: columns, floats: floats, groups: alike.AppendGroups(row.groups[:0], columns)}
	return row
}

func (row *steadyRow) span() batch.Span { return batch.Span{From: row.t - 1, To: row.t} }

func (r *Roster) publishSteady(in *intake, places []int32) {
	p, row := in.producer, r.steadyRow.set(in, places)
	r.noteSteady(in, nil, row)
	r.putSteady(p, row, &p.columns.refs, "")
	for _, g := range row.groups {
		p.columns.bounds[g.Block].Change(g.Places, func(b bounds) bounds { return bounds{b.first, row.t} })
	}
	r.notePublished(p, in.sender, row.columns, row.span())
	in.sender.CarryOn(row.columns, row.t)
}

func (r *Roster) keepSteady(in *intake, places []int32) {
	p, from, row := in.producer, in.sender, r.steadyRow.set(in, places)
	r.noteSteady(in, from, row)
	r.noteKept(p, row.t)
	r.putSteady(p, row, &from.hidden, from.Name)
	for _, column := range row.columns {
		p.Changed = p.Changed || p.splice.Unsealed(column) != batch.Forever
	}
	r.tellKept(p, row.columns, row.span())
	from.CarryOn(row.columns, row.t)
}

// noteSteady is noteLate.
func (r *Roster) noteSteady(in *intake, hiddenBy *sender, row *steadyRow) {
	if r.notePiece(in, hiddenBy) {
		return
	}
	r.straight = r.straight[:0]
	for _, column := range row.columns {
		r.straight = append(r.straight, Sample{Series: column, Sample: publish.Sample{T: row.t}})
	}
	lane.Sort(r.straight)
	r.noteLate(in.producer, hiddenBy, r.straight)
}

// putSteady cannot refuse a sample. A store takes every float, unless it has failed altogether.
func (r *Roster) putSteady(p *Producer, row *steadyRow, refs *references, sender string) {
	next := 0
	for _, g := range row.groups {
		for g.Places != 0 {
			first, places := refs.inStep(g)
			g.Places &^= places
			end := next + bits.OnesCount64(places)
			if ref := refs.at(first); ref != 0 && r.rows != nil && r.rows.AppendRow(ref, places>>(first%alike.Size), row.t, row.floats[next:end]) {
				next = end
			}
			for ; next < end; next++ {
				row.sample = Sample{Series: row.columns[next], Sample: publish.Sample{T: row.t, F: row.floats[next]}}
				if err := r.put(p, refs, sender, &row.sample); err != nil && r.err == nil {
					r.err = err
				}
			}
		}
	}
}
