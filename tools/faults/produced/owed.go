package produced

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// owed returns the samples of a series that an answer must have or own up to: those that are there, and those that
// the cluster has reason to expect. That leaves out only what has no trace: a series may not have been seen yet, or
// too seldom to have a usual interval. With hopeful, samples that may be on their way count as there.
func (c *check) owed(s *Series, hopeful, ended bool) (points []promql.FPoint) {
	var last sample
	timed := false
	for i, x := range s.samples {
		there := x.acked < c.Asked
		if there {
			timed = (timed || i > 0 && last.t == s.samples[i-1].t && !x.refused) && !x.marker() && !c.lapsed(s, last.t, x.t)
			last = x
		}
		if x.t <= c.Start-c.window || x.t > c.End {
			continue
		}
		// The end of a scraped series needs no interval to be known: the next scrape that succeeds shows it.
		expected := timed || s.Scraped && x.marker()
		marked := x.marker() && s.marked > last.t // The failure in which it ended has left a marker.
		if marked || there && !(ended && x.refused && !hopeful) || hopeful && x.sent <= c.Returned || expected && !ended && !c.lapsed(s, last.t, x.t) {
			points = append(points, promql.FPoint{T: x.t, F: x.v})
		}
	}
	return points
}

// lapsed reports whether a pushed series may have ended between two times, because the rest of its producer carried on,
// or because its resource had made under three exports, and so counts as a job that has finished.
func (c *check) lapsed(s *Series, last, t int64) bool {
	if s.Scraped || last == 0 || t <= last+endAfter {
		return false
	}
	return c.isOfFinishedJob(s, t) || slices.ContainsFunc(s.producer.series, func(other *Series) bool {
		i, _ := other.search(last + endAfter - overdue)
		return slices.ContainsFunc(other.samples[i:], func(x sample) bool { return x.sent <= c.Returned })
	})
}

// isOfFinishedJob reports whether under three exports of a series' resource were saved by the time it would have had to fall silent, to end by t.
func (c *check) isOfFinishedJob(s *Series, t int64) bool {
	exports := map[int64]bool{}
	for _, other := range s.producer.series {
		if !other.Exported || other.Labels.Get("job") != s.Labels.Get("job") || other.Labels.Get("cluster") != s.Labels.Get("cluster") {
			continue
		}
		for _, x := range other.samples {
			if x.t < t-endAfter && x.acked < c.Asked {
				exports[x.t] = true
			}
		}
	}
	return s.Exported && len(exports) < 3
}

// endedBy reports whether a series may have lapsed, been left out or been signed off by a step, or its producer have been retired by marking
// all its series stale. What it lacked before is then no longer named at that step.
func (c *check) endedBy(s *Series, t int64) bool {
	lapsed := func(s *Series) bool { return c.lapsed(s, c.lastBy(s, t).t, t) }
	i, _ := s.search(t + 1)
	if s.removed != 0 && s.removed <= t { // A sign-off has the time of its collector's last seal, which is a little before its scrape's.
		i, _ = s.search(t + overdue)
	}
	signedOff := i > 0 && s.samples[i-1].marker() && s.Scraped && s.samples[i-1].sent == Never
	return lapsed(s) || signedOff || s.ended != nil && s.ended.t <= t || !slices.ContainsFunc(s.producer.series, func(other *Series) bool {
		i, _ := other.search(t + 1)
		return i > 0 && !other.samples[i-1].marker() && !lapsed(other) && (other.Lag == 0 || other.ended == nil || other.ended.t > t)
	})
}

// lastBy is the newest sample up to a time that was acknowledged, if any.
func (c *check) lastBy(s *Series, t int64) sample {
	i, _ := s.search(t + 1)
	for _, x := range slices.Backward(s.samples[:i]) {
		if x.acked < c.Asked {
			return x
		}
	}
	return sample{}
}

// lag is how far a server may be behind one that has acknowledged a sample, where that changes no value.
const lag = 3000

func (c *check) saved(x sample) bool { return x.acked < c.Asked-lag && !x.refused }

// holes returns the times at which a series may seem to lack a sample: around each that is not surely saved,
// and after its last unless it has been seen to end.
func (c *check) holes(s *Series) (all []span) {
	if known, ok := c.holesOf[s]; ok {
		return known
	}
	defer func() { c.holesOf[s] = all }()
	from, open := s.samples[0].t-1, false
	for i, x := range s.samples {
		// A series that pauses without a stale marker cannot be told from one whose samples are lost.
		open = open || i > 0 && !s.samples[i-1].marker() && x.t-s.samples[i-1].t > s.Every*3/2
		if !c.saved(x) || x.marker() && c.awaitsUp(s, x.t) {
			open = true
			continue
		}
		if open {
			all = append(all, span{from, x.t + 1})
		}
		from, open = x.t, false
	}
	last := s.samples[len(s.samples)-1]
	if open || !last.marker() && (s.ended == nil || !c.saved(*s.ended)) {
		all = append(all, span{from, Never})
	} else if s.Lag > 0 && s.ended != nil && s.ended.sent > s.ended.t+s.Every { // The scrape that would have shown its end was not made, or failed.
		all = append(all, span{from, s.ended.sent})
	}
	return slices.Concat(all, c.pauses(s), s.refusals())
}

// pauses returns the times in which a pusher has been seen to skip a turn: before a sample, or before the export that left the series out.
func (c *check) pauses(s *Series) (all []span) {
	for i, x := range s.samples {
		next := s.ended
		if i+1 < len(s.samples) {
			next = &s.samples[i+1]
		}
		if !s.Scraped && !x.marker() && next != nil && next.sent <= c.Returned && next.t-x.t > s.Every*3/2 {
			all = append(all, span{x.t, next.t + 1})
		}
	}
	return all
}

// awaitsUp reports whether the up of a scrape is missing, without which its stale markers may be those of a failure.
func (c *check) awaitsUp(s *Series, t int64) bool {
	return slices.ContainsFunc(s.producer.series, func(up *Series) bool {
		i, ok := up.search(t)
		return ok && up.Labels.Get("__name__") == "up" && !c.saved(up.samples[i])
	})
}

// troubled reports whether a series' holes in a span are more than the wait for a sample that is on time.
func (c *check) troubled(s *Series, in span) bool {
	return c.mayBeAbsent(s.producer) || slices.ContainsFunc(s.refusals(), in.overlaps) || slices.ContainsFunc(c.pauses(s), in.overlaps) ||
		slices.ContainsFunc(c.holes(s), func(h span) bool { return h.overlaps(in) && c.wasLate(s, h) })
}

func (c *check) wasLate(s *Series, hole span) bool {
	first, _ := s.search(hole.from + 1)
	due := hole.from + s.Every
	if first == 0 {
		due = hole.from
	} else if first > 1 && !s.Scraped && !slices.ContainsFunc(s.producer.series, func(other *Series) bool {
		before, _ := other.search(hole.from)
		return before > 2
	}) { // Its producer has yet to show an interval twice, so an export out of turn may be taken for one.
		due = min(due, 2*hole.from-s.samples[first-2].t)
	}
	// A usual delay takes a few samples to learn.
	if s.steady(first) {
		due += s.Delay
	}
	return c.Returned > due+overdue*8/10 || c.tooLate(s) ||
		slices.ContainsFunc(s.samples[first:], func(x sample) bool { return x.t < hole.to && c.skipped(s, x) })
}

// tooLate reports whether a series' usual delay may be more than the request can bear.
func (c *check) tooLate(s *Series) bool { return s.Delay > 0 && s.Delay+s.Every >= c.MaxStaleness }

// steady reports whether, among the first so many samples, three in a row came with the usual delay.
func (s *Series) steady(first int) bool {
	run := 0
	for _, x := range s.samples[:first] {
		run++
		if x.acked > x.t+s.Delay+overdue/2 {
			run = 0
		} else if run == 3 {
			return true
		}
	}
	return false
}

// skipped reports whether a series, or its collector, has gone past a sample without it.
func (c *check) skipped(s *Series, x sample) bool {
	return x.sent > c.Returned && slices.ContainsFunc(s.producer.series, func(other *Series) bool {
		i, _ := other.search(x.t)
		return (s.Scraped || other == s) && slices.ContainsFunc(other.samples[i:], func(y sample) bool { return y.sent <= c.Returned })
	})
}

// untimed reports whether a pushed series has no usual interval yet, and has been silent for as long as anybody may be
// overdue. Nobody can tell whether it is late, so it may be named. That is no cause for withholding.
func (c *check) untimed(s *Series) bool {
	saved := slices.DeleteFunc(slices.Clone(s.samples), func(x sample) bool { return !c.saved(x) })
	first := slices.IndexFunc(s.samples, func(x sample) bool { return x.sent <= c.Returned })
	return !s.Scraped && first >= 0 && c.Returned > s.samples[first].t+overdue*8/10 && len(saved) < 2
}

// mayBeAbsent reports whether one of a producer's streams is overdue, or has been so lately that it may not have caught up.
func (c *check) mayBeAbsent(p *producer) (absent bool) {
	if known, ok := c.absent[p]; ok {
		return known
	}
	defer func() { c.absent[p] = absent }()
	lately := span{c.Asked - lag, c.Returned + 1}
	return slices.ContainsFunc(p.silences, lately.overlaps) || slices.ContainsFunc(p.series, func(s *Series) bool {
		if len(s.samples) == 0 {
			return false
		}
		return slices.ContainsFunc(c.holes(s), func(h span) bool { return h.to == Never && c.wasLate(s, h) })
	})
}

var (
	language = parser.NewParser(parser.Options{})
	stock    = promql.NewEngine(promql.EngineOpts{MaxSamples: 1e8, Timeout: time.Hour, Parser: language})
)

// evaluate runs Prometheus's own engine over the owed samples. ended has a 1 for each matching series that has.
func (c *check) evaluate(hopeful bool, ended string) (result, error) {
	var all []promql.Series
	for i, s := range c.matching {
		if points := c.owed(s, hopeful, ended != "" && ended[i] == 1); points != nil {
			all = append(all, promql.Series{Metric: s.Labels, Floats: points})
		}
	}
	samples := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			return &selection{rest: all, matchers: matchers}
		}}}
	ctx, r := context.Background(), newResult()
	q, err := stock.NewRangeQuery(ctx, samples, nil, c.Expr, time.UnixMilli(c.Start), time.UnixMilli(c.End), time.Duration(c.Step)*time.Millisecond)
	if err != nil {
		return r, err
	}
	defer q.Close()
	matrix, err := q.Exec(ctx).Matrix()
	for _, s := range matrix {
		key := r.series(s.Metric.Map())
		for _, p := range s.Floats {
			r.values[point{key, p.T}] = p.F
		}
	}
	return r, err
}

func matches(set labels.Labels, matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(set.Get(m.Name)) })
}

type selection struct {
	at       promql.Series
	rest     []promql.Series
	matchers []*labels.Matcher
}

func (s *selection) Next() bool {
	for len(s.rest) > 0 {
		if s.at, s.rest = s.rest[0], s.rest[1:]; matches(s.at.Metric, s.matchers) {
			return true
		}
	}
	return false
}

func (s *selection) At() storage.Series              { return promql.NewStorageSeries(s.at) }
func (*selection) Err() error                        { return nil }
func (*selection) Warnings() annotations.Annotations { return nil }
