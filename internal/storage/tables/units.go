package tables

import (
	"slices"
	"strings"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
)

// A unit is one producer's part in a piece.
type unit struct {
	piece    *piece
	feeder   *feeder
	position uint64
	grid     engine.Grid
	claim    *partial.StepStates // its collector's partial, if that is being audited

	fromColumns bool
}

// An agenda lists a job's work by producer. A step has hundreds of entries for each, so they are small, and
// become units only when their producer's turn comes.
type agenda struct {
	entries []entry
	turns   []turn
	next    int   // turn
	ends    []int // by producer: of its entries
}

type entry struct {
	feeder *feeder
	piece  int32
	change int32 // of the piece's, in a repair
}

// A turn is one producer's entries.
type turn struct {
	kin      string
	producer int32
	from     int
}

// plan makes the pieces ready, and lists their work.
func (j *Job) plan() {
	for _, p := range j.pieces {
		j.prepare(p)
	}
	a := &j.agenda
	a.turns, a.ends, a.next = a.turns[:0], a.ends[:0], 0
	j.eachEntry(a.count)
	// Producers that feed the same views go together, while those are in the processor's cache.
	slices.SortStableFunc(a.turns, func(x, y turn) int { return strings.Compare(x.kin, y.kin) })
	total := 0
	for i, t := range a.turns {
		a.turns[i].from = total
		total += a.ends[t.producer]
		a.ends[t.producer] = a.turns[i].from
	}
	a.entries = slices.Grow(a.entries[:0], total)[:total]
	j.eachEntry(a.put)
}

func (j *Job) prepare(p *piece) {
	p.view = p.table.view
	def := p.view.Def
	p.fromColumns = j.isNewStep(p)
	p.fewSeries = j.budget.fewSeries(def)
	p.readByAll.first, p.readByAll.last = p.grid.End-def.Reach+1, p.grid.Start-def.Lag
	j.arena.Reuse(&p.fresh, def.Merge.Kind, p.grid)
	j.arena.Reuse(&p.old, def.Merge.Kind, p.grid)
}

func (j *Job) eachEntry(visit func(entry)) {
	for n, p := range j.pieces {
		for i := 0; p.repairing && i < len(p.changes); i++ {
			at, _ := find(p.feeders, p.changes[i].producer)
			visit(entry{p.feeders[at], int32(n), int32(i)})
		}
		for i := 0; !p.repairing && i < len(p.feeders); i++ {
			visit(entry{feeder: p.feeders[i], piece: int32(n)})
		}
	}
}

func (a *agenda) count(e entry) {
	producer := e.feeder.index
	for int(producer) >= len(a.ends) {
		a.ends = append(a.ends, 0)
	}
	if a.ends[producer] == 0 {
		a.turns = append(a.turns, turn{kin: e.feeder.lineage.kin, producer: producer})
	}
	a.ends[producer]++
}

func (a *agenda) put(e entry) {
	a.entries[a.ends[e.feeder.index]] = e
	a.ends[e.feeder.index]++
}

func (a *agenda) done() bool { return a.next == len(a.turns) }

// nextUnits returns those of the next producer that has any. They last until the next call.
func (j *Job) nextUnits() []unit {
	a := &j.agenda
	for j.units = j.units[:0]; len(j.units) == 0 && !a.done(); a.next++ {
		t := a.turns[a.next]
		for _, e := range a.entries[t.from:a.ends[t.producer]] {
			p, f := j.pieces[e.piece], e.feeder
			if !p.repairing {
				j.addUnit(p, f, j.position, f.first.Load(), f.last.Load())
				continue
			}
			c := p.changes[e.change]
			j.addUnit(p, f, p.stale[0].position, c.first, c.last)
			j.addUnit(p, f, j.position, c.first, c.last)
		}
	}
	return j.units
}

// addUnit adds one for the steps that read samples from one time to another, if there are any.
func (j *Job) addUnit(p *piece, f *feeder, position uint64, first, last int64) {
	g := p.fresh.Grid
	if first > p.readByAll.last || last < p.readByAll.first {
		g = stepsReading(p.table, g, first, last)
	}
	if g.Start <= g.End {
		j.units = append(j.units, unit{piece: p, feeder: f, position: position, grid: g})
	}
}
