package query

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/archive"
	"vouch/internal/query/coverage"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// A query that reaches back into an archive is answered on the exact path, as if the archived names had been
// recorded. Each of their selectors gets an alias, under which it finds the archive's steps and, after those, the view's.

// aliasPrefix starts each alias. Like the cluster's own metrics, they have no producers.
const aliasPrefix = "__archived_"

var errArchived = errors.New("it reads a recording rule's archive, which can no longer be verified")

// A past is the archives that a query reads.
type past struct {
	selectors map[string]*archivedSelector // by alias
	extended  bool                         // some selector is anchored or smoothed
}

type archivedSelector struct {
	archive *archive.Archive
	name    string
	archive.Selection

	view   *archive.Contents // of the steps that are not archived yet; nil if it reads none
	viewed archive.Block     // which those are
}

// expandOrAlias replaces the recorded names in the request. It sets a.past if an archive has some of the steps.
func (a *attempt) expandOrAlias(ctx context.Context) (string, error) {
	expanded, err := a.expandAll(ctx)
	if err != nil || a.derived == nil || a.recorded != nil {
		return expanded, err
	}
	var archives archive.Set
	text, err := a.sent.expandWith(func(sent Sent) (text string, err error) {
		text, archives, err = a.derived.Archived(a.req.Expr, sent)
		return text, err
	})
	if err != nil || archives == nil {
		return expanded, err
	}
	if _, err := engine.ChargeParse(ctx, text); err != nil {
		return "", err
	}
	expr, err := engine.Parse(text)
	if err != nil {
		return "", Invalid{err}
	}
	p := &past{selectors: map[string]*archivedSelector{}}
	p.alias(&expr, archives)
	if p.extended {
		return "", Invalid{errors.New("a recording rule cannot be anchored or smoothed; apply that inside the rule")}
	}
	if resolved, err := engine.Resolve(expr, a.req.Grid); err != nil || !p.aim(resolved, a.req.Grid, 0) && !a.req.pastRetention {
		a.unarchived = err == nil
		return expanded, nil
	}
	a.past, a.answer.Certificate.Verifiable = p, new(false)
	return expr.String(), nil
}

// overRange has the twins of the functions that take more than a value from a selector that they have directly: its labels, or its time.
var overRange = map[string]string{"absent": "absent_over_time", "timestamp": "ts_of_last_over_time"}

// alias leaves only range selectors on archived names. An instant one gets a range that has just its own time.
func (p *past) alias(place *parser.Expr, archives archive.Set) {
	switch n := (*place).(type) {
	case *parser.MatrixSelector:
		p.rename(n.VectorSelector.(*parser.VectorSelector), archives, false)
	case *parser.VectorSelector:
		if p.rename(n, archives, true) {
			*place = overInstant("last_over_time", n)
		}
	case *parser.Call:
		if function := overRange[n.Func.Name]; function != "" {
			if s, ok := engine.Unwrap(n.Args[0]).(*parser.VectorSelector); ok && p.rename(s, archives, true) {
				*place = overInstant(function, s)
				return
			}
		}
		engine.EachChild(n, func(child *parser.Expr) { p.alias(child, archives) })
	default:
		engine.EachChild(n, func(child *parser.Expr) { p.alias(child, archives) })
	}
}

func overInstant(function string, s *parser.VectorSelector) parser.Expr {
	return &parser.Call{Func: parser.Functions[function], Args: parser.Expressions{&parser.MatrixSelector{VectorSelector: s, Range: time.Millisecond}}}
}

// rename reports whether a selector is on an archived name.
func (p *past) rename(s *parser.VectorSelector, archives archive.Set, instant bool) bool {
	name := engine.MetricName(s.LabelMatchers)
	if archives[name] == nil || engine.SelectsSentOnly(s.LabelMatchers) {
		return false
	}
	p.extended = p.extended || s.Anchored || s.Smoothed
	s.Name = aliasPrefix + strconv.Itoa(len(p.selectors))
	p.selectors[s.Name] = &archivedSelector{archive: archives[name], name: name, Selection: archive.Selection{Matchers: s.LabelMatchers, Instant: instant}}
	others := slices.DeleteFunc(slices.Clone(s.LabelMatchers), func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel })
	s.LabelMatchers = append(others, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, s.Name))
	return true
}

// eachSelector visits the selectors of a resolved expression, each with its range if it has one, and the grid that it is evaluated on.
func eachSelector(e parser.Expr, g engine.Grid, visit func(whole parser.Expr, s *parser.VectorSelector, g engine.Grid)) {
	switch n := e.(type) {
	case *parser.MatrixSelector:
		visit(n, n.VectorSelector.(*parser.VectorSelector), g)
	case *parser.VectorSelector:
		visit(n, n, g)
	case *parser.SubqueryExpr:
		if inner := engine.SubqueryGrid(g, n); inner.Start <= inner.End {
			eachSelector(n.Expr, inner, visit)
		}
	default:
		engine.EachChild(e, func(child *parser.Expr) { eachSelector(*child, g, visit) })
	}
}

// aim empties the selections, and sets their times for g. It reports whether any of those is archived, or was left out by a deletion.
func (p *past) aim(expr parser.Expr, g engine.Grid, minCoverage float64) (archived bool) {
	for _, one := range p.selectors {
		one.Selection = archive.Selection{Matchers: one.Matchers, Instant: one.Instant, MinCoverage: minCoverage, Times: engine.Grid{End: -1}}
	}
	eachSelector(expr, g, func(whole parser.Expr, s *parser.VectorSelector, g engine.Grid) {
		m, isRange := whole.(*parser.MatrixSelector)
		one := p.selectors[s.Name]
		if one == nil || !isRange {
			return
		}
		if s.Timestamp != nil {
			g = engine.Grid{Start: *s.Timestamp, End: *s.Timestamp}
		}
		offset := s.OriginalOffset.Milliseconds()
		one.Times = engine.Grid{Start: g.Start - offset - m.Range.Milliseconds() + 1, End: g.End - offset, Step: g.Step}
		archived = archived || one.Times.Start < one.archive.Next() || one.Times.Start <= one.archive.Deleted
	})
	return archived
}

// recall fills the selections for the attempt's grid, which it shortens to the views' watermarks. The views
// come first: reading the archives can take a slot of the exact path, and a view may need one of its own.
func (a *attempt) recall(ctx context.Context) error {
	expr, err := engine.Resolve(a.query.expr, a.req.Grid)
	if err != nil {
		return err
	}
	least := a.req.MinCoverage
	if a.alerting != nil {
		least = a.alerting.MinCoverage
	}
	for aimed := batch.Never; aimed != a.grid.Start; { // An instant that moves back reads other times.
		aimed = a.grid.Start
		if a.grid.Len() == 0 || a.evidence.Stale() != nil {
			return nil
		}
		a.past.aim(expr, a.grid, least)
		for _, one := range a.past.selectors {
			if err := a.askView(ctx, one); err != nil {
				return err
			}
		}
	}
	for _, one := range a.past.selectors {
		if err := one.fill(ctx, a.derived.ArchiveFile); err != nil {
			return err
		}
		if a.alerting != nil { // It may decide on the other steps, so these must not sway it.
			one.dropWithheld()
		}
	}
	return nil
}

func (one *archivedSelector) dropWithheld() {
	index := coverage.NewIndex(one.Withheld)
	for i := range one.Series {
		s := &one.Series[i]
		spans := hiddenSpans(nil, index, s.Metric)
		s.Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return within(spans, p.T) })
		s.Histograms = slices.DeleteFunc(s.Histograms, func(p promql.HPoint) bool { return within(spans, p.T) })
	}
}

// askView gets the steps that a selector reads after its archive's last.
func (a *attempt) askView(ctx context.Context, one *archivedSelector) error {
	step, start, end := one.archive.Interval, one.Times.Start, one.Times.End
	g := engine.Grid{Start: max(one.archive.Next(), start-start%step), End: end - end%step, Step: step}
	one.view, one.viewed = nil, archive.Block{From: g.Start, To: g.End, Step: step}
	if g.Start > g.End {
		return nil
	}
	req := Request{Expr: (&parser.VectorSelector{LabelMatchers: one.Matchers}).String(), Grid: g, Options: a.req.Options, Quiet: a.req.Quiet}
	req.MinCoverage = one.MinCoverage
	view, answer, err := a.Record(ctx, req)
	if err != nil {
		return err
	}
	one.view = view
	watermark := int64(math.Round(answer.Certificate.Watermark * 1000))
	if one.archive.Mixed && !one.Instant {
		req.Expr = archive.OwnSteps(req.Expr, step)
		own, answer, err := a.Record(ctx, req)
		if err != nil {
			return err
		}
		view.NoteBetween(own.Series, g)
		watermark = min(watermark, int64(math.Round(answer.Certificate.Watermark*1000)))
	}
	if watermark >= g.End { // Its last step stands until the next.
		watermark = max(watermark, a.grid.End)
	}
	a.setWatermark(min(watermark, a.evidence.Watermark))
	return nil
}

func (one *archivedSelector) fill(ctx context.Context, load archive.Loader) error {
	if err := one.Read(ctx, one.archive, load); err != nil || one.view == nil {
		return err
	}
	for _, p := range one.view.Absent { // A view names who is absent now, whatever the steps.
		one.Absent = append(one.Absent, p.Absent)
	}
	return one.Add(ctx, one.view, one.viewed, one.viewed.To+one.viewed.Step)
}

// Querier serves the selections.
func (p *past) Querier(mint, maxt int64) (storage.Querier, error) {
	return pastQuerier{storage.NoopQuerier(), p, mint, maxt}, nil
}

type pastQuerier struct {
	storage.Querier
	past       *past
	mint, maxt int64
}

func (q pastQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	one := q.past.selectors[engine.MetricName(matchers)]
	if one == nil {
		return storage.EmptySeriesSet()
	}
	selected, _ := engine.Memory(one.Series).Querier(q.mint, q.maxt) // It cannot fail.
	return selected.Select(ctx, sorted, hints)
}

// withheldByPast returns the results that are computed from a withheld step, or from a gap.
func (a *attempt) withheldByPast() []coverage.Withheld {
	expr, _ := engine.Resolve(a.query.expr, a.req.Grid) // It has been evaluated.
	return coverage.Carry(expr, a.grid, func(s *parser.VectorSelector) []coverage.Withheld {
		if one := a.past.selectors[s.Name]; one != nil {
			return one.Withheld
		}
		return nil
	})
}

// certifyPast adds the selections' producers to the certificate. It takes the cut away, since the parts have several.
func (a *attempt) certifyPast(refused *refusal.Error) {
	if gaps := a.past.gaps(); a.evidence.Blank && refused != nil && gaps != nil {
		refused.Message = slices.Min(gaps)
	}
	c, named := &a.answer.Certificate, map[string]certificate.Absent{}
	name := func(p certificate.Absent) {
		if old, twice := named[p.ID]; twice && !labels.Equal(old.Labels, p.Labels) {
			p.Labels = labels.EmptyLabels()
		}
		named[p.ID] = p
	}
	for _, alias := range slices.Sorted(maps.Keys(a.past.selectors)) {
		one := a.past.selectors[alias]
		c.Producers.Required = max(c.Producers.Required, one.Required)
		for _, p := range one.Absent {
			name(p)
		}
	}
	for p := range a.completeness.Absent {
		name(entryOf(p))
	}
	c.Cut, c.Producers.AbsentCount, c.Producers.Absent = "", len(named), nil
	for _, id := range slices.Sorted(maps.Keys(named))[:a.listed(len(named))] {
		c.Producers.Absent = append(c.Producers.Absent, named[id])
	}
}

// warnings say which archives were read, and where they lack steps.
func (p *past) warnings() (all []string) {
	for _, one := range p.selectors {
		if one.Times.Start <= one.Times.End && one.Times.Start < one.archive.Next() {
			all = append(all, fmt.Sprintf("Vouch: up to %s, %s is read from its archive, as it was certified then, and can no longer be verified.", timeText(one.archive.Through()), one.name))
		}
	}
	for _, gap := range p.gaps() {
		all = append(all, "Vouch: "+gap+".")
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (p *past) gaps() (all []string) {
	for _, one := range p.selectors {
		if n := len(one.Gaps); n > 0 {
			all = append(all, fmt.Sprintf("the archive of %s lacks steps between %s and %s, so points that need those are withheld, or at min_coverage=0 may be missing or wrong",
				one.name, timeText(one.Gaps[0].From), timeText(one.Gaps[n-1].To)))
		}
	}
	return all
}

// restsOn reports whether the steps that are read were computed from the samples of some of a span.
func (p *past) restsOn(span batch.Span) bool {
	for _, one := range p.selectors {
		if slices.ContainsFunc(one.Samples, func(s archive.Span) bool { return span.From < s.To && span.To >= s.From }) {
			return true
		}
	}
	return false
}

// readsRawBefore is readsBefore for a query of which some selectors need no raw samples.
func (a *attempt) readsRawBefore(t int64) (before bool) {
	expr, _ := engine.Resolve(a.query.expr, a.req.Grid) // It has been evaluated.
	eachSelector(expr, a.req.Grid, func(whole parser.Expr, s *parser.VectorSelector, g engine.Grid) {
		if !strings.HasPrefix(s.Name, aliasPrefix) {
			from, to := engine.Span(whole, g, a.req.Lookback)
			before = before || from <= to && from < t
		}
	})
	return before
}

func timeText(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
