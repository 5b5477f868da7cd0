package roster

import "vouch/internal/wire/batch"

// showElsewhere collects what a producer's lanes have for package via.
func (r *Roster) showElsewhere(p *Producer) {
	for s := range p.lanes {
		r.turns = append(r.turns, s.TakeTurns()...)
		if listener := s.TakeListener(); listener != nil {
			listener.Changed = r.clock
			r.view.Listen(listener)
		}
	}
}

// showUnsavedUps gives package via the turns that no lane shows. All of their target's series may be other producers'.
func (r *Roster) showUnsavedUps(b *batch.Batch) {
	for _, turn := range b.Turns {
		if turn.Unsaved && !b.Confined {
			turn.Unsaved = false
			r.turns = append(r.turns, turn)
		}
	}
}
