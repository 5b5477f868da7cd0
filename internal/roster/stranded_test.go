package roster

import (
	"testing"

	"vouch/internal/wire/holdup"
)

func TestAPieceThatWasGatheredAsItsGatewayWentShowsNoOtherWay(t *testing.T) {
	for goesOn, excused := range map[bool]bool{false: true, true: false} {
		s := newSplitTarget()
		went := s.clock
		s.send(1, went, 1)
		for s.clock < went+60_000 {
			s.until(s.clock + 1000)
			if goesOn && s.clock == went+5000 {
				for piece := range 10 {
					s.send(piece, s.clock, 1)
				}
			}
			s.noteHoldUps(holdup.ListOf(holdup.Sender{Producer: holdup.Any, StuckAt: uint32(went / 1000), Stranded: true}))
		}
		if got := s.isExcused(s.producers[0]); got != excused {
			t.Errorf("a later scrape has come: %t; after a minute it is excused: %t", goesOn, got)
		}
	}
}

func TestAHostStaysExcusedThoughItsOtherQueuesWentOnForAWhile(t *testing.T) {
	for stuck, excused := range map[int]bool{0: true, 7: true, -1: false} { // The first queue has its up.
		for _, goesOnFor := range []int64{10_000, 20_000} {
			s := newSplitTarget()
			went := s.clock
			for s.clock < went+80_000 {
				for piece := 0; piece < 10 && s.clock <= went+goesOnFor && (s.clock-went)%10_000 == 0; piece++ {
					if piece != stuck {
						s.send(piece, s.clock, 1)
					}
				}
				s.until(s.clock + 1000)
				s.noteHoldUps(holdup.ListOf(holdup.Sender{Producer: holdup.Any, StuckAt: uint32(went / 1000), Stranded: true}))
			}
			if got := s.isExcused(s.producers[0]); got != excused {
				t.Errorf("queue %d is stuck, and the others go on for %d ms; it is excused: %t", stuck, goesOnFor, got)
			}
		}
	}
}
