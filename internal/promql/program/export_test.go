package program

// MostKept bounds what Kept returns, but for the last routine's.
const MostKept = mostKept

// Kept counts the values, and the places for them, that the frame keeps for other routines.
func (f *Frame) Kept() (values, places int) {
	return f.machine.kept, len(f.machine.caches) * f.machine.names.Len()
}

// Routines counts a program's bindings, and those whose routines another program has too.
func (p *Program) Routines(other *Program) (all, shared int) {
	theirs := map[*routine]bool{}
	for _, b := range other.bindings {
		theirs[b.routine] = true
	}
	for _, b := range p.bindings {
		if theirs[b.routine] {
			shared++
		}
	}
	return len(p.bindings), shared
}
