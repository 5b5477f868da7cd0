package sources

// A sender whose clock is set back goes over some time again, which looks like a second one. But its times have gone back only once,
// and the "first" has not been heard since. So nobody has fallen silent when that conflict lapses.

const (
	// A step back is a lone one after so many samples in order. Its sender is clear of the times that it had before after caughtUpAfter.
	inOrderFor, caughtUpAfter = 7, 3
)

// stepsBack is what the order of a witness's samples shows.
type stepsBack struct {
	recent   uint8 // inOrderFor, less the newer samples since the last that was old
	lone     bool  // the latest old samples have come in one run
	explains bool  // that run accounts for every proof of the conflict
}

func (b *stepsBack) hear(t, newest int64) {
	switch {
	case t > newest:
		b.recent -= min(b.recent, 1)
	case t < newest && b.recent < inOrderFor:
		b.lone, b.recent = b.recent == 0, inOrderFor
	}
}

func (b *stepsBack) prove(first bool) {
	b.explains = (first || b.explains) && b.lone && b.recent > inOrderFor-caughtUpAfter
}

func (b stepsBack) pack() (bits int) {
	if b.lone {
		bits |= 1
	}
	if b.explains {
		bits |= 2
	}
	return int(b.recent)<<2 | bits
}

func unpackStepsBack(bits uint64) stepsBack {
	return stepsBack{recent: uint8(bits >> 2), lone: bits&1 != 0, explains: bits&2 != 0}
}
