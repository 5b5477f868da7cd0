package consensus

import (
	"math"
	"slices"
)

// A Checkpoint is what one member's reader has built from a stream. It holds only committed entries, so where a log
// is damaged, has lost its end or begins too late, a checkpoint may be the best that is left.
type Checkpoint struct {
	Saved   uint64 // The position of what is on the reader's disk, or zero.
	Applied uint64 // That of what it has in memory, which is no less.
}

// UnknownCheckpoint is for a reader that cannot tell yet. It may have anything, so a recovery waits for it.
var UnknownCheckpoint = Checkpoint{Applied: math.MaxUint64}

// SetCheckpoint says what this member's reader has of one of the streams that are Checkpointed, in the present history.
func (n *Node) SetCheckpoint(stream int, c Checkpoint) {
	if n.isCheckpointed(stream) {
		n.checkpoints[stream] = c
	}
}

// WantsCheckpoint reports whether the reader should save what it has, as this member's replica could not give it again.
func (n *Node) WantsCheckpoint(stream int) bool { return n.reported(n.cfg.Name, stream).hasUnsaved() }

func (r Replica) hasUnsaved() bool {
	return r.Checkpoint.Applied > r.Checkpoint.Saved && (r.Base.Position > r.Checkpoint.Saved || r.Sure < r.Checkpoint.Applied)
}

func (n *Node) isCheckpointed(stream int) bool {
	return slices.Contains(n.cfg.Checkpointed, n.streams[stream])
}

func (n *Node) forgetCheckpoints() {
	n.checkpoints = make([]Checkpoint, len(n.streams))
	for stream := range n.streams {
		n.SetCheckpoint(stream, UnknownCheckpoint)
	}
}

// bestCheckpoint returns the furthest that any member in touch has saved and applied, and who has saved it.
func (n *Node) bestCheckpoint(stream int) (best Checkpoint, holder string) {
	for _, m := range n.Placement().Members {
		c := n.reported(m.Name, stream).Checkpoint
		if c.Saved > best.Saved {
			best.Saved = c.Saved
			holder = m.Name
		}
		best.Applied = max(best.Applied, c.Applied)
	}
	return best, holder
}
