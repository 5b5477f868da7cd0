package cells

import (
	"cmp"
	"errors"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
)

// A Patch is one view's cells in a sheet.
type Patch struct {
	rows [][]summary.State // by group, then step; nil for a group that has had no value
	Grid engine.Grid
	err  error

	View *View
	// Failure is the expression's own error, on some producer's samples. Those steps have the note Failed.
	Failure error
	// Fragile means that evaluating again might give other bytes, so the values cannot be taken back.
	Fragile bool
	Took    time.Duration
	Notes   []Note
	// Expected is the memory that has been set aside for it.
	Expected int64
	// SampleBytes is the most that the histograms took which one producer read for it.
	SampleBytes int64

	sheet      *Sheet
	groups     int // that have a row
	keyBytes   int
	extraBytes int64 // as in summary.ExtraBytes
}

// States returns a group's, one for each step of the grid. They may be added to until the sheet is asked for others.
func (p *Patch) States(group int32) []summary.State {
	p.sheet.weigh()
	if int(group) < len(p.rows) && p.rows[group] != nil && p.err == nil {
		p.sheet.lent = lentRow{p, p.rows[group], summary.ExtraBytes(p.rows[group])}
		return p.rows[group]
	}
	return p.addRow(group)
}

// AddEach adds a value to each of a group's states from one on. Weighing the row would take as long, and most values cannot make it heavier.
func (p *Patch) AddEach(group int32, first int, values []float64) {
	added := 0
	if int(group) < len(p.rows) && p.rows[group] != nil && p.err == nil {
		added = summary.AddPlain(p.rows[group][first:], values)
	}
	if added < len(values) {
		summary.AddEach(p.States(group)[first+added:], values[added:])
	}
}

func (p *Patch) addRow(group int32) []summary.State {
	s, steps, kind := p.sheet, p.Grid.Len(), p.View.Def.Merge.Kind
	if p.err == nil {
		p.err = s.checkStorable(p, steps)
	}
	if p.err != nil {
		return s.discarded(steps, kind)
	}
	keys := p.View.Keys()
	if int(group) >= len(p.rows) {
		rows := s.rows.take(max(len(keys), 2*len(p.rows)), &rowChunks)
		copy(rows, p.rows)
		p.rows = rows
	}
	p.rows[group] = emptied(s.states.take(steps, &stateChunks), kind)
	p.groups++
	p.keyBytes += len(keys[group])
	stored := leastSize(len(keys[group]), steps)
	s.leastSize += stored
	s.lent = lentRow{patch: p, states: p.rows[group]}
	p.err = s.take(p, PlainBytes*int64(steps)+2*stored)
	return p.rows[group]
}

// Rows returns the states by group. It may end before the last group, and has nil for one without a value.
func (p *Patch) Rows() [][]summary.State { return p.rows }

// Groups counts those whose states have been asked for.
func (p *Patch) Groups() int { return p.groups }

// LeastSize is a floor on the bytes that storing the patch takes, if each group has a value at each step.
func (p *Patch) LeastSize() int64 { return leastSize(p.keyBytes, p.groups*p.Grid.Len()) }

func leastSize(keyBytes, cells int) int64 {
	const cellBytes = 4
	return int64(keyBytes) + int64(cells)*cellBytes
}

// Note records an annotation that was seen on some steps.
func (p *Patch) Note(text Annotation, g engine.Grid) {
	p.Notes = AddNote(p.Notes, Note{text, g.Start, g.End})
}

// Fail records that a producer's evaluation has failed on some steps. An ErrOverrun or ErrTooWide gives the whole patch up.
func (p *Patch) Fail(err error, g engine.Grid) {
	if errors.Is(err, ErrOverrun) || errors.Is(err, ErrTooWide) {
		p.GiveUp(err)
		return
	}
	p.Failure = err
	p.Note(Failed, g)
}

// GiveUp says that the patch is of no use. The first reason counts.
func (p *Patch) GiveUp(why error) { p.err = cmp.Or(p.err, why) }

// Err is why the patch has been given up, or nil.
func (p *Patch) Err() error { return p.err }

// Failed reports whether the patch has been given up, so that nothing more need be added.
func (p *Patch) Failed() bool { return p.err != nil }

// MarkFragile sets Fragile.
func (p *Patch) MarkFragile() { p.Fragile = true }

// Charge adds to the time that the patch has taken.
func (p *Patch) Charge(took time.Duration) { p.Took += took }

// Include adds another sheet's patch of the same view and steps.
func (p *Patch) Include(other *Patch) {
	p.GiveUp(other.err)
	p.Failure = cmp.Or(p.Failure, other.Failure)
	p.Fragile = p.Fragile || other.Fragile
	p.Took += other.Took
	p.SampleBytes = max(p.SampleBytes, other.SampleBytes)
	p.extraBytes = max(p.extraBytes, other.extraBytes) // It is what one core takes that counts.
	for _, n := range other.Notes {
		p.Notes = AddNote(p.Notes, n)
	}
	if p.err != nil || other.groups == 0 {
		return
	}
	// It takes over the other's memory, and so leaves its sheet alone: each patch may be finished on another core.
	theirs, keys := other.rows, p.View.Keys()
	if len(theirs) > len(p.rows) {
		p.rows, theirs = theirs, p.rows
		p.groups = other.groups
		p.keyBytes = other.keyBytes
	}
	for group, states := range theirs {
		if p.rows[group] == nil && states != nil {
			p.rows[group] = states
			p.groups++
			p.keyBytes += len(keys[group])
			continue
		}
		for step := range states {
			p.rows[group][step].Include(&states[step])
		}
	}
}
