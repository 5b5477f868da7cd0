package tile

import (
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"
	"unique"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/summary"
	"vouch/internal/promql/window"
)

// Steps is the most steps that a tile has. Tiles begin at multiples of so many of their rule's intervals.
const Steps = 256

// A StepSet has a bit for each step of a tile.
type StepSet [Steps / 64]uint64

// stepsBetween returns those from first to last, as far as a tile has them.
func stepsBetween(first, last int64) (s StepSet) {
	for w := range s {
		from := max(first-64*int64(w), 0)
		to := min(last-64*int64(w), 63)
		if from <= to {
			s[w] = ^uint64(0) >> (63 - (to - from)) << from
		}
	}
	return s
}

func (s *StepSet) add(i int64)     { s[i/64] |= 1 << (i % 64) }
func (s *StepSet) remove(i int64)  { s[i/64] &^= 1 << (i % 64) }
func (s StepSet) Has(i int64) bool { return s[i/64]>>(i%64)&1 != 0 }
func (s StepSet) Empty() bool      { return s[0]|s[1]|s[2]|s[3] == 0 }

func (s StepSet) And(o StepSet) StepSet {
	return StepSet{s[0] & o[0], s[1] & o[1], s[2] & o[2], s[3] & o[3]}
}

func (s StepSet) or(o StepSet) StepSet {
	return StepSet{s[0] | o[0], s[1] | o[1], s[2] | o[2], s[3] | o[3]}
}

func (s StepSet) Without(o StepSet) StepSet {
	return StepSet{s[0] &^ o[0], s[1] &^ o[1], s[2] &^ o[2], s[3] &^ o[3]}
}

func (s StepSet) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

func (s StepSet) All(yield func(int64) bool) {
	for w, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(int64(64*w + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

func (s StepSet) First() int64 {
	for i := range s.All {
		return i
	}
	return Steps
}

func (s StepSet) Last() int64 {
	for w, word := range slices.Backward(s[:]) {
		if word != 0 {
			return int64(64*w + bits.Len64(word) - 1)
		}
	}
	return -1
}

// A Tile is some steps of one rule. It never changes once it is in a row.
type Tile struct {
	Start, Interval int64
	Known           StepSet // the steps that were evaluated
	Series          []Series
	Notes           map[Note]StepSet
	basis           *[Steps]uint64        // of each step; nil if they rest on the saved samples alone
	stack           atomic.Pointer[stack] // the last that began with it
	Thin            bool                  // its series that have totals have no floats
	bytes           int64
}

// A SeriesID is a series' labels, which all its tiles share.
type SeriesID = unique.Handle[labels.Labels]

// A Series is one result's points in a tile.
type Series struct {
	ID         SeriesID
	Steps      StepSet // those of the floats
	Floats     []float64
	Histograms []promql.HPoint
	Total      *Total // nil if its points are few, or not all floats
}

// A Total stands for all of a series' points, in a window that has them all.
type Total struct {
	window.Aggregate
	Sum summary.State
}

const (
	fewPoints = 16 // are read as quickly as their total

	tileBytes, seriesBytes, totalBytes = 128, 96, 192
	// NoteBytes is about the memory that a note takes.
	NoteBytes = 256
)

func (t *Tile) Time(step int64) int64 { return t.Start + step*t.Interval }
func (t *Tile) Step(time int64) int64 { return (time - t.Start) / t.Interval }

// Between returns the steps from one time to another.
func (t *Tile) Between(from, to int64) StepSet { return stepsIn(t.Start, t.Interval, Span{from, to}) }

// stepsIn returns the steps of the tile with a start that lie in a span.
func stepsIn(start, interval int64, s Span) StepSet {
	if s.To < start {
		return StepSet{}
	}
	return stepsBetween((max(s.From, start)-start+interval-1)/interval, (s.To-start)/interval)
}

// seal works out what follows from a tile's points.
func (t *Tile) seal() *Tile {
	t.bytes = tileBytes + seriesBytes*int64(cap(t.Series)) + NoteBytes*int64(len(t.Notes))
	if t.basis != nil {
		t.bytes += 8 * Steps
	}
	for i := range t.Series {
		s := &t.Series[i]
		t.bytes += 8*int64(cap(s.Floats)) + int64(s.ID.Value().ByteSize())/4 // Its labels are shared with other tiles.
		for _, p := range s.Histograms {
			t.bytes += 16 + int64(p.H.Size())
		}
		if len(s.Floats) >= fewPoints && len(s.Histograms) == 0 {
			s.Total = t.totalOf(s)
			t.bytes += totalBytes
		}
	}
	return t
}

func (t *Tile) totalOf(s *Series) *Total {
	all, n := new(Total), 0
	for step := range s.Steps.All {
		p := promql.FPoint{T: t.Time(step), F: s.Floats[n]}
		one := window.Aggregate{First: p, Last: p, Min: p.F, Max: p.F, Count: 1}
		if n == 0 {
			all.Aggregate = one
		} else {
			all.Append(&one)
		}
		all.Sum.Add(p.F)
		n++
	}
	return all
}

// Cut cuts a rule's results on g into tiles. No two of the results have the same labels.
func Cut(results promql.Matrix, notes []Noted, g engine.Grid, interval int64, basis Basis) (made Row) {
	byStart := map[int64]*Tile{}
	for i := range g.Len() {
		time := g.At(i)
		if len(made) == 0 || time > made[len(made)-1].Time(Steps-1) {
			t := &Tile{Start: partial.Floor(time, Steps*interval), Interval: interval}
			made = append(made, t)
			byStart[t.Start] = t
		}
		made[len(made)-1].addStep(time, basis)
	}
	for _, s := range results {
		id := unique.Make(s.Metric)
		for len(s.Floats)+len(s.Histograms) > 0 {
			byStart[partial.Floor(firstTime(s), Steps*interval)].take(id, &s)
		}
	}
	for _, t := range made {
		for _, n := range notes {
			t.note(n.Note, t.Between(n.From, n.To).And(t.Known))
		}
		t.seal()
	}
	return made
}

func (t *Tile) addStep(time int64, basis Basis) {
	t.Known.add(t.Step(time))
	if basis != nil {
		t.setBasis(t.Step(time), basis.at(time))
	}
}

func (t *Tile) setBasis(step int64, basis uint64) {
	if t.basis == nil {
		t.basis = new([Steps]uint64)
	}
	t.basis[step] = basis
}

func firstTime(s promql.Series) int64 {
	first := int64(Forever)
	if len(s.Floats) > 0 {
		first = s.Floats[0].T
	}
	if len(s.Histograms) > 0 {
		first = min(first, s.Histograms[0].T)
	}
	return first
}

// take moves the first points of a result into the tile, as far as they belong there.
func (t *Tile) take(id SeriesID, from *promql.Series) {
	end := t.Time(Steps)
	floats, _ := slices.BinarySearchFunc(from.Floats, end, func(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) })
	s := Series{ID: id, Floats: make([]float64, floats)}
	for i, p := range from.Floats[:floats] {
		s.Steps.add(t.Step(p.T))
		s.Floats[i] = p.F
	}
	from.Floats = from.Floats[floats:]
	for ; len(from.Histograms) > 0 && from.Histograms[0].T < end; from.Histograms = from.Histograms[1:] {
		s.Histograms = append(s.Histograms, from.Histograms[0])
	}
	t.Series = append(t.Series, s)
}

func (t *Tile) note(n Note, steps StepSet) {
	if steps.Empty() {
		return
	}
	if t.Notes == nil {
		t.Notes = map[Note]StepSet{}
	}
	t.Notes[n] = t.Notes[n].or(steps)
}

// A Piece is some of a tile's steps.
type Piece struct {
	*Tile
	Steps StepSet
}

// join makes one tile of pieces that have the same start, and no step in common.
func join(pieces ...Piece) *Tile {
	type source struct {
		*Series
		steps *StepSet
	}
	joined := &Tile{Start: pieces[0].Start, Interval: pieces[0].Interval}
	sources := [][]source{}
	places := make(map[SeriesID]int, len(pieces[0].Series))
	for i := range pieces {
		p := &pieces[i]
		joined.adopt(p)
		for j := range p.Series {
			place, seen := places[p.Series[j].ID]
			if !seen {
				place = len(sources)
				sources = append(sources, nil)
				places[p.Series[j].ID] = place
			}
			sources[place] = append(sources[place], source{&p.Series[j], &p.Steps})
		}
	}
	joined.Series = make([]Series, 0, len(sources))
	var values [Steps]float64
	for _, all := range sources {
		s := Series{ID: all[0].ID}
		for _, from := range all {
			joined.gather(&s, &values, from.Series, *from.steps)
		}
		s.Floats = make([]float64, 0, s.Steps.Len())
		for step := range s.Steps.All {
			s.Floats = append(s.Floats, values[step])
		}
		slices.SortFunc(s.Histograms, func(a, b promql.HPoint) int { return cmp.Compare(a.T, b.T) })
		if len(s.Floats)+len(s.Histograms) > 0 {
			joined.Series = append(joined.Series, s)
		}
	}
	return joined.seal()
}

// adopt takes all of a piece but its series.
func (t *Tile) adopt(p *Piece) {
	t.Known = t.Known.or(p.Steps)
	for n, steps := range p.Notes {
		t.note(n, steps.And(p.Steps))
	}
	if p.basis != nil {
		for step := range p.Steps.All {
			t.setBasis(step, p.basis[step])
		}
	}
}

// gather adds some steps of one series to another, whose floats it leaves in values.
func (t *Tile) gather(into *Series, values *[Steps]float64, from *Series, steps StepSet) {
	n := 0
	for step := range from.Steps.All {
		if steps.Has(step) {
			values[step] = from.Floats[n]
		}
		n++
	}
	into.Steps = into.Steps.or(from.Steps.And(steps))
	for _, p := range from.Histograms {
		if steps.Has(t.Step(p.T)) {
			into.Histograms = append(into.Histograms, p)
		}
	}
}
