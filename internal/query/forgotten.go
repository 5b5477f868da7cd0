package query

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// Coverage asks here for the series that the rosters have forgotten, when an old step lacks a producer. They are looked up in
// the raw stores, whichever source the values come from. A graph asks the same at each refresh, so time is
// cut into fixed slices, and what each had is kept.

const (
	// sliceWidth is less than the age at which a series can be forgotten, so only a revision adds to a slice that is asked for.
	sliceWidth = 10 * 60_000
	// wideSlice is for a question that takes in all of it, so that a window of weeks is a few hundred lookups.
	wideSlice = 36 * sliceWidth
	// mostRecalled bounds the work of one call for an operand: a sample counts 1, and so does a byte that is kept.
	// Slices that are already known count too, so that all servers decide alike.
	mostRecalled = 16 << 20
	sliceCost    = mostRecalled / roster.MostQuestions
	// recalledBytes is about what a life takes, without its labels.
	recalledBytes = 128
	// fewForgetful is how many of a shard's producers are looked up by name. With more, all are.
	fewForgetful = 64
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
	series         []roster.Recalled
	producers      int          // of a raw count: those that were there throughout,
	others         []batch.Span // and if they are not enough, the times of the rest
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

// A recaller is an attempt as its completeness report's Recall. Like payForCoverage, it keeps any error for the end.
type recaller struct{ *attempt }

func (a *attempt) isTooMuch(work int64) bool {
	return work > mostRecalled || a.cfg.MostRecalled != nil && work > a.cfg.MostRecalled()
}

// A lookup is a slice that is wanted.
type lookup struct {
	key      sliceKey
	matchers []*labels.Matcher
	question int // the first that needs it
}

func (a recaller) Answer(report *roster.Completeness, questions []roster.Question) (*roster.Completeness, int) {
	if len(questions) == 0 || a.unpaid != nil {
		return report, 0
	}
	fuller, answered, err := a.answerQuestions(report, questions)
	if err != nil {
		a.unpaid = cmp.Or(a.unpaid, a.expired(err))
		return report, 0
	}
	a.unrecalled = a.unrecalled || answered < len(questions)
	return fuller, answered
}

func (a *attempt) answerQuestions(report *roster.Completeness, questions []roster.Question) (_ *roster.Completeness, answered int, _ error) {
	lookups, answered := a.lookupsFor(questions)
	var found []slice
	var work int64
	for _, l := range lookups {
		s, err := a.slice(l.key, func() (slice, error) { return a.readSlice(l.key, l.matchers) })
		if err != nil {
			return nil, 0, err
		}
		if work += sliceCost + s.work; a.isTooMuch(work) {
			answered = min(answered, l.question)
			break
		}
		found = append(found, s)
	}
	for ; ; answered /= 2 { // until the copies of their producers' catalogs fit
		byShard := make([][]roster.Recalled, len(a.shards))
		for i := 0; i < len(found) && lookups[i].question < answered; i++ {
			shard := lookups[i].key.shard
			byShard[shard] = append(byShard[shard], found[i].series...)
		}
		if !slices.ContainsFunc(byShard, func(series []roster.Recalled) bool { return len(series) > 0 }) {
			return report, answered, nil
		}
		series := make([]map[string][]roster.Recalled, len(byShard))
		for i := range byShard {
			series[i] = a.byProducer(byShard[i])
		}
		if fuller, err := report.Recalling(questions[:answered], series); fuller != nil || err != nil {
			return fuller, answered, err
		}
	}
}

// lookupsFor returns, in order, the lookups for as many of the first questions as there is room for.
func (a *attempt) lookupsFor(questions []roster.Question) (lookups []lookup, covered int) {
	span := roster.SpanOf(questions)
	forgetful := make([][]string, len(a.shards))
	among := make([][]*labels.Matcher, len(a.shards))
	for shard := range a.shards {
		forgetful[shard] = slices.Sorted(slices.Values(a.completeness.Forgetful(shard, span, fewForgetful+1)))
		among[shard] = engine.OneOf(a.cfg.ProducerLabel, forgetful[shard], fewForgetful)
	}
	listed := map[sliceKey]bool{}
	for i, q := range questions {
		for shard := range a.shards {
			if len(forgetful[shard]) == 0 || q.Of != nil && q.List != shard {
				continue
			}
			matchers := slices.Concat(q.Matchers, among[shard])
			if q.Of != nil {
				matchers = append(q.Matchers, labels.MustNewMatcher(labels.MatchEqual, a.cfg.ProducerLabel, q.Of.ID))
			}
			key := sliceKey{shard: shard, matchers: digest(fmt.Sprint(matchers)), alike: q.Alike}
			for key.Span = range slicesOf(batch.Span{From: max(q.From, 0), To: min(q.To, a.completeness.Forgotten)}) {
				if len(lookups) == roster.MostQuestions || i >= roster.MostQuestions {
					return slices.DeleteFunc(lookups, func(l lookup) bool { return l.question == i }), i
				}
				if !listed[key] {
					listed[key] = true
					lookups = append(lookups, lookup{key, matchers, i})
				}
			}
		}
	}
	return lookups, len(questions)
}

// slicesOf yields the times of the slices that cover a span.
func slicesOf(span batch.Span) iter.Seq[batch.Span] {
	return func(yield func(batch.Span) bool) {
		for start := span.From / sliceWidth * sliceWidth; max(start, span.From) < span.To; {
			end := start + sliceWidth
			if start%wideSlice == 0 && start+wideSlice <= span.To {
				end = start + wideSlice
			}
			if !yield(batch.Span{From: start, To: end}) {
				return
			}
			start = end
		}
	}
}

func (a *attempt) warnOfForgotten() {
	if a.unrecalled && len(a.withheld) > 0 {
		a.answer.Warnings = append(a.answer.Warnings, "Vouch: too many series have ended since for all to be looked up, so old points at which a producer was missing "+
			"may be withheld though enough others were there; ask for a shorter range or fewer series, or with min_coverage=0.")
	}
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
func (a *attempt) slice(key sliceKey, read func() (slice, error)) (_ slice, err error) {
	known, position := &a.query.slices, a.cut.positions[key.shard]
	known.mu.Lock()
	s, holds := known.all[key]
	known.mu.Unlock()
	scope := a.query.scopesFor(len(a.shards))[key.shard]
	if holds && s.read <= position && position <= s.position { // Viewers' cuts come in any order.
		return s, nil
	} else if !holds || s.position > position || a.shards[key.shard].Roster().FirstRevised(scope, s.position) <= key.To {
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
	if fits := a.cache.grow(a.query, more); more > 0 && (!fits || known.bytes > 3*mostRecalled) {
		a.cache.grow(a.query, -known.bytes)
		known.all, known.bytes = nil, 0
	}
	return s, nil
}

// eachInSlice visits the series that may have samples in a slice, until told to stop.
func (a *attempt) eachInSlice(key sliceKey, matchers []*labels.Matcher, visit func(storage.Series) (more bool, _ error)) error {
	defer a.metered.Meter.RefundTo(a.metered.Meter.Held())
	if err := a.charge(meter.Cost{Work: sliceCost}); err != nil {
		return err
	}
	hints := &storage.SelectHints{Start: key.From + 1, End: key.To}
	querier, err := a.shards[key.shard].At(a.cut.positions[key.shard], hints.End).Querier(hints.Start, hints.End)
	if err != nil {
		return err
	}
	defer querier.Close()
	set := querier.Select(exact.WithClaim(&a.metered, a.claim(sliceCost)), false, hints, slices.Clone(matchers)...)
	for set.Next() {
		if more, err := visit(set.At()); !more || err != nil {
			return err
		}
	}
	return set.Err()
}

// A lifeReader goes by samples, since the index of one replica may list a series for longer than that of another.
type lifeReader struct {
	*attempt
	it    chunkenc.Iterator
	lives []roster.Recalled
}

// read returns a series' lives in a span, until the next call.
func (r *lifeReader) read(series storage.Series, span batch.Span) (_ []roster.Recalled, samples int64, _ error) {
	r.it = series.Iterator(r.it)
	r.lives, samples = appendLives(r.lives[:0], r.it, span.From+1, span.To)
	return r.lives, samples, cmp.Or(r.it.Err(), r.charge(meter.Cost{Work: seriesCost + samples}))
}

func (a *attempt) readSlice(key sliceKey, matchers []*labels.Matcher) (s slice, _ error) {
	reader := lifeReader{attempt: a}
	alike := map[string][]roster.Recalled{} // by producer
	err := a.eachInSlice(key, matchers, func(series storage.Series) (bool, error) {
		lives, samples, err := reader.read(series, key.Span)
		if err != nil || samples == 0 {
			return true, err
		}
		name := series.Labels().Copy()
		for i := range lives {
			lives[i].Labels = name
		}
		s.work += seriesCost + samples
		if key.alike {
			id := name.Get(a.cfg.ProducerLabel)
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
		s.series, s.bytes = nil, 0
	}
	s.bytes += 2 * recalledBytes
	return s, err
}
