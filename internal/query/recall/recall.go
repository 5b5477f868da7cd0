// Package recall looks up the series that the rosters have forgotten, for coverage, when an old step lacks a producer.
//
// It reads the raw stores, whichever source the values come from. A graph asks the same at each refresh, so time is
// cut into fixed slices, and what each had is kept.
package recall

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/query/forms"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

const (
	// sliceWidth is less than the age at which a series can be forgotten, so only a revision adds to a slice that is asked for.
	sliceWidth = 10 * 60_000
	// wideSlice is for a question that takes in all of it, so that a window of weeks is a few hundred lookups.
	wideSlice = 36 * sliceWidth
	// mostRecalled bounds the work of one call for an operand: a sample counts 1, and so does a byte that is kept.
	// Slices that are already known count too, so that all servers decide alike.
	mostRecalled = 16 << 20
	sliceCost    = mostRecalled / rosterview.MostQuestions
	// SeriesCost is what listing a series takes, in the exact budget's unit of one sample.
	SeriesCost = 30
	// recalledBytes is about what a life takes, without its labels.
	recalledBytes = 128
	// fewForgetful is how many of a shard's producers are looked up by name. With more, all are.
	fewForgetful = 64
)

// A Payer is the request for which series are looked up.
type Payer interface {
	// Claim is what a read of so much work asks of another server's budget.
	Claim(work int64) exact.Claim
	// Keep counts the bytes by which Known has grown, and reports whether there is room.
	Keep(bytes int64) bool
	// Fail keeps an error for the end of the request, since coverage has none to give.
	Fail(error)
	HasFailed() bool
}

// A Recaller is the Recall of one request's completeness report.
type Recaller struct {
	Payer
	Context       *meter.Context
	Report        *rosterview.Completeness
	Shards        []shard.Reader
	Cut           []uint64
	Scopes        []*rosterview.Scope
	Known         *Known
	ProducerLabel string
	Most          func() int64 // if not nil, it lowers mostRecalled
	// GaveUp is set if coverage has asked for more than is looked up.
	GaveUp *bool
}

func (r *Recaller) isTooMuch(work int64) bool {
	return work > mostRecalled || r.Most != nil && work > r.Most()
}

func (r *Recaller) charge(c meter.Cost) error {
	if err := r.Context.Err(); err != nil {
		return err
	}
	return r.Context.Meter.Charge(r.Context, c)
}

// A lookup is a slice that is wanted.
type lookup struct {
	key      sliceKey
	matchers []*labels.Matcher
	question int // the first that needs it
}

func (r *Recaller) Answer(report *rosterview.Completeness, questions []rosterview.Question) (*rosterview.Completeness, int) {
	if len(questions) == 0 || r.HasFailed() {
		return report, 0
	}
	fuller, answered, err := r.answerQuestions(report, questions)
	if err != nil {
		r.Fail(err)
		return report, 0
	}
	*r.GaveUp = *r.GaveUp || answered < len(questions)
	return fuller, answered
}

func (r *Recaller) answerQuestions(report *rosterview.Completeness, questions []rosterview.Question) (_ *rosterview.Completeness, answered int, _ error) {
	lookups, answered := r.lookupsFor(questions)
	var found []slice
	var work int64
	for _, l := range lookups {
		s, err := r.slice(l.key, func() (slice, error) { return r.readSlice(l.key, l.matchers) })
		if err != nil {
			return nil, 0, err
		}
		work += sliceCost + s.work
		if r.isTooMuch(work) {
			answered = min(answered, l.question)
			break
		}
		found = append(found, s)
	}
	for ; ; answered /= 2 { // until the copies of their producers' catalogs fit
		byShard := make([][]rosterview.Recalled, len(r.Shards))
		for i := 0; i < len(found) && lookups[i].question < answered; i++ {
			shard := lookups[i].key.shard
			byShard[shard] = append(byShard[shard], found[i].series...)
		}
		if !slices.ContainsFunc(byShard, func(series []rosterview.Recalled) bool { return len(series) > 0 }) {
			return report, answered, nil
		}
		series := make([]map[string][]rosterview.Recalled, len(byShard))
		for i := range byShard {
			series[i] = r.byProducer(byShard[i])
		}
		if fuller, err := report.Recalling(questions[:answered], series); fuller != nil || err != nil {
			return fuller, answered, err
		}
	}
}

// lookupsFor returns, in order, the lookups for as many of the first questions as there is room for.
func (r *Recaller) lookupsFor(questions []rosterview.Question) (lookups []lookup, covered int) {
	span := rosterview.SpanOf(questions)
	forgetful := make([][]string, len(r.Shards))
	among := make([][]*labels.Matcher, len(r.Shards))
	for shard := range r.Shards {
		forgetful[shard] = slices.Sorted(slices.Values(r.Report.Forgetful(shard, span, fewForgetful+1)))
		among[shard] = engine.OneOf(r.ProducerLabel, forgetful[shard], fewForgetful)
	}
	listed := map[sliceKey]bool{}
	for i, q := range questions {
		for shard := range r.Shards {
			if len(forgetful[shard]) == 0 || q.Of != nil && q.List != shard {
				continue
			}
			matchers := slices.Concat(q.Matchers, among[shard])
			if q.Of != nil {
				matchers = append(q.Matchers, labels.MustNewMatcher(labels.MatchEqual, r.ProducerLabel, q.Of.ID))
			}
			key := sliceKey{shard: shard, matchers: forms.Digest(fmt.Sprint(matchers)), alike: q.Alike}
			for key.Span = range slicesOf(batch.Span{From: max(q.From, 0), To: min(q.To, r.Report.Forgotten)}) {
				if len(lookups) == rosterview.MostQuestions || i >= rosterview.MostQuestions {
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

// byProducer has each life of a series once, with the time of all its slices.
func (r *Recaller) byProducer(series []rosterview.Recalled) map[string][]rosterview.Recalled {
	slices.SortFunc(series, func(a, b rosterview.Recalled) int { return labels.Compare(a.Labels, b.Labels) })
	all := map[string][]rosterview.Recalled{}
	for len(series) > 0 {
		n := 1
		for n < len(series) && labels.Equal(series[0].Labels, series[n].Labels) {
			n++
		}
		id := series[0].Labels.Get(r.ProducerLabel)
		all[id] = append(all[id], joinLives(series[:n])...)
		series = series[n:]
	}
	return all
}

// joinLives makes one of those that no pause divides, in place. The result is the same in any order.
func joinLives(lives []rosterview.Recalled) []rosterview.Recalled {
	slices.SortFunc(lives, func(a, b rosterview.Recalled) int { return cmp.Compare(a.First, b.First) })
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
func appendLives(lives []rosterview.Recalled, it chunkenc.Iterator, first, last int64) (_ []rosterview.Recalled, samples int64) {
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		t := it.AtT()
		if t < first || t > last {
			continue
		}
		if samples == 0 || !lives[len(lives)-1].Reaches(t) {
			lives = append(lives, rosterview.Recalled{First: t})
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
