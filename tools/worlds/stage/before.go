package stage

import (
	"fmt"
	"slices"

	"vouch/tools/worlds/world"
)

// askBefore comes just before a request is applied. If that begins a scrape, it notes which of the sender's scrapes that have yet to
// arrive are of a time that a clean answer covers. The questions about the present miss a time that the watermark has only just
// reached or has jumped over, and one at which only some of the series are clean.
func (s *stage) askBefore(sender int, samples []world.Sample) {
	isNew := func(sample world.Sample) bool {
		return !slices.Contains(s.arrived, world.Arrival{Sender: sender, T: sample.T})
	}
	if len(s.Senders) == 1 || s.Only != 0 || !slices.ContainsFunc(samples, isNew) {
		return
	}
	for _, turn := range s.Turns(sender) {
		scrape := world.Arrival{Sender: sender, T: turn.T}
		isJudged := s.Begin()-turn.Interval <= turn.T && turn.T < s.Horizon() && turn.T <= s.now() && turn.Act.Succeeds()
		if isJudged && !slices.Contains(s.arrived, scrape) && !slices.Contains(s.record.Preempted, scrape) && s.hasCleanAnswer(turn.T) {
			s.record.Preempted = append(s.record.Preempted, scrape)
		}
	}
	for _, sample := range samples {
		if isNew(sample) {
			s.arrived = append(s.arrived, world.Arrival{Sender: sender, T: sample.T})
		}
	}
}

// hasCleanAnswer reports whether the answer about a time is clean, or that about one of the series which it shows.
func (s *stage) hasCleanAnswer(t int) bool {
	all := s.instant(s.Metric(), t)
	isClean := func(shown world.Sample) bool {
		set := s.labelsOf(shown.Series)
		a, err := s.ask(s.selector(s.Metric(), fmt.Sprintf("i=%q", set.Get("i")), fmt.Sprintf("team=%q", set.Get("team"))), t, "")
		return caveat(a, err) == "" && s.watermark(a) >= t
	}
	return all.At == t && (all.Caveat == "" || slices.ContainsFunc(all.Samples, isClean))
}
