package overlay

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/wire/batch"
)

// A result whose hosts are all merely late is decided at the step that they have reached. To ask for earlier steps is dear just when
// hosts are late, since their samples keep changing those. What is here tells from the roster which of them can matter at all.

// Reached returns, in order, each time that can be the first at which a result lacks a series, if it is in one of some groups and
// all that it lacks at a step is merely late. It may have more. The expression must read no recording rule.
func (f *Fleet) Reached(marked parser.Expr, reads batch.Span, step int64, groups []coverage.Withheld) (times []int64) {
	type lack struct {
		reading.Lack
		stopped bool
	}
	names, areKnown := labelsOfResults(marked)
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	// What a result lacks are the series that its labels do not contradict. So it lacks all of one of these sets, or none.
	sets := map[string]*lack{}
	var key []byte
	for _, away := range Lay(reading.Reading{Kind: reading.Unreachable, At: step}, marked, reads, f, nil).Away() {
		if areKnown {
			key = away.Series.BytesWithLabels(key, names...)
		} else {
			key = away.Series.Bytes(key)
		}
		set := sets[string(key)]
		if set == nil {
			set = &lack{Lack: away}
			sets[string(key)] = set
		}
		set.Since = min(set.Since, away.Since)
		set.stopped = set.stopped || !away.Late
	}
	const fewGroups = 64 // More are not worth going through for each set.
	for _, set := range sets {
		mayHave := func(w coverage.Withheld) bool { return !contradicts(w.Pattern, set.Series) }
		if !set.stopped && (len(groups) > fewGroups || slices.ContainsFunc(groups, mayHave)) {
			times = append(times, set.Since)
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// contradicts reports whether a series has another value for some label that every result in a group has.
func contradicts(group coverage.Pattern, series labels.Labels) bool {
	return slices.ContainsFunc(group, func(l labels.Label) bool {
		own := series.Get(l.Name)
		bothHaveIt := own != "" && l.Value != ""
		return bothHaveIt && own != l.Value && !schema.IsMetadataLabel(l.Name)
	})
}

// labelsOfResults returns the names of all the labels that an expression's results may have, if it says.
func labelsOfResults(e parser.Expr) (names []string, areKnown bool) {
	if e.Type() == parser.ValueTypeScalar {
		return nil, true
	}
	switch n := engine.Unwrap(e).(type) {
	case *parser.AggregateExpr:
		keepsOthers := n.Without || (n.Param != nil && n.Op != parser.QUANTILE)
		return slices.Clone(n.Grouping), !keepsOthers
	case *parser.UnaryExpr:
		return labelsOfResults(n.Expr)
	case *parser.BinaryExpr:
		left, leftIsKnown := labelsOfResults(n.LHS)
		right, rightIsKnown := labelsOfResults(n.RHS)
		return append(left, right...), leftIsKnown && rightIsKnown
	case *parser.Call:
		operand := slices.IndexFunc(n.Args, func(arg parser.Expr) bool { return arg.Type() == parser.ValueTypeVector })
		if operand >= 0 && (function.Pointwise | function.MergesBuckets).In(n) && !function.WritesLabel.In(n) {
			return labelsOfResults(n.Args[operand])
		}
	}
	return nil, false
}
