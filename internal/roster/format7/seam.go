package format7

import (
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"

	"vouch/internal/wire/batch"
)

// A scrape is dated when it begins, by its sender's clock, and its values are read later. So two senders' readings of a counter
// can be dated in the wrong order, and rate takes the least fall for a reset. Nor is the absence of a fall enough: one real
// reset shows twice if the old lane had seen it, and the new lane has yet to. So two lanes meet only where neither can happen.

const (
	// slowestClock bounds how far behind a sender's clock is taken to be.
	slowestClock = 5 * 60_000
	// A series of no declared type is judged by at least each lane's last gaugeSamples.
	gaugeSamples = 16
)

// A reading is a value, and who sent it.
type reading struct {
	Sample
	sender string
}

// fits reports whether a value can stand between its published neighbours without faking a reset.
func (r *round) fits(q queued, sample Sample, interval int64) bool {
	doubt := r.doubt(q.column, interval)
	own := reading{sample, r.name(q.lane)}
	before, after := neighbours(valuesOf(r.published(q.column, around(q.t, doubt-1))), q.t)
	// A scraper loses no sample for what somebody else has pushed into its series.
	matters := func(s Sample) bool {
		return isValue(s) && (!r.source.Sender(q.lane).Scrapes || r.isRivals(q.lane, q.column, s.T))
	}
	if matters(before) && !r.joins(q.column, reading{before, r.publisher(q.column, before.T)}, own, doubt, interval) {
		return false
	}
	return !matters(after) || r.joins(q.column, own, reading{after, r.publisher(q.column, after.T)}, doubt, interval)
}

// doubt is by how much two lanes' samples of a column can be dated in the wrong order. A slow clock shows as a delay.
func (r *round) doubt(i int32, interval int64) int64 {
	var delay int64
	for _, t := range r.columns[i].tracks {
		standing := r.source.Standing(t.lane, i)
		delay = max(delay, standing.Delay)
		interval = max(interval, min(standing.Interval, guessedInterval))
	}
	return r.ahead + interval + min(delay, slowestClock)
}

// joins reports whether one reading may follow another that is within doubt of it.
func (r *round) joins(i int32, old, next reading, doubt, interval int64) bool {
	kind := KindOf(r.source, i, next.Sample)
	if old.sender == next.sender || kind == model.MetricTypeGauge || r.areBothImported(i, old, next) {
		return true
	}
	fell := func(of reading, after int64) bool {
		falls, _ := r.countSteps(of.sender, i, batch.Span{From: after, To: of.T}, doubt)
		return falls > 0
	}
	if kind == model.MetricTypeUnknown {
		if r.isSuccession(i, old, next) {
			return true
		}
		switch r.conductOf(i, old, next, max(gaugeSamples*interval, doubt)) {
		case wanders:
			return true
		case mostlyRises: // If it is a gauge, the lanes need not have the same falls.
			return !isFall(old.Sample, next.Sample) || fell(next, old.T)
		}
	}
	// A fall of the new lane within doubt may be one that the old lane saw up to doubt before that, and an interval.
	if fell(old, old.T-3*doubt) {
		return r.joinsAfterReset(i, old, next, doubt, interval)
	}
	return !isFall(old.Sample, next.Sample) || r.hasResetSince(i, old, next, doubt)
}

// areBothImported reports whether an import has both readings. They are then one scraper's, and are dated in the right order.
func (r *round) areBothImported(i int32, old, next reading) bool {
	for _, t := range r.columns[i].tracks {
		from := r.source.Sender(t.lane)
		has := func(of reading) bool {
			copied, found := sampleAt(r.sent(t.lane, i, around(of.T, 1)), of.T)
			return found && copied.SameValue(of.Sample)
		}
		if from.Imports && has(old) && has(next) {
			return true
		}
	}
	return false
}

// isSuccession reports whether one reading is a collector's last and the other a collector's first, as when one comes back with a new folder.
func (r *round) isSuccession(i int32, old, next reading) bool {
	for _, t := range r.columns[i].tracks {
		from := r.source.Sender(t.lane)
		oldGoesOn := from.Name == old.sender && (t.last > old.T || !from.Collects)
		nextBeganEarlier := from.Name == next.sender && (t.first < next.T || !from.Collects)
		if oldGoesOn || nextBeganEarlier {
			return false
		}
	}
	return true
}

// A conduct is how a series of no declared type has moved.
type conduct uint8

const (
	wanders     conduct = iota // as only a gauge does
	mostlyRises                // as a gauge may, or a counter whose target keeps restarting
	counts                     // it has risen, and fallen once at most
)

// conductOf goes by what both lanes have within reach of a seam.
func (r *round) conductOf(i int32, old, next reading, reach int64) conduct {
	oldFalls, oldRises := r.countSteps(old.sender, i, around(old.T, reach), 0)
	nextFalls, nextRises := r.countSteps(next.sender, i, around(next.T, reach), 0)
	switch rises := oldRises + nextRises; {
	case rises > 0 && max(oldFalls, nextFalls) <= 1:
		return counts
	case rises > 2*(oldFalls+nextFalls):
		return mostlyRises
	}
	return wanders
}

// KindOf says whether a column, of which s is a value, is a counter, a gauge or of unknown type.
func KindOf(source Source, i int32, s Sample) model.MetricType {
	name := source.Metric(i)
	declared := source.Type(i)
	cumulative := declared == model.MetricTypeHistogram || declared == model.MetricTypeSummary
	switch {
	case s.H != nil && s.H.CounterResetHint == histogram.GaugeType, declared == model.MetricTypeGaugeHistogram:
		return model.MetricTypeGauge
	case s.H != nil, declared == model.MetricTypeCounter, strings.HasSuffix(name, "_total"), strings.HasSuffix(name, "_bucket"):
		return model.MetricTypeCounter
	case cumulative && (strings.HasSuffix(name, "_count") || strings.HasSuffix(name, "_sum")):
		return model.MetricTypeCounter
	case name == "up", strings.HasPrefix(name, "scrape_"), declared != "" && declared != model.MetricTypeUnknown:
		return model.MetricTypeGauge
	}
	return model.MetricTypeUnknown
}

// countSteps counts a sender's values in a span that are lower and higher than its one before, which may be up to reach before the span.
func (r *round) countSteps(sender string, i int32, span batch.Span, reach int64) (falls, rises int) {
	values := valuesOf(r.sentBy(sender, i, batch.Span{From: span.From - reach, To: span.To}, r.stored))
	for j := 1; j < len(values); j++ {
		switch {
		case values[j].T <= span.From:
		case isFall(values[j-1], values[j]):
			falls++
		case values[j].F > values[j-1].F:
			rises++
		}
	}
	return falls, rises
}

// isFall reports whether rate would see a reset between two values.
func isFall(before, after Sample) bool {
	if before.H == nil || after.H == nil {
		return before.H == after.H && after.F < before.F
	}
	h := *after.H
	if h.CounterResetHint == histogram.NotCounterReset { // That speaks of its neighbour in storage.
		h.CounterResetHint = histogram.UnknownCounterReset
	}
	return h.DetectReset(before.H)
}
