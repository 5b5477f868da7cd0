package summary

import "math"

const signBit = 1 << 63

// rank orders floats so that the one a Min or Max wants is the highest. NaN ranks
// lowest, since any number replaces it, and -0 counts as less than +0, so that
// the order of arrival cannot decide between them.
func rank(kind Kind, f float64) uint64 {
	if math.IsNaN(f) {
		return 0
	}
	b := math.Float64bits(f)
	if kind == Min {
		b ^= signBit
	}
	return b ^ (uint64(int64(b)>>63) | signBit)
}

// Extreme returns the answer of a Min or Max. It is NaN only if no float is a number.
func (s *State) Extreme() float64 {
	if s.word == 0 {
		return math.NaN()
	}
	b := s.word ^ (uint64(int64(^s.word)>>63) | signBit)
	if s.kind == Min {
		b ^= signBit
	}
	return math.Float64frombits(b)
}

func (s *State) mergeExtreme(rank, copies uint64) {
	switch {
	case rank > s.word:
		s.word = rank
		s.copies = copies
	case rank == s.word:
		s.copies += copies
	}
}

// keepsExtremeWithout reports whether s would still know its extreme with in retracted.
func (s *State) keepsExtremeWithout(in *State) bool {
	left := s.floats - in.floats
	switch {
	case in.word < s.word:
		return s.copies <= left
	case in.word > s.word || in.copies > s.copies:
		return false
	case in.copies == s.copies:
		return left == 0
	default:
		return s.copies-in.copies <= left
	}
}

func (s *State) retractExtreme(rank, copies uint64) {
	if rank == s.word {
		s.copies -= copies
	}
	if s.copies == 0 {
		s.word = 0
	}
}
