package slabs

import (
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/plan"
	"vouch/internal/wire/codec"
)

// Stepped says how far a shard's writer has come with its new steps, so that a rule need not ask in order to find out.
// Like Served it is advice, and a Read does not rely on it.
type Stepped struct {
	// The steps up to Whole are there. So are those up to Through, for each view whose producers had reached them at Position.
	Whole, Through int64
	// Position is where the newest were computed. No late sample has to be added to them at that cut.
	Position uint64
	// First is where the newest usual step up to Through was computed, for the views that had not to wait for their producers.
	First uint64
}

// Has reports whether a step is there, for a view whose producers had reached it at a position.
func (p Stepped) Has(step int64, reached uint64) bool {
	return step <= p.Whole || step <= p.Through && reached <= p.Position
}

// Encode is undone by DecodeStepped. withFirst is [Summaries.TellsFirst].
func (p Stepped) Encode(e *encoding.Encbuf, withFirst bool) {
	e.PutVarint64(p.Whole)
	e.PutVarint64(p.Through)
	e.PutUvarint64(p.Position)
	if withFirst {
		e.PutUvarint64(p.First)
	}
}

// DecodeStepped reads to the end of a decoder, and leaves any error in it.
func DecodeStepped(d *codec.Decoder) Stepped {
	p := decodeWithoutFirst(d)
	if d.Len() > 0 {
		p.First = d.Uvarint64()
	}
	return p
}

func decodeWithoutFirst(d *codec.Decoder) Stepped {
	p := Stepped{Whole: d.Varint64(), Through: d.Varint64(), Position: d.Uvarint64()}
	p.First = p.Position
	return p
}

// TellsFirst reports whether every server can read Stepped.First.
func (s *Summaries) TellsFirst() bool { return !s.hidesFirst.Load() }

// SetTellsFirst follows the shard's format. At first it is true.
func (s *Summaries) SetTellsFirst(tells bool) { s.hidesFirst.Store(!tells) }

// Stepped is this replica's, which may be a moment behind the writer's.
func (s *Summaries) Stepped() Stepped { return *s.stepped.Load() }

// takeStepped is for a replica that has all the slabs behind it. What a new writer says may be older than what the last one did.
func (s *Summaries) takeStepped(p Stepped) {
	if was := s.Stepped(); p != was && p.Through >= was.Through {
		s.stepped.Store(&p)
	}
}

// isNewsAfter is false if only time has passed, in which no usual step fell due.
func (p Stepped) isNewsAfter(was Stepped) bool {
	return p.Position != was.Position || p.hasUsualStepAfter(was)
}

func (p Stepped) hasUsualStepAfter(was Stepped) bool {
	step := plan.BaseStep.Milliseconds()
	return p.Through/step != was.Through/step
}

// noteStepped follows a look for new steps, and their jobs.
func (w *Work) noteStepped() {
	s, was := w.s, w.s.Stepped()
	if isWaiting := w.stepped.Whole < w.stepped.Through; !w.started && !isWaiting {
		w.stepped.Position = was.Position
	}
	w.stepped.First = was.First
	if w.stepped.hasUsualStepAfter(was) {
		w.stepped.First = w.stepped.Position
	}
	s.takeStepped(w.stepped)
	if w.stepped.isNewsAfter(was) {
		s.announce()
	}
}
