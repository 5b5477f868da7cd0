package main

import (
	"vouch/tools/faults/load"
	"vouch/tools/faults/workload"
)

// returns kills each server once: after the first pieces of some backlogs, just before the rest, and as the absences of
// most producers end. Each server is one shard's writer. Meanwhile one depot is withheld, and another is shown with a named pusher.
func returns(s *stage) {
	const few, most = 3, workload.BulkProducers * 7 / 8
	lone := s.fleet[len(s.fleet)-1].ID // not of the depot that goes dark
	s.load.WithBulk(s.ctx, func(bulk *load.Bulk) {
		goDark := func(ofBulk int) (comeBack func()) {
			restoreDepot := s.darken()
			s.load.Hold(lone, true)
			bulk.Hold(ofBulk)
			return func() {
				restoreDepot()
				s.load.Hold(lone, false)
				bulk.Hold(0)
			}
		}
		comeBack := goDark(few)
		s.wait(22)
		comeBack()
		s.wait(0.1) // The bulk fleet has time for a scrape or two of its backlogs, and then all flap.
		comeBack = goDark(few)
		revive := killed(s, 0)
		s.wait(13)
		revive()

		s.wait(3)
		revive = killed(s, 1)
		comeBack()
		s.wait(13)
		comeBack = goDark(most)
		revive()

		s.wait(20)
		comeBack()
		s.wait(0.6)
		s.Kill(s.Servers[2])
		s.wait(13)
		s.revive(2)
	})
}
