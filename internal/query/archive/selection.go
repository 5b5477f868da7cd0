package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/sched/meter"
)

// A Selection gathers what one selector reads of a recorded name.
type Selection struct {
	Matchers    []*labels.Matcher
	MinCoverage float64
	// Times has the first and last time that is read. A range selector gets the rule's steps between them.
	// An Instant one gets a point at each time of the grid: that of the rule's last step up to then.
	Times   engine.Grid
	Instant bool

	Series   []promql.Series
	Required int                  // the most in any block
	Absent   []certificate.Absent // oldest first, and perhaps several times each
	Withheld []coverage.Withheld  // by the times of the points, gaps included
	Gaps     []Span
	Samples  []Span // for each block, the time whose raw samples made the steps that are read

	index map[string]int // of Series, by labels
}

// A Span is the times from From to To, both included.
type Span struct{ From, To int64 }

// Read adds what an archive has. It charges the context's meter.
func (s *Selection) Read(ctx context.Context, a *Archive, load Loader) error {
	covered := s.Times.Start
	for i, whole := range a.Blocks {
		until := a.until(i)
		s.addGap(covered, whole.From-1)
		covered = max(covered, until)
		if !s.reads(whole.From, until) {
			continue
		}
		blocks, err := load.blocks(ctx, whole.File)
		if err != nil {
			return err
		} else if blocks == nil {
			s.addGap(whole.From, until-1)
		}
		if err := s.readBlocks(ctx, blocks, until); err != nil {
			return err
		}
	}
	s.addGap(a.Next(), a.Deleted)
	return nil
}

func (s *Selection) reads(from, until int64) bool {
	return until > s.Times.Start && from <= s.Times.End
}

// readBlocks takes those of one file, which follow one another.
func (s *Selection) readBlocks(ctx context.Context, blocks []Block, end int64) error {
	for i, b := range blocks {
		until := end
		if i+1 < len(blocks) {
			until = blocks[i+1].From
		}
		if !s.reads(b.From, until) {
			continue
		}
		c, err := decode(b.Data, func(l labels.Labels) bool { return engine.Matches(s.Matchers, l) })
		if err != nil {
			return fmt.Errorf("cannot read a block of the archive: %w", err)
		}
		if err := s.Add(ctx, c, b, until); err != nil {
			return err
		}
	}
	return nil
}

func (s *Selection) addGap(from, to int64) {
	if from, to = max(from, s.Times.Start), min(to, s.Times.End); from > to {
		return
	}
	s.Gaps = append(s.Gaps, Span{from, to})
	if s.MinCoverage > 0 {
		s.Withheld = append(s.Withheld, coverage.Withheld{From: from, To: to})
	}
}

// Add takes the contents of a block that comes after all that it has had, and whose last step stands until a time.
func (s *Selection) Add(ctx context.Context, c *Contents, b Block, until int64) error {
	// reach returns the times that are read, and that the steps from one to another bear on.
	reach := func(from, to int64) (_ Span, read bool) {
		if s.Instant && to >= b.To {
			to = until - 1
		} else if s.Instant {
			to += b.Step - 1
		}
		span := Span{max(from, s.Times.Start), min(to, s.Times.End)}
		return span, span.From <= span.To
	}
	s.addGap(b.From, b.From+int64(c.Expired)*b.Step-1)
	if span, read := reach(b.From, b.To); read {
		s.Samples = append(s.Samples, Span{span.From - (span.From-b.From)%b.Step - c.Back + 1, span.To + c.Ahead})
	}
	for _, a := range c.Absent {
		if _, read := reach(a.From, a.To); read {
			s.Absent = append(s.Absent, a.Absent)
		}
	}
	for _, w := range c.withheld(s.MinCoverage) {
		if span, read := reach(w.From, w.To); read && s.mayMatch(w.Pattern) {
			w.From, w.To = span.From, span.To
			s.Withheld = append(s.Withheld, w)
		}
	}
	s.Required = max(s.Required, c.Required)
	for _, series := range c.Series {
		cost := meter.Cost{Work: int64(len(b.Data)/len(c.Series) + len(series.Floats) + len(series.Histograms))}
		into := s.seriesOf(series.Metric)
		floats, histograms := len(into.Floats), len(into.Histograms)
		var between []byte
		if !s.Instant && c.Between != nil {
			between = c.Between[withoutName(series.Metric)]
		}
		times := func(t int64, visit func(int64)) {
			if step := (t - b.From) / b.Step; between == nil || between[step/8]&(1<<(step%8)) == 0 {
				span, _ := reach(t, t)
				s.eachTime(span, visit)
			}
		}
		for _, p := range series.Floats {
			times(p.T, func(t int64) { into.Floats = append(into.Floats, promql.FPoint{T: t, F: p.F}) })
		}
		for _, p := range series.Histograms {
			times(p.T, func(t int64) { into.Histograms = append(into.Histograms, promql.HPoint{T: t, H: p.H}) })
		}
		cost.Bytes = engine.Size(promql.Matrix{{Floats: into.Floats[floats:], Histograms: into.Histograms[histograms:]}})
		if err := meter.Of(ctx).Charge(ctx, cost); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// eachTime visits the times in a span at which the selector wants a point.
func (s *Selection) eachTime(span Span, visit func(int64)) {
	step := int64(1)
	if s.Instant {
		step = max(1, s.Times.Step)
	}
	for t := s.Times.Start + (span.From-s.Times.Start+step-1)/step*step; t <= span.To; t += step {
		visit(t)
	}
}

func (s *Selection) mayMatch(p coverage.Pattern) bool {
	return !slices.ContainsFunc(p, func(l labels.Label) bool {
		return slices.ContainsFunc(s.Matchers, func(m *labels.Matcher) bool { return m.Name == l.Name && !m.Matches(l.Value) })
	})
}

func (s *Selection) seriesOf(l labels.Labels) *promql.Series {
	if s.index == nil {
		s.index = map[string]int{}
	}
	key := string(l.Bytes(nil))
	i, known := s.index[key]
	if !known {
		i, s.index[key] = len(s.Series), len(s.Series)
		s.Series = append(s.Series, promql.Series{Metric: l})
	}
	return &s.Series[i]
}
