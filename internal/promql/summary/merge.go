package summary

import (
	"errors"
	"sync"
)

// maxCount keeps counts exact as floats, and far from wrapping.
const maxCount = 1 << 53

var errTooMany = errors.New("cannot merge summary: more than 2^53 samples")

// extrasPool lends scratch memory, so that a state need not carry any of its own.
var extrasPool = sync.Pool{New: func() any { return new(extras) }}

func borrowExtras() *extras {
	b := extrasPool.Get().(*extras)
	b.reset()
	return b
}

func (s *State) returnExtras() {
	if s.extras != nil {
		extrasPool.Put(s.extras)
	}
}

// Merge adds the samples of an encoded state of the same kind. After an error s
// is unchanged. The memory it takes is at most proportional to len(encoded).
func (s *State) Merge(encoded []byte) error {
	in := State{kind: s.kind}
	err := in.decode(encoded)
	if err == nil && s.Count()+in.Count() > maxCount {
		err = errTooMany
	}
	if err == nil {
		s.merge(&in)
	}
	in.returnExtras()
	return err
}

// Retract undoes an earlier Merge of the same bytes. If it cannot, it returns
// false and leaves s unchanged, and the caller must rebuild s. That happens when
// a Min or Max loses the last copy of its extreme while other floats remain,
// and after a Ranks is thinned or a Distinct has become an estimate.
func (s *State) Retract(encoded []byte) (ok bool) {
	in := State{kind: s.kind}
	ok = in.decode(encoded) == nil && s.Withdraw(&in)
	in.returnExtras()
	return ok
}

// Withdraw is Retract for an earlier Include.
func (s *State) Withdraw(in *State) bool {
	ok := s.canRetract(in)
	if ok {
		s.retract(in)
	}
	return ok
}

func (s *State) merge(in *State) {
	s.floats += in.floats
	s.histograms += in.histograms
	switch s.kind {
	case Sum, Moments:
		s.sum.merge(&in.sum, false)
	case Min, Max:
		s.mergeExtreme(in.word, in.copies)
	case Value, Ranks:
		s.word += in.word
	}
	if in.extras != nil {
		b := s.needExtras()
		b.squares.merge(&in.extras.squares, false)
		b.bins.merge(in.extras.bins, nil)
		b.layouts.merge(in.extras.layouts)
		if s.kind == Distinct {
			b.mergeRegisters(in.extras)
		}
	}
}

func (s *State) canRetract(in *State) bool {
	switch {
	case in.floats > s.floats || in.histograms > s.histograms:
		return false
	case s.kind == Min || s.kind == Max:
		return s.keepsExtremeWithout(in)
	case s.lossy() || in.lossy():
		return false
	case in.extras == nil:
		return s.sum.contains(&in.sum)
	default:
		return s.sum.contains(&in.sum) && s.needExtras().bins.contains(in.extras.bins) && s.extras.layouts.contains(in.extras.layouts)
	}
}

func (s *State) lossy() bool {
	return s.kind == Ranks && s.word > 0 || s.Estimated()
}

func (s *State) retract(in *State) {
	s.floats -= in.floats
	s.histograms -= in.histograms
	switch s.kind {
	case Sum, Moments:
		s.sum.merge(&in.sum, true)
	case Min, Max:
		s.retractExtreme(in.word, in.copies)
	case Value:
		s.word -= in.word
	}
	if in.extras != nil {
		s.needExtras().squares.merge(&in.extras.squares, true)
		s.extras.bins.retract(in.extras.bins, nil)
		s.extras.layouts.retract(in.extras.layouts)
	}
}

// Include adds the samples of another state of the same kind.
func (s *State) Include(in *State) { s.merge(in) }

// Exclude takes out of a Sum or Moments a state that it includes.
func (s *State) Exclude(in *State) { s.retract(in) }

// MergeMoments is Merge of an encoded Moments, into a Moments or a Sum.
func (s *State) MergeMoments(encoded []byte) error {
	in := State{kind: Moments}
	defer in.returnExtras()
	err := in.decode(encoded)
	if err == nil {
		s.merge(&in)
	}
	return err
}
