package recall

import (
	"cmp"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

// A sliceKey is one lookup in one shard.
type sliceKey struct {
	batch.Span
	shard    int
	matchers string
	alike    bool
	enough   int // if not 0, it only counts producers, up to so many
}

// A slice is what that found.
type slice struct {
	read, position uint64 // from and up to which it is known to hold
	series         []rosterview.Recalled
	producers      int          // of a raw count: those that were there throughout,
	others         []batch.Span // and if they are not enough, the times of the rest
	work, bytes    int64
}

// Known has the slices that one expression has needed. The zero value is empty.
type Known struct {
	mu    sync.Mutex
	all   map[sliceKey]slice
	bytes int64
}

func (k *Known) Bytes() int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.bytes
}

// slice reads one from the raw store, unless it is known and has not been revised since.
func (r *Recaller) slice(key sliceKey, read func() (slice, error)) (_ slice, err error) {
	known := r.Known
	position := r.Cut[key.shard]
	known.mu.Lock()
	s, holds := known.all[key]
	known.mu.Unlock()
	scope := r.Scopes[key.shard]
	if holds && s.read <= position && position <= s.position { // Viewers' cuts come in any order.
		return s, nil
	} else if !holds || s.position > position || r.Shards[key.shard].Roster().FirstRevised(scope, s.position) <= key.To {
		if s, err = read(); err != nil {
			return s, err
		}
		s.read = position
	}
	s.position = position
	known.mu.Lock()
	defer known.mu.Unlock()
	more := s.bytes - known.all[key].bytes
	if known.all == nil {
		known.all = map[sliceKey]slice{}
	}
	known.all[key], known.bytes = s, known.bytes+more
	if fits := r.Keep(more); more > 0 && (!fits || known.bytes > 3*mostRecalled) {
		r.Keep(-known.bytes)
		known.all = nil
		known.bytes = 0
	}
	return s, nil
}

// eachInSlice visits the series that may have samples in a slice, until told to stop.
func (r *Recaller) eachInSlice(key sliceKey, matchers []*labels.Matcher, visit func(storage.Series) (more bool, _ error)) error {
	defer r.Context.Meter.RefundTo(r.Context.Meter.Held())
	if err := r.charge(meter.Cost{Work: sliceCost}); err != nil {
		return err
	}
	hints := &storage.SelectHints{Start: key.From + 1, End: key.To}
	querier, err := r.Shards[key.shard].At(r.Cut[key.shard], hints.End).Querier(hints.Start, hints.End)
	if err != nil {
		return err
	}
	defer querier.Close()
	set := querier.Select(exact.WithClaim(r.Context, r.Claim(sliceCost)), false, hints, slices.Clone(matchers)...)
	for set.Next() {
		if more, err := visit(set.At()); !more || err != nil {
			return err
		}
	}
	return set.Err()
}

// A lifeReader goes by samples, since the index of one replica may list a series for longer than that of another.
type lifeReader struct {
	*Recaller
	it    chunkenc.Iterator
	lives []rosterview.Recalled
}

// read returns a series' lives in a span, until the next call.
func (r *lifeReader) read(series storage.Series, span batch.Span) (_ []rosterview.Recalled, samples int64, _ error) {
	r.it = series.Iterator(r.it)
	r.lives, samples = appendLives(r.lives[:0], r.it, span.From+1, span.To)
	return r.lives, samples, cmp.Or(r.it.Err(), r.charge(meter.Cost{Work: SeriesCost + samples}))
}

func (r *Recaller) readSlice(key sliceKey, matchers []*labels.Matcher) (s slice, _ error) {
	reader := lifeReader{Recaller: r}
	alike := map[string][]rosterview.Recalled{} // by producer
	err := r.eachInSlice(key, matchers, func(series storage.Series) (bool, error) {
		lives, samples, err := reader.read(series, key.Span)
		if err != nil || samples == 0 {
			return true, err
		}
		name := series.Labels().Copy()
		for i := range lives {
			lives[i].Labels = name
		}
		s.work += SeriesCost + samples
		if key.alike {
			id := name.Get(r.ProducerLabel)
			if alike[id] == nil { // Which of them comes first must not bear on the bound.
				s.work += 2 * recalledBytes
			}
			alike[id] = append(alike[id], lives...)
		} else {
			s.work += int64(len(lives))*recalledBytes + int64(name.ByteSize())
			s.series = append(s.series, lives...)
		}
		return s.work <= mostRecalled, nil
	})
	for _, all := range alike {
		s.series = append(s.series, joinLives(all)...)
	}
	for _, life := range s.series {
		s.bytes += recalledBytes + int64(life.Labels.ByteSize())
	}
	if s.work > mostRecalled {
		s.series = nil
		s.bytes = 0
	}
	s.bytes += 2 * recalledBytes
	return s, err
}
