package world

import "cmp"

// A Turn is a time, by its sender's clock, at which a scrape is due.
type Turn struct {
	T        int
	Act      Act
	Interval int
	Letter   int // its place in the script, or 0 before that
}

func (s Sender) lastInterval() int { return cmp.Or(s.Then, s.Every) }

// Turns returns all of a sender's, in order.
func (w World) Turns(sender int) (turns []Turn) {
	s := w.Senders[sender]
	begin, end := w.Begin(), w.End()+max(s.Skew, 0)
	if s.Kind == Import {
		end = w.Settled()
	}
	usual := OK
	if s.Joins == 1 {
		usual = Removed
	}
	t := s.Every + s.Phase
	for ; t < begin; t += s.Every {
		if t > s.Skew {
			turns = append(turns, Turn{T: t, Act: usual, Interval: s.Every})
		}
	}
	for i := 0; t < end; i++ {
		turn := Turn{T: t, Act: Act(s.Script[min(i, len(s.Script)-1)]), Interval: s.lastInterval(), Letter: i}
		if i < s.Keeps {
			turn.Interval = s.Every
		}
		if turn.Act.Relabels() {
			turn.T += s.Moves
		}
		turns = append(turns, turn)
		t += turn.Interval
	}
	return turns
}
