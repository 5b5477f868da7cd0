package summary

import (
	"errors"
	"sync"
)

// maxCount keeps counts exact as floats, and far from wrapping.
const maxCount = 1 << 53

var errTooMany = errors.New("cannot merge summary: more than 2^53 samples")

// bulks lends scratch memory, so that a state need not carry any of its own.
var bulks = sync.Pool{New: func() any { return new(bulk) }}

func borrowBulk() *bulk {
	b := bulks.Get().(*bulk)
	b.reset()
	return b
}

func (s *State) returnBulk() {
	if s.bulk != nil {
		bulks.Put(s.bulk)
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
	in.returnBulk()
	return err
}

// Retract undoes an earlier Merge of the same bytes. If it cannot, it returns
// false and leaves s unchanged, and the caller must rebuild s. That happens when
// a Min or Max loses the last copy of its extreme while other floats remain,
// and after a Ranks is thinned or a Distinct has become an estimate.
func (s *State) Retract(encoded []byte) (ok bool) {
	in := State{kind: s.kind}
	ok = in.decode(encoded) == nil && s.canRetract(&in)
	if ok {
		s.retract(&in)
	}
	in.returnBulk()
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
	if in.bulk != nil {
		b := s.needBulk()
		b.squares.merge(&in.bulk.squares, false)
		b.bins.merge(in.bulk.bins, nil)
		b.layouts.merge(in.bulk.layouts)
		if s.kind == Distinct {
			b.mergeRegisters(in.bulk)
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
	case in.bulk == nil:
		return s.sum.contains(&in.sum)
	default:
		return s.sum.contains(&in.sum) && s.bulk != nil &&
			s.bulk.bins.contains(in.bulk.bins) && s.bulk.layouts.contains(in.bulk.layouts)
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
	if in.bulk != nil {
		s.bulk.squares.merge(&in.bulk.squares, true)
		s.bulk.bins.retract(in.bulk.bins, nil)
		s.bulk.layouts.retract(in.bulk.layouts)
	}
}

// Include adds the samples of another state of the same kind.
func (s *State) Include(in *State) { s.merge(in) }

// Exclude takes out of a Sum or Moments a state that it includes.
func (s *State) Exclude(in *State) { s.retract(in) }

// MergeMoments is Merge of an encoded Moments, into a Moments or a Sum.
func (s *State) MergeMoments(encoded []byte) error {
	in := State{kind: Moments}
	defer in.returnBulk()
	err := in.decode(encoded)
	if err == nil {
		s.merge(&in)
	}
	return err
}
