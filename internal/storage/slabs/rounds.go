package slabs

import "slices"

// repairedFor is how far back a round repairs, in milliseconds. It covers the usual panel. Older steps are left to History.
const repairedFor = 70 * 60_000

// Served is a position at which the recent steps of all views that are kept up have been repaired. It is advice on where to cut,
// and a Read does not rely on it.
func (s *Summaries) Served() uint64 { return s.served.Load() }

func (s *Summaries) serve(position uint64) {
	for was := s.Served(); was < position && !s.served.CompareAndSwap(was, position); {
		was = s.Served()
	}
}

// RoundIsDue is false while many hosts' backlogs are coming in. Each has changed again by the end of any round, so they are
// left to one round now and then, and to one at the end. Readers meanwhile name them as catching up, or mend.
func (s *Summaries) RoundIsDue() bool {
	// These are in milliseconds. longest leaves a round about ten seconds before its hosts may be named no longer.
	const lull, longest = 1500, 15_000
	draining, age := s.roster.IsDraining(s.Served(), lull)
	return !draining || age >= longest || s.roundAwaited.Load()
}

// isTakingBacklog reports whether readers name the hosts that have returned since the served position.
func (s *Summaries) isTakingBacklog() bool {
	return s.roster.ServedFor(s.Served(), s.roster.Time(), s.roster.ManyReturning()) != 0
}

// AwaitsHeld reports whether a round whose jobs have run should not be Done yet. Readers would then stop withholding
// the steps that it has filled, and those of held views would each mend all of that, in the way of the round that spares them.
func (w *Work) AwaitsHeld() bool {
	const longest = 23_000 // ms. Soon after, the hosts may be named no longer.
	s := w.s
	if !w.besideHeld || s.heldServed.Load() >= w.now.Position || !s.isTakingBacklog() {
		return false
	}
	_, age := s.roster.IsDraining(s.Served(), 0)
	return age < longest && s.Holds()
}

// Round returns the repairs for all samples that have come since the last one. Its cost follows the producers that
// have sent some for steps that were already computed. One goroutine at a time may call it, and must finish the work.
func (s *Summaries) Round() *Work { return s.newWork(Repairs, (*Work).findRepairs) }

func (w *Work) findRepairs(x *validator) {
	s := w.s
	s.roundAwaited.Store(false)
	w.besideHeld = s.Holds()
	s.wake(HeldRepairs)
	s.editor.sweep(w.now.Position, w.task)
	w.lookForRepairs(x, w.takeStale())
}

func (w *Work) lookForRepairs(x *validator, spans []span) {
	for _, pinned := range spans {
		w.look(x, pinned, func(needs []need) []need {
			if slices.ContainsFunc(needs, need.missing) { // A deletion or the end of the change log may have overtaken them.
				pinned.view.fallBehind()
			}
			return slices.DeleteFunc(needs, need.missing)
		})
	}
}

// takeStale returns the pinned steps that are a round's to repair.
func (w *Work) takeStale() []span {
	s := w.s
	clock := w.now.Clock
	s.mu.Lock()
	defer s.mu.Unlock()
	spans := make([]span, 0, len(s.stale))
	// A save may have swept beyond this round. What that has pinned is then for the next.
	overtaken := s.checked.Load() > w.now.Position
	for _, v := range s.stale {
		v.stale = overtaken
		first := slices.IndexFunc(v.extents, isPinned)
		if first < 0 || !v.eager(clock) {
			continue
		}
		from := max(v.extents[first].Grid.Start, v.oldest(clock))
		if from < clock-repairedFor {
			from = clock - repairedFor
			v.fallBehind()
		}
		spans = append(spans, span{v, from, v.newest()})
	}
	if !overtaken {
		s.stale = slices.Delete(s.stale, 0, len(s.stale))
	}
	return spans
}
