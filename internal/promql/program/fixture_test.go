package program_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/program"
	"vouch/internal/promql/recent"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/summary"
	"vouch/internal/promql/window"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

const epoch, minute = querytest.Epoch, 60_000

var always = batch.Span{From: batch.Never, To: batch.Forever}

// A source has a producer's samples, but for those in a span. It counts what is read.
type source struct {
	series []promql.Series
	hidden batch.Span
	read   int
	err    error
}

func (s *source) Read(into []promql.Series, after []int64, through int64) error {
	for i := range into {
		into[i].Floats = append(into[i].Floats[:0], window.Within(s.series[i].Floats, after[i], through)...)
		into[i].Histograms = nil
		for _, p := range s.series[i].Histograms {
			if after[i] < p.T && p.T <= through {
				into[i].Histograms = append(into[i].Histograms, p)
			}
		}
		s.read += len(into[i].Floats)
	}
	return cmp.Or(s.Hide(into), s.err)
}

func (s *source) Hide(all []promql.Series) error {
	hides := func(t int64) bool { return s.hidden.From < t && t <= s.hidden.To }
	for i := 0; s.hidden != (batch.Span{}) && i < len(all); i++ {
		all[i].Floats = slices.DeleteFunc(all[i].Floats, func(p promql.FPoint) bool { return hides(p.T) })
		all[i].Histograms = slices.DeleteFunc(all[i].Histograms, func(p promql.HPoint) bool { return hides(p.T) })
	}
	return nil
}

func (s *source) Aggregate(series []int32, into *window.Series, visit func(int32, bool)) error {
	all := s.visible(len(s.series))
	for _, i := range series {
		into.Rewind()
		into.AddPoints(all[i].Floats)
		visit(i, len(all[i].Histograms) == 0)
	}
	return s.err
}

func (s source) visible(n int) []promql.Series {
	all := make([]promql.Series, n)
	_ = s.Read(all, slices.Repeat([]int64{batch.Never}, n), batch.Forever)
	for i := range all {
		all[i].Metric = s.series[i].Metric
	}
	return all
}

// A host is a producer, with all that its owner would keep.
type host struct {
	source
	index   *plan.Index
	views   map[plan.ID]*cells.View
	names   shape.Set
	matches []program.Match
	program program.Program
	store   recent.Store
	frame   program.Frame
}

func newHost(series []promql.Series, queries []plan.Query) *host {
	index := plan.Build(1, queries, querytest.Label, nil).Index()
	return &host{source: source{series: series}, index: index, views: map[plan.ID]*cells.View{}, names: shape.NewSet(new(shape.Pool))}
}

func boundHost(series []promql.Series, exprs ...string) *host {
	var queries []plan.Query
	for _, expr := range exprs {
		queries = append(queries, plan.Query{Expr: expr})
	}
	h := newHost(series, queries)
	h.bind(len(series))
	return h
}

// bind makes the first so many series known.
func (h *host) bind(series int) {
	for _, s := range h.series[h.names.Len():series] {
		h.names.Add(s.Metric)
	}
	h.matches = nil
	for _, m := range h.index.Match(h.names.All()) {
		if h.views[m.View.ID] == nil {
			h.views[m.View.ID] = &cells.View{View: m.View, Number: int32(len(h.views))}
		}
		h.matches = append(h.matches, program.Match{View: h.views[m.View.ID], Series: m.Series})
	}
	h.frame.Bind(&h.program, h.names.List, h.matches)
}

func (h *host) sheet(after, through int64) *cells.Sheet {
	sheet := new(cells.Sheet)
	for _, m := range h.matches {
		if g := cells.Steps(after, through, m.View.Def.Step); g.Start <= g.End {
			sheet.Add(m.View, g)
		}
	}
	return sheet
}

func (h *host) run(after, through int64, store *recent.Store) *cells.Sheet {
	sheet := h.sheet(after, through)
	h.frame.Run(&h.program, h.names.List, program.Pass{Source: &h.source, Sheet: sheet, Span: always, Recent: store, Room: 1 << 30})
	return sheet
}

// check holds a sheet against what the engine makes of a source's samples, at the steps that read a span.
func (h *host) check(t testing.TB, got *cells.Sheet, from *source, span batch.Span) {
	t.Helper()
	all := from.visible(h.names.Len())
	for _, m := range h.matches {
		patch := got.Of(m.View)
		if patch == nil {
			continue
		}
		var fed []promql.Series
		for _, i := range m.Series {
			fed = append(fed, all[i])
		}
		want := new(cells.Sheet).Add(m.View, patch.Grid)
		g, def := patch.Grid, m.View.Def
		reading := cells.Steps(span.From+def.Lag, span.To+def.Reach-1, g.Step)
		g.Start = max(g.Start, reading.Start)
		g.End = min(g.End, reading.End)
		if g.Start <= g.End {
			fillByEngine(want, fed, g)
		}
		if got, want := contentOf(patch), contentOf(want); !maps.Equal(got, want) {
			maps.DeleteFunc(got, func(cell, state string) bool { return want[cell] == state })
			t.Fatalf("%s of %s on %v:\n  differing: %q\n  want: %q", def.Merge, m.View.Text, patch.Grid, got, want)
		}
	}
}

func fillByEngine(p *cells.Patch, series []promql.Series, g engine.Grid) {
	merge, filter := p.View.Def.Merge, p.View.Filter
	results, notes, err := engine.Eval(context.Background(), p.View.Def.Expr, g, engine.Input{Raw: engine.Memory(series), Apart: true})
	if err != nil {
		p.Fail(err, g)
		return
	}
	for _, note := range notes {
		if errors.Is(note, annotations.HistogramQuantileForcedMonotonicityInfo) {
			p.Note(cells.Annotation(note.Error()), g)
		} else if !errors.Is(note, annotations.PossibleNonCounterInfo) {
			p.Note(cells.Unusual, g)
		}
	}
	for _, s := range results.(promql.Matrix) {
		states := p.States(p.View.Group(cells.Key(merge.Group(s.Metric))))
		add := func(at int64, value func(*summary.State)) {
			state := &states[(at-p.Grid.Start)/g.Step]
			if merge.Kind == summary.Distinct {
				state.AddItem(merge.Item(s.Metric))
			} else {
				value(state)
			}
		}
		for _, point := range s.Floats {
			v, limit := point.F, filter.Threshold
			passes := map[parser.ItemType]bool{0: true, parser.EQLC: v == limit, parser.NEQ: v != limit,
				parser.GTR: v > limit, parser.GTE: v >= limit, parser.LSS: v < limit, parser.LTE: v <= limit}
			if passes[filter.Op] {
				add(point.T, func(s *summary.State) { s.Add(v) })
			}
		}
		for _, point := range s.Histograms {
			add(point.T, func(s *summary.State) { s.AddHistogram(point.H) })
			if merge.Kind == summary.Value && (fmt.Sprint(point.H.Count) == "-0" || fmt.Sprint(point.H.Sum) == "-0") {
				p.Note(cells.Unusual, g)
			}
		}
	}
}

// contentOf spells out all that a query could learn from a patch.
func contentOf(p *cells.Patch) map[string]string {
	content := map[string]string{"error": fmt.Sprint(p.Err())}
	for _, note := range p.Notes {
		if note.Text.Disqualifies() {
			return map[string]string{"left to the exact path": ""}
		} else if strings.Contains(string(note.Text), "monotonicity") {
			content[string(note.Text)] = ""
		}
	}
	for group, states := range p.Rows() {
		for step := range states {
			state, cell := &states[step], fmt.Sprint(p.View.Key(int32(group)), " at ", step)
			if v, h := state.Value(); p.View.Def.Merge.Kind == summary.Value && state.Count() == 1 && h == nil && math.IsNaN(v) {
				content[cell] = "NaN" // No answer shows which.
			} else if !state.Empty() {
				content[cell] = fmt.Sprintf("%x", state.AppendTo(nil))
			}
		}
	}
	return content
}
