package query_test

// Each of these is the core of a failure that the simulation found.

import "testing"

// restore has the shards take all that came after their present position to be lost.
func (s *scene) restore() {
	for _, shard := range s.Shards {
		shard.Restored(s.Now())
	}
}

func TestASampleOffItsScheduleDoesNotMakeGoodWhatARestoreLost(t *testing.T) {
	s := newScene(t)
	own := &sender{series: `x{instance="a"} 1`, every: 5, scrapes: true, stream: 1}
	s.senders["own"] = own
	s.until(60)
	delete(s.senders, "own")
	s.until(68) // Its clock is set back, and its sample of 62 is lost.
	s.restore()
	s.send(own, 67, own.series)
	s.until(72)
	s.send(own, 72, own.series)
	s.want(`count_over_time(x[20s])`, 72, "4; a gap")
}

func TestAGapIsTheSameInWhateverOrderItsSamplesCome(t *testing.T) {
	for name, times := range map[string][]int{"in order": {120, 142}, "late": {142, 120}} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			by := &sender{series: `x{instance="a"} 1`, every: 15}
			s.senders["a"] = by
			s.until(60)
			delete(s.senders, "a")
			s.until(142)
			for _, at := range times {
				s.send(by, at, by.series)
			}
			s.want(`sum(x)`, 140, "1")
		})
	}
}
