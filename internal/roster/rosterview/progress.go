package rosterview

import "sync/atomic"

// A Progress is how far a producer had come at a position.
type Progress struct {
	Position      uint64
	Seal, Through int64
	Forgotten     int64
	Interval      int32
	LateLag       int32  // how far its delayed series are behind Seal
	Delay         Centis // the longest usual delay of the others
	LateDelay     Centis // of those, or 0 if it has none
	State         State  // for people: absent also if only some of its targets are
	Waited        bool   // summaries hold it only up to Seal
	Untimed       bool   // it is absent, and may only be taking its time over its second samples
	Repaired      bool
	Excuse        Excuse // while State is Absent
}

// A Trail is a producer's past, from which its earlier positions are read. Its address stands for the producer.
type Trail struct {
	ID    string
	Index int // its place in the view, which a new producer may take over

	history        history
	lastTransition uint64 // the position at which its state last changed
	undos          []catalogUndo
	rebuilt        atomic.Pointer[rebuiltCatalog] // the last that was made from those
	decided        atomic.Pointer[decided]        // by the last request, if it is slow
	returnee       atomic.Pointer[returnee]       // likewise, if that has a Served
	past           atomic.Pointer[pastStates]     // the last that were asked for
}

// published is what readers see of a producer now. A query scans these, so they lie side by side.
type Row struct {
	Progress
	Earliest int64
	Arrived  int64
	Catalog  *Catalog
	Producer *Trail
	derived
}

// derived is what each server works out for itself, from one update to the next.
type derived struct {
	missingUntil int64 // the end of the last of its absences
	base         *Catalog
	absentee     *Absentee
	transitionAt uint64 // the position of its last transition
	revisedAt    uint64
	awayFrom     uint64 // where it last came to be away
	backAt       uint64 // where it last ceased to be
	lastChange   int    // its last place in the log of changes
}

// transitioned reports whether a producer has done anything but carry on. While it does, its seal rises, and no
// shared scope need hear of that.
func (p *Row) transitioned(to *Row) bool {
	if p.Catalog != to.Catalog || p.Waited != to.Waited || p.Repaired != to.Repaired || p.Excuse != to.Excuse {
		return true
	} else if !p.Waited {
		return p.Seal != to.Seal || p.Through != to.Through || p.State != to.State || p.Untimed != to.Untimed || p.longestDelay() != to.longestDelay()
	}
	return to.Seal < p.Seal || p.Delay != to.Delay && max(p.Delay, to.Delay).Millis() > LeastDelay
}

// repeats reports whether readers would learn nothing from it.
func (p Row) repeats(old *Row) bool {
	p.Position = old.Position
	p.derived = old.derived
	return p == *old
}

// at reports false for a producer that had not yet been heard of.
func (p *Row) at(position uint64) (Progress, bool) {
	if p.Position <= position {
		return p.Progress, true
	}
	then, replaced := p.before(position)
	return then, replaced != 0
}

// expire drops what only positions before oldest would need.
func (p *Trail) expire(oldest uint64) {
	p.history.expire(oldest)
	p.past.Store(nil) // Readers make them again, if they still cut there.
	if last := p.returnee.Load(); last != nil && last.served < oldest {
		p.returnee.Store(nil)
	}
	for len(p.undos) > 0 && p.undos[0].replaced <= oldest {
		p.undos[0], p.undos = catalogUndo{}, p.undos[1:]
		p.rebuilt.Store(nil)
	}
}

// isPublished is false of a new producer, also one that has taken over another's index.
func isPublished(all []Row, p *Trail) bool {
	return p.Index < len(all) && all[p.Index].Producer == p
}
