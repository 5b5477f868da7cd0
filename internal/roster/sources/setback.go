package sources

// A sender whose clock is set back goes over some time again, which looks like a second one. But its times have gone back only once,
// and the "first" has not been heard since. So nobody has fallen silent when that conflict lapses.

// caughtUpAfter is how many newer samples a sender takes to be clear of the times that it had before.
const caughtUpAfter = 3

// stepsBack is what the order of a witness's samples shows.
type stepsBack struct {
	recent   uint8 // caughtUpAfter, less the newer samples since the last that was old
	again    bool  // the times have gone back once more since the conflict's first proof
	explains bool  // one step back accounts for all its proofs
}

func (b *stepsBack) hear(t, newest int64) {
	switch {
	case t > newest:
		b.recent -= min(b.recent, 1)
	case t < newest && b.recent < caughtUpAfter:
		b.again, b.recent = true, caughtUpAfter
	}
}

func (b *stepsBack) prove(first bool) {
	b.explains = (first || b.explains && !b.again) && b.recent > 0
	b.again = false
}

func (b stepsBack) pack() (bits int) {
	if b.again {
		bits |= 1
	}
	if b.explains {
		bits |= 2
	}
	return int(b.recent)<<2 | bits
}

func unpackStepsBack(bits uint64) stepsBack {
	return stepsBack{recent: uint8(bits >> 2), again: bits&1 != 0, explains: bits&2 != 0}
}
