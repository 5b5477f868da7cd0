package program

import (
	"slices"
	"unique"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/recent"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/window"
)

const (
	// mostKept bounds the values that a machine keeps for other routines, and likewise its places for them.
	mostKept = 1 << 18
	// mostCaches bounds the calls that it keeps them for. A program has the views of one metric side by side, so little is lost by starting afresh.
	mostCaches = 48
)

// An origin is where a machine has its samples from.
type origin uint8

const (
	fromSamples origin = iota
	fromRecent
	fromAggregates
)

// A loader is the part of a machine that takes functions of series. Dashboards and rules take the same rate of a
// series many times over, and differ in how they group it. So it remembers the results.
type loader struct {
	origin origin
	names  shape.List
	source Source // nil if samples has all that there are

	caches  []functionCache
	nones   int // so many steps fit in the register nothing
	missing []int32

	after   []int64 // by series: from when it is to be read
	samples []promql.Series
	live    [][]promql.FPoint // each series' floats less its stale markers, once asked for
	recent  recent.Reader
	far     window.Call

	piece      []promql.Series
	pieceAfter []int64

	points []promql.FPoint
	resets []int32
	matrix [1]promql.Series
}

// A functionCache is what one call has given on one grid.
type functionCache struct {
	signature unique.Handle[string]
	grid      engine.Grid
	results   []register // by series, plus 1; or 0
	timing    timing
}

func (o *functionCache) set(series int32, r register) { o.results[series] = r + 1 }

// turnTo has the machine read from another origin, or from one that has changed.
func (m *machine) turnTo(o origin) {
	m.origin = o
	m.forget()
	if o == fromSamples {
		m.forgetSamples()
	}
}

func (m *machine) forgetSamples() {
	m.live = append(m.live[:0], make([][]promql.FPoint, len(m.samples))...)
}

func (m *machine) forget() {
	m.caches = m.caches[:0]
	m.kept = m.nones
}

// makeRoom comes before a routine is run on so many steps.
func (m *machine) makeRoom(steps int) {
	m.steps = steps
	if steps > m.nones {
		m.nones = steps
		m.values = slices.Grow(m.values[:0], steps)[:steps]
		fillWithNone(m.values)
		m.forget()
	}
	if m.kept > mostKept || len(m.caches) > mostCaches || len(m.caches) > 4 && len(m.caches)*m.names.Len() > mostKept {
		m.forget()
	}
	m.values = m.values[:m.kept]
}

func (m *machine) cacheOf(c *call) *functionCache {
	g := m.grid
	if m.steps == 1 { // The views of every grid that has this step share it.
		g.Step = 0
	}
	for i := len(m.caches) - 1; i >= 0; i-- {
		if o := &m.caches[i]; o.signature == c.signature && o.grid == g {
			return o
		}
	}
	m.caches = slices.Grow(m.caches, 1)[:len(m.caches)+1]
	o := &m.caches[len(m.caches)-1]
	o.signature = c.signature
	o.grid = g
	o.results = append(o.results[:0], make([]register, m.names.Len())...)
	o.timing.points = nil
	return o
}

// load is a selector, with the function over its range if it has one.
type load struct {
	call   int
	inputs []int32 // among the routine's
}

func (in *load) run(m *machine) {
	c := &m.routine.calls[in.call]
	o := m.cacheOf(c)
	m.missing = m.missing[:0]
	for _, i := range in.inputs {
		if series := m.series[i]; o.results[series] == 0 {
			m.missing = append(m.missing, series)
		}
	}
	if len(m.missing) > 0 {
		m.loadMissing(c, o)
		m.kept = len(m.values)
	}
	out := m.push(len(in.inputs))
	for n, i := range in.inputs {
		out[n] = o.results[m.series[i]] - 1
		if out[n] < 0 {
			m.unsure = true
			return
		}
	}
	if len(m.routine.notes) > 0 && c.use.Kind.OfCounter() {
		m.rated = m.rated || slices.ContainsFunc(out, m.hasValue)
	}
}

// loadMissing leaves out the series that the engine would annotate, or has to read by itself.
func (m *machine) loadMissing(c *call, o *functionCache) {
	if m.origin == fromAggregates {
		m.loadFromAggregates(c, o)
		return
	}
	for _, series := range m.missing {
		if m.origin == fromSamples {
			m.loadFromSamples(c, o, series)
		} else if o.results[series] == 0 {
			m.loadBand(c, o, series)
		}
		if o.results[series] == 0 {
			return
		}
	}
}

// loadBand is for a single step of recent samples. It takes the call of a series, and of all that are kept together with it.
func (m *machine) loadBand(c *call, o *functionCache, member int32) {
	band := m.recent.Band(member)
	if c.use.Kind.NeedsSamples() {
		for _, series := range band {
			m.points = m.recent.AppendFloats(m.points[:0], series, c.use)
			m.loadFromPoints(c, o, series, m.points)
		}
		return
	}
	first := len(m.values)
	m.values = slices.Grow(m.values, len(band))[:first+len(band)]
	m.recent.Evaluate(m.values[first:], member, c.use)
	for column, series := range band {
		o.set(series, register(first+column))
	}
}
