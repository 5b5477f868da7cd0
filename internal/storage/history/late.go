package history

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/publish"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A shard decides on a late sample by what is on its disk. For a moved day, the server that takes the batch first compares it with the objects.

const (
	secondValue  = "another value is already saved for that time"
	secondSender = "the bucket has another sender's samples of that time"
)

// A Refusal is the samples that have been taken out of a batch.
type Refusal struct {
	Samples int
	Detail  string // of the first
}

// Sift takes out of a batch the samples that would change a saved value, or count a scrape twice. It leaves those that merely repeat
// one, since their lane learns from them, and reads show such a sample once. The batch must have the labels of all its series.
// If the log's format lets it, an import gets notes on those of the rest that are not simply to be shown.
func (r Reading) Sift(ctx context.Context, b *batch.Batch, logFormat int) (refused Refusal, _ error) {
	b.Samples.Notes = slices.DeleteFunc(b.Samples.Notes, func(n batch.Note) bool { return n.Kind.IsOfBucket() })
	names, err := b.Samples.SeriesList.Decode()
	if err != nil || len(names) != len(b.Samples.Ends) { // The shard will say what is wrong with it.
		return refused, nil
	}
	places := map[labels.Labels][]int{}
	metrics := make([]string, len(names))
	for i, l := range names {
		places[l], metrics[i] = append(places[l], i), keyOf(l, r.ProducerLabel).metric
	}
	around := publish.ComparedWith(batch.Span{From: slices.Min(b.Samples.Times), To: slices.Max(b.Samples.Times)})
	q := r.Over(storage.NoopQuerier(), around.From, around.To)
	defer q.Close()
	matchers := append(engine.OneOf(model.MetricNameLabel, metrics, len(metrics)), labels.MustNewMatcher(labels.MatchEqual, r.ProducerLabel, b.Producer),
		labels.MustNewMatcher(labels.MatchEqual, engine.SenderLabel, ""))
	set := q.Select(ctx, false, nil, matchers...)
	dropped := make([]bool, len(b.Samples.Times))
	var saved pointReader
	for set.Next() {
		name := set.At().Labels()
		if places[name] == nil {
			continue
		} else if err := saved.read(set.At()); err != nil {
			return refused, err
		}
		times := valueTimes(&saved.Points)
		if b.Imported && format.ImportedHistory.IsOpenIn(logFormat) {
			noteFits(&b.Samples, name.Get(model.MetricNameLabel), places[name], &saved.Points)
		}
		for _, series := range places[name] {
			for i, end := b.Samples.Bounds(series); i < end; i++ {
				why := objection(sampleOf(&b.Samples, i), &saved.Points, times)
				if why != "" && refused.Samples == 0 {
					refused.Detail = fmt.Sprintf("%.500s at %s: %s", name, time.UnixMilli(b.Samples.Times[i]).UTC().Format(time.RFC3339Nano), why)
				}
				if why != "" {
					dropped[i] = true
					refused.Samples++
				}
			}
		}
	}
	if refused.Samples > 0 {
		drop(&b.Samples, dropped)
	}
	return refused, set.Err()
}

// noteFits adds notes on one series of an import, which has some places in its list.
func noteFits(all *batch.Samples, metric string, places []int, points *bundle.Points) {
	var own, saved []publish.Sample
	for _, place := range places {
		own = publish.AppendSamples(own, all, place)
	}
	for _, p := range points.Floats {
		saved = append(saved, publish.Sample{T: p.T, F: p.F})
	}
	for _, p := range points.Histograms {
		saved = append(saved, publish.Sample{T: p.T, H: p.H})
	}
	own, saved = publish.InOrder(own), publish.InOrder(saved)
	compared, times := publish.Compare(metric, "", own, saved), publish.TimesOf(saved)
	isInRun := false
	for _, s := range own {
		fit := publish.Vacant
		if _, isRepeat := slices.BinarySearch(times, s.T); isRepeat {
			fit = publish.Doubles
		} else if !s.IsMarker() {
			fit = compared.Fit(s)
		}
		note := batch.Note{T: s.T, Series: uint32(places[0]), Kind: noteKinds[fit]}
		if note.Kind != batch.Shown {
			note.Interval = uint32(min(compared.Interval(s.T), math.MaxUint32))
		}
		if last := len(all.Notes) - 1; note.Kind == batch.Shown && isInRun && s.T-all.Notes[last].T <= math.MaxUint32 {
			all.Notes[last].Interval = uint32(s.T - all.Notes[last].T)
		} else if fit != publish.Vacant {
			all.Notes = append(all.Notes, note)
		}
		isInRun = note.Kind == batch.Shown
	}
}

var noteKinds = map[publish.Fit]batch.NoteKind{publish.CutShort: batch.CutShort, publish.Adjoins: batch.Shown, publish.Doubles: batch.Shown, publish.Unordered: batch.Unordered}

func sampleOf(s *batch.Samples, i int) publish.Sample {
	sample := publish.Sample{T: s.Times[i], F: s.Floats[i]}
	if s.Histograms != nil {
		sample.H = s.Histograms[i]
	}
	return sample
}

// objection says why a series that has some points, with values at some times, cannot take a sample. It is "" if it can.
func objection(s publish.Sample, saved *bundle.Points, values []int64) string {
	var there *publish.Sample
	if i, found := slices.BinarySearchFunc(saved.Floats, s.T, func(p promql.FPoint, t int64) int { return int(p.T - t) }); found {
		there = &publish.Sample{F: saved.Floats[i].F}
	} else if i, found := slices.BinarySearchFunc(saved.Histograms, s.T, func(p promql.HPoint, t int64) int { return int(p.T - t) }); found {
		there = &publish.Sample{H: saved.Histograms[i].H}
	}
	switch {
	case s.H != nil && s.H.Validate() != nil: // The shard refuses it.
	case there != nil && !s.SameValue(*there):
		return secondValue
	case there == nil && isCovered(values, s.T):
		return secondSender
	}
	return ""
}

// drop leaves every series in the list, since notes go by their places.
func drop(s *batch.Samples, dropped []bool) {
	rest := batch.Samples{SeriesList: s.SeriesList, Digest: s.Digest, Notes: s.Notes}
	for series := range s.Ends {
		for i, end := s.Bounds(series); i < end; i++ {
			if !dropped[i] {
				sample := sampleOf(s, i)
				rest.Append(sample.T, sample.F, sample.H)
			}
		}
		rest.Ends = append(rest.Ends, uint32(len(rest.Times)))
	}
	*s = rest
}

// HasSample reports whether any of some series has one.
func HasSample(set storage.SeriesSet) (bool, error) {
	var it chunkenc.Iterator
	for set.Next() {
		it = set.At().Iterator(it)
		if it.Next() != chunkenc.ValNone {
			return true, nil
		} else if it.Err() != nil {
			return false, it.Err()
		}
	}
	return false, set.Err()
}
