package engine

import (
	"context"
	"maps"
	"math"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/sched/meter"
)

// The stock engine counts only the samples that it holds. Labels, a subquery's steps and the room
// that it sets aside for points are outside that limit. So before it runs an expression, the cost of
// that is bounded here, node by node, from the series at the leaves.

const (
	// maxSteps is the most that a subquery may have. It is more than 30 days of seconds.
	maxSteps = 1 << 22
	// maxUnbroken is the work that may go on after a request has been cancelled.
	maxUnbroken = 300_000_000

	pointBytes  = 16
	numberBytes = 32  // as a label
	seriesBytes = 128 // besides its labels and points
	// reservedPoints is the room that the stock engine makes in a new series, however few it gets.
	reservedPoints = 5000
	// A node spends stepWork on a step, whatever its series, and seriesWork on a series, whatever its steps.
	stepWork, seriesWork = 4, 10
	// A sample in a window takes a windowShare-th of the unit of work, and slowSeries of them take a moment.
	windowShare, slowSeries = 8, 10_000_000
	// typicalLabels is the size of a series' labels where none has been seen.
	typicalLabels = 256
	// The stock engine has a window's histograms in a ring, which grows by doubling, and again in a list.
	windowCopies = 3
)

// A shape bounds a node's result. It is in floats, because hostile sizes overflow integers.
type shape struct {
	series, points float64
	labels, widest float64            // bytes of all the series' labels, and of any value that was not written by the query
	written        map[string]float64 // bytes of each value that was
	// relabeling is the work of the calls of label_replace on its way. The stock engine goes from one to the next without a look at its context.
	relabeling float64
	bulk       bulk
	histograms float64 // bytes, at all its steps
}

func (s *shape) add(l labels.Labels) {
	size := float64(l.ByteSize())
	s.series++
	s.labels += size
	s.widest = max(s.widest, size)
}

func (s shape) bytes() float64 {
	return s.series*seriesBytes + s.labels + s.points*pointBytes + s.histograms
}

func (s shape) value(name string) float64 { return max(s.widest, s.written[name]) }

// write gives every series a label whose value has at most so many bytes.
func (s *shape) write(name string, bytes float64) {
	written := map[string]float64{name: max(bytes, s.written[name])}
	s.labels += s.series * (float64(len(name)) + bytes)
	s.written = union(s.written, written)
}

func union(a, b map[string]float64) map[string]float64 {
	if len(a) == 0 {
		return b
	}
	all := maps.Clone(a)
	for name, bytes := range b {
		all[name] = max(all[name], bytes)
	}
	return all
}

// An estimate is the walk that bounds one expression.
type estimate struct {
	leaf      func(*parser.VectorSelector) shape
	groups    map[*parser.AggregateExpr]int // of the aggregations for which they have been counted
	maxPoints float64

	held, peak, work float64
	unbroken         float64 // the most work that the stock engine does without a look at its context
	inWindow         bool    // the next node is the selector of a range
	slow             bool    // one series may take so long that the stock engine has to be able to stop within it
}

// Estimate bounds the cost of evaluating a resolved expression on g, if each selector finds one series.
// It leaves out the reading of raw samples.
func Estimate(expr parser.Expr, g Grid) meter.Cost {
	one := func(*parser.VectorSelector) shape {
		return shape{series: 1, labels: typicalLabels, widest: typicalLabels}
	}
	e := estimate{leaf: one, maxPoints: math.Inf(1)}
	e.node(expr, g)
	return e.cost()
}

func (e *estimate) cost() meter.Cost {
	const most = 1 << 56 // Costs are added up.
	clamp := func(f float64) int64 {
		if f < most {
			return int64(f)
		}
		return most // NaN too.
	}
	return meter.Cost{Bytes: clamp(e.peak), Work: clamp(e.work)}
}

// node leaves its result held, and gives back its operands.
func (e *estimate) node(expr parser.Expr, g Grid) (out shape) {
	before, inWindow := e.held, e.inWindow
	e.inWindow = false
	steps := float64(max(0, g.Len()))
	reserved := min(steps, reservedPoints)
	switch n := expr.(type) {
	case *parser.ParenExpr:
		return e.node(n.Expr, g)
	case *parser.StringLiteral:
		return shape{}
	case *parser.MatrixSelector:
		e.slow = e.slow || steps*n.Range.Seconds() > slowSeries
		e.inWindow = true
		out = e.node(n.VectorSelector, g)
		e.hold(windowCopies * out.bulk.window)
		return out
	case *parser.SubqueryExpr:
		inner := SubqueryGrid(g, n)
		out = e.node(n.Expr, inner)
		window := min(float64(inner.Len()), float64(n.Range.Milliseconds()/inner.Step))
		e.work += out.series * steps * window / windowShare
		e.slow = e.slow || steps*window > slowSeries
		e.hold(2 * pointBytes * max(0, float64(inner.Len()))) // Its statistics, and one window.
		e.hold(windowCopies * window * out.bulk.largest)
		out.bulk = out.bulk.everywhere()
		return out
	case *parser.VectorSelector:
		out = e.leaf(n)
		if n.SkipHistogramBuckets {
			out.bulk = out.bulk.withoutBuckets()
		}
		reserved = 0
	case *parser.StepInvariantExpr:
		if t := n.Expr.Type(); t == parser.ValueTypeMatrix || t == parser.ValueTypeString {
			return e.node(n.Expr, Grid{g.Start, min(g.Start, g.End), g.Step})
		}
		out = e.node(n.Expr, Grid{g.Start, min(g.Start, g.End), g.Step})
		out.bulk = out.bulk.everywhere()
		reserved = 0
	case *parser.UnaryExpr:
		out = e.node(n.Expr, g)
		reserved = 0
	case *parser.BinaryExpr:
		out = binaryShape(n, e.node(n.LHS, g), e.node(n.RHS, g))
	case *parser.AggregateExpr:
		out = e.aggregate(n, g)
	case *parser.Call:
		out = e.call(n, g)
		if hasWindow(n) || strings.HasPrefix(n.Func.Name, "label_") {
			reserved = 0
		}
	}
	if expr.Type() == parser.ValueTypeScalar {
		out = shape{series: 1}
	}
	out.points = max(min(out.series*steps, e.maxPoints), out.series*reserved)
	out.histograms = out.bulk.mean * steps
	if inWindow { // Only the function around it has steps.
		out.histograms = 0
	}
	e.work += (out.series+stepWork)*steps + out.series*seriesWork + out.labels/64
	e.hold(out.bytes())
	e.held = before + out.bytes()
	return out
}

func (e *estimate) hold(bytes float64) {
	e.held += bytes
	e.peak = max(e.peak, e.held)
}

func hasWindow(call *parser.Call) bool {
	for _, arg := range call.Args {
		if arg.Type() == parser.ValueTypeMatrix {
			return true
		}
	}
	return false
}

func binaryShape(b *parser.BinaryExpr, left, right shape) shape {
	m := b.VectorMatching
	switch {
	case b.LHS.Type() == parser.ValueTypeScalar:
		return right
	case m == nil || b.Op == parser.LAND || b.Op == parser.LUNLESS:
		return left
	case m.Card == parser.CardOneToMany:
		left, right = right, left
	}
	out := left
	out.bulk = binaryBulk(b, left, right)
	if b.Op == parser.LOR || m.FillValues.LHS != nil || m.FillValues.RHS != nil {
		out.series = left.series + right.series
		out.labels = left.labels + right.labels
		out.widest, out.written = max(left.widest, right.widest), union(left.written, right.written)
	}
	if len(m.Include) > 0 { // Together they are no more than one series of the other side has.
		out.labels += out.series * right.widest
		out.widest = max(out.widest, right.widest)
	}
	for _, name := range m.Include {
		if bytes, ok := right.written[name]; ok {
			out.write(name, bytes)
		}
	}
	return out
}

func (e *estimate) aggregate(a *parser.AggregateExpr, g Grid) shape {
	if a.Param != nil {
		e.node(a.Param, g)
	}
	out := e.node(a.Expr, g)
	groups, counted := e.groups[a]
	series := out.series
	all := !a.Without && len(a.Grouping) == 0
	switch k, fixed := number(a.Param); {
	case a.Op == parser.TOPK || a.Op == parser.BOTTOMK || a.Op == parser.LIMITK:
		if fixed && all {
			series = min(series, max(1, k)*float64(max(1, g.Len())))
		}
	case a.Op == parser.LIMIT_RATIO:
	case counted:
		series = float64(groups)
	case a.Op == parser.COUNT_VALUES: // Each point may have a value, and so a series, of its own.
		series = out.points
	case all:
		series = 1
	}
	if series > out.series {
		out.labels *= series / max(1, out.series)
	}
	out.series = series
	switch a.Op {
	case parser.SUM, parser.AVG:
		out.bulk = out.bulk.inSeries(series)
	case parser.LIMITK, parser.LIMIT_RATIO:
	default:
		out.bulk = bulk{}
	}
	if a.Op == parser.COUNT_VALUES {
		out.write(literal(a.Param), numberBytes)
	}
	return out
}

// countGroups returns the number of series that an aggregation, which is not one that chooses, gives.
func countGroups(agg *parser.AggregateExpr, operand promql.Matrix) (n int) {
	groups := groupsOf(agg, operand)
	if agg.Op != parser.COUNT_VALUES {
		return len(groups)
	}
	const enough = 1 << 22 // to be over any limit
	for _, group := range groups {
		values := map[uint64]bool{}
		for _, member := range group.members {
			for i := 0; i < len(member) && len(values) < enough; i++ {
				values[math.Float64bits(member[i].F)] = true
			}
		}
		for _, member := range group.histograms {
			n += len(member)
		}
		n += len(values)
	}
	return n
}

func number(expr parser.Expr) (_ float64, ok bool) {
	if invariant, ok := Unwrap(expr).(*parser.StepInvariantExpr); ok {
		return number(invariant.Expr)
	} else if n, ok := Unwrap(expr).(*parser.NumberLiteral); ok && !math.IsNaN(n.Val) {
		return n.Val, true
	}
	return 0, false
}

func (e *estimate) call(c *parser.Call, g Grid) (out shape) {
	out.series = 1 // as of vector() and hour()
	for i, arg := range c.Args {
		s := e.node(arg, g)
		if t := arg.Type(); (t == parser.ValueTypeVector || t == parser.ValueTypeMatrix) && (i == 0 || !isInfo(c)) {
			out = s
		}
	}
	if givesOnlyFloats(c.Func.Name) {
		out.bulk = bulk{}
	}
	switch c.Func.Name {
	case "absent", "absent_over_time":
		out = shape{series: 1, labels: float64(TextBytes(c)), widest: float64(TextBytes(c))}
	case "label_replace":
		replacement := literal(c.Args[2])
		source := out.value(literal(c.Args[3]))
		pattern := literal(c.Args[4])
		size, captures := float64(PatternSize(pattern)), float64(strings.Count(pattern, "("))
		matching := size * out.series * (1 + source) / 16 * (1 + captures/4) // Each state of a match has a copy of all its captures.
		if size > 100 || source > out.widest {                               // For the others, matching is many times too high.
			out.relabeling += matching
		}
		e.work = e.work + size*compileWork + matching
		e.unbroken = max(e.unbroken, matching, out.relabeling)
		e.hold(size * captures * 8)
		out.write(literal(c.Args[1]), float64(len(replacement))+float64(strings.Count(replacement, "$"))*source)
	case "label_join":
		var bytes float64
		for _, source := range c.Args[3:] {
			bytes += out.value(literal(source)) + float64(len(literal(c.Args[2])))
		}
		e.work += out.series * float64(len(c.Args))
		out.write(literal(c.Args[1]), bytes)
	case "histogram_quantiles":
		out.series = out.series * float64(len(c.Args)-2)
		out.labels = out.labels * float64(len(c.Args)-2)
		out.write(literal(c.Args[1]), numberBytes)
	case "sort_by_label", "sort_by_label_desc":
		var bytes float64 // Each comparison splits both values into digits and letters.
		for _, name := range c.Args[1:] {
			bytes += out.value(literal(name))
		}
		sorting := out.series * math.Log2(out.series+2) * bytes
		e.work += sorting * float64(max(1, g.Len()))
		e.unbroken = max(e.unbroken, sorting)
	case "info":
		out.labels += out.series * 4 * typicalLabels
	}
	return out
}

func literal(expr parser.Expr) string {
	if invariant, ok := Unwrap(expr).(*parser.StepInvariantExpr); ok {
		return literal(invariant.Expr)
	} else if s, ok := Unwrap(expr).(*parser.StringLiteral); ok {
		return s.Val
	}
	return ""
}

// TextBytes adds up the matchers and strings in an expression.
func TextBytes(expr parser.Expr) (bytes int) {
	if s, ok := expr.(*parser.VectorSelector); ok {
		for _, m := range s.LabelMatchers {
			bytes += len(m.Name) + len(m.Value)
		}
	}
	if s, ok := expr.(*parser.StringLiteral); ok {
		bytes = len(s.Val)
	}
	EachChild(expr, func(child *parser.Expr) { bytes += TextBytes(*child) })
	return bytes
}

// A runCost is what one run of the stock engine has been charged. The engine lists a selector's raw
// series just before it reads them, so the bound is raised as each list becomes known.
type runCost struct {
	meter     *meter.Meter
	expr      parser.Expr
	grid      Grid
	maxPoints int
	lookback  int64
	raw       map[selectorKey]shape
	err       error // why it cannot go on reading histograms
	charged   meter.Cost
	slow      bool
	groups    map[*parser.AggregateExpr]int
}

// A selectorKey is the address of a selector's first matcher.
type selectorKey **labels.Matcher

// firstOf is nil for a view's selector whose only matchers the plan has lifted out.
func firstOf(selector []*labels.Matcher) selectorKey {
	if len(selector) == 0 {
		return nil
	}
	return &selector[0]
}

func (r *runCost) leaf(s *parser.VectorSelector) (found shape) {
	if !isPlaceholder(s.LabelMatchers) && (len(s.LabelMatchers) > 0 || s.Series == nil) {
		return r.raw[firstOf(s.LabelMatchers)]
	}
	for _, series := range s.Series {
		found.add(series.Labels())
		if weighed, is := series.(weighedSeries); is {
			found.bulk = found.bulk.plus(weighed.bulk)
		}
	}
	return found
}

// raise charges what the bound has grown by.
func (r *runCost) raise(ctx context.Context) error {
	e := estimate{leaf: r.leaf, groups: r.groups, maxPoints: float64(r.maxPoints)}
	out := e.node(r.expr, r.grid)
	if r.expr.Type() == parser.ValueTypeMatrix { // The samples themselves are the result.
		e.hold(out.bulk.read)
	}
	if e.unbroken > maxUnbroken {
		return meter.Exceeded("a label_replace or sort_by_label could take too long; simplify any regular expression, or give it fewer series or shorter labels")
	}
	c := e.cost()
	more := meter.Cost{Bytes: max(0, c.Bytes-r.charged.Bytes), Work: max(0, c.Work-r.charged.Work)}
	if err := r.meter.Charge(ctx, more); err != nil {
		return err
	}
	r.slow = e.slow
	r.charged = meter.Cost{Bytes: r.charged.Bytes + more.Bytes, Work: r.charged.Work + more.Work}
	return nil
}

// watch has a selector's series count once they have been listed.
func (r *runCost) watch(ctx context.Context, set storage.SeriesSet, hints *storage.SelectHints, selector []*labels.Matcher) storage.SeriesSet {
	return &meteredSet{SeriesSet: set, scale: r.newScale(ctx, firstOf(selector), hints), ended: func(found shape) error {
		if r.raw == nil {
			r.raw = map[selectorKey]shape{}
		}
		r.raw[firstOf(selector)] = found
		return r.raise(ctx)
	}}
}

// A meteredSet reports its series when it ends, and then fails if the evaluation cannot afford them.
type meteredSet struct {
	storage.SeriesSet
	scale *scale
	slab  []seriesOnScale // its last is the current one
	found shape
	ended func(shape) error
	err   error
}

func (s *meteredSet) Next() bool {
	if s.SeriesSet.Next() {
		if len(s.slab) == cap(s.slab) {
			s.slab = make([]seriesOnScale, 0, min(1024, 1+2*cap(s.slab)))
		}
		s.slab = append(s.slab, seriesOnScale{s.SeriesSet.At(), s.scale})
		s.found.add(s.At().Labels())
		s.err = meter.DefaultLimit.Allows(meter.Cost{Bytes: int64(s.found.bytes())})
		if s.err == nil {
			return true
		}
	} else if s.err = s.SeriesSet.Err(); s.err == nil {
		s.err = s.ended(s.found)
	}
	return false
}

func (s *meteredSet) At() storage.Series { return &s.slab[len(s.slab)-1] }
func (s *meteredSet) Err() error         { return s.err }

// Size is the memory that a result holds.
func Size(v parser.Value) (bytes int64) {
	switch v := v.(type) {
	case promql.Vector:
		for _, s := range v {
			bytes += seriesBytes + int64(s.Metric.ByteSize())
			if s.H != nil {
				bytes += int64(s.H.Size())
			}
		}
	case promql.Matrix:
		for _, s := range v {
			bytes += sizeOf(s)
		}
	}
	return bytes
}

func sizeOf(s promql.Series) int64 {
	bytes := seriesBytes + int64(s.Metric.ByteSize()) + pointBytes*int64(len(s.Floats))
	for _, p := range s.Histograms {
		bytes += pointBytes + int64(p.H.Size())
	}
	return bytes
}
