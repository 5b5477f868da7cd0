package roster

import (
	"testing"

	"vouch/internal/wire/holdup"
	"vouch/tools/testkit"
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
	s := newSplitTarget()
	went := s.clock
	for s.clock < went+60_000 {
		if s.clock <= went+10_000 {
			for piece := 1; piece < 10; piece++ { // The queue of its up is stuck at the gateway.
				s.send(piece, s.clock, 1)
			}
		}
		s.until(s.clock + 10_000)
		s.noteHoldUps(holdup.ListOf(holdup.Sender{Producer: holdup.Any, StuckAt: uint32(went / 1000), Stranded: true}))
	}
	testkit.KnownIssue(t, "a-hung-gateway-pages-the-hosts-of-split-queues", testkit.SymptomIf(!s.isExcused(s.producers[0]), "it is not excused"))
}
