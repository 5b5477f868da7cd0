package archive

import (
	"slices"
	"sort"
)

// A Block is a range of one name's steps.
type Block struct {
	From, To, Step int64 // its first and last step, and the time between two
	// Follows is set if no step was skipped since the block before.
	Follows bool   `json:",omitempty"`
	Data    []byte // its Contents, encoded
}

// An Archive is the past of one recorded name. It has at least one block, and is replaced, never changed.
type Archive struct {
	// These are the rule's, as they last were.
	Retention, Interval int64
	Blocks              []Block
}

// A Set has archives by their recorded names. It is replaced, never changed.
type Set map[string]*Archive

// Through is the last step that is archived, or 0 for a nil archive.
func (a *Archive) Through() int64 {
	if a == nil {
		return 0
	}
	return a.Blocks[len(a.Blocks)-1].To
}

// Next is the first step that is not archived yet.
func (a *Archive) Next() int64 { return a.Through() - a.Through()%a.Interval + a.Interval }

// Unexpired returns the blocks that have a step within the retention.
func (a *Archive) Unexpired(now int64) []Block {
	if a.Blocks[0].To >= now-a.Retention {
		return a.Blocks
	}
	first := sort.Search(len(a.Blocks), func(i int) bool { return a.Blocks[i].To >= now-a.Retention })
	return slices.Clone(a.Blocks[first:])
}

// until returns the end of the time for which block i's last step stands. After an edit of the
// interval, that is more or less than one of its own steps.
func (a *Archive) until(i int) int64 {
	if i+1 == len(a.Blocks) {
		return a.Next()
	}
	b, next := a.Blocks[i], a.Blocks[i+1]
	if next.Follows {
		return next.From
	}
	return min(b.To+b.Step, next.From)
}

// Bytes is the size of all the blocks.
func (s Set) Bytes() (total int64) {
	const overhead = 64
	for _, a := range s {
		for _, b := range a.Blocks {
			total += int64(overhead + len(b.Data))
		}
	}
	return total
}
