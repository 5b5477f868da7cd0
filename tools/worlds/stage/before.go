package stage

import (
	"fmt"
	"slices"

	"vouch/tools/worlds/world"
)

// watchHoles notes which of the scrapes that have yet to begin to arrive are of a time that a clean answer covers. The usual questions miss
// a time that the watermark has only just reached or has jumped over, one that is clean between two requests, and one at which only some series are.
// It comes before each request and after each tick, and only in a world that is Watched, since it asks ten times as much.
func (s *stage) watchHoles() {
	for sender := 0; s.Watched == 1 && sender < len(s.Senders); sender++ {
		for _, turn := range s.Turns(sender) {
			scrape := world.Arrival{Sender: sender, T: turn.T}
			isJudged := s.Begin()-turn.Interval <= turn.T && turn.T < s.Horizon() && turn.T <= s.now() && turn.Act.Succeeds()
			isOpen := !slices.Contains(s.arrived, scrape) && !slices.Contains(s.record.Preempted, scrape)
			if isJudged && isOpen && s.hasCleanAnswer(turn.T) {
				s.record.Preempted = append(s.record.Preempted, scrape)
			}
		}
	}
}

// beforeRequest comes just before some samples are applied.
func (s *stage) beforeRequest(sender int, samples []world.Sample) {
	s.watchHoles()
	for n := 0; s.Watched == 1 && n < len(samples); n++ {
		s.arrived = append(s.arrived, world.Arrival{Sender: sender, T: samples[n].T})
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
