package query

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// What is here makes up the samples that are known to be missing. They can only keep an alert from changing; see confirm.go.

const (
	// trendSamples is how many of a series' samples before a gap say how it would have gone on, and trendWithin how old they may be.
	trendSamples, trendWithin = 5, 10 * 60_000
	// maxFilled bounds the samples, saved and made up, of the series that have gaps.
	maxFilled = 2_000_000
	// asSaved is a label that no series has. A selector that asks for it to be empty sees no made-up sample.
	asSaved = "__saved__"
)

var errTooMuchMissing = errors.New("too many samples are missing")

// A filling is the series that a query lacks samples of, with those made up.
type filling struct {
	from      int64      // the query reads only later samples
	reads     batch.Span // with those that show a trend
	selectors [][]*labels.Matcher
	gaps      map[string][]batch.Span // by the labels' bytes
	counters  map[string]bool         // those of them whose rate is asked for
	sloped    map[string]bool         // and those whose change is, up or down
	failing   map[string]bool         // and those that are an `up`, which has zeros in them
	ends      map[string]int64        // the series that only lack a stale marker, and its time
	producers map[string]bool
	ongoing   bool // some gap is not over
	series    map[string]promql.Series
	theirs    storage.Queryable // the saved samples of those producers alone
}

func emptyFilling(reads batch.Span) *filling {
	return &filling{from: reads.From, reads: reads, gaps: map[string][]batch.Span{}, counters: map[string]bool{}, sloped: map[string]bool{}, failing: map[string]bool{},
		producers: map[string]bool{}, series: map[string]promql.Series{}}
}

// newFilling finds the gaps in what an expression reads.
func (a *attempt) newFilling(expr parser.Expr, reads batch.Span) *filling {
	f := emptyFilling(reads)
	completeness := a.excused()
	eachGap := func(visit func(p roster.Absentee, of *roster.Absence, gap batch.Span)) {
		for p := range completeness.Absent {
			for _, m := range p.Missing {
				gap := m.Span
				if m.Of != nil && !m.Of.Open() && m.Of.Cause != roster.Overdue && gap.From < gap.To {
					gap = m.Of.Span // Between two samples, it can be filled however long it is.
				}
				if gap.From < min(gap.To, reads.To) && gap.To > reads.From {
					visit(p, m.Of, gap)
				}
			}
		}
	}
	var ups, others []roster.Selector
	parser.Inspect(expr, func(n parser.Node, path []parser.Node) error {
		s, ok := n.(*parser.VectorSelector)
		if !ok || selectsOwn(s.LabelMatchers) {
			return nil
		}
		f.selectors = append(f.selectors, s.LabelMatchers)
		selector, counts := roster.NewSelector(s.LabelMatchers), slices.ContainsFunc(path, takesCounters)
		slopes := slices.ContainsFunc(path, takesSlope) || s.OriginalOffset != 0
		if engine.MetricName(s.LabelMatchers) == "up" {
			ups = append(ups, selector)
			return nil
		}
		others = append(others, selector)
		eachGap(func(p roster.Absentee, of *roster.Absence, gap batch.Span) {
			selector.Missing(p.Catalog, of, func(l labels.Labels) {
				key := f.addGap(p.ID, l, of, gap)
				f.counters[key], f.sloped[key] = f.counters[key] || counts, f.sloped[key] || slopes
			})
		})
		return nil
	})
	// A host whose load is made up must be counted, even if its scrapes fail. One whose load is measured elsewhere,
	// as by a load balancer, really is one fewer.
	for _, up := range ups {
		eachGap(func(p roster.Absentee, of *roster.Absence, gap batch.Span) {
			if !f.producers[p.ID] {
				return
			}
			up.Missing(p.Catalog, of, func(l labels.Labels) { f.addGap(p.ID, l, of, gap) })
			if of != nil && of.Cause == roster.Failing {
				up.Active(p.Catalog, func(l labels.Labels) {
					if failsWith(l, others, p.Catalog, of) {
						f.failing[f.addGap(p.ID, l, of, gap)] = true
					}
				})
			}
		})
	}
	return f
}

// addGap returns the series' key.
func (f *filling) addGap(producer string, series labels.Labels, of *roster.Absence, gap batch.Span) string {
	key := string(series.Bytes(nil))
	f.gaps[key], f.producers[producer] = append(f.gaps[key], gap), true
	f.reads.From, f.ongoing = min(f.reads.From, max(gap.From, 0)-trendWithin), f.ongoing || of == nil || of.Open()
	return key
}

// failsWith reports whether a failure has a selected series of the job of an `up`.
func failsWith(up labels.Labels, selectors []roster.Selector, c *roster.Catalog, failure *roster.Absence) (found bool) {
	for _, s := range selectors {
		s.Missing(c, failure, func(l labels.Labels) { found = found || l.Get(model.JobLabel) == up.Get(model.JobLabel) })
	}
	return found
}

func takesCounters(n parser.Node) bool {
	call, ok := n.(*parser.Call)
	return ok && (call.Func.Name == "rate" || call.Func.Name == "irate" || call.Func.Name == "increase")
}

func takesSlope(n parser.Node) bool {
	call, ok := n.(*parser.Call)
	return ok && slices.Contains([]string{"delta", "idelta", "deriv", "predict_linear", "double_exponential_smoothing"}, call.Func.Name)
}

// cost estimates the samples that it has to read, at the usual interval.
func (f *filling) cost() int64 {
	return int64(len(f.gaps)+len(f.ends)) * min((f.reads.To-f.reads.From)/15_000, maxFilled)
}

// read gets the saved samples of the series that have gaps, and fills those.
func (f *filling) read(ctx context.Context, raw storage.Queryable, producerLabel string) error {
	var quoted []string
	for _, id := range slices.Sorted(maps.Keys(f.producers)) {
		quoted = append(quoted, regexp.QuoteMeta(id))
	}
	theirs, err := labels.NewMatcher(labels.MatchRegexp, producerLabel, strings.Join(quoted, "|"))
	if err != nil {
		return err
	}
	f.theirs = storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		q, err := raw.Querier(mint, maxt)
		return narrowedQuerier{q, theirs}, err
	})
	q, err := f.theirs.Querier(f.reads.From, f.reads.To)
	if err != nil {
		return err
	}
	defer q.Close()
	room := maxFilled
	for _, matchers := range f.selectors {
		set := q.Select(ctx, false, &storage.SelectHints{Start: f.reads.From, End: f.reads.To}, matchers...)
		for set.Next() {
			l := set.At().Labels()
			key := string(l.Bytes(nil))
			end, ends := f.ends[key]
			if _, done := f.series[key]; done || f.gaps[key] == nil && !ends {
				continue
			}
			saved, err := allSamples(set.At())
			if err != nil {
				return err
			}
			if ends {
				saved = endAt(l.Get(model.MetricNameLabel), saved, end)
			}
			for i, s := range saved {
				if f.failing[key] && !isMarker(s) && within(f.gaps[key], s.T) {
					saved[i].F = 1
				}
			}
			filled := carryOn(saved, f.counters[key], f.sloped[key] && !f.counters[key], f.gaps[key], f.reads.To, room)
			if len(filled) >= room {
				return errTooMuchMissing
			}
			filled = slices.DeleteFunc(filled, func(s promql.Sample) bool { return s.T <= f.from })
			room -= 1 + len(filled)
			series := promql.Series{Metric: l}
			for _, s := range filled {
				appendSample(&series, s)
			}
			f.series[key] = series
		}
		if set.Err() != nil {
			return set.Err()
		}
	}
	return nil
}

// A narrowedQuerier adds a matcher to each selector.
type narrowedQuerier struct {
	storage.Querier
	by *labels.Matcher
}

func (q narrowedQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return q.Querier.Select(ctx, sorted, hints, append(slices.Clip(matchers), q.by)...)
}

func allSamples(series storage.Series) (all []promql.Sample, _ error) {
	it := series.Iterator(nil)
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		var s promql.Sample
		if kind == chunkenc.ValFloat {
			s.T, s.F = it.At()
		} else if s.T, s.H = it.AtFloatHistogram(nil); value.IsStaleNaN(s.H.Sum) {
			s = marker(s.T)
		}
		all = append(all, s)
	}
	return all, it.Err()
}

func marker(t int64) promql.Sample {
	return promql.Sample{T: t, F: math.Float64frombits(value.StaleNaN)}
}

func isMarker(s promql.Sample) bool { return s.H == nil && value.IsStaleNaN(s.F) }

// carryOn returns a series' samples with its gaps filled up to a time. It stops filling once they are too many.
// A gauge that is not rising keeps a slope only if it is sloped, since a rule on its level is better served by its last value.
func carryOn(saved []promql.Sample, counter, sloped bool, gaps []batch.Span, until int64, most int) (all []promql.Sample) {
	missed := func(from, to int64) bool {
		return slices.ContainsFunc(gaps, func(g batch.Span) bool { return g.From <= to && from <= g.To })
	}
	saved = slices.DeleteFunc(saved, func(s promql.Sample) bool { return isMarker(s) && missed(s.T, s.T) }) // They are of failed scrapes.
	for i, s := range saved {
		all = append(all, s)
		if isMarker(s) || !missed(s.T, s.T+trendWithin) {
			continue
		}
		every, from, to := trendOf(all[max(0, len(all)-trendSamples):], counter)
		if sloped && from.T == to.T && s.H == nil {
			from, to = slopeOf(all)
		}
		end := until
		if i+1 < len(saved) {
			end = saved[i+1].T - every/2
		}
		if i+1 < len(saved) && (rises(s, saved[i+1]) || sloped && rises(saved[i+1], s)) {
			from, to = s, saved[i+1]
		}
		t := s.T + every
		for ; t <= end && missed(t, t+every) && len(all) < most; t += every {
			all = append(all, along(s, from, to, t))
		}
		if t > s.T+every && t <= end { // From here on it no longer counts as missing.
			all = append(all, marker(t))
		}
	}
	return all
}

// trendOf returns the interval of some samples, and two whose slope the series is taken to keep. They are the same if it stays as it is.
// A counter keeps the slope of its longest stretch without a reset. Any other series must have risen each time, as a timestamp does,
// since a gauge that had just gone up would soon be far beyond any value that it has had.
func trendOf(recent []promql.Sample, counter bool) (every int64, from, to promql.Sample) {
	every = engine.Lookback.Milliseconds()
	first, longest := 0, 0
	for i := 1; i < len(recent); i++ {
		every = min(every, max(recent[i].T-recent[i-1].T, 1000))
		if !rises(recent[i-1], recent[i]) || !counter && rises(recent[i], recent[i-1]) {
			first = i
		} else if i-first >= longest && (counter || i-first == trendSamples-1) {
			from, to, longest = recent[first], recent[i], i-first
		}
	}
	return every, from, to
}

// slopeOf returns two samples whose slope a gauge that has not just been rising is taken to keep. If it has not been falling steadily
// either, they are far apart, so that noise weighs little. A jump is no trend, so it gets the gentler slope of two halves of that time.
// One that has now been still for over twice its longest pause has stopped.
func slopeOf(all []promql.Sample) (from, to promql.Sample) {
	last := len(all) - 1
	first, falling, changes := last, true, 0
	var still, pause int64
	changed := all[last].T
	for ; first > 0 && !(falling && last-first == trendSamples-1); first-- {
		before := all[first-1]
		if before.H != nil || math.IsNaN(before.F) || math.IsInf(before.F, 0) || before.T < all[last].T-trendWithin {
			break
		}
		falling = falling && before.F > all[first].F
		if before.F != all[first].F {
			if changes++; changes == 1 {
				still = changed - all[first].T
			} else {
				pause = max(pause, changed-all[first].T)
			}
			changed = all[first].T
		}
	}
	start, middle, end := all[first], all[(first+last)/2], all[last]
	switch early, late := middle.F-start.F, end.F-middle.F; {
	case changes < trendSamples-1 || early*late <= 0 || still > 2*pause:
		return end, end
	case falling:
		return start, end
	case math.Abs(early) < math.Abs(late):
		return start, middle
	default:
		return middle, end
	}
}

// rises reports whether a counter could have gone from one sample to the next.
func rises(a, b promql.Sample) bool {
	if a.H != nil && b.H != nil {
		return a.H.Count <= b.H.Count
	}
	return a.H == nil && b.H == nil && a.F <= b.F
}

// along moves a sample on to a time, at the slope between two others, or at none if those are the same.
func along(s, from, to promql.Sample, t int64) promql.Sample {
	share := float64(t-s.T) / float64(cmp.Or(to.T-from.T, 1))
	s.T = t
	switch {
	case from.T == to.T:
	case (s.H == nil) != (to.H == nil): // It has just become a histogram, or ceased to be one.
	case s.H == nil && s.F >= 0 && to.F >= 0: // What drains stops when it is empty.
		s.F = max(0, s.F+(to.F-from.F)*share)
	case s.H == nil:
		s.F += (to.F - from.F) * share
	default:
		if growth, _, _, err := to.H.Copy().Sub(from.H); err == nil {
			if sum, _, _, err := s.H.Copy().Add(growth.Mul(share)); err == nil {
				sum.CounterResetHint, s.H = histogram.UnknownCounterReset, sum
			}
		}
	}
	return s
}

// apply returns the expression and the store by which a query is evaluated with the made-up samples. Who is
// there is never a question for those, since a dead host must be able to page.
func (f *filling) apply(expr parser.Expr, raw storage.Queryable) (parser.Expr, storage.Queryable) {
	expr = engine.Clone(expr)
	parser.Inspect(expr, func(n parser.Node, path []parser.Node) error {
		if s, ok := n.(*parser.VectorSelector); ok && len(f.gaps) > 0 && coverage.AsksWhoIsThere(s, path) {
			s.LabelMatchers = append(slices.Clip(s.LabelMatchers), labels.MustNewMatcher(labels.MatchEqual, asSaved, ""))
		}
		return nil
	})
	filled := engine.Memory(slices.Collect(maps.Values(f.series)))
	return expr, storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		saved, err := raw.Querier(mint, maxt)
		made, _ := filled.Querier(mint, maxt) // It cannot fail.
		return filledQuerier{saved, made, f}, err
	})
}

type filledQuerier struct {
	storage.Querier
	filled storage.Querier
	*filling
}

func (q filledQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if selectsOwn(matchers) || slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == asSaved }) {
		return q.Querier.Select(ctx, sorted, hints, matchers...)
	}
	both := []storage.SeriesSet{unfilledSet{q.Querier.Select(ctx, true, hints, matchers...), q.filling}, q.filled.Select(ctx, true, hints, matchers...)}
	return storage.NewMergeSeriesSet(both, 0, storage.ChainedSeriesMerge)
}

// An unfilledSet passes over the series that a filling has.
type unfilledSet struct {
	storage.SeriesSet
	*filling
}

func (s unfilledSet) Next() bool {
	for s.SeriesSet.Next() {
		if _, filled := s.series[string(s.At().Labels().Bytes(nil))]; !filled {
			return true
		}
	}
	return false
}
