package rosterview

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/wire/batch"
)

// appendMemberChanges appends, in order, the states that a member has been in since first. No history is kept for
// members, so they follow from its absences. It is absent while all its series are silent, or an up is. The caller holds the lock.
func (r *View) appendMemberChanges(changes []Change, m *Catalog, producer *Progress, first int64, absentees bool) []Change {
	var away []batch.Span
	note := func(e absence.Extent) {
		wait := m.times.Overdue.Milliseconds()
		if e.Untimed {
			wait += lane.MaxInterval
		} else if absentees { // It may have been removed, and its markers be on their way.
			wait = max(wait, lane.RemovalWait(e.Interval))
		}
		due := e.From + absence.Jitter(e.Interval) + producer.longestDelay()
		if from := CountsFrom(due+wait, r.shownOutages, producer.Excuse.Held); from < e.To {
			away = append(away, batch.Span{From: from, To: e.To})
		}
	}
	_, silent := m.silentSince()
	var last *Absence // of the open ones
	for _, a := range m.absences {
		switch {
		case a.Cause != Overdue && a.Cause != Gap, a.Imported(), !a.Reason.IsSilence(), len(a.Series) == 0, !a.Open() && m.mayBePause(a):
		case m.hasUp(a.Series), !a.Open() && m.stopsWith(a.Series) && (m.hasActive() || a.To >= m.retiredAt()):
			note(a.Extent)
		case silent && a.Open() && (last == nil || a.From > last.From):
			last = a
		}
	}
	switch {
	case last != nil:
		note(last.Extent)
	case !producer.Waited && m.hasActive() && producer.Excuse.Until != EverExcused.Until:
		note(absence.Extent{Span: batch.Span{From: producer.Seal, To: batch.Forever}, Interval: int64(producer.Interval), Untimed: producer.Untimed})
	}
	slices.SortFunc(away, func(a, b batch.Span) int { return cmp.Compare(a.From, b.From) })
	changes = append(changes, Change{max(first, m.Born), Live})
	for _, span := range away {
		if n := len(changes); span.From > changes[n-1].At {
			changes = append(changes, Change{span.From, Absent}, Change{span.To, Live})
		} else if n > 1 {
			changes[n-1].At = max(changes[n-1].At, span.To)
		} else if span.To > changes[0].At {
			changes = append(changes[:0], Change{span.From, Absent}, Change{span.To, Live})
		}
	}
	if n := len(changes); changes[n-1].At == batch.Forever {
		return changes[:n-1]
	} else if !m.hasActive() {
		return append(changes, Change{max(m.retiredAt(), changes[n-1].At), Retired})
	}
	return changes
}

func (c *Catalog) hasUp(among absence.Set) bool {
	for i := range among.All {
		if c.isUp(int(i)) {
			return true
		}
	}
	return false
}

func (p *Row) mayLackMember() bool {
	return len(p.Catalog.absences) > 0 && (p.Catalog.isDivided() || p.Catalog.times.Members.Teams() != "")
}
