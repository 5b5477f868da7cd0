package slabs

import (
	"slices"

	"vouch/internal/promql/cells"
	"vouch/internal/storage/feeds"
)

// gatherFor is the most milliseconds that a step waits for the shard's slowest producers, so that all its views are computed together.
const gatherFor = 4000

// seals say how far the shard's producers have come.
type seals struct {
	limit      int64 // up to which nearly all are complete, or have had long enough
	most       int64 // up to which so many are that no view need wait for the rest
	byProducer []int64
	late       []int64 // memory for dueStep
	awaited    int64   // the seal by which that last went
}

// gather spares few producers, since repairing one costs many times what its step does.
func gather(f *feeds.Feeds, clock int64) seals {
	s := seals{byProducer: f.AppendSeals(nil)}
	s.late = make([]int64, 0, len(s.byProducer))
	for _, seal := range s.byProducer {
		if seal < clock {
			s.late = append(s.late, seal)
		}
	}
	s.limit = max(clock-gatherFor, sealedBut(s.late, len(s.byProducer)/128, clock))
	s.most = sealedBut(s.late, len(s.byProducer)/32, clock)
	return s
}

// sealedBut returns the time up to which all but so many producers are complete, given the seals before a limit.
func sealedBut(late []int64, spared int, limit int64) int64 {
	if len(late) <= spared {
		return limit
	}
	slices.Sort(late)
	return late[spared]
}

// dueStep returns a view's newest step that is worth computing. If much of the shard is late, that is the newest through which all but an
// eighth of its own feeders are complete. Putting those few in afterwards is cheaper than reading all the others a second time.
func (s *seals) dueStep(step int64, feeders []feeds.Feeder) int64 {
	due := cells.Floor(s.limit, step)
	if due <= s.most {
		return due
	}
	s.late = s.late[:0]
	for _, f := range feeders {
		if int(f.Producer) < len(s.byProducer) && s.byProducer[f.Producer] < due {
			s.late = append(s.late, s.byProducer[f.Producer])
		}
	}
	s.awaited = sealedBut(s.late, len(feeders)/8, due)
	return cells.Floor(max(s.most, s.awaited), step)
}

// A stall is why a view's next step was not due. In a backlog tens of thousands of views wait for many seconds, and to go through
// all their feeders at each look would take longer than their steps do.
type stall struct {
	producer int32 // the feeder that decided. Another may overtake it, which shows at the latest by until
	until    int64
	due      int64
}

// stallOf follows a dueStep. It is zero unless a feeder has kept that from the limit.
func (s *seals) stallOf(feeders []feeds.Feeder, step, due, clock int64) stall {
	const longest = 3000
	if due+step > s.limit {
		return stall{}
	}
	for _, f := range feeders {
		if int(f.Producer) < len(s.byProducer) && s.byProducer[f.Producer] == s.awaited {
			return stall{f.Producer, clock + longest, due}
		}
	}
	return stall{}
}

// lasts reports whether nothing has happened that is likely to have made a step due.
func (s *seals) lasts(st stall, step, clock int64) bool {
	return clock < st.until && st.due < step && max(s.most, s.byProducer[st.producer]) < step
}
