package alert

import (
	"math"

	"vouch/internal/ruler/rule"
)

// An episode can begin and end at steps that are left unknown, as while its host is cut off. It is sent when late samples show it.

// Untold leaves out the episodes whose alert has fired at any time since they began. A page has told of those, or another server has found them first.
func (l *Ledger) Untold(episodes []Occurrence) (untold []Occurrence) {
	firedUntil := map[rule.ID]map[string]int64{}
	for _, episode := range episodes {
		if s := l.States[episode.Rule]; s == nil || episode.ActiveAt <= s.Since {
			continue
		}
		if firedUntil[episode.Rule] == nil {
			firedUntil[episode.Rule] = l.firedUntil(episode.Rule)
		}
		if firedUntil[episode.Rule][episode.Key()] <= episode.ActiveAt {
			untold = append(untold, episode)
		}
	}
	return untold
}

// raiseBelated puts some in the outbox. Those of one alert are in order of time.
func (l *Ledger) raiseBelated(episodes []Occurrence, e *Effects) {
	for _, episode := range l.Untold(episodes) {
		episode.Belated, episode.Raised, episode.ResolvedAt = true, l.Position, l.Now
		l.Outbox.Raised = l.Position
		l.Ended, l.endedBytes = append(l.Ended, &episode), l.endedBytes+episode.Size()
		fired := episode
		fired.EndedAt = 0
		e.Notify = append(e.Notify, &fired, &episode)
	}
}

// firedUntil says when each of a rule's alerts last stopped firing, by its key.
func (l *Ledger) firedUntil(id rule.ID) map[string]int64 {
	until := map[string]int64{}
	for _, e := range l.Ended {
		if e.Rule == id && e.FiredAt != 0 {
			until[e.Key()] = e.EndedAt
		}
	}
	for _, a := range l.States[id].Alerts {
		if a.FiredAt != 0 {
			until[a.Key()] = math.MaxInt64
		}
	}
	return until
}

// Replay is After, and also returns the episodes that the decision ends.
func (s *State) Replay(r *rule.Rule, d *Decision) (_ *State, over []Occurrence) {
	n, _, ended := s.next(r, d, d.Step, 0)
	for _, a := range ended {
		if a.FiredAt != 0 {
			episode := OccurrenceOf(r, a)
			episode.EndedAt = d.Step
			over = append(over, *episode)
		}
	}
	return n, over
}
