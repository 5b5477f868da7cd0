package overlay

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/reading"
	"vouch/internal/wire/batch"
)

// A patch is what an overlay knows of one series.
type patch struct {
	series    labels.Labels
	gaps      []batch.Span
	counter   bool      // its rate is asked for
	sloped    bool      // its change is, up or down
	varies    bool      // how much it varies is
	failing   bool      // it is an `up`, which has the zeros of failed scrapes in its gaps
	serves    bool      // it is an `up` that goes on as 1, since its own target's series go on
	silences  []silence // it is an `up`, which lacks its zeros
	endsAt    int64     // when it gets the marker that its replaced producer left out, or 0
	movedBy   int64     // see [Resumed]
	silentFor int64     // see addPaceless
	awaySince int64     // batch.Forever unless it is missing at the reading's At
	unheard   bool      // it goes on for every selector; see [Heard]
	stopped   bool      // it is missing then, and not merely late
	longAway  bool      // it is no survivor
}

func (p *patch) addGap(gap batch.Span) {
	if !slices.Contains(p.gaps, gap) {
		p.gaps = append(p.gaps, gap)
	}
}

// noteAway takes one of its gaps, and the reading's At.
func (p *patch) noteAway(gap batch.Span, at int64) {
	if at != 0 && covers(gap, at) {
		p.awaySince = min(p.awaySince, gap.From)
		p.longAway = at-p.awaySince >= reading.SurvivorsAfter
	}
}

func covers(s batch.Span, t int64) bool { return s.From < t && t <= s.To }

func (p *patch) lacks(t int64) bool {
	return slices.ContainsFunc(p.gaps, func(gap batch.Span) bool { return covers(gap, t) })
}

// fate returns which of None, Gone, CarriedOn, LeftOut and Survivors treats this series as a kind does.
func (p *patch) fate(kind reading.Kind) reading.Kind {
	switch {
	case len(p.gaps) == 0:
		return reading.None
	case p.unheard, kind == reading.Unreachable, kind == reading.LeftOut && p.awaySince == batch.Forever, kind == reading.Survivors && !p.longAway:
		return reading.CarriedOn
	}
	return kind
}

// apply returns the series' samples in a reading, but for the zeros of an `up`. It uses their memory, or a buffer's.
func (p *patch) apply(buffer, saved []promql.Sample, kind reading.Kind, reads batch.Span) []promql.Sample {
	if p.movedBy != 0 {
		return moved(saved, p.movedBy)
	} else if p.silentFor != 0 && !hasPace(saved) {
		return moved(saved, p.silentFor)
	}
	if p.endsAt != 0 {
		saved = endAt(p.series.Get(model.MetricNameLabel), saved, p.endsAt)
	}
	switch fate := p.fate(kind); {
	case fate == reading.None:
		return saved
	case fate == reading.Gone, fate == reading.LeftOut && isAlwaysOne(saved):
		return p.markGaps(saved)
	case fate == reading.LeftOut, fate == reading.Survivors:
		return nil
	}
	if p.failing {
		p.revive(saved)
	}
	if len(p.silences) > 0 {
		reads.From -= trendWithin // Whether there is a zero depends on the sample before it.
	}
	return p.carryOn(buffer, saved, reads)
}

// needsFrom is trendFrom for any reading.
func (p *patch) needsFrom(recent []promql.Sample, kind reading.Kind, reads batch.Span) int64 {
	switch fate := p.fate(kind); {
	case p.endsAt != 0, p.silentFor != 0, p.failing, fate == reading.LeftOut:
		return batch.Never
	case fate == reading.CarriedOn:
		return p.trendFrom(recent, reads)
	}
	return batch.Forever
}

// isAlwaysOne is true of a series that carries labels, or says that its host is there. It has no value to leave out.
func isAlwaysOne(saved []promql.Sample) bool {
	return !slices.ContainsFunc(saved, func(s promql.Sample) bool { return s.F != 1 && !isMarker(s) })
}

// markGaps gives a series the markers that failed scrapes would have left.
func (p *patch) markGaps(saved []promql.Sample) []promql.Sample {
	for _, gap := range p.gaps {
		next := slices.IndexFunc(saved, func(s promql.Sample) bool { return s.T > gap.From })
		if next < 0 {
			saved = append(saved, marker(gap.From+1))
		} else if saved[next].T > gap.From+1 {
			saved = slices.Insert(saved, next, marker(gap.From+1))
		}
	}
	return saved
}

// revive makes the failed scrapes of an `up` succeed.
func (p *patch) revive(up []promql.Sample) {
	for i, s := range up {
		if !isMarker(s) && p.lacks(s.T) {
			up[i].F = 1
		}
	}
}
