package publish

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

// fits reports whether a lane's value can stand between its published neighbours without faking a reset.
func (r *reader) fits(lane Lane, sample Sample, interval int64) bool {
	if KindOf(r.source, r.column, sample) == model.MetricTypeGauge {
		return true
	}
	doubt := r.doubt(interval)
	own := reading{sample, r.name(lane)}
	before, after := neighbours(valuesOf(r.published(around(sample.T, doubt-1))), sample.T)
	// A scraper loses no sample for what somebody else has pushed into its series.
	matters := func(s Sample) bool { return s.isValue() && (!r.source.Sender(lane).Scrapes || r.isRivals(lane, s.T)) }
	falls := candidate{sample: sample, before: before, after: after}.falls()
	follows := func(old, next reading) bool {
		return r.mayFollow(old, next, doubt, interval) || (!falls && r.hadNoResetAhead(next, doubt, interval))
	}
	if matters(before) && !follows(reading{before, r.publisher(before.T)}, own) {
		return false
	}
	return !matters(after) || follows(own, reading{after, r.publisher(after.T)})
}

// mayFollow reports whether one reading may follow another that is within doubt of it.
func (r *reader) mayFollow(old, next reading, doubt, interval int64) bool {
	return r.joins(old, next, doubt, interval) || r.isLaterByClocks(old, next, doubt, interval)
}

// isRivals reports whether a published sample is of another sender's scrape.
func (r *reader) isRivals(lane Lane, t int64) bool {
	return r.publisher(t) != r.name(lane) && !r.isPushed(t)
}

// isPushed reports whether a published sample is of no scrape. A sender whose lane is gone counts as a scraper.
func (r *reader) isPushed(t int64) bool {
	sender := r.publisher(t)
	for other, standing := range r.standings {
		if from := r.source.Sender(other); from.Name == sender {
			return !from.Scrapes || standing.Stray
		}
	}
	return false
}

// doubt is by how much two lanes' samples can be dated in the wrong order. A slow clock shows as a delay.
func (r *reader) doubt(interval int64) int64 {
	var delay int64
	for _, standing := range r.standings {
		delay = max(delay, standing.Delay)
		interval = max(interval, min(standing.Interval, guessedInterval))
	}
	return r.source.Clock().Ahead + interval + min(delay, slowestClock)
}

// joins is mayFollow for lanes whose clocks may differ.
func (r *reader) joins(old, next reading, doubt, interval int64) bool {
	kind := KindOf(r.source, r.column, next.Sample)
	if old.sender == next.sender || kind == model.MetricTypeGauge || r.areBothImported(old, next) {
		return true
	}
	fell := func(of reading, after int64) bool {
		falls, _ := r.countSteps(of.sender, batch.Span{From: after, To: of.T}, doubt)
		return falls > 0
	}
	if kind == model.MetricTypeUnknown {
		if r.isSuccession(old, next) {
			return true
		}
		switch r.conductOf(old, next, max(gaugeSamples*interval, doubt)) {
		case wanders:
			return true
		case mostlyRises: // If it is a gauge, the lanes need not have the same falls.
			return !isFall(old.Sample, next.Sample) || (fell(next, old.T) && r.hasResetSince(old, next, doubt))
		}
	}
	// A fall of the new lane within doubt may be one that the old lane saw up to doubt before that, and an interval.
	if fell(old, old.T-3*doubt) {
		return r.joinsAfterReset(old, next, doubt, interval)
	}
	return !isFall(old.Sample, next.Sample) || r.hasResetSince(old, next, doubt)
}

// areBothImported reports whether an import has both readings. They are then one scraper's, and are dated in the right order.
func (r *reader) areBothImported(old, next reading) bool {
	for lane := range r.standings {
		from := r.source.Sender(lane)
		has := func(of reading) bool {
			copied, found := sampleAt(r.sentBy(from.Name, around(of.T, 1)), of.T)
			return found && copied.SameValue(of.Sample)
		}
		if from.Imports && has(old) && has(next) {
			return true
		}
	}
	return false
}

// isSuccession reports whether one reading is a collector's last and the other a collector's first, as when one comes back with a new folder.
func (r *reader) isSuccession(old, next reading) bool {
	for lane, standing := range r.standings {
		from := r.source.Sender(lane)
		oldGoesOn := from.Name == old.sender && (standing.Last > old.T || !from.Collects)
		nextBeganEarlier := from.Name == next.sender && (standing.First < next.T || !from.Collects)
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
func (r *reader) conductOf(old, next reading, reach int64) conduct {
	oldFalls, oldRises := r.countSteps(old.sender, around(old.T, reach), 0)
	nextFalls, nextRises := r.countSteps(next.sender, around(next.T, reach), 0)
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
	return kindOf(source.Metric(i), source.Type(i), s)
}

func kindOf(name string, declared model.MetricType, s Sample) model.MetricType {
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
func (r *reader) countSteps(sender string, span batch.Span, reach int64) (falls, rises int) {
	return countSteps(valuesOf(r.sentBy(sender, batch.Span{From: span.From - reach, To: span.To})), span.From)
}

// countSteps counts the values after a time that are lower and higher than the one before.
func countSteps(values []Sample, after int64) (falls, rises int) {
	for j := 1; j < len(values); j++ {
		switch {
		case values[j].T <= after:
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
