package still

import (
	"math"
	"unique"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A Side says which of a producer's results is meant.
type Side uint8

// The sides.
const (
	Saved  Side = iota // as summaries have it
	Filled             // as a reading has it
)

// A Producer is a silent one, at a cut.
type Producer struct {
	silence
	position  uint64 // of the cut
	revisedAt uint64 // it has no revision after this position
}

// A silence is all that a share depends on, but for revisions and deletions.
type silence struct {
	roster  *rosterview.View
	catalog *rosterview.Catalog
	through int64
	missing batch.Span
}

// ProducerOf takes an absentee that lacks only the time since it fell silent, as a roster has it at a position.
func ProducerOf(a *rosterview.Absentee, r *rosterview.View, position uint64) Producer {
	return Producer{silence{r, a.Catalog, a.Through, a.Missing[0].Span}, position, r.RevisedAt(a)}
}

// ID returns the producer's.
func (p Producer) ID() string { return p.catalog.ID }

// A Share is one producer's results for one part of a query, on some steps. It never changes once it is on a shelf.
type Share struct {
	of         Producer
	grid       engine.Grid
	rows       []row
	values     []float64                         // by row and then by step; a stale marker where there is no float
	histograms map[int]*histogram.FloatHistogram // by the same places
}

// A row is one series of the results.
type row struct {
	group unique.Handle[string]
	side  Side
}

// NewShare returns one without results.
func NewShare(of Producer, g engine.Grid) *Share { return &Share{of: of, grid: g} }

func (s *Share) place(row int, step int64) int {
	return row*s.grid.Len() + int((step-s.grid.Start)/max(s.grid.Step, 1))
}

// Add takes a result that goes into a group.
func (s *Share) Add(group string, side Side, result promql.Series) {
	i := len(s.rows)
	s.rows = append(s.rows, row{unique.Make(group), side})
	for range s.grid.Len() {
		s.values = append(s.values, math.Float64frombits(value.StaleNaN))
	}
	for _, p := range result.Floats {
		s.values[s.place(i, p.T)] = p.F
	}
	for _, p := range result.Histograms {
		if s.histograms == nil {
			s.histograms = map[int]*histogram.FloatHistogram{}
		}
		s.histograms[s.place(i, p.T)] = p.H
	}
}

// At visits the results at one of its steps.
func (s *Share) At(step int64, visit func(group string, _ Side, _ promql.Sample)) {
	for i, r := range s.rows {
		place := s.place(i, step)
		if f := s.values[place]; !value.IsStaleNaN(f) {
			visit(r.group.Value(), r.side, promql.Sample{F: f})
		} else if h := s.histograms[place]; h != nil {
			visit(r.group.Value(), r.side, promql.Sample{H: h.Copy()})
		}
	}
}

// holds reports whether it has a step of a producer as that is at some cut, for a query with some selectors.
func (s *Share) holds(p Producer, selectors []rosterview.Selector, step int64) bool {
	g := s.grid
	hasStep := g.Start <= step && step <= g.End && (step-g.Start)%max(g.Step, 1) == 0
	if !hasStep || s.of.silence != p.silence {
		return false
	}
	earlier := min(s.of.position, p.position)
	deleted := p.roster.Deleted(selectors, earlier)
	unrevised := s.of.position == p.position || max(s.of.revisedAt, p.revisedAt) <= earlier
	return unrevised && deleted.From >= deleted.To
}

func (s *Share) bytes() int64 {
	const fixed = 250
	n := fixed + 16*cap(s.rows) + 8*cap(s.values)
	for _, h := range s.histograms {
		n += h.Size()
	}
	return int64(n)
}
