package coverage

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// A direction says which ways, if any, a value may be off for lack of some producers.
type direction uint8

const (
	low direction = 1 << iota
	high
	// partial is of a total whose terms may be negative. It may be off either way, but it is right for those present.
	partial
	either = low | high
)

func (l direction) flipped() direction { return l&low<<1 | l&high>>1 | l&partial }

// signless returns the ways in which a value may be off, as low and high alone.
func (l direction) signless() direction {
	if l&partial != 0 {
		return either
	}
	return l
}

// blurred is the direction after an operation that does not keep the order of values.
func (l direction) blurred() direction {
	if l == 0 {
		return 0
	}
	return either
}

// A bias is what missing producers can do to the results of an expression. Samples are taken not to be negative.
type bias struct {
	direction direction
	// there is the trust in a result's being there, and lacking in a comparison's having dropped one.
	there, lacking Trust
	merged         bool // a result is of several producers
	total          bool // and grows with their number
	affected       bool // somebody is missing
	signed         bool // a value may be negative all the same
	zeros          bool // it has the `up` of those who are missing
	uses           []*use
	grouping       []transform // from the labels of a series to those of its result
	counts         bool        // a total is of how many series there are, so it does not fade with their windows
	ofGroups       *bias       // a total has one term for each result of this, however many producers that has
}

// estimate marks a value that those present are taken to be typical for.
func (b *bias) estimate() {
	if b.affected {
		b.there, b.lacking = max(b.there, Estimated), max(b.lacking, Estimated)
	}
}

// with adds what any operation takes over from a further operand.
func (b bias) with(o bias) bias {
	b.there, b.lacking = max(b.there, o.there), max(b.lacking, o.lacking)
	b.affected, b.merged, b.uses = b.affected || o.affected, b.merged || o.merged, slices.Concat(b.uses, o.uses)
	b.zeros = b.zeros || o.zeros
	return b
}

var (
	// counting functions can only give less when the end of a range is missing.
	counting = []string{"rate", "increase", "changes", "resets", "count_over_time", "sum_over_time", "max_over_time"}
	// rising functions keep the order of the values of their first argument.
	rising = []string{
		"ceil", "floor", "round", "sqrt", "exp", "ln", "log2", "log10", "clamp", "clamp_min", "clamp_max", "scalar", "vector",
		"sort", "sort_desc", "sort_by_label", "sort_by_label_desc", "label_replace", "label_join", "info", "histogram_count", "histogram_sum",
		"avg_over_time", "min_over_time", "max_over_time", "sum_over_time", "last_over_time", "first_over_time", "quantile_over_time",
	}
	// signing functions may give a negative value where there was none.
	signing = []string{"delta", "idelta", "deriv", "predict_linear", "double_exponential_smoothing", "ln", "log2", "log10", "sin", "cos", "tan"}
	// latest functions use only the end of their range, and typical ones give a value that is usual in it.
	latest  = []string{"last_over_time", "irate", "idelta"}
	typical = []string{"avg_over_time", "quantile_over_time"}
	// proportional functions give the same for a histogram that has been scaled.
	proportional = []string{"histogram_quantile", "histogram_quantiles", "histogram_fraction", "histogram_avg", "histogram_stddev", "histogram_stdvar"}
)

func (a *assessor) bias(e parser.Expr) bias {
	if isUnknown(engine.Unwrap(e)) {
		return bias{affected: true, uses: []*use{{holed: true}}}
	}
	switch n := engine.Unwrap(e).(type) {
	case *parser.VectorSelector:
		return a.selected(n, either, low)
	case *parser.MatrixSelector:
		return a.bias(n.VectorSelector)
	case *parser.SubqueryExpr:
		return a.bias(n.Expr)
	case *parser.UnaryExpr:
		b := a.bias(n.Expr)
		if n.Op == parser.SUB {
			b.direction, b.signed = b.direction.flipped(), true
		}
		return b
	case *parser.AggregateExpr:
		return a.aggregated(n)
	case *parser.Call:
		return a.called(n)
	case *parser.BinaryExpr:
		return a.combined(n)
	}
	return bias{}
}

// selected is the bias of a selector. A producer's own value is off in the direction stale for as long as its last
// samples are read, and in the direction gapped once it is back.
func (a *assessor) selected(s *parser.VectorSelector, stale, gapped direction) bias {
	u := a.uses[s]
	b := bias{uses: []*use{u}, affected: len(u.lacks) > 0 || u.holed}
	if engine.MetricName(s.LabelMatchers) == "up" && a.leftOut == nobody && !u.holed && !a.noZeros {
		b.affected, b.zeros = false, b.affected // A rule sees it as 0.
		return b
	}
	if a.stale(u) {
		b.direction = stale
	}
	if a.gapped(u) {
		b.direction |= gapped
	}
	return b
}

// ranged is the bias of a function of a range selector.
func (a *assessor) ranged(function string, s *parser.VectorSelector) bias {
	switch {
	case slices.Contains(counting, function):
		b := a.selected(s, low, low)
		// It grows with the part of the window that is there, so a gap cancels in a ratio.
		b.total = a.gapped(a.uses[s]) && !a.stale(a.uses[s])
		return b
	case slices.Contains(latest, function):
		return a.selected(s, either, 0)
	case slices.Contains(typical, function): // Too high a mean of what there is pages. Too low a one may be of a host that is starting.
		return a.selected(s, either, low)
	case function == "min_over_time":
		return a.selected(s, either, high)
	}
	return a.selected(s, either, either)
}

func (a *assessor) called(c *parser.Call) (b bias) {
	name := c.Func.Name
	b.signed = slices.Contains(signing, name)
	for _, arg := range children(c) {
		if arg.Type() == parser.ValueTypeString {
			continue
		} else if m, ok := engine.Unwrap(arg).(*parser.MatrixSelector); ok {
			of := a.ranged(name, m.VectorSelector.(*parser.VectorSelector))
			b = b.with(of)
			b.direction, b.total = b.direction|of.direction, of.total
			continue
		}
		of := a.bias(arg)
		if name == "min_over_time" && slices.ContainsFunc(of.uses, a.gapped) { // The least may be among the steps that are left out.
			of.direction |= high
		}
		main := arg.Type() != parser.ValueTypeScalar || name == "vector"
		if main {
			b.grouping = of.grouping
		}
		switch {
		case main && slices.Contains(rising, name):
			b.total, b.counts, b.ofGroups = of.total, of.counts, of.ofGroups
		case main && slices.Contains(proportional, name) && of.direction&high == 0:
			of.direction = 0
			of.estimate()
		case of.there == Unsure:
			of.direction = either
		default:
			of.direction = of.direction.blurred()
		}
		b = b.with(of)
		b.direction |= of.direction
		b.signed = b.signed || of.signed && name != "abs"
	}
	if name == "label_replace" || name == "label_join" {
		relabel, _ := upwardCall(c)
		b.regroup(relabel)
	}
	if name == "clamp_min" && isNumber(c.Args[1], zero) {
		b.signed = false
	}
	return b
}

func (a *assessor) aggregated(n *parser.AggregateExpr) bias {
	b := a.bias(n.Expr)
	if n.Param != nil && a.bias(n.Param).direction != 0 || b.there == Unsure {
		b.direction = either
	}
	if n.Op == parser.COUNT || n.Op == parser.COUNT_VALUES || n.Op == parser.GROUP {
		b.signed = false
	}
	operand := b
	up, _ := upward(n, n.Expr)
	b.regroup(up)
	if _, own := project(!n.Without, n.Grouping...)(Pattern{{Name: a.producerLabel}}).find(a.producerLabel); own && !b.merged {
		return b // Each result is one producer's.
	}
	b.merged, b.total = b.merged || merges(n), n.Op == parser.SUM || n.Op == parser.COUNT || n.Op == parser.COUNT_VALUES
	b.counts = n.Op != parser.SUM || operand.total && operand.counts
	if n.Op != parser.SUM || !operand.total {
		b.ofGroups = nil
		if operand.merged {
			b.ofGroups = &operand
		}
	}
	if !b.affected {
		return b
	}
	switch n.Op {
	case parser.SUM:
		if b.signed {
			b.direction |= partial
		} else {
			b.direction |= low
		}
	case parser.MAX:
		b.direction |= low
	case parser.MIN:
		b.direction |= high
	case parser.COUNT, parser.COUNT_VALUES: // An absentee's stale series may be counted when it should not.
		b.direction = low | b.direction.signless()&high
	case parser.GROUP:
	case parser.STDDEV, parser.STDVAR:
		b.direction = b.direction.blurred()
		b.estimate()
	default:
		b.estimate()
	}
	return b
}

func (a *assessor) combined(n *parser.BinaryExpr) bias {
	l, r := a.bias(n.LHS), a.bias(n.RHS)
	b := l.with(r)
	b.signed = l.signed || r.signed || n.Op == parser.SUB || isNumber(n.LHS, negative) || isNumber(n.RHS, negative)
	if n.Op.IsSetOperator() {
		return setOperation(n, l, r)
	}
	b.grouping = joinedGrouping(n, l, r)
	if !l.total {
		b.counts, b.ofGroups = r.counts, r.ofGroups
	}
	// A host leaves count(up == 1) at once, while its rate takes a window to fade.
	if l.affected && r.zeros && !countsAll(n.RHS) && (n.Op == parser.DIV || n.Op.IsComparisonOperator() && r.uses[0].spreads) {
		r.direction |= low
	} else if r.affected && l.zeros && !countsAll(n.LHS) && n.Op.IsComparisonOperator() && l.uses[0].spreads {
		l.direction |= low
	}
	if info := labelling(n, &l, &r); info != nil { // It is 1 however stale it is, but it may be gone.
		info.direction, b.lacking = 0, Unsure
	}
	// Two totals that lack the same producers keep their proportion.
	alike := (n.Op.IsComparisonOperator() || n.Op == parser.DIV || n.Op == parser.SUB) &&
		l.total && r.total && b.affected && !b.zeros && (l.direction|r.direction)&high == 0 && a.alike(l.uses, r.uses) && a.shrinkAlike(l, r)
	cancel := alike && a.fadeAlike(l, r)
	// What is left of the lack is then a gap in one side's window, which can only lower that side.
	if alike && !cancel && !slices.ContainsFunc(b.uses, a.stale) && a.overlooksGaps(l) != a.overlooksGaps(r) && !a.divided(l, r) {
		b.estimate()
		if a.overlooksGaps(l) {
			l.direction = 0
		} else {
			r.direction = 0
		}
	}
	if cancel && a.divided(l, r) {
		cancel = false
		for _, side := range []*bias{&l, &r} {
			if a.restIsWhole(*side) {
				side.direction = 0
			}
		}
	} else if cancel && a.dividedByMetric(l, r) {
		cancel = false
		b.estimate() // Not every series has been looked at.
		for _, side := range []*bias{&l, &r} {
			if a.leftOut == theLacking && side.direction == low && !a.groupsOutlast(*side) {
				side.direction = 0
			}
		}
	}
	switch gap := l.direction | r.direction.flipped(); {
	case n.Op.IsComparisonOperator():
		if cancel {
			gap = 0
			b.estimate()
		}
		b.signed = l.signed
		if n.LHS.Type() == parser.ValueTypeScalar {
			b.direction, b.total, b.signed = r.direction, r.total, r.signed
		}
		return compared(n, b, gap)
	case n.Op == parser.DIV && cancel:
		b.direction, b.total = 0, false
		b.estimate()
	case n.Op == parser.SUB && cancel: // What is left is a total of its own.
		b.direction = low
		b.estimate()
	case n.Op == parser.DIV, n.Op == parser.SUB:
		b.direction, b.total = gap, l.total && (!r.total || n.Op == parser.SUB)
	case n.Op == parser.ADD, n.Op == parser.MUL:
		b.direction, b.total = l.direction|r.direction, l.total || r.total
	default:
		b.direction, b.total = gap.blurred(), false
	}
	switch {
	case n.Op != parser.MUL && n.Op != parser.DIV:
	case isNumber(n.LHS, negative) || isNumber(n.RHS, negative):
		b.direction = b.direction.flipped()
	case b.direction != 0 && (l.signed && r.direction != 0 || r.signed && l.direction != 0): // The sign of one says which way the other pulls.
		b.direction = either
	}
	return b
}

// labelling returns the side that is there only for its labels in `up * on (instance) group_left (nodename) uname`, if some of it is missing.
// Other metrics are confirmed over the hosts that are there, but with `up` those that are not are the question.
func labelling(n *parser.BinaryExpr, many, one *bias) *bias {
	if n.Op != parser.MUL || n.VectorMatching == nil || len(n.VectorMatching.Include) == 0 {
		return nil
	} else if n.VectorMatching.Card == parser.CardOneToMany {
		many, one = one, many
	}
	isOther := func(u *use) bool { return engine.MetricName(u.matchers) != "up" }
	if len(many.uses) == 0 || slices.ContainsFunc(many.uses, isOther) || many.affected || !one.affected || one.total && one.merged {
		return nil
	}
	return one
}

// fadeAlike reports whether two totals lose the same share for a part of a window. A count or a gauge loses nothing while a rate fades.
func (a *assessor) fadeAlike(l, r bias) bool {
	uses := slices.Concat(l.uses, r.uses)
	same := l.counts == r.counts && !slices.ContainsFunc(uses, func(u *use) bool { return u.ranged != uses[0].ranged })
	return same || !slices.ContainsFunc(uses, func(u *use) bool { return a.stale(u) || a.gapped(u) })
}

// overlooksGaps reports whether a total has all of a producer that is back. A count does, unless it is of those that pass some test.
func (a *assessor) overlooksGaps(b bias) bool {
	return b.direction == low && (b.counts && b.lacking == Sure || !slices.ContainsFunc(b.uses, a.gapped))
}

// shrinkAlike reports whether two totals lose the same share for each producer that they lack. A count
// of jobs loses nothing for as long as each job has a producer.
func (a *assessor) shrinkAlike(l, r bias) bool {
	return (l.ofGroups == nil) == (r.ofGroups == nil) || !a.groupsOutlast(*cmp.Or(l.ofGroups, r.ofGroups))
}

// compared is the bias of a comparison whose left side, less its right, is off in that direction.
func compared(n *parser.BinaryExpr, b bias, gap direction) bias {
	switch gap = gap.signless(); {
	case n.Op == parser.GTR, n.Op == parser.GTE, n.Op == parser.NEQ && isNumber(n.RHS, zero):
	case n.Op == parser.LSS, n.Op == parser.LTE, n.Op == parser.EQLC && isNumber(n.RHS, zero):
		gap = gap.flipped()
	default:
		gap = gap.blurred()
	}
	if n.ReturnBool { // Now high means that it may be wrongly true.
		b.direction, b.total, b.signed = gap, false, false
		return b
	}
	if gap&high != 0 {
		b.there = Unsure
	}
	if gap&low != 0 {
		b.lacking = Unsure
	}
	return b
}

func setOperation(n *parser.BinaryExpr, l, r bias) bias {
	switch {
	case n.Op == parser.LAND && r.affected && !r.merged:
		r.lacking = Unsure
	case n.Op == parser.LUNLESS && r.affected && !r.merged: // The series that would have removed it may be missing.
		r.there, r.lacking = Unsure, Unsure
	case n.Op == parser.LUNLESS:
		r.there, r.lacking = r.lacking, r.there
		r.estimate()
	case n.Op == parser.LOR && l.affected && isZeroFill(n.RHS):
		l.direction |= low
	case n.Op == parser.LOR && l.affected && len(r.uses) == 0: // A constant stands in for what is missing.
		l.direction = either
	case n.Op == parser.LOR:
		l.direction |= r.direction
	}
	l.signed = l.signed || n.Op == parser.LOR && r.signed
	return l.with(r)
}

// countsAll reports whether e counts a selector's series, whatever their values, or is a multiple of that.
func countsAll(e parser.Expr) bool {
	if b, ok := engine.Unwrap(e).(*parser.BinaryExpr); ok && b.Op == parser.MUL {
		return isNumber(b.LHS, positive) && countsAll(b.RHS) || isNumber(b.RHS, positive) && countsAll(b.LHS)
	}
	a, ok := engine.Unwrap(e).(*parser.AggregateExpr)
	if ok && a.Op == parser.COUNT {
		_, ok = engine.Unwrap(a.Expr).(*parser.VectorSelector)
		return ok
	}
	return false
}

// isZeroFill reports whether e is vector(0), or something multiplied by 0.
func isZeroFill(e parser.Expr) bool {
	switch n := engine.Unwrap(e).(type) {
	case *parser.Call:
		return n.Func.Name == "vector" && isNumber(n.Args[0], zero)
	case *parser.BinaryExpr:
		return n.Op == parser.MUL && (isNumber(n.LHS, zero) || isNumber(n.RHS, zero))
	}
	return false
}

func isNumber(e parser.Expr, such func(float64) bool) bool {
	n, ok := engine.Unwrap(e).(*parser.NumberLiteral)
	return ok && such(n.Val)
}

func zero(v float64) bool     { return v == 0 }
func positive(v float64) bool { return v > 0 }
func negative(v float64) bool { return v < 0 }
