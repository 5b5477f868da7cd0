package rosterview

import (
	"iter"
	"slices"

	"vouch/internal/prefetch"
	"vouch/internal/roster/evidence"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

// A Completeness says how complete a query's producers are. It adds up over shards.
type Completeness struct {
	Watermark int64 // every required producer is complete up to here
	Required  int
	Repaired  int
	// Graded divides Required by the grounds on which they count as complete.
	Graded [evidence.Grades]int
	// Unsummarized says that a producer is not waited for whose samples summaries hold only up to its seal.
	Unsummarized bool
	// Lists has one for each shard that was read, in that order.
	Lists []*ProducerList
	// Err is ErrExpired if Absent has found a position gone since it was read. What it gave is then of no use.
	Err error
	// Pay, if not nil, is told of costly work that has been done on the report, and says whether there may be more. It may wait.
	Pay func(meter.Cost) bool
	// Forgotten is the time of the newest sample in any series that the rosters have dropped, or 0.
	Forgotten int64
	// KeptBytes is about what the scopes that were read keep for their next reads.
	KeptBytes int64
	// Recall, if not nil, looks such series up.
	Recall Recaller
	// Copies has the catalogs that [Completeness.Recalling] has made for this report, and Plain is the report that it began with.
	Copies map[*Catalog]bool
	Plain  *Completeness

	sources []source // by producer list
	window  window
}

type source struct {
	roster *View
	Publication
	whole     *ProducerList // with no producer divided into its members
	selectors []Selector
}

// A window says which absences concern a query.
type window struct {
	batch.Span
	first  int64 // the earliest time at which it evaluates a selector
	narrow bool  // else its steps are not known yet
	ends   int64 // unless 0; see [Completeness.EndAt]
}

// spares reports whether an absentee that is not waited for went only after all that the query reads.
func (w window) spares(a *Absentee) bool {
	lacksEarlier := func(m Missing) bool { return !m.absent() && w.concerns(a, m) }
	return w.ends != 0 && a.always && w.ends <= a.whole && !slices.ContainsFunc(a.Missing, lacksEarlier)
}

func (w window) maySpare(r *ProducerList) bool { return w.ends != 0 && w.ends <= r.lastWhole }

func (w window) concerns(a *Absentee, m Missing) bool {
	if m.absent() || m.Of.Open() && !w.narrow {
		return true
	}
	// Ending a series, or retiring a producer, frees the later steps whatever their windows.
	return m.Of.Overlaps(w.Span) && w.first <= a.lastConcerned(m)
}

// names mostly knows from the absentee's latest absence, without looking at the absentee.
func (w window) names(r *ProducerList, place int) bool {
	switch latest := &r.latest[place]; {
	case latest.To <= w.From, w.maySpare(r) && w.spares(r.Absentees[place]):
		return false
	case latest.From < w.To && w.first <= latest.last:
		return true
	}
	a := r.Absentees[place]
	return slices.ContainsFunc(a.Missing, func(m Missing) bool { return w.concerns(a, m) })
}

func (w window) count(r *ProducerList) (n int) {
	if r.until <= w.From && !w.maySpare(r) {
		return r.always
	}
	for place := range r.latest {
		n += int(bit(w.names(r, place)))
	}
	return n
}

// Reset empties the completeness report and keeps its memory.
func (g *Completeness) Reset() {
	clear(g.Lists)
	clear(g.sources)
	*g = Completeness{Watermark: batch.Forever, Lists: g.Lists[:0], sources: g.sources[:0]}
}

// Partial reports whether [Completeness.Narrow] can make a difference.
func (g *Completeness) Partial() bool {
	return slices.ContainsFunc(g.Lists, func(r *ProducerList) bool { return len(r.partial) > 0 })
}

// Narrow drops what does not concern the query after all, now that its steps are known. windows is the span
// that its selectors' ranges cover, with no lookback, and first is the earliest time at which it evaluates one.
func (g *Completeness) Narrow(windows batch.Span, first int64) {
	g.window = window{Span: windows, first: first, narrow: true}
	for i, r := range g.Lists { // Only these could count against coverage at a step that they do not concern.
		edit := listEdit{from: r}
		for _, a := range r.retired {
			if a.retired < first && first <= a.latest.To {
				edit.replace(a, a.keeping(func(m Missing) bool { return m.absent() || first <= a.lastConcerned(m) }))
			}
		}
		g.Lists[i] = edit.done()
	}
}

// EndAt is for a query that asks and reads nothing after a time. Producers that went later lack nothing for it, so they become
// required, and are no longer named. It returns how far they are complete, or batch.Forever. Coverage must have been judged before.
func (g *Completeness) EndAt(end int64) (whole int64) {
	whole = batch.Forever
	first := g.window.ends == 0
	g.window.ends = end
	for _, r := range g.Lists {
		for i := 0; i < len(r.Absentees) && g.window.maySpare(r); i++ {
			if a := r.Absentees[i]; g.window.spares(a) {
				whole = min(whole, a.whole)
				if first && !a.OnlyUnlisted && a.State != Retired {
					g.Required++
					g.Graded[a.times.Grade]++
				}
			}
		}
	}
	return whole
}

// Grade returns the weakest grounds on which any of the producers counts as complete, or if none does, would. It reports false if there is no producer.
func (g *Completeness) Grade() (weakest evidence.Grade, found bool) {
	if i := slices.IndexFunc(g.Graded[:], func(n int) bool { return n > 0 }); i >= 0 {
		return evidence.Grade(i), true
	}
	for grade := range evidence.Grades {
		if slices.ContainsFunc(g.Lists, func(r *ProducerList) bool { return r.grades[grade] > 0 }) {
			return grade, true
		}
	}
	return 0, false
}

// PresumesDown reports whether some silence has lasted for too long to count against coverage at a time.
func (g *Completeness) PresumesDown(at int64) bool {
	return slices.ContainsFunc(g.Lists, func(r *ProducerList) bool {
		return slices.ContainsFunc(r.Absentees, func(a *Absentee) bool { return a.Awaited(0, at) != a })
	})
}

// Count is how many producers Absent has.
func (g *Completeness) Count() (n int) {
	for _, r := range g.Lists {
		n += g.window.count(r)
	}
	return n
}

// Absent yields, by ID, the producers that could match the query but are not complete for it.
func (g *Completeness) Absent(yield func(Absentee) bool) {
	g.eachNamed(func(list int, a *Absentee) bool { return yield(g.Absentee(list, a)) })
}

// Described is Absent for one who needs no Through or Delay, which take a look at each producer's history.
func (g *Completeness) Described(yield func(Absentee) bool) {
	g.eachNamed(func(list int, a *Absentee) bool { return yield(g.described(list, a)) })
}

func (g *Completeness) eachNamed(yield func(list int, _ *Absentee) bool) {
	type cursor struct {
		*Absentee
		list, place int
	}
	next := make([]cursor, 0, 16) // the first named absentee of each producer list that has one left. The least is last
	seek := func(list, place int) {
		r := g.Lists[list]
		for place < len(r.Absentees) && !g.window.names(r, place) {
			place++
		}
		if place == len(r.Absentees) {
			return
		}
		c := cursor{r.Absentees[place], list, place}
		prefetch.Of(r.Absentees[min(place+1, len(r.Absentees)-1)]) // Both have come by the time that the other lists have had their turns.
		prefetch.Of(c.Catalog)
		prefetch.Slice(c.Missing)
		i := len(next)
		for next = append(next, c); i > 0 && byID(next[i-1].Absentee, c.Absentee) < 0; i-- {
			next[i] = next[i-1]
		}
		next[i] = c
	}
	for _, r := range g.Lists {
		if len(r.Absentees) > 0 {
			prefetch.Of(&r.latest[0])
			prefetch.Of(r.Absentees[0])
		}
	}
	for i, r := range g.Lists {
		if r.always > 0 || r.until > g.window.From {
			seek(i, 0)
		}
	}
	for len(next) > 0 {
		c := next[len(next)-1]
		if !yield(c.list, c.Absentee) {
			return
		}
		next = next[:len(next)-1]
		seek(c.list, c.place+1)
	}
}

// Absentee returns a copy of a shared absentee, with what changes too often to be kept in that, and without what is not of concern.
func (g *Completeness) Absentee(list int, absentee *Absentee) Absentee {
	a := g.described(list, absentee)
	if a.State == Live || a.isSteady {
		from := &g.sources[list]
		from.roster.mu.RLock()
		progress, ok := from.roster.published[a.producer].at(from.Position)
		from.roster.mu.RUnlock()
		a.Through, a.Delay = progress.Through, progress.longestDelay()
		if !ok {
			g.Err = ErrExpired
		}
	}
	return a
}

func (g *Completeness) described(list int, absentee *Absentee) Absentee {
	a := *absentee
	a.clock = g.sources[list].Clock
	if a.State == Absent && a.clock > a.Gone {
		a.State = Down
	}
	if idle := func(m Missing) bool { return !g.window.concerns(&a, m) }; a.partial && slices.ContainsFunc(a.Missing, idle) {
		a.Missing = slices.DeleteFunc(slices.Clone(a.Missing), idle)
	}
	return a
}

// Concerns reports whether something that an absentee lacks is a reason to name it.
func (g *Completeness) Concerns(a *Absentee, m Missing) bool { return g.window.concerns(a, m) }

// Names reports whether an absentee is among those that Absent yields.
func (g *Completeness) Names(a *Absentee) bool {
	return slices.ContainsFunc(a.Missing, func(m Missing) bool { return g.window.concerns(a, m) })
}

// RetiredAbsent yields those in Absent that have retired.
func (g *Completeness) RetiredAbsent(yield func(*Absentee) bool) {
	for _, r := range g.Lists {
		for _, a := range r.retired {
			if a.latest.To > g.window.From && g.Names(a) && !yield(a) {
				return
			}
		}
	}
}

// Complete yields the catalogs of the required producers that are not in Absent.
func (g *Completeness) Complete() iter.Seq[*Catalog] {
	return func(yield func(*Catalog) bool) {
		probe := new(Absentee)
		for _, r := range g.Lists {
			for _, c := range r.Catalogs {
				probe.Catalog, probe.head = c, headOf(c.ID)
				i, lacks := slices.BinarySearchFunc(r.Absentees, probe, byID)
				if (!lacks || r.Absentees[i].State != Retired && !g.window.names(r, i)) && !yield(c) {
					return
				}
			}
		}
	}
}

// With returns a completeness report in which some absentees have been changed. change returns the absentee itself, or a changed copy.
func (g *Completeness) With(change func(*Absentee) *Absentee) *Completeness {
	changed := *g
	changed.Lists = slices.Clone(g.Lists)
	for i, r := range g.Lists {
		edit := listEdit{from: r}
		for _, a := range r.Absentees {
			edit.replace(a, change(a))
		}
		changed.Lists[i] = edit.done()
	}
	return &changed
}
