package publish

import (
	"iter"

	"github.com/prometheus/common/model"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Only two scrapes that were read in the wrong order can fake a reset, and a turn is withheld whole if it may. Remote write 1.0 says
// nothing of types beside its samples, and among a real target's gauges some always look like counters that fall at the seam.
// So the sure counters speak for the scrape: one that has risen, while none has fallen, shows the order.
// Where those do not, the untyped series that keep rising speak for the rest.
// But two scrapes can overlap, and read some series in the other order; see overlaps.go.

// leastRises is how often an untyped series must have risen to count as a counter.
const leastRises = 4

// An order is what the counters of a turn have shown.
type order struct {
	follows, precedes int64 // it was read after the published scrapes up to one time, and before those from the other
}

// A candidate is a series' value in a turn that is about to be published.
type candidate struct {
	*reader
	sample        Sample
	before, after Sample // its published neighbours, within doubt
}

// fitsAll reports whether each series of a turn has room for its value, and would show no reset that has not happened.
func (r *round) fitsAll(c turn) bool {
	r.flush()
	r.unordered = nil
	interval := r.paceOf(r.term(r.placeOf(c.t)).lane, c.lane)
	shown := order{batch.Never, batch.Forever}
	var counters, untyped, doubtful, falling []int32
	var unfit []candidate
	for series := range r.candidates(c, r.target.columns, interval) {
		i := series.column
		switch kind := KindOf(r.source, i, series.sample); {
		case !series.hasRoom(c.lane, c.t, interval):
			return false
		case kind == model.MetricTypeUnknown:
			untyped = append(untyped, i)
		case !series.fits(c.lane, series.sample, interval):
			if !r.goesBy(format.RestartsHideNoTurns) || series.isBusy(c.lane, interval) {
				return false
			}
			series.reader = nil // It does not last.
			unfit = append(unfit, series)
		case kind == model.MetricTypeCounter:
			shown.learn(series)
			counters = append(counters, i)
		}
	}
	if unfit != nil && !r.isExplainedByRestart(c, unfit, counters, interval) {
		return false
	}
	byType := shown
	for series := range r.candidates(c, untyped, interval) {
		switch i := series.column; {
		case byType.covers(series) && series.falls():
			falling = append(falling, i)
		case byType.covers(series):
		case !series.keepsRising(interval):
			doubtful = append(doubtful, i)
		case !series.fits(c.lane, series.sample, interval):
			if !r.leavesOut(series) {
				return false
			}
		default:
			shown.learn(series)
		}
	}
	for series := range r.candidates(c, doubtful, interval) {
		switch i := series.column; {
		case !shown.covers(series) && !series.fits(c.lane, series.sample, interval):
			if !r.leavesOut(series) {
				return false
			}
		case series.falls():
			falling = append(falling, i)
		}
	}
	return r.admitsFalls(c, falling, interval)
}

// keepsRising reports whether an untyped series has risen at many more of its published steps than a wandering gauge would.
func (series candidate) keepsRising(interval int64) bool {
	const risesPerFall = 3
	falls, rises := series.steps(interval)
	return rises >= leastRises+risesPerFall*falls
}

// steps counts those of the published series around a candidate.
func (series candidate) steps(interval int64) (falls, rises int) {
	return countSteps(valuesOf(series.published(around(series.sample.T, max(gaugeSamples*interval, series.doubt(interval))))), batch.Never)
}

// candidates yields a turn's values of some series, but for those that cannot be out of order. Each lasts until the next.
func (r *round) candidates(c turn, columns []int32, interval int64) iter.Seq[candidate] {
	witness := reader{Splice: r.Splice, column: r.contender(c.lane).witness}
	doubt := witness.doubt(interval)
	near := around(c.t, max(5*doubt, (gaugeSamples+2)*interval)) // That is what joins usually asks for.
	wanted := []window{{span: near}}
	for _, sender := range r.contenders {
		if sender.lane == c.lane || sender.lane == r.term(r.placeOf(c.t)).lane {
			wanted = append(wanted, window{sender: r.name(sender.lane), span: near})
		}
	}
	return func(yield func(candidate) bool) {
		for read := range r.readers(columns, wanted...) {
			read.ahead = readAhead
			if series, found := r.candidateOf(c, read, interval); found && !yield(series) {
				return
			}
		}
	}
}

func (r *round) candidateOf(c turn, read *reader, interval int64) (series candidate, found bool) {
	standing := r.standingOf(c.lane, read.column)
	isInLife := standing.First <= c.t && c.t <= standing.Last
	if r.Splice.columns[read.column].role != exposed || !isInLife || standing.Dated { // A dated series has its target's clock, whoever sends it.
		return series, false
	}
	series.reader = read
	series.sample, found = sampleAt(series.read(r.name(c.lane), around(c.t, 0)), c.t)
	if !found || series.sample.IsMarker() {
		return series, false
	}
	series.before, series.after = neighbours(valuesOf(series.published(around(c.t, series.doubt(interval)-1))), c.t)
	return series, true
}

// learn takes a counter that fits. If it has moved, it has risen or has truly been reset.
func (o *order) learn(counter candidate) {
	if counter.before.isValue() && !counter.sample.SameValue(counter.before) {
		o.follows = max(o.follows, counter.before.T)
	}
	if counter.after.isValue() && !counter.sample.SameValue(counter.after) {
		o.precedes = min(o.precedes, counter.after.T)
	}
}

// covers reports whether a value was read between its neighbours, so that any fall is the target's own.
func (o order) covers(series candidate) bool {
	return series.before.T <= o.follows && series.after.T >= o.precedes
}
