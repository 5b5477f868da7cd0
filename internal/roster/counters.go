package roster

import (
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/roster/publish"
	"vouch/internal/roster/sources"
	"vouch/internal/wire/batch"
)

// Hosts that share an address and scrape at even distances show only by their counters that they are several.

// compareEvery is how many scrapes pass between two looks at a target's counters, since each takes a read. Under a name like localhost none do.
const compareEvery = 8

// compareCounters comes after a batch's samples are stored.
func (in *intake) compareCounters() {
	in.sender.rising.follow(in)
	unseen := int64(0) // scrapes
	if in.batch.Machine == 0 {
		unseen = compareEvery + 1
	}
	if !in.isLivePush() || unseen != 0 && !in.isTurnToCompare() {
		return
	}
	p := in.producer
	own := in.sender
	source := spliceSource{in.roster, in.producer}
	largest := in.largestCounter(source, func(int32) bool { return true })
	if largest.F == 0 {
		return
	}
	column, interval := largest.Series, own.LastTwoGaps(largest.Series)/2
	lately := batch.Span{From: max(largest.T-(sources.InterleavedSamples+1)*interval, in.roster.surelyKept()), To: largest.T}
	if own.rising.column != column || own.rising.since == 0 {
		newest := max(own.Last(column), slices.Max(in.batch.Samples.Times))
		own.rising = risingCounter{column: column, since: newest + 1, last: publish.Sample{T: newest}}
	}
	mayBeOtherMachine := func(other *sender) bool {
		return other != nil && other != own && other.Has(column) && other.machine != 0
	}
	hasOnlyRisen := p.past == nil && own.rising.since <= lately.From && p.Forgotten <= lately.From
	if hasOnlyRisen && !slices.ContainsFunc(p.senders, mayBeOtherMachine) {
		return
	}
	sent := in.sentIn(column, lately)
	nameFrom := func(t int64) {
		in.nameWitnessed(source.Target(column), conflictIn(batch.Span{From: t - 1 - unseen*interval, To: largest.T + (3+unseen)*interval}))
		in.proveConflict(column, largest.T, interval)
	}
	if mixed := sources.Interleaved(sent); mixed != nil {
		nameFrom(mixed[0].T)
	}
	for other := range p.lanes {
		if !mayBeOtherMachine(other) {
			continue
		}
		if theirs := p.splice.Sent(other.number, column, lately); sources.AreTwoCounters(sent, theirs) {
			nameFrom(max(sent[0].T, theirs[0].T))
		}
	}
}

// A risingCounter is the one that was last compared. While it has not fallen, a read would show nothing. So it is in no checkpoint.
type risingCounter struct {
	column int32
	since  int64 // from when on each of its samples has been in order, and no less than the last; or 0
	last   publish.Sample
}

func (c *risingCounter) follow(in *intake) {
	for place, column := range in.columns {
		if column != c.column || c.since == 0 {
			continue
		}
		from, to := in.batch.Samples.Bounds(place)
		for i := from; i < to; i++ {
			s := publish.Sample{T: in.batch.Samples.Times[i], F: in.batch.Samples.Floats[i]}
			if rises := s.T > c.last.T && s.F >= c.last.F; !rises || in.batch.Samples.Histograms != nil {
				c.since = 0
			}
			c.last = s
		}
	}
}

// isTurnToCompare keeps no state. It chooses scrapes by their times, and of each the piece that has the up, if there is one.
func (in *intake) isTurnToCompare() bool {
	const wholeSecond = 1000
	samples := &in.batch.Samples
	own := in.sender
	if len(in.columns) == 0 || len(samples.Ends) == 0 || samples.Ends[0] == 0 || !in.hasSeries(in.columns[0]) {
		return false
	}
	interval := max(wholeSecond, (own.LastTwoGaps(in.columns[0])+wholeSecond)/(2*wholeSecond)*wholeSecond)
	chosen := slices.ContainsFunc(samples.Times[:samples.Ends[0]], func(t int64) bool { return t%(compareEvery*interval) < interval*5/4 })
	return chosen && (!own.HasUp() || slices.ContainsFunc(in.columns, func(c int32) bool { return in.hasSeries(c) && own.IsUp(c) }))
}

// hasSeries is false for one that was refused.
func (in *intake) hasSeries(column int32) bool { return column >= 0 && in.sender.Has(column) }

// largestCounter returns the sample in which two hosts are the likeliest to differ. Its value is 0 if the batch has none.
func (in *intake) largestCounter(source spliceSource, wanted func(column int32) bool) (largest Sample) {
	samples := &in.batch.Samples
	var start uint32
	for place, end := range samples.Ends {
		if end > start && samples.Floats[end-1] > largest.F && in.hasSeries(in.columns[place]) {
			s := Sample{Series: in.columns[place], Sample: publish.Sample{T: samples.Times[end-1], F: samples.Floats[end-1]}}
			if publish.KindOf(source, s.Series, s.Sample) == model.MetricTypeCounter && wanted(s.Series) {
				largest = s
			}
		}
		start = end
	}
	return largest
}
