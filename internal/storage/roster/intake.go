package roster

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/wire/batch"
)

const maxReasons = 5

// An Intake carries one batch's samples through admission:
//
//	Sort     applies the limits, and tells new samples from doubtful ones
//	Settle   drops the doubtful ones that are already saved
//	Save     hands the rest to the raw store
//	Finish   moves the seal and gives the verdict
//
// The zero value is ready, and keeps its memory from one batch to the next.
type Intake struct {
	Producer *Producer
	Samples  []Sample // by series, then time

	batch    *batch.Batch
	series   []int32
	refused  int
	reasons  []string
	expired  batch.Span // around the samples that grew too old on their way to this batch's seal
	news     bool       // a sample is the newest of its series
	revision bool
}

// A Sample is one that may be saved.
type Sample struct {
	Series int32 // in Producer.Names
	// Doubtful means that its series already has a sample this new, so perhaps this very one.
	Doubtful bool
	sameHole bool // no saved sample lies between it and the one before
	T        int64
	F        float64
	H        *histogram.FloatHistogram
}

func (s Sample) isMarker() bool {
	if s.H != nil {
		return value.IsStaleNaN(s.H.Sum)
	}
	return value.IsStaleNaN(s.F)
}

func (s Sample) sameValue(o Sample) bool {
	switch {
	case s.isMarker() || o.isMarker():
		return s.isMarker() && o.isMarker()
	case s.H != nil && o.H != nil: // Storage pads buckets to the shape of their neighbours.
		return s.H.Copy().Compact(0).Equals(o.H.Copy().Compact(0))
	}
	return s.H == o.H && math.Float64bits(s.F) == math.Float64bits(o.F)
}

// Sort starts an intake. A verdict with an outcome is final, and nothing was taken.
func (r *Roster) Sort(in *Intake, p *Producer, b *batch.Batch) batch.Verdict {
	series, names, v := r.resolve(p, &b.Samples)
	if v.Outcome != 0 {
		v.Epoch, v.Seq = p.epoch, p.seq
		return v
	}
	*in = Intake{Producer: p, batch: b, series: series, Samples: in.Samples[:0]}
	oldest, newest := r.clock-r.limits.Late.Milliseconds(), r.clock+r.limits.Ahead.Milliseconds()
	next := 0
	for i, end := range b.Samples.Ends {
		for ; next < int(end); next++ {
			s := Sample{T: b.Samples.Times[next], F: b.Samples.Floats[next]}
			if b.Samples.Histograms != nil {
				s.H = b.Samples.Histograms[next]
			}
			why := ""
			switch {
			case s.T < oldest:
				why = fmt.Sprintf("more than %s old", r.limits.Late)
				in.expire(s.T)
			case s.T > newest:
				why = fmt.Sprintf("more than %s ahead; check the sender's clock", r.limits.Ahead)
			case s.H != nil && batch.CheckHistogram(s.H) != nil:
				why = batch.CheckHistogram(s.H).Error()
			case series[i] < 0 && !r.enroll(in, &series[i], names[i]):
				why = fmt.Sprintf("its producer already has %d series, the limit; drop some or raise it", len(p.names))
			}
			s.Series = series[i]
			if why == "" {
				in.Samples = append(in.Samples, s)
			} else if s.Series < 0 {
				in.refuse(names[i], s.T, why)
			} else {
				in.refuse(p.names[s.Series], s.T, why)
			}
		}
	}
	if b.HAReplica != 0 {
		r.elect(in)
	}
	in.order()
	return batch.Verdict{}
}

// enroll adds a series, unless the same batch already has. It reports false at the limit.
func (r *Roster) enroll(in *Intake, at *int32, l labels.Labels) bool {
	p := in.Producer
	if i, ok := p.Find(l); ok {
		*at = i
	} else if len(p.names) < r.limits.MaxSeries {
		*at, in.revision = p.addSeries(l, series{last: batch.Never, added: r.position}), true
		r.touch(p)
	}
	return *at >= 0
}

// order sorts the samples, and marks the doubtful ones.
func (in *Intake) order() {
	p := in.Producer
	bySeriesThenTime := func(a, b Sample) int { return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.T, b.T)) }
	if !slices.IsSortedFunc(in.Samples, bySeriesThenTime) {
		slices.SortStableFunc(in.Samples, bySeriesThenTime)
	}
	for i := range in.Samples {
		s := &in.Samples[i]
		s.Doubtful, p.earliest = s.T <= max(p.series[s.Series].last, p.forgotten), min(p.earliest, s.T)
		if in.batch.Kind != batch.Sequenced || s.Doubtful {
			p.foreign = max(p.foreign, s.T)
		}
	}
	in.dropRepeats(false)
}

// dropRepeats keeps the first of each series and time. Among doubtful samples that must wait
// until Settle, since the first of all may be in the raw store.
func (in *Intake) dropRepeats(doubtful bool) {
	kept := in.Samples[:0]
	for _, s := range in.Samples {
		if n := len(kept); n > 0 && s.Doubtful == doubtful && kept[n-1].Series == s.Series && kept[n-1].T == s.T {
			in.compare(kept[n-1], s)
		} else {
			kept = append(kept, s)
		}
	}
	in.Samples = kept
}

// compare refuses a second value for a time. The same value again is a replay, and no error.
func (in *Intake) compare(first, second Sample) {
	if !first.sameValue(second) {
		in.refuse(in.Producer.names[first.Series], first.T, "another value is already saved for that time")
	}
}

func (in *Intake) refuse(l labels.Labels, t int64, why string) {
	in.refused++
	if len(in.reasons) < maxReasons {
		in.reasons = append(in.reasons, fmt.Sprintf("%s at %s: %s", l, time.UnixMilli(t).UTC().Format(time.RFC3339Nano), why))
	}
	if in.batch.Kind == batch.Sequenced { // The collector's partials include it.
		in.Producer.foreign = max(in.Producer.foreign, min(t, batch.Forever))
	}
}

// expire notes a sample that is too old. Unless it is under the last seal, the next one would claim it.
func (in *Intake) expire(t int64) {
	if in.batch.Kind != batch.Sequenced || t <= in.Producer.sealed {
		return
	}
	if in.expired == (batch.Span{}) {
		in.expired = batch.Span{From: t - 1, To: t}
	}
	in.expired = batch.Span{From: min(in.expired.From, t-1), To: max(in.expired.To, t)}
}

func (in *Intake) detail() string {
	if more := in.refused - len(in.reasons); more > 0 {
		in.reasons = append(in.reasons, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(in.reasons, "; ")
}

// Span returns the times of the samples that satisfy keep. From is after To if there are none.
func (in *Intake) Span(keep func(*Sample) bool) batch.Span {
	span := batch.Span{From: batch.Forever, To: batch.Never}
	for i := range in.Samples {
		if s := &in.Samples[i]; keep(s) {
			span = batch.Span{From: min(span.From, s.T-1), To: max(span.To, s.T)}
		}
	}
	return span
}

// Settle drops the doubtful samples that are in saved, which is indexed like Producer.Names.
func (in *Intake) Settle(saved []promql.Series) {
	in.Samples = slices.DeleteFunc(in.Samples, func(s Sample) bool {
		if !s.Doubtful {
			return false
		}
		have := &saved[s.Series]
		if i, ok := slices.BinarySearchFunc(have.Floats, s.T, func(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) }); ok {
			in.compare(Sample{Series: s.Series, T: s.T, F: have.Floats[i].F}, s)
			return true
		}
		if i, ok := slices.BinarySearchFunc(have.Histograms, s.T, func(p promql.HPoint, t int64) int { return cmp.Compare(p.T, t) }); ok {
			in.compare(Sample{Series: s.Series, T: s.T, H: have.Histograms[i].H}, s)
			return true
		}
		return false
	})
	in.dropRepeats(true)
	in.joinLate(saved)
}

// Save passes each sample to put, which must not show it to readers before Save returns. An error
// from put refuses that sample.
func (r *Roster) Save(in *Intake, put func(storage.SeriesRef, labels.Labels, *Sample) (storage.SeriesRef, error)) {
	p := in.Producer
	r.noteLate(in)
	for i := range in.Samples {
		s := &in.Samples[i]
		state := &p.series[s.Series]
		ref, err := put(state.ref, p.names[s.Series], s)
		if err != nil {
			in.refuse(p.names[s.Series], s.T, err.Error())
			continue
		}
		state.ref = ref
		in.revision = in.revision || s.T <= p.seal || p.state != Live
		if s.T <= state.last {
			continue
		}
		if in.batch.HAReplica != 0 {
			p.noteMissed(s)
		}
		var flags seriesFlags
		if state.last != batch.Never && state.replica != in.batch.HAReplica {
			flags, p.handover = inherited, max(p.handover, s.T)
		} else if state.last != batch.Never {
			state.gaps = [2]int32{int32(min(s.T-state.last, maxGap)), state.gaps[0]}
		}
		state.replica = in.batch.HAReplica
		if in.batch.Kind == batch.Push {
			flags |= pushed
		}
		if s.isMarker() {
			flags |= stale
		}
		p.recatalog = p.recatalog || (state.flags^flags)&(stale|gone) != 0
		state.last, state.flags, p.through, in.news = s.T, flags, max(p.through, s.T), true
	}
}
