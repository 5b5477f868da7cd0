package roster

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
