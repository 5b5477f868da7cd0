package importer

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/query/recording/rulebook"
	"vouch/internal/wire/batch"
)

const (
	// peek is how far beyond a slice every series is read, so that most have the sample that follows their last.
	peek = 2 * 60_000
	// longestInterval is the longest that is told from a hole.
	longestInterval = 2 * 3600_000
)

var onlyUp = labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up")

// A reader goes through a job's slices in order.
type reader struct {
	from          storage.Queryable
	job           Job
	producerLabel string

	length int64   // of the next slice
	growth float64 // how many times as long the one after may be

	paces map[uint64]pace // by the hash of a series' labels
	down  map[uint64]bool // likewise: the ups whose last sample was 0
	far   storage.Querier // of all that follows the slice; nil until needed
}

// A pace is the interval that a series had at its last sample.
type pace struct{ last, interval int64 }

func newReader(from storage.Queryable, job Job, producerLabel string) *reader {
	return &reader{from: from, job: job, producerLabel: producerLabel, length: shortestSlice, growth: mostGrowth,
		paces: map[uint64]pace{}, down: map[uint64]bool{}}
}

// selectIn may give samples from outside the times. The library panics if it trims both ends of a chunk that has a later tombstone.
func selectIn(ctx context.Context, q storage.Querier, from, to int64, matchers ...*labels.Matcher) storage.SeriesSet {
	return q.Select(ctx, true, &storage.SelectHints{Start: from, End: to, DisableTrimming: true}, matchers...)
}

// read stops with errTooLong as soon as it has too much, unless the slice is as short as can be.
func (r *reader) read(ctx context.Context, start, end int64) (_ *slice, err error) {
	querier, err := r.from.Querier(start, end+peek)
	if err != nil {
		return nil, err
	}
	defer querier.Close()
	defer r.endSlice(end)
	failed, err := r.failures(selectIn(ctx, querier, start, end, onlyUp), start, end)
	if err != nil {
		return nil, err
	}
	var (
		it  chunkenc.Iterator
		one batch.Samples
		s   = &slice{end: end, producers: map[string]*history{}}
	)
	set := selectIn(ctx, querier, start, end+peek, append(slices.Clone(r.job.Matchers), everySeries)...)
	for set.Next() {
		one.Reset()
		it = set.At().Iterator(it)
		if err := appendSamples(&one, it, start, end+peek, math.MaxInt); err != nil {
			return nil, err
		}
		n, _ := slices.BinarySearch(one.Times, end+1)
		if n == 0 {
			continue
		}
		notes, err := r.notes(ctx, set.At().Labels(), &one, n, end+peek)
		if err != nil {
			return nil, err
		}
		name, _ := r.job.nameOf(set.At().Labels())
		producer := name.Get(r.producerLabel)
		h := s.producers[producer]
		if h == nil {
			h = &history{producer: producer, job: batch.Import{From: r.job.From, Cut: r.job.Cut}, failed: failed}
			s.producers[producer] = h
		}
		addSeries(&h.samples, name, &one, n, notes)
		if name.Get(model.MetricNameLabel) == "up" {
			addSeries(&h.ups, name, &one, n, notes)
		}
		size := sizeOf(&one, n)
		h.size += size
		s.size += size
		s.largest = max(s.largest, h.size)
		if s.fullness() > 1 && !isShortest(start, end) {
			return nil, errTooLong
		}
	}
	return s, set.Err()
}

func (r *reader) endSlice(end int64) {
	maps.DeleteFunc(r.paces, func(_ uint64, p pace) bool { return p.last < end-2*longestInterval })
	if r.far != nil {
		_ = r.far.Close() // It has only been read.
		r.far = nil
	}
}

// failures returns the times at which any of some ups turned to 0. Those are when their targets' series got stale markers.
func (r *reader) failures(ups storage.SeriesSet, start, end int64) (map[int64]bool, error) {
	var it chunkenc.Iterator
	var one batch.Samples
	failed := map[int64]bool{}
	for ups.Next() {
		one.Reset()
		it = ups.At().Iterator(it)
		if err := appendSamples(&one, it, start, end, math.MaxInt); err != nil {
			return nil, err
		}
		key := ups.At().Labels().Hash()
		for i, t := range one.Times {
			if one.Floats[i] != 0 {
				delete(r.down, key)
			} else if !r.down[key] {
				failed[t], r.down[key] = true, true
			}
		}
	}
	return failed, ups.Err()
}

// appendSamples takes a series' samples from one time to another, until the columns have so many.
func appendSamples(to *batch.Samples, it chunkenc.Iterator, start, end int64, most int) error {
	for kind := it.Seek(start); kind != chunkenc.ValNone && it.AtT() <= end && len(to.Times) < most; kind = it.Next() {
		if kind == chunkenc.ValFloat {
			t, v := it.At()
			to.Append(t, v, nil)
		} else {
			t, h := it.AtFloatHistogram(nil)
			to.Append(t, 0, h)
		}
	}
	return it.Err()
}

// addSeries adds the first n samples of one, with its notes.
func addSeries(to *batch.Samples, name labels.Labels, one *batch.Samples, n int, notes []batch.Note) {
	for i, t := range one.Times[:n] {
		if one.Histograms == nil {
			to.Append(t, one.Floats[i], nil)
		} else {
			to.Append(t, one.Floats[i], one.Histograms[i])
		}
	}
	for _, note := range notes {
		note.Series = uint32(len(to.Ends))
		to.Notes = append(to.Notes, note)
	}
	to.Add(name, nil, nil)
}

// notes gives a series' interval at the first of n samples, wherever it changes, wherever the series is back after
// a stale marker, and at the next sample that the job has. All of its samples up to a time are in one, and it reads on from there if it must.
func (r *reader) notes(ctx context.Context, name labels.Labels, one *batch.Samples, n int, through int64) (notes []batch.Note, err error) {
	key := name.Hash()
	readOn := false
	interval := r.paces[key].interval
	for i, t := range one.Times[:n] {
		before := interval
		interval = intervalAt(interval, func(k int) int64 {
			if i+k+1 >= len(one.Times) && !readOn && !isMarker(one, len(one.Times)-1) {
				readOn, err = true, r.readOn(ctx, name, one, through, through+(provingGaps+1)*longestInterval)
			}
			if i+k+1 >= len(one.Times) || isMarker(one, i+k) {
				return 0
			}
			return one.Times[i+k+1] - one.Times[i+k]
		})
		isNewInterval := interval != 0 && (interval != before || i == 0)
		if isNewInterval && len(notes) < maxNotes*int(1+(t-one.Times[0])/shortestSlice) || i > 0 && isMarker(one, i-1) {
			notes = append(notes, batch.Note{T: t, Interval: uint32(interval), Kind: batch.Scraped})
		}
	}
	if sent, goesOn := r.paces[key]; goesOn { // So the shard can tell this import's last slice from another import.
		if len(notes) == 0 || notes[0].T != one.Times[0] {
			notes = slices.Insert(notes, 0, batch.Note{T: one.Times[0], Kind: batch.Scraped})
		}
		notes[0].Lag = uint32(one.Times[0] - sent.last) // Slices are far shorter than its range.
	}
	if isMarker(one, n-1) && len(one.Times) == n && err == nil {
		err = r.readOn(ctx, name, one, through, math.MaxInt64)
	}
	// Or the shard would expect nothing more of it, and take its later holes for clean.
	if len(one.Times) > n && (isMarker(one, n-1) || one.Times[n] <= r.job.To) {
		notes = append(notes, batch.Note{T: one.Times[n], Interval: uint32(interval), Kind: batch.Scraped})
	}
	r.paces[key] = pace{one.Times[n-1], interval}
	return notes, err
}

// readOn adds enough of a series' samples between two times to tell its interval.
func (r *reader) readOn(ctx context.Context, name labels.Labels, one *batch.Samples, after, until int64) (err error) {
	if r.far == nil {
		if r.far, err = r.from.Querier(after+1, math.MaxInt64); err != nil {
			return err
		}
	}
	set := selectIn(ctx, r.far, after+1, until, rulebook.Exactly(name)...)
	had := len(one.Times)
	for set.Next() {
		if labels.Equal(set.At().Labels(), name) {
			err = appendSamples(one, set.At().Iterator(nil), after+1, until, had+provingGaps)
			break
		}
	}
	return errors.Join(err, set.Err())
}
