package engine

import (
	"cmp"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/function"
)

var language = parser.NewParser(parser.Options{
	EnableExperimentalFunctions: true,
	EnableBinopFillModifiers:    true,
	EnableUnquotedUTF8Names:     true,
})

// Parse parses and type-checks a PromQL expression.
func Parse(text string) (parser.Expr, error) {
	expr, err := parseWithin(text, language.ParseExpr)
	if err != nil {
		return expr, err
	}
	parser.Inspect(expr, spellOut)
	// absent makes labels of its matchers, and we keep the names that are not UTF-8 for marks of our own.
	for _, matchers := range parser.ExtractSelectors(expr) {
		if i := slices.IndexFunc(matchers, func(m *labels.Matcher) bool { return !utf8.ValidString(m.Name) }); i >= 0 {
			return nil, fmt.Errorf("the label name %q is not UTF-8, so no series has it", matchers[i].Name)
		}
		sharePatterns(matchers, text)
	}
	return expr, nil
}

// ParseSelector parses the match[] parameter of a lookup.
func ParseSelector(text string) ([]*labels.Matcher, error) {
	return parseWithin(text, language.ParseMetricSelector)
}

// Clone returns a deep copy of expr. Only what nobody changes in place is shared: each matcher,
// function, timestamp and duration expression.
func Clone(expr parser.Expr) parser.Expr {
	expr = copyNode(expr)
	EachChild(expr, func(child *parser.Expr) { *child = Clone(*child) })
	return expr
}

func copyNode(expr parser.Expr) parser.Expr {
	switch n := expr.(type) {
	case *parser.AggregateExpr:
		n = new(*n)
		n.Grouping = slices.Clone(n.Grouping)
		return n
	case *parser.BinaryExpr:
		n = new(*n)
		if n.VectorMatching != nil {
			m := *n.VectorMatching
			m.MatchingLabels, m.Include = slices.Clone(m.MatchingLabels), slices.Clone(m.Include)
			n.VectorMatching = &m
		}
		return n
	case *parser.Call:
		n = new(*n)
		n.Args = slices.Clone(n.Args)
		return n
	case *parser.VectorSelector:
		n = new(*n)
		n.LabelMatchers = slices.Clone(n.LabelMatchers)
		return n
	case *parser.MatrixSelector:
		return new(*n)
	case *parser.SubqueryExpr:
		return new(*n)
	case *parser.ParenExpr:
		return new(*n)
	case *parser.UnaryExpr:
		return new(*n)
	case *parser.StepInvariantExpr:
		return new(*n)
	case *parser.NumberLiteral:
		return new(*n)
	case *parser.StringLiteral:
		return new(*n)
	}
	return expr
}

// EachChild passes visit the place of each of expr's operands, so that it can replace them.
func EachChild(expr parser.Expr, visit func(*parser.Expr)) {
	switch n := expr.(type) {
	case *parser.AggregateExpr:
		if n.Param != nil {
			visit(&n.Param)
		}
		visit(&n.Expr)
	case *parser.BinaryExpr:
		visit(&n.LHS)
		visit(&n.RHS)
	case *parser.Call:
		for i := range n.Args {
			visit(&n.Args[i])
		}
	case *parser.MatrixSelector:
		visit(&n.VectorSelector)
	case *parser.SubqueryExpr:
		visit(&n.Expr)
	case *parser.ParenExpr:
		visit(&n.Expr)
	case *parser.UnaryExpr:
		visit(&n.Expr)
	case *parser.StepInvariantExpr:
		visit(&n.Expr)
	}
}

// prepare returns a copy of expr as Prometheus would execute it on g.
func prepare(expr parser.Expr, g Grid) (parser.Expr, error) {
	start, end, step := g.times()
	return promql.PreprocessExpr(Clone(expr), start, end, step)
}

// Resolve returns a copy of expr that means on any grid what expr means on g: duration
// expressions, `@ start()`, `@ end()`, start(), end(), step() and range() become constants.
func Resolve(expr parser.Expr, g Grid) (parser.Expr, error) {
	expr, err := prepare(expr, g)
	if err != nil {
		return nil, err
	}
	settle(&expr)
	return expr, nil
}

// settle removes from a prepared expression its execution hints, and what it was resolved from.
func settle(expr *parser.Expr) {
	EachChild(*expr, settle)
	switch n := (*expr).(type) {
	case *parser.StepInvariantExpr:
		*expr = n.Expr
	case *parser.VectorSelector:
		n.OriginalOffsetExpr = nil
		n.StartOrEnd = 0
		n.SkipHistogramBuckets = false
	case *parser.MatrixSelector:
		n.RangeExpr = nil
	case *parser.SubqueryExpr:
		n.OriginalOffsetExpr = nil
		n.RangeExpr = nil
		n.StepExpr = nil
		n.StartOrEnd = 0
	}
}

// DependsOnGrid reports whether Resolve can give different results for different grids.
func DependsOnGrid(expr parser.Expr) bool {
	var depends bool
	switch n := expr.(type) {
	case *parser.Call:
		depends = function.OfGrid.In(n)
	case *parser.VectorSelector:
		depends = n.StartOrEnd != 0 || durationVaries(n.OriginalOffsetExpr)
	case *parser.MatrixSelector:
		depends = durationVaries(n.RangeExpr)
	case *parser.SubqueryExpr:
		depends = n.StartOrEnd != 0 ||
			durationVaries(n.OriginalOffsetExpr) || durationVaries(n.RangeExpr) || durationVaries(n.StepExpr)
	}
	EachChild(expr, func(child *parser.Expr) { depends = depends || DependsOnGrid(*child) })
	return depends
}

func durationVaries(expr parser.Expr) bool {
	d, ok := expr.(*parser.DurationExpr)
	if !ok || d == nil {
		return false
	}
	return d.Op == parser.STEP || d.Op == parser.RANGE || durationVaries(d.LHS) || durationVaries(d.RHS)
}

// Span bounds the times of the raw samples that evaluating expr on g may read, both ends included.
// If it reads none, or cannot be resolved, from is after to. A lookback of 0 means Lookback.
func Span(expr parser.Expr, g Grid, lookback time.Duration) (from, to int64) {
	expr, err := prepare(expr, g)
	if err != nil || !dropPlaceholders(&expr) {
		return 0, -1
	}
	start, end, step := g.times()
	return promql.FindMinMaxTime(&parser.EvalStmt{
		Expr: expr, Start: start, End: end, Interval: step, LookbackDelta: cmp.Or(lookback, Lookback),
	})
}

// dropPlaceholders replaces placeholders with constants, and reports whether anything left reads raw samples.
func dropPlaceholders(expr *parser.Expr) (reads bool) {
	switch n := (*expr).(type) {
	case *parser.VectorSelector:
		if !isPlaceholder(n.LabelMatchers) {
			return true
		}
		*expr = &parser.NumberLiteral{}
	case *parser.Call:
		reads = isInfo(n)
	}
	EachChild(*expr, func(child *parser.Expr) { reads = dropPlaceholders(child) || reads })
	return reads
}
