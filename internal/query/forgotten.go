package query

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/roster"
)

// Coverage asks here for the series that the rosters have forgotten, when an old step lacks a producer. They are looked up in
// the raw stores, whichever source the values come from. A graph asks the same at each refresh, so time is
// cut into fixed slices, and what each had is kept.

const (
	// sliceWidth is less than the age at which a series can be forgotten, so only a revision adds to a slice that is asked for.
	sliceWidth = 10 * 60_000
	// mostRecalled bounds the work for one operand: a sample counts 1, and so does a byte that is kept. Beyond it the rosters'
	// verdict stands. Slices that are already known count too, so that all servers decide alike.
	mostRecalled = 16 << 20
	sliceCost    = mostRecalled / roster.MostQuestions
	// fewForgetful is how many of a shard's producers are looked up by name. With more, all are.
	fewForgetful = 64
)

// A sliceKey is one lookup in one shard.
type sliceKey struct {
	start    int64
	shard    int
	matchers string
	alike    bool
}

// A slice is what that found.
type slice struct {
	read, position uint64 // from and up to which it is known to hold
	series         []roster.Recalled
	work, bytes    int64
}

// knownSlices are those of one prepared query.
type knownSlices struct {
	mu    sync.Mutex
	all   map[sliceKey]slice
	bytes int64
}

func (k *knownSlices) size() int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.bytes
}

// recallForgotten is the completeness report's Recall. Like payForCoverage, it keeps any error for the end.
func (a *attempt) recallForgotten(questions []roster.Question) (fuller *roster.Completeness) {
	if len(questions) == 0 {
		return a.completeness
	} else if a.unpaid == nil && len(questions) <= roster.MostQuestions {
		var err error
		fuller, err = a.answerQuestions(questions)
		a.unpaid = cmp.Or(a.unpaid, a.expired(err))
	}
	return fuller
}

func (a *attempt) answerQuestions(questions []roster.Question) (*roster.Completeness, error) {
	lookups := a.lookupsFor(questions)
	if lookups == nil {
		return nil, nil
	}
	newestFirst := func(a, b sliceKey) int { // A graph that is over the bound then reads no more as it slides.
		return cmp.Or(cmp.Compare(b.start, a.start), cmp.Compare(a.shard, b.shard), cmp.Compare(a.matchers, b.matchers))
	}
	found, work := make([][]roster.Recalled, len(a.shards)), int64(len(lookups))*sliceCost
	for _, key := range slices.SortedFunc(maps.Keys(lookups), newestFirst) {
		s, err := a.slice(key, lookups[key])
		if work += s.work; err != nil || work > mostRecalled {
			return nil, err
		}
		found[key.shard] = append(found[key.shard], s.series...)
	}
	if !slices.ContainsFunc(found, func(series []roster.Recalled) bool { return len(series) > 0 }) {
		return a.completeness, nil
	}
	series := make([]map[string][]roster.Recalled, len(found))
	for i := range found {
		series[i] = a.byProducer(found[i])
	}
	return a.completeness.Recalling(questions, series)
}

// lookupsFor returns the matchers of each, or nil if they are too many.
func (a *attempt) lookupsFor(questions []roster.Question) map[sliceKey][]*labels.Matcher {
	lookups, span := map[sliceKey][]*labels.Matcher{}, roster.SpanOf(questions)
	for shard := range a.shards {
		producers := a.completeness.Forgetful(shard, span, fewForgetful+1)
		if len(producers) == 0 {
			continue
		}
		slices.Sort(producers)
		among := oneOf(a.cfg.ProducerLabel, producers, fewForgetful)
		for _, q := range questions {
			matchers := slices.Concat(q.Matchers, among)
			if q.Of != nil && q.List != shard {
				continue
			} else if q.Of != nil {
				matchers = append(q.Matchers, labels.MustNewMatcher(labels.MatchEqual, a.cfg.ProducerLabel, q.Producer))
			}
			key := sliceKey{max(q.From, 0) / sliceWidth * sliceWidth, shard, digest(fmt.Sprint(matchers)), q.Alike}
			for ; key.start < min(q.To, a.completeness.Forgotten); key.start += sliceWidth {
				lookups[key] = matchers
				if len(lookups) > roster.MostQuestions {
					return nil
				}
			}
		}
	}
	return lookups
}

// byProducer has each life of a series once, with the time of all its slices.
func (a *attempt) byProducer(series []roster.Recalled) map[string][]roster.Recalled {
	slices.SortFunc(series, func(a, b roster.Recalled) int { return labels.Compare(a.Labels, b.Labels) })
	all := map[string][]roster.Recalled{}
	for len(series) > 0 {
		n := 1
		for n < len(series) && labels.Equal(series[0].Labels, series[n].Labels) {
			n++
		}
		id := series[0].Labels.Get(a.cfg.ProducerLabel)
		all[id] = append(all[id], joinLives(series[:n])...)
		series = series[n:]
	}
	return all
}

// joinLives makes one of those that no pause divides, in place. The result is the same in any order.
func joinLives(lives []roster.Recalled) []roster.Recalled {
	slices.SortFunc(lives, func(a, b roster.Recalled) int { return cmp.Compare(a.First, b.First) })
	joined := lives[:1]
	for _, next := range lives[1:] {
		last := &joined[len(joined)-1]
		if !last.Reaches(next.First) {
			joined = append(joined, next)
			continue
		}
		if labels.Compare(next.Labels, last.Labels) < 0 {
			last.Labels = next.Labels
		}
		if next.Last == last.Last {
			last.Ended = last.Ended && next.Ended
		} else if next.Last > last.Last {
			last.Last = next.Last
			last.Ended = next.Ended
		}
	}
	return joined
}

// appendLives reads a series' samples in a span. The lives have no labels yet.
func appendLives(lives []roster.Recalled, it chunkenc.Iterator, first, last int64) (_ []roster.Recalled, samples int64) {
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		t := it.AtT()
		if t < first || t > last {
			continue
		}
		if samples == 0 || !lives[len(lives)-1].Reaches(t) {
			lives = append(lives, roster.Recalled{First: t})
		}
		samples++
		life := &lives[len(lives)-1]
		life.Last = t
		life.Ended = isAtMarker(it, kind)
	}
	return lives, samples
}

func isAtMarker(it chunkenc.Iterator, kind chunkenc.ValueType) bool {
	if kind == chunkenc.ValFloat {
		_, f := it.At()
		return value.IsStaleNaN(f)
	}
	_, h := it.AtFloatHistogram(nil)
	return value.IsStaleNaN(h.Sum)
}

// slice reads one from the raw store, unless it is known and has not been revised since.
func (a *attempt) slice(key sliceKey, matchers []*labels.Matcher) (_ slice, err error) {
	known, position := &a.query.slices, a.cut.positions[key.shard]
	known.mu.Lock()
	s, holds := known.all[key]
	known.mu.Unlock()
	scope := a.query.scopesFor(len(a.shards))[key.shard]
	if holds && s.read <= position && position <= s.position { // Viewers' cuts come in any order.
		return s, nil
	} else if !holds || s.position > position || a.shards[key.shard].Roster().FirstRevised(scope, s.position) <= key.start+sliceWidth {
		if s, err = a.readSlice(key, matchers); err != nil {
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
	if fits := a.cache.grow(a.query, more); more > 0 && (!fits || known.bytes > 3*mostRecalled) {
		a.cache.grow(a.query, -known.bytes)
		known.all, known.bytes = nil, 0
	}
	return s, nil
}

// readSlice goes by samples, since the index of one replica may list a series for longer than that of another.
func (a *attempt) readSlice(key sliceKey, matchers []*labels.Matcher) (s slice, _ error) {
	const entryBytes = 128
	defer a.metered.Meter.RefundTo(a.metered.Meter.Held())
	if err := a.charge(meter.Cost{Work: sliceCost}); err != nil {
		return s, err
	}
	hints := &storage.SelectHints{Start: key.start + 1, End: key.start + sliceWidth}
	querier, err := a.shards[key.shard].At(a.cut.positions[key.shard], hints.End).Querier(hints.Start, hints.End)
	if err != nil {
		return s, err
	}
	defer querier.Close()
	set := querier.Select(exact.WithClaim(&a.metered, a.claim(sliceCost)), false, hints, slices.Clone(matchers)...)
	var it chunkenc.Iterator
	var lives []roster.Recalled
	alike := map[string][]roster.Recalled{} // by producer
	for s.work <= mostRecalled && set.Next() {
		var samples int64
		it = set.At().Iterator(it)
		lives, samples = appendLives(lives[:0], it, hints.Start, hints.End)
		if err := cmp.Or(it.Err(), a.charge(meter.Cost{Work: seriesCost + samples})); err != nil {
			return s, err
		} else if samples == 0 {
			continue
		}
		name := set.At().Labels().Copy()
		for i := range lives {
			lives[i].Labels = name
		}
		s.work += seriesCost + samples
		if !key.alike {
			s.work += int64(len(lives))*entryBytes + int64(name.ByteSize())
			s.series = append(s.series, lives...)
			continue
		}
		id := name.Get(a.cfg.ProducerLabel)
		if alike[id] == nil { // Which of them comes first must not bear on the bound.
			s.work += 2 * entryBytes
		}
		alike[id] = append(alike[id], lives...)
	}
	for _, all := range alike {
		s.series = append(s.series, joinLives(all)...)
	}
	for _, life := range s.series {
		s.bytes += entryBytes + int64(life.Labels.ByteSize())
	}
	if s.work > mostRecalled {
		s.series, s.bytes = nil, 0
	}
	s.bytes += 2 * entryBytes
	return s, set.Err()
}
