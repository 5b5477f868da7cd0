package recording

import (
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"
	"unique"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
	"vouch/internal/promql/window"
)

// TileSteps is the most steps that a tile has. Tiles begin at multiples of so many of their rule's intervals.
const TileSteps = 256

// A stepSet has a bit for each step of a tile.
type stepSet [TileSteps / 64]uint64

// stepsBetween returns those from first to last, as far as a tile has them.
func stepsBetween(first, last int64) (s stepSet) {
	for w := range s {
		from, to := max(first-64*int64(w), 0), min(last-64*int64(w), 63)
		if from <= to {
			s[w] = ^uint64(0) >> (63 - (to - from)) << from
		}
	}
	return s
}

func (s *stepSet) add(i int64)     { s[i/64] |= 1 << (i % 64) }
func (s *stepSet) remove(i int64)  { s[i/64] &^= 1 << (i % 64) }
func (s stepSet) has(i int64) bool { return s[i/64]>>(i%64)&1 != 0 }
func (s stepSet) empty() bool      { return s[0]|s[1]|s[2]|s[3] == 0 }

func (s stepSet) and(o stepSet) stepSet {
	return stepSet{s[0] & o[0], s[1] & o[1], s[2] & o[2], s[3] & o[3]}
}

func (s stepSet) or(o stepSet) stepSet {
	return stepSet{s[0] | o[0], s[1] | o[1], s[2] | o[2], s[3] | o[3]}
}

func (s stepSet) without(o stepSet) stepSet {
	return stepSet{s[0] &^ o[0], s[1] &^ o[1], s[2] &^ o[2], s[3] &^ o[3]}
}

func (s stepSet) len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

func (s stepSet) all(yield func(int64) bool) {
	for w, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(int64(64*w + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

func (s stepSet) first() int64 {
	for i := range s.all {
		return i
	}
	return TileSteps
}

func (s stepSet) last() int64 {
	for w, word := range slices.Backward(s[:]) {
		if word != 0 {
			return int64(64*w + bits.Len64(word) - 1)
		}
	}
	return -1
}

// A tile is some steps of one rule. It never changes once it is in a row.
type tile struct {
	start, interval int64
	known           stepSet // the steps that were evaluated
	series          []series
	notes           map[Note]stepSet
	basis           *[TileSteps]uint64    // of each step; nil if they rest on the saved samples alone
	stack           atomic.Pointer[stack] // the last that began with it
	thin            bool                  // its series that have totals have no floats
	bytes           int64
}

// A seriesID is a series' labels, which all its tiles share.
type seriesID = unique.Handle[labels.Labels]

// A series is one result's points in a tile.
type series struct {
	id         seriesID
	steps      stepSet // those of the floats
	floats     []float64
	histograms []promql.HPoint
	total      *total // nil if its points are few, or not all floats
}

// A total stands for all of a series' points, in a window that has them all.
type total struct {
	window.Aggregate
	sum summary.State
}

const (
	fewPoints = 16 // are read as quickly as their total

	tileBytes, seriesBytes, totalBytes, noteBytes = 128, 96, 192, 256
)

func (t *tile) time(step int64) int64 { return t.start + step*t.interval }
func (t *tile) step(time int64) int64 { return (time - t.start) / t.interval }

// between returns the steps from one time to another.
func (t *tile) between(from, to int64) stepSet { return stepsIn(t.start, t.interval, span{from, to}) }

// stepsIn returns the steps of the tile with a start that lie in a span.
func stepsIn(start, interval int64, s span) stepSet {
	if s.to < start {
		return stepSet{}
	}
	return stepsBetween((max(s.from, start)-start+interval-1)/interval, (s.to-start)/interval)
}

// seal works out what follows from a tile's points.
func (t *tile) seal() *tile {
	t.bytes = tileBytes + seriesBytes*int64(cap(t.series)) + noteBytes*int64(len(t.notes))
	if t.basis != nil {
		t.bytes += 8 * TileSteps
	}
	for i := range t.series {
		s := &t.series[i]
		t.bytes += 8*int64(cap(s.floats)) + int64(s.id.Value().ByteSize())/4 // Its labels are shared with other tiles.
		for _, p := range s.histograms {
			t.bytes += 16 + int64(p.H.Size())
		}
		if len(s.floats) >= fewPoints && len(s.histograms) == 0 {
			s.total = t.totalOf(s)
			t.bytes += totalBytes
		}
	}
	return t
}

func (t *tile) totalOf(s *series) *total {
	all, n := new(total), 0
	for step := range s.steps.all {
		p := promql.FPoint{T: t.time(step), F: s.floats[n]}
		one := window.Aggregate{First: p, Last: p, Min: p.F, Max: p.F, Count: 1}
		if n == 0 {
			all.Aggregate = one
		} else {
			all.Append(&one)
		}
		all.sum.Add(p.F)
		n++
	}
	return all
}

// tilesOf cuts a rule's results on g into tiles. No two of the results have the same labels.
func tilesOf(results promql.Matrix, notes []Noted, g engine.Grid, interval int64, basis Basis) (made row) {
	byStart := map[int64]*tile{}
	for i := range g.Len() {
		time := g.At(i)
		if len(made) == 0 || time > made[len(made)-1].time(TileSteps-1) {
			t := &tile{start: floor(time, TileSteps*interval), interval: interval}
			made, byStart[t.start] = append(made, t), t
		}
		made[len(made)-1].addStep(time, basis)
	}
	for _, s := range results {
		id := unique.Make(s.Metric)
		for len(s.Floats)+len(s.Histograms) > 0 {
			byStart[floor(firstTime(s), TileSteps*interval)].take(id, &s)
		}
	}
	for _, t := range made {
		for _, n := range notes {
			t.note(n.Note, t.between(n.From, n.To).and(t.known))
		}
		t.seal()
	}
	return made
}

func (t *tile) addStep(time int64, basis Basis) {
	t.known.add(t.step(time))
	if basis != nil {
		t.setBasis(t.step(time), basis.at(time))
	}
}

func (t *tile) setBasis(step int64, basis uint64) {
	if t.basis == nil {
		t.basis = new([TileSteps]uint64)
	}
	t.basis[step] = basis
}

func firstTime(s promql.Series) int64 {
	first := int64(forever)
	if len(s.Floats) > 0 {
		first = s.Floats[0].T
	}
	if len(s.Histograms) > 0 {
		first = min(first, s.Histograms[0].T)
	}
	return first
}

// take moves the first points of a result into the tile, as far as they belong there.
func (t *tile) take(id seriesID, from *promql.Series) {
	end := t.time(TileSteps)
	floats, _ := slices.BinarySearchFunc(from.Floats, end, func(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) })
	s := series{id: id, floats: make([]float64, floats)}
	for i, p := range from.Floats[:floats] {
		s.steps.add(t.step(p.T))
		s.floats[i] = p.F
	}
	from.Floats = from.Floats[floats:]
	for ; len(from.Histograms) > 0 && from.Histograms[0].T < end; from.Histograms = from.Histograms[1:] {
		s.histograms = append(s.histograms, from.Histograms[0])
	}
	t.series = append(t.series, s)
}

func (t *tile) note(n Note, steps stepSet) {
	if steps.empty() {
		return
	}
	if t.notes == nil {
		t.notes = map[Note]stepSet{}
	}
	t.notes[n] = t.notes[n].or(steps)
}

// A piece is some of a tile's steps.
type piece struct {
	*tile
	steps stepSet
}

// join makes one tile of pieces that have the same start, and no step in common.
func join(pieces ...piece) *tile {
	type source struct {
		*series
		steps *stepSet
	}
	joined := &tile{start: pieces[0].start, interval: pieces[0].interval}
	sources, places := [][]source{}, make(map[seriesID]int, len(pieces[0].series))
	for i := range pieces {
		p := &pieces[i]
		joined.adopt(p)
		for j := range p.series {
			place, seen := places[p.series[j].id]
			if !seen {
				place, sources = len(sources), append(sources, nil)
				places[p.series[j].id] = place
			}
			sources[place] = append(sources[place], source{&p.series[j], &p.steps})
		}
	}
	joined.series = make([]series, 0, len(sources))
	var values [TileSteps]float64
	for _, all := range sources {
		s := series{id: all[0].id}
		for _, from := range all {
			joined.gather(&s, &values, from.series, *from.steps)
		}
		s.floats = make([]float64, 0, s.steps.len())
		for step := range s.steps.all {
			s.floats = append(s.floats, values[step])
		}
		slices.SortFunc(s.histograms, func(a, b promql.HPoint) int { return cmp.Compare(a.T, b.T) })
		if len(s.floats)+len(s.histograms) > 0 {
			joined.series = append(joined.series, s)
		}
	}
	return joined.seal()
}

// adopt takes all of a piece but its series.
func (t *tile) adopt(p *piece) {
	t.known = t.known.or(p.steps)
	for n, steps := range p.notes {
		t.note(n, steps.and(p.steps))
	}
	if p.basis != nil {
		for step := range p.steps.all {
			t.setBasis(step, p.basis[step])
		}
	}
}

// gather adds some steps of one series to another, whose floats it leaves in values.
func (t *tile) gather(into *series, values *[TileSteps]float64, from *series, steps stepSet) {
	n := 0
	for step := range from.steps.all {
		if steps.has(step) {
			values[step] = from.floats[n]
		}
		n++
	}
	into.steps = into.steps.or(from.steps.and(steps))
	for _, p := range from.histograms {
		if steps.has(t.step(p.T)) {
			into.histograms = append(into.histograms, p)
		}
	}
}
