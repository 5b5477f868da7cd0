package engine

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/operator"
	"vouch/internal/sched/meter"
)

// The stock engine pairs the series of a binary operator anew at every step. Here they are paired once, if no two of them can clash at any.

// pairingWork is what finding a series' partner and its result's labels takes.
const pairingWork = 30

// binary evaluates a prepared operator between floats, or one that the stock engine would get wrong. It returns nil if that is for the stock engine, and may then have put its operands' values in their places.
func (ev *evaluation) binary(b *parser.BinaryExpr, g Grid) (promql.Matrix, error) {
	isPlain := isPlainBinary(b)
	isOurs := isPlain || addsVectors(b)
	if ev.infoDepth > 0 || g.Len() == 0 || !isOurs {
		return nil, nil
	}
	var operands [2]promql.Matrix
	sides := [2]*parser.Expr{&b.LHS, &b.RHS}
	for i, side := range sides {
		if (*side).Type() != parser.ValueTypeVector {
			continue
		}
		var err error
		if side == &b.RHS && isPlain {
			operands[i], err = ev.partners(b, operands[0], g)
		}
		if operands[i] == nil && err == nil {
			operands[i], err = ev.operand(*side, g)
		}
		if err != nil {
			return nil, err
		}
	}
	if isPlain && !hasHistograms(operands[0]) && !hasHistograms(operands[1]) {
		results, err := ev.combine(b, operands[0], operands[1])
		if err != nil || results != nil && !results.ContainsSameLabelset() {
			return results, err
		}
	}
	if addsVectors(b) && mayMiscount(operands) {
		return ev.addUnlike(b, operands, g)
	}
	*b = *withOperands(b, operands, g)
	return nil, nil
}

// withOperands returns an operator that has values in the places of its vectors.
func withOperands(b *parser.BinaryExpr, operands [2]promql.Matrix, g Grid) *parser.BinaryExpr {
	b = new(*b)
	for i, side := range [2]*parser.Expr{&b.LHS, &b.RHS} {
		if (*side).Type() == parser.ValueTypeVector {
			*side = standIn(filled(operands[i], g), (*side).PositionRange())
		}
	}
	return b
}

// operand evaluates one of a prepared expression that the stock engine may yet be given. The result lasts as long as the evaluation.
func (ev *evaluation) operand(expr parser.Expr, g Grid) (promql.Matrix, error) {
	m, recycle, err := ev.matrix(expr, g)
	if err != nil {
		return nil, err
	}
	return m, ev.holdOperand(m, recycle)
}

func (ev *evaluation) holdOperand(m promql.Matrix, recycle func()) error {
	ev.borrowed = append(ev.borrowed, recycle)
	work := meter.Cost{Work: int64(pairingWork*len(m) + m.TotalSamples()/4)}
	return cmp.Or(ev.hold(m), ev.ctx.Err(), ev.meter.Charge(ev.ctx, work))
}

// isPlainBinary is true of an operator between a vector and a number, and of arithmetic between vectors that is not group_right.
func isPlainBinary(b *parser.BinaryExpr) bool {
	if operator.Of(b) == nil || b.Type() != parser.ValueTypeVector {
		return false
	}
	if b.LHS.Type() != b.RHS.Type() {
		_, ok := asWithNumber(b)
		return ok
	}
	m := b.VectorMatching
	if m == nil || b.Op.IsComparisonOperator() || m.Card == parser.CardOneToMany || m.FillValues.LHS != nil || m.FillValues.RHS != nil {
		return false
	}
	return !slices.ContainsFunc(m.MatchingLabels, schema.IsMetadataLabel) && !slices.ContainsFunc(m.Include, schema.IsMetadataLabel)
}

// numberOf returns the value of a number, or of arithmetic on numbers.
func numberOf(expr parser.Expr) (_ float64, ok bool) {
	switch n := Unwrap(expr).(type) {
	case *parser.NumberLiteral:
		return n.Val, true
	case *parser.StepInvariantExpr:
		return numberOf(n.Expr)
	case *parser.BinaryExpr:
		if left, ok := numberOf(n.LHS); ok && operator.Of(n) != nil {
			if right, ok := numberOf(n.RHS); ok {
				return operator.Of(n)(left, right)
			}
		}
	}
	return 0, false
}

// A withNumber is an operator between a vector and a number.
type withNumber struct {
	function      operator.Function
	number        float64
	numberIsFirst bool
	filters       bool
}

func asWithNumber(b *parser.BinaryExpr) (_ withNumber, ok bool) {
	o := withNumber{function: operator.Of(b), filters: operator.Filters(b), numberIsFirst: b.LHS.Type() == parser.ValueTypeScalar}
	if o.function == nil || b.LHS.Type() == b.RHS.Type() {
		return o, false
	} else if o.numberIsFirst {
		o.number, ok = numberOf(b.LHS)
	} else {
		o.number, ok = numberOf(b.RHS)
	}
	return o, ok
}

func (o withNumber) dropsName() bool { return !o.filters }

// apply appends the results for some points, and may write over those.
func (o withNumber) apply(dst, points []promql.FPoint) []promql.FPoint {
	for _, p := range points {
		left, right := p.F, o.number
		if o.numberIsFirst {
			left, right = right, left
		}
		value, kept := o.function(left, right)
		if !o.filters {
			p.F = value
		}
		if kept {
			dst = append(dst, p)
		}
	}
	return dst
}

// underNumbers returns the vector that an expression only works on with numbers, and those operators, the innermost first.
func underNumbers(expr parser.Expr) (parser.Expr, []withNumber) {
	b, isBinary := Unwrap(expr).(*parser.BinaryExpr)
	if !isBinary {
		return expr, nil
	}
	o, ok := asWithNumber(b)
	if !ok {
		return expr, nil
	}
	operand := b.LHS
	if o.numberIsFirst {
		operand = b.RHS
	}
	leaf, inner := underNumbers(operand)
	return leaf, append(inner, o)
}

// combine returns nil if some series may clash.
func (ev *evaluation) combine(b *parser.BinaryExpr, left, right promql.Matrix) (promql.Matrix, error) {
	o, ok := asWithNumber(b)
	if !ok {
		return ev.join(b, left, right)
	}
	operand := left
	if o.numberIsFirst {
		operand = right
	}
	if err := ev.keep(Size(operand)); err != nil {
		return nil, err
	}
	results := promql.Matrix{}
	var points []promql.FPoint
	for _, s := range operand {
		if points = o.apply(points[:0], s.Floats); len(points) == 0 {
			continue
		} else if o.dropsName() {
			s.Metric = DropName(s.Metric)
		}
		results = append(results, promql.Series{Metric: s.Metric, Floats: slices.Clone(points)})
	}
	return results, nil
}

// partners is operand for the right side of a group_left, if that is a bare selector. It does not read the series that nothing on the left
// is paired with: a depot's hosts are often joined with the whole fleet's info. It returns nil if two series on the right have one
// signature, since that is an error at any step which they share, paired or not.
func (ev *evaluation) partners(b *parser.BinaryExpr, left promql.Matrix, g Grid) (m promql.Matrix, err error) {
	_, isBare := Unwrap(b.RHS).(*parser.VectorSelector)
	if !isBare || b.LHS.Type() != parser.ValueTypeVector || b.VectorMatching.Card != parser.CardManyToOne {
		return nil, nil
	}
	s := ev.newScan(b.RHS, g)
	if s == nil {
		return nil, nil
	}
	const wanted, met = 1, 2
	matching := operator.MatchingOf(b.VectorMatching)
	signatures := map[string]uint8{}
	var signature []byte
	for _, series := range left {
		if signature = matching.Signature(signature, series.Metric); signatures[string(signature)] == 0 {
			signatures[string(signature)] = wanted
		}
	}
	repeats := false
	s.skips = func(series storage.Series) bool {
		signature = matching.Signature(signature, series.Labels())
		before := signatures[string(signature)]
		signatures[string(signature)] = met
		repeats = repeats || before == met
		return repeats || before != wanted
	}
	kept := ev.kept
	if m, err = s.run(ev); m == nil || repeats {
		ev.dropTo(kept)
		s.recycle()
		return nil, err
	}
	ev.annotations.Merge(s.annos)
	return m, ev.holdOperand(m, s.recycle)
}

func (ev *evaluation) join(b *parser.BinaryExpr, left, right promql.Matrix) (promql.Matrix, error) {
	matching := operator.MatchingOf(b.VectorMatching)
	apply := operator.Of(b)
	var signature []byte
	places := make(map[string]int, len(right))
	for i, s := range right {
		signature = matching.Signature(signature, s.Metric)
		places[string(signature)] = i
	}
	if len(places) < len(right) || slices.ContainsFunc(right, hasLongLabels) {
		return nil, nil
	}
	results := promql.Matrix{}
	taken := make([]bool, len(right))
	for _, s := range left {
		signature = matching.Signature(signature, s.Metric)
		place, paired := places[string(signature)]
		if !paired {
			continue
		} else if taken[place] && b.VectorMatching.Card == parser.CardOneToOne {
			return nil, nil
		}
		taken[place] = true
		result := promql.Series{Metric: joinedLabels(b.VectorMatching, s.Metric, right[place].Metric), Floats: joinPoints(s.Floats, right[place].Floats, apply)}
		if err := ev.keep(sizeOf(result)); err != nil {
			return nil, err
		} else if !isEmpty(result) {
			results = append(results, result)
		}
	}
	return results, nil
}

// hasLongLabels is true of a series whose copies must be paid for before they are made, as the stock engine's are.
func hasLongLabels(s promql.Series) bool { return s.Metric.ByteSize() > 4<<10 }

func joinedLabels(m *parser.VectorMatching, left, right labels.Labels) labels.Labels {
	if m.Card == parser.CardOneToOne {
		return operator.MatchedOn(DropName(left), m.On, m.MatchingLabels)
	}
	joined := labels.NewBuilder(DropName(left))
	for _, name := range m.Include {
		joined.Set(name, right.Get(name))
	}
	return joined.Labels()
}

func joinPoints(left, right []promql.FPoint, apply operator.Function) []promql.FPoint {
	joined := make([]promql.FPoint, 0, min(len(left), len(right)))
	for _, p := range left {
		for len(right) > 0 && right[0].T < p.T {
			right = right[1:]
		}
		if len(right) > 0 && right[0].T == p.T {
			p.F, _ = apply(p.F, right[0].F)
			joined = append(joined, p)
		}
	}
	return joined
}
