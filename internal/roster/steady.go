package roster

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/alike"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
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

// turnsOf reports whether all of a batch's series have the same times, and those are evenly spaced.
func turnsOf(s *batch.Samples) (_ lane.Turns, even bool) {
	if len(s.Times) == 0 || len(s.Times) != len(s.Ends)*int(s.Ends[0]) {
		return lane.Turns{}, false
	}
	times := s.Times[:s.Ends[0]]
	for i := 1; i < len(times); i++ {
		if times[i] <= times[i-1] || times[i]-times[i-1] != times[1]-times[0] {
			return lane.Turns{}, false
		}
	}
	for i := range s.Ends {
		if from, to := s.Bounds(i); !slices.Equal(s.Times[from:to], times) {
			return lane.Turns{}, false
		}
	}
	return lane.Turns{First: times[0], Last: times[len(times)-1], Count: len(times)}, true
}

// steadyTurns reports whether a batch is a piece of some scrapes, within the limits, from a sender about which nothing is in doubt.
func (in *intake) steadyTurns() (at lane.Turns, ok bool) {
	r := in.roster
	p := in.producer
	b := in.batch
	isNewToSplice := p.splice != nil && (in.list == nil || in.isHistory())
	if isNewToSplice || p.former != nil || in.sender == nil || !in.sender.HasSteadyScrapes() {
		return at, false
	}
	at, ok = lane.Turns{First: in.at, Last: in.at, Count: 1}, in.at != batch.Never
	if !ok && p.splice == nil {
		at, ok = turnsOf(&b.Samples)
	}
	timely := r.isTimely(b, at.First, at.Last)
	plain := b.Samples.Histograms == nil && b.Samples.Starts == nil && b.Machine == 0 && !in.hasRepeats()
	trusted := at.First > in.sender.mixedUntil && !in.sender.contested
	isNew := at.First > max(in.sender.unrecorded(), p.madeUp.through) && (p.past == nil || at.First > p.past.through)
	mayEndRefusals := at.First <= p.missingUntil
	return at, ok && timely && plain && trusted && isNew && !mayEndRefusals
}

// takeSteady stores such samples, has their lane learn from them, and lists their series' places in the batch.
func (in *intake) takeSteady() {
	r := in.roster
	at, ok := in.steadyTurns()
	if !ok {
		return
	}
	p := in.producer
	floats := in.batch.Samples.Floats
	in.steady = in.sender.AppendSteady(in.steady, in.columns, at)
	if hasMarker(floats) {
		in.steady = slices.DeleteFunc(in.steady, func(place int32) bool { return hasMarker(floats[int(place)*at.Count:][:at.Count]) })
	}
	if p.splice == nil && at.First <= p.Through {
		in.steady = slices.DeleteFunc(in.steady, func(place int32) bool { return p.columns.last(in.columns[place]) >= at.First })
	}
	in.carried.Samples = len(in.steady) * at.Count
	in.notedPublished = at.First > p.Through
	r.steadyRow.at = at
	straight := in.steady
	kept := r.keptPlaces[:0]
	if p.splice != nil {
		straight = r.straightPlaces[:0]
		offering := p.splice.Offering(in.sender.number)
		for _, place := range in.steady {
			if offering.OfferSteady(in.columns[place], in.at) {
				straight = append(straight, place)
			} else {
				kept = append(kept, place)
			}
		}
		r.straightPlaces = straight
		r.keptPlaces = kept
	}
	if len(kept) > 0 {
		in.keepSteady(kept)
	}
	if len(straight) > 0 {
		in.publishSteady(straight)
	}
	saysMore := len(in.batch.Turns)+len(in.batch.Failing) > 0 || in.batch.Oversized
	r.change.steady = len(in.steady) == len(in.columns) && !saysMore && !in.carried.Late && in.sender.State() == lane.Live
}

func hasMarker(floats []float64) bool {
	for _, f := range floats {
		if math.Float64bits(f) == value.StaleNaN {
			return true
		}
	}
	return false
}

// isUnmoved reports whether a piece that was all steady has left nothing to conclude, and nothing for readers to hear of.
func (r *Roster) isUnmoved(p *Producer) bool {
	quiet := r.change.steady && !r.change.reviewed && !p.Changed && !p.recatalog && p.postponed == nil
	return quiet && (p.splice == nil || !p.splice.IsUrgent())
}

// A steadyRow is the steady samples that go to one place: the published series, or their sender's own.
type steadyRow struct {
	at      lane.Turns
	columns []int32
	floats  []float64     // turn by turn
	groups  []alike.Group // of the columns
	sample  Sample        // for one that must be put by itself
}

func (row *steadyRow) set(in *intake, places []int32) *steadyRow {
	columns := resized(row.columns, len(places))
	floats := resized(row.floats, len(places)*row.at.Count)
	allColumns := in.columns
	turns := row.at.Count
	for i, place := range places {
		columns[i] = allColumns[place]
	}
	for turn := range turns {
		to := floats[turn*len(places):]
		from := in.batch.Samples.Floats[turn:]
		for i, place := range places {
			to[i] = from[int(place)*turns]
		}
	}
	row.columns = columns
	row.floats = floats
	row.groups = alike.AppendGroups(row.groups[:0], columns)
	return row
}

func (row *steadyRow) span() batch.Span { return batch.Span{From: row.at.First - 1, To: row.at.Last} }

func (in *intake) publishSteady(places []int32) {
	r := in.roster
	p, row := in.producer, r.steadyRow.set(in, places)
	in.noteSteady(nil, row)
	r.putSteady(p, row, &p.columns.refs, "")
	for _, g := range row.groups {
		p.columns.bounds[g.Block].Change(g.Places, func(b bounds) bounds { return bounds{b.first, row.at.Last} })
	}
	r.notePublished(p, in.sender, row.columns, row.span())
	in.carried.Late = in.sender.CarryOn(row.columns, row.at)
}

func (in *intake) keepSteady(places []int32) {
	r := in.roster
	p, from, row := in.producer, in.sender, r.steadyRow.set(in, places)
	in.noteSteady(from, row)
	r.noteKept(p, row.at.Last)
	r.putSteady(p, row, &from.hidden, from.Name)
	r.tellKept(p, row.columns, row.span())
	from.CarryOn(row.columns, row.at)
}

// noteSteady is noteLate.
func (in *intake) noteSteady(hiddenBy *sender, row *steadyRow) {
	r := in.roster
	if in.notePiece(hiddenBy) {
		return
	}
	r.straight = r.straight[:0]
	for _, column := range row.columns {
		r.straight = append(r.straight, Sample{Series: column, Sample: publish.Sample{T: row.at.First}})
	}
	lane.Sort(r.straight)
	r.noteLate(in.producer, hiddenBy, r.straight)
}

// putSteady cannot refuse a sample. A store takes every float, unless it has failed altogether.
func (r *Roster) putSteady(p *Producer, row *steadyRow, refs *references, sender string) {
	floats := row.floats
	for t := row.at.First; len(floats) > 0; t += row.at.Interval() {
		for _, g := range row.groups {
			for g.Places != 0 {
				first, places := refs.inStep(g)
				g.Places &^= places
				n := bits.OnesCount64(places)
				r.putRow(p, refs, sender, first, places>>(first%alike.Size), t, floats[:n])
				floats = floats[n:]
			}
		}
	}
}

// putRow takes a column, and its distances from those whose references are in step with its own.
func (r *Roster) putRow(p *Producer, refs *references, sender string, first int32, distances uint64, t int64, floats []float64) {
	if ref := refs.at(first); ref != 0 && r.rows != nil && r.rows.AppendRow(ref, distances, t, floats) {
		return
	}
	s := &r.steadyRow.sample
	for _, f := range floats {
		*s = Sample{Series: first + int32(bits.TrailingZeros64(distances)), Sample: publish.Sample{T: t, F: f}}
		distances &= distances - 1
		r.err = cmp.Or(r.err, r.put(p, refs, sender, s))
	}
}
