package finish

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/operator"
)

// maxWork bounds the nodes of a program times the series of its input. Only the engine charges its work to a request's meter.
const maxWork = 100_000

// A Program is a compiled expression. It is safe for concurrent use.
type Program struct {
	root  node
	nodes int
}

// A node returns a vector that its caller owns, without times. If it declines, it says so in the run.
type node func(*run) promql.Vector

// A run is one evaluation.
type run struct {
	time         int64
	placeholders map[string]promql.Matrix
	declined     bool
}

func (r *run) decline() promql.Vector {
	r.declined = true
	return nil
}

// Compile takes an expression all of whose selectors are placeholders. It returns nil if only the engine can evaluate it.
func Compile(expr parser.Expr) *Program {
	p := new(Program)
	p.root = p.compile(expr)
	if p.root == nil {
		return nil
	}
	return p
}

// Run returns what engine.Eval would, unless it declines. The program may be nil.
func (p *Program) Run(g engine.Grid, placeholders map[string]promql.Matrix) (_ parser.Value, ok bool) {
	if p == nil || g.Len() != 1 {
		return nil, false
	}
	series := 0
	for _, m := range placeholders {
		series += len(m)
	}
	if series*p.nodes > maxWork {
		return nil, false
	}
	r := &run{time: g.Start, placeholders: placeholders}
	results := p.root(r)
	if r.declined {
		return nil, false
	}
	if g.Step != 0 {
		return matrixOf(results, g.Start), true
	}
	for i := range results {
		results[i].T = g.Start
	}
	if results == nil {
		results = promql.Vector{}
	}
	return results, true
}

func matrixOf(results promql.Vector, t int64) promql.Matrix {
	m := make(promql.Matrix, len(results))
	points := make([]promql.FPoint, len(results))
	for i, s := range results {
		points[i] = promql.FPoint{T: t, F: s.F}
		m[i] = promql.Series{Metric: s.Metric, Floats: points[i : i+1 : i+1]}
	}
	slices.SortFunc(m, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return m
}

// compile returns nil unless it knows the expression, and that is a vector.
func (p *Program) compile(expr parser.Expr) node {
	p.nodes++
	switch e := expr.(type) {
	case *parser.ParenExpr:
		return p.compile(e.Expr)
	case *parser.StepInvariantExpr:
		return p.compile(e.Expr)
	case *parser.VectorSelector:
		return placeholder(e)
	case *parser.BinaryExpr:
		return p.binary(e)
	case *parser.Call:
		return p.call(e)
	}
	return nil
}

func placeholder(e *parser.VectorSelector) node {
	isShifted := e.OriginalOffset != 0 || e.OriginalOffsetExpr != nil || e.Timestamp != nil || e.StartOrEnd != 0
	if isShifted {
		return nil
	}
	name := e.Name
	return func(r *run) promql.Vector {
		given, ok := r.placeholders[name]
		if !ok {
			return r.decline()
		}
		v := make(promql.Vector, len(given))
		for i, s := range given {
			if len(s.Histograms) > 0 || len(s.Floats) != 1 || s.Floats[0].T != r.time {
				return r.decline()
			}
			v[i] = promql.Sample{Metric: s.Metric, F: s.Floats[0].F}
		}
		return v
	}
}

// Constant returns the value of a scalar that is made of numbers alone.
func Constant(expr parser.Expr) (_ float64, ok bool) {
	switch e := expr.(type) {
	case *parser.NumberLiteral:
		return e.Val, true
	case *parser.ParenExpr:
		return Constant(e.Expr)
	case *parser.StepInvariantExpr:
		return Constant(e.Expr)
	case *parser.BinaryExpr:
		apply := operator.Of(e)
		if apply == nil {
			return 0, false
		}
		right, ok := Constant(e.RHS) // First, since a long chain of operators leans to the left.
		if !ok {
			return 0, false
		}
		left, ok := Constant(e.LHS)
		value, _ := apply(left, right)
		return value, ok
	}
	return 0, false
}

// dropNames declines if the names were all that told two series apart.
func (r *run) dropNames(v promql.Vector) promql.Vector {
	changed := false
	for i := range v {
		bare := engine.DropName(v[i].Metric)
		changed = changed || bare.ByteSize() != v[i].Metric.ByteSize()
		v[i].Metric = bare
	}
	if changed && v.ContainsSameLabelset() {
		return r.decline()
	}
	return v
}
