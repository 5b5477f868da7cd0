package roster

import (
	"iter"
	"slices"

	"vouch/internal/wire/batch"
)

// A Reading says how complete a query's producers are. It adds up over shards.
type Reading struct {
	Watermark int64 // every required producer is complete up to here
	Required  int
	Repaired  int
	// Unsummarized says that a producer is not waited for whose samples summaries hold only up to its seal.
	Unsummarized bool
	// Rolls has one for each shard that was read, in that order.
	Rolls []*Roll
	// Err is ErrExpired if Absent has found a position gone since it was read. What it gave is then of no use.
	Err error

	sources []source // by roll
	window  window
}

type source struct {
	roster *Roster
	publication
}

// A window says which absences concern a query.
type window struct {
	batch.Span
	first  int64 // the earliest time at which it evaluates a selector
	narrow bool  // else its steps are not known yet
}

func (w window) concerns(a *Absentee, m Missing) bool {
	if m.absent() || m.Of.Open() && !w.narrow {
		return true
	}
	// Ending a series, or retiring a producer, frees the later steps whatever their windows.
	return m.Of.overlaps(w.Span) && w.first <= a.lastConcerned(m)
}

// names mostly knows from the line's reach, without looking at the line.
func (w window) names(r *Roll, line int) bool {
	switch reach := &r.reaches[line]; {
	case reach.To <= w.From:
		return false
	case reach.From < w.To && w.first <= reach.last:
		return true
	}
	a := r.Lines[line]
	return slices.ContainsFunc(a.Missing, func(m Missing) bool { return w.concerns(a, m) })
}

func (w window) count(r *Roll) (n int) {
	if r.until <= w.From {
		return r.always
	}
	for line := range r.reaches {
		n += int(bit(w.names(r, line)))
	}
	return n
}

// Reset empties the reading and keeps its memory.
func (g *Reading) Reset() {
	clear(g.Rolls)
	clear(g.sources)
	*g = Reading{Watermark: batch.Forever, Rolls: g.Rolls[:0], sources: g.sources[:0]}
}

// Partial reports whether [Reading.Narrow] can make a difference.
func (g *Reading) Partial() bool {
	return slices.ContainsFunc(g.Rolls, func(r *Roll) bool { return len(r.partial) > 0 })
}

// Narrow drops what does not concern the query after all, now that its steps are known. windows is the span
// that its selectors' ranges cover, with no lookback, and first is the earliest time at which it evaluates one.
func (g *Reading) Narrow(windows batch.Span, first int64) {
	g.window = window{windows, first, true}
	for i, r := range g.Rolls { // Only these could count against coverage at a step that they do not concern.
		edit := rollEdit{from: r}
		for _, a := range r.retired {
			if a.retired < first && first <= a.reach.To {
				edit.replace(a, a.keeping(func(m Missing) bool { return m.absent() || first <= a.lastConcerned(m) }))
			}
		}
		g.Rolls[i] = edit.done()
	}
}

// Count is how many producers Absent has.
func (g *Reading) Count() (n int) {
	for _, r := range g.Rolls {
		n += g.window.count(r)
	}
	return n
}

// Absent yields, by ID, the producers that could match the query but are not complete for it.
func (g *Reading) Absent(yield func(Absentee) bool) {
	type cursor struct {
		*Absentee
		roll, line int
	}
	next := make([]cursor, 0, 16) // the first named line of each roll that has one left. The least is last
	seek := func(roll, line int) {
		r := g.Rolls[roll]
		for line < len(r.Lines) && !g.window.names(r, line) {
			line++
		}
		if line == len(r.Lines) {
			return
		}
		c, i := cursor{r.Lines[line], roll, line}, len(next)
		for next = append(next, c); i > 0 && byID(next[i-1].Absentee, c.Absentee) < 0; i-- {
			next[i] = next[i-1]
		}
		next[i] = c
	}
	for i, r := range g.Rolls {
		if r.always > 0 || r.until > g.window.From {
			seek(i, 0)
		}
	}
	for len(next) > 0 {
		c := next[len(next)-1]
		if !yield(g.Absentee(c.roll, c.Absentee)) {
			return
		}
		next = next[:len(next)-1]
		seek(c.roll, c.line+1)
	}
}

// Absentee adds to a line of a roll what changes too often to be kept in it, and drops what is not of concern.
func (g *Reading) Absentee(roll int, line *Absentee) Absentee {
	a, from := *line, g.sources[roll]
	a.clock = from.clock
	if a.State == Absent && a.clock > a.Gone {
		a.State = Down
	}
	if a.State == Live {
		from.roster.mu.RLock()
		progress, ok := from.roster.published[a.producer].at(from.position)
		from.roster.mu.RUnlock()
		a.Through, a.Delay = progress.Through, progress.longestDelay()
		if !ok {
			g.Err = ErrExpired
		}
	}
	if idle := func(m Missing) bool { return !g.window.concerns(&a, m) }; a.partial && slices.ContainsFunc(a.Missing, idle) {
		a.Missing = slices.DeleteFunc(slices.Clone(a.Missing), idle)
	}
	return a
}

// Concerns reports whether something that a line lacks is a reason to name it.
func (g *Reading) Concerns(a *Absentee, m Missing) bool { return g.window.concerns(a, m) }

// Names reports whether a line is among those that Absent yields.
func (g *Reading) Names(a *Absentee) bool {
	return slices.ContainsFunc(a.Missing, func(m Missing) bool { return g.window.concerns(a, m) })
}

// RetiredAbsent yields the lines of those in Absent that have retired.
func (g *Reading) RetiredAbsent(yield func(*Absentee) bool) {
	for _, r := range g.Rolls {
		for _, a := range r.retired {
			if a.reach.To > g.window.From && g.Names(a) && !yield(a) {
				return
			}
		}
	}
}

// Complete yields the catalogs of the required producers that are not in Absent.
func (g *Reading) Complete() iter.Seq[*Catalog] {
	return func(yield func(*Catalog) bool) {
		probe := new(Absentee)
		for _, r := range g.Rolls {
			for _, c := range r.Catalogs {
				probe.Catalog, probe.head = c, headOf(c.ID)
				i, lacks := slices.BinarySearchFunc(r.Lines, probe, byID)
				if (!lacks || r.Lines[i].State != Retired && !g.window.names(r, i)) && !yield(c) {
					return
				}
			}
		}
	}
}

// With returns a reading in which some lines have been changed. change returns the line itself, or a changed copy.
func (g *Reading) With(change func(*Absentee) *Absentee) *Reading {
	changed := *g
	changed.Rolls = slices.Clone(g.Rolls)
	for i, r := range g.Rolls {
		edit := rollEdit{from: r}
		for _, a := range r.Lines {
			edit.replace(a, change(a))
		}
		changed.Rolls[i] = edit.done()
	}
	return &changed
}
