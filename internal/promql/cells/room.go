package cells

import (
	"errors"

	"vouch/internal/promql/summary"
)

// These are reasons to give a patch up for its size.
var (
	ErrTooWide  = errors.New("the view takes more memory than was set aside for so many steps")
	ErrTooHeavy = errors.New("one step of it takes more memory than the server has for making summaries; aggregate further")
	ErrTooLarge = errors.New("the view has more groups than it could store")
	ErrFull     = errors.New("the views have more groups than they could store together")
)

// PlainBytes is about the memory of a cell that has no histogram or sketch.
const PlainBytes = 150

// A Room is the memory that some sheets may take.
type Room interface {
	// Take counts more bytes, or fewer, and reports whether all so far fit.
	Take(bytes int64) bool
}

// Limits bound a sheet's memory. How many groups a view has cannot be told from its text: count_values may make new ones at every step.
// Nor can the size of a cell. The zero value sets none.
type Limits struct {
	Room       Room  // beyond which a patch that takes more than was Expected gets ErrTooWide
	StepBytes  int64 // in memory, for each step. Beyond it, a patch gets ErrTooHeavy
	PatchBytes int64 // as in LeastSize. Beyond it, a patch gets ErrTooLarge
	SheetBytes int64 // beyond which the large patches get ErrFull
}

// Bytes is about the memory that the cells take, and will take to be stored.
func (s *Sheet) Bytes() int64 {
	s.weigh()
	return s.bytes
}

// Bytes is the patch's part of its sheet's, as of the last call for those.
func (p *Patch) Bytes() int64 {
	return PlainBytes*int64(p.groups*p.Grid.Len()) + 2*p.LeastSize() + p.extraBytes
}

// A lentRow is the one that was last handed out, and may have grown since.
type lentRow struct {
	patch      *Patch
	states     []summary.State
	extraBytes int64
}

// weigh counts what has been added to the lent row.
func (s *Sheet) weigh() {
	row := &s.lent
	if grown := summary.ExtraBytes(row.states) - row.extraBytes; grown != 0 {
		row.extraBytes += grown
		row.patch.extraBytes += grown
		row.patch.GiveUp(s.take(row.patch, grown))
	}
}

// take counts bytes by which a patch has grown, and says why it may grow no more, if so.
func (s *Sheet) take(p *Patch, bytes int64) error {
	s.bytes += bytes
	switch l := &s.Limits; {
	case l.Room == nil:
		return nil
	case !l.Room.Take(bytes) && p.Bytes() > p.Expected:
		return ErrTooWide
	case s.bytes > l.StepBytes && p.Bytes()/int64(p.Grid.Len()) > l.StepBytes:
		return ErrTooHeavy
	}
	return nil
}

// HoldSamples reports whether there is room to read so many bytes of one producer's samples, in place of the last one's.
func (s *Sheet) HoldSamples(bytes int64) bool {
	more := bytes - s.sampleBytes
	if s.Limits.Room == nil || more <= 0 {
		return true
	}
	if !s.Limits.Room.Take(more) {
		s.Limits.Room.Take(-more)
		return false
	}
	s.sampleBytes = bytes
	return true
}

// checkStorable says why a patch may not have another row, if so.
func (s *Sheet) checkStorable(p *Patch, steps int) error {
	size := leastSize(p.keyBytes, p.groups*steps)
	switch l := &s.Limits; {
	case l.Room == nil:
		return nil
	case size > l.PatchBytes:
		return ErrTooLarge
	case s.leastSize > l.SheetBytes && size > l.PatchBytes/16:
		return ErrFull
	}
	return nil
}
