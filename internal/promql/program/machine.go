package program

import (
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
	"vouch/internal/promql/window"
)

// An instruction takes its operands off a machine's stack, and puts its result there. It has only plain data.
type instruction interface{ run(*machine) }

// A register has a float for each step, or window.None. It is the place of the first among a machine's values.
type register int32

// nothing is the register that never has a value.
const nothing register = 0

// A vector has a register for each output of an instruction. Only its own instruction writes to a register.
type vector []register

// A machine runs routines over one producer's samples.
type machine struct {
	loader

	// Of the routine in hand:
	routine *routine
	series  []int32
	grid    engine.Grid
	steps   int
	unsure  bool  // it has met something that only the engine can deal with
	err     error // it has been stopped
	rated   bool  // a rate or an increase has had a value
	forced  bool  // a histogram's buckets were out of order
	watch   stopwatch

	values    []float64
	kept      int // so many of those outlast the routine
	registers []register
	stack     []vector

	helper  promql.EvalNodeHelper
	result  [1]promql.Sample
	operand [1]promql.Sample
	args    []promql.Vector
	buckets promql.Buckets
	state   summary.State
	marks   []bool
}

// execute returns a routine's outputs, which last until the next call. They are of no use if the machine is then unsure, or has an error.
func (m *machine) execute(r *routine, series []int32, g engine.Grid) vector {
	m.routine = r
	m.series = series
	m.grid = g
	m.unsure = false
	m.rated = false
	m.forced = false
	m.registers = m.registers[:0]
	m.stack = m.stack[:0]
	m.makeRoom(stepsOf(g))
	for i := 0; i < len(r.code) && m.goesOn(); i++ {
		r.code[i].run(m)
	}
	m.spend(int(r.values) * m.steps)
	return m.pop()
}

// stepsOf saves the division for a single step.
func stepsOf(g engine.Grid) int {
	if g.Start == g.End {
		return 1
	}
	return g.Len()
}

func (m *machine) goesOn() bool { return !m.unsure && m.err == nil }

func (m *machine) pop() vector {
	top := m.stack[len(m.stack)-1]
	m.stack = m.stack[:len(m.stack)-1]
	return top
}

// push adds a vector, whose registers are all nothing.
func (m *machine) push(width int) vector {
	m.registers = append(m.registers, make([]register, width)...)
	v := m.registers[len(m.registers)-width:]
	m.stack = append(m.stack, v)
	return v
}

// allocate returns a register, all of which must then be written. It may move the values of the others.
func (m *machine) allocate() register {
	at := len(m.values)
	m.values = slices.Grow(m.values, m.steps)[:at+m.steps]
	return register(at)
}

func (m *machine) at(r register) []float64 { return m.values[r:][:m.steps] }

// hasValue reports whether a register has one at any step.
func (m *machine) hasValue(r register) bool {
	return r != nothing && slices.ContainsFunc(m.at(r), isValue)
}

func isValue(f float64) bool { return !value.IsStaleNaN(f) }

func fillWithNone(values []float64) {
	for i := range values {
		values[i] = window.None()
	}
}

// unmarked returns so many flags, which last until the next call.
func (m *machine) unmarked(n int) []bool {
	m.marks = append(m.marks[:0], make([]bool, n)...)
	return m.marks
}

// invoke calls one of Prometheus's functions.
func (m *machine) invoke(c *call, vectors []promql.Vector, matrix promql.Matrix, step int64) (_ float64, annotated bool) {
	m.helper.Ts = step
	m.helper.Out = m.result[:0]
	m.helper.LookbackDelta = engine.Lookback
	result, notes := c.function(vectors, matrix, c.args, &m.helper)
	if len(result) == 0 {
		return window.None(), len(notes) > 0
	}
	return result[0].F, len(notes) > 0
}

// pointwise hands each value to a function of a number, such as abs.
type pointwise struct{ call int }

func (in *pointwise) run(m *machine) {
	c, operand := &m.routine.calls[in.call], m.pop()
	m.args = append(append(m.args[:0], m.operand[:]), c.numbers...)
	out := m.push(len(operand))
	for i, r := range operand {
		out[i] = m.allocate()
		results := m.at(out[i])
		for step, v := range m.at(r) {
			if isValue(v) {
				m.operand[0].F = v
				v, _ = m.invoke(c, m.args, nil, m.grid.At(step))
			}
			results[step] = v
		}
	}
}
