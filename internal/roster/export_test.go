package roster

func (r *Roster) Under(p Pressure) bool { return r.under(p) }

func (p *Producer) OpenRefusals() []*Absence { return p.openRefusals() }
