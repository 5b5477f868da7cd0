package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// The disk holds writes one after another. Each is its entries' records, and then a trailer that makes them count:
//
//	entry   1  stream index term position type data
//	trailer 2  count entries  [stream State]...  whole  [disk seen clusterMetadata spared]
//
// A whole trailer restates everything but the entries, so that damage to earlier ones takes nothing else.
const (
	entryRecord   = 1
	trailerRecord = 2

	restateBytes = 256 << 10 // A whole trailer follows after so many bytes,
	restateTicks = 5         // or this much time.
	idleTicks    = 20        // A commit index that no other write has carried gets its own after this.
	stallTicks   = 20        // A write that takes this long means that the disk has stopped.
)

// disk is the part of a Node that tracks its writes, which are numbered from 1.
type disk struct {
	bootCount, synced uint64
	writing           *Write
	wanted            bool
	quietUntil        uint64 // The member reports nothing before this write is synced.
	queued            []queued
	backlog           int // The bytes of those, and of the write under way.
	wholeDue          bool
	release           uint32
	keep              []uint32
	scrubbing         int
	complainAt        int // The tick from which a failed read is logged again.

	bytesSinceWhole, ticksSinceWhole, ticksSinceWrite int
}

type queued struct {
	replica *replica
	entry   *pb.Entry
	record  Record
}

// A Write is records that go to the disk in order, with one sync for all.
type Write struct {
	Count uint64
	// Release, once the write is synced, lets the segments before this one be deleted, but for those to Keep.
	Release uint32
	Keep    []uint32
	// Verified says that the disk is known to lack nothing, so that Count may be given as Replay.Remembered.
	Verified bool

	entries []queued
	trailer []byte
}

// Len is the number of records.
func (w *Write) Len() int { return len(w.entries) + 1 }

// AppendRecord appends one of them to dst. It may be called while the node is in use.
func (w *Write) AppendRecord(dst []byte, i int) []byte {
	if i == len(w.entries) {
		return append(dst, w.trailer...)
	}
	c := coder{buf: append(dst, entryRecord)}
	w.entries[i].record.code(&c)
	return c.buf
}

func decodeRecord(data []byte) (r Record, err error) {
	if len(data) == 0 || data[0] != entryRecord {
		return r, errMalformed
	}
	c := decoder(data[1:])
	r.code(&c)
	return r, c.err()
}

type trailer struct {
	count           uint64
	entries         int
	states          []streamState
	whole           bool
	disk            uint64
	seen            []diskProgress
	clusterMetadata []byte
	spared          []ID // See replica.spared. A build of format 4 neither writes these nor looks so far.
}

type streamState struct {
	stream int
	State
}

func (s *trailer) code(c *coder) {
	c.numbers(&s.count)
	small(c, &s.entries)
	list(c, &s.states, func(s *streamState, c *coder) {
		small(c, &s.stream)
		s.State.code(c)
	})
	c.flags(&s.whole)
	if s.whole {
		c.numbers(&s.disk)
		list(c, &s.seen, (*diskProgress).code)
		c.bytes(&s.clusterMetadata)
		if len(s.spared) > 0 || c.decoding && c.in.Len() > 0 {
			list(c, &s.spared, func(id *ID, c *coder) { c.numbers(id) })
		}
	}
}

// wantWrite returns the number of the write that will hold what has changed by now.
func (n *Node) wantWrite() uint64 {
	n.wanted = true
	if n.writing != nil {
		return n.synced + 2
	}
	return n.synced + 1
}

func (n *Node) restate() uint64 {
	n.wholeDue = true
	return n.wantWrite()
}

// restateAndQuiet is for changes that no peer may hear of while a crash could still undo them.
func (n *Node) restateAndQuiet() { n.quietUntil, n.reportDue = n.restate(), true }

func (n *Node) maySpeak() bool { return n.synced >= n.quietUntil }
func (n *Node) stalled() bool  { return n.writing != nil && n.ticksSinceWrite >= stallTicks }

func (n *Node) tickDisk() {
	n.ticksSinceWhole++
	n.ticksSinceWrite++
	if n.ticksSinceWrite >= idleTicks && slices.ContainsFunc(n.replicas, func(r *replica) bool { return r != nil && r.changed }) {
		n.wantWrite()
	}
}

// Flush wants a write of all that is not on disk yet, as before a stop.
func (n *Node) Flush() { n.restate() }

// WantsWrite reports whether NextWrite has one.
func (n *Node) WantsWrite() bool { return n.wanted && n.writing == nil }

// NextWrite returns nil if there is nothing to write, or until the last one is Written.
func (n *Node) NextWrite() *Write {
	if !n.WantsWrite() {
		return nil
	}
	s := trailer{count: n.synced + 1, entries: len(n.queued), disk: n.run.Disk, seen: n.seen, clusterMetadata: n.encoded}
	n.bytesSinceWhole += n.backlog
	s.whole = n.wholeDue || n.bytesSinceWhole >= restateBytes || n.ticksSinceWhole >= restateTicks
	if s.whole {
		n.bytesSinceWhole = 0
		n.ticksSinceWhole = 0
	}
	for stream, r := range n.replicas {
		if r != nil && (r.changed || s.whole) {
			s.states = append(s.states, streamState{stream, r.State})
			r.changed = false
		} else if s.whole {
			s.states = append(s.states, streamState{stream: stream})
		}
		if r != nil && r.spared && r.Former != 0 {
			s.spared = append(s.spared, r.ID)
		}
	}
	c := coder{buf: append(n.scratch[:0], trailerRecord)}
	s.code(&c)
	n.writing = &Write{Count: s.count, Release: n.release, Keep: n.keep, entries: n.queued, trailer: slices.Clone(c.buf)}
	n.scratch = c.buf
	n.writing.Verified = !slices.ContainsFunc(n.replicas, func(r *replica) bool { return r != nil && (r.unverified || r.unwitnessed != 0) })
	n.queued = nil
	n.wanted = false
	n.wholeDue = false
	n.release = 0
	n.ticksSinceWrite = 0
	return n.writing
}

// Written says that the write under way is synced, and where each of its records went.
func (n *Node) Written(at []Location) {
	for i, q := range n.writing.entries {
		n.backlog -= len(q.record.Data)
		if s := q.replica.slot(q.record.Index); s != nil && s.entry == q.entry {
			s.at = at[i]
			if q.record.Index <= q.replica.evicted {
				s.entry = nil
			}
		}
	}
	n.synced = n.writing.Count
	n.writing = nil
	for r := range n.running {
		r.release()
	}
	n.settle()
}

// A Segment is one file of records.
type Segment struct{ ID, Size uint32 }

// Compact frees the oldest segments, given all of them, oldest first. The streams share the files and are trimmed at
// different times, so what little is left in a file is written again. That is more only while most of the disk is waste.
func (n *Node) Compact(segments []Segment) {
	if len(segments) < 2 || !n.joined {
		return
	}
	live := make([]uint64, segments[len(segments)-1].ID-segments[0].ID+1)
	allLive := uint64(0)
	all := uint64(0)
	for _, r := range n.replicas {
		for i := 0; r != nil && i < len(r.slots); i++ {
			if at := r.slots[i].at; !r.slots[i].unread && at.Segment >= segments[0].ID && int(at.Segment-segments[0].ID) < len(live) {
				live[at.Segment-segments[0].ID] += uint64(at.Size)
				allLive += uint64(at.Size)
			}
		}
	}
	for _, s := range segments[1:] {
		all += uint64(s.Size)
	}
	keep := 0
	moved := uint64(0)
	for ; keep < len(segments)-1 && moved < maxMoved; keep++ {
		left := live[segments[keep].ID-segments[0].ID]
		if left > uint64(segments[keep].Size)/32 && all < 4*allLive {
			break
		}
		moved += left
		all -= uint64(segments[keep+1].Size)
	}
	if keep > 0 {
		n.vacate(segments[keep].ID)
	}
}

// maxMoved bounds what one call of Compact reads, give or take a segment.
const maxMoved = 2 << 20

// vacate writes the entries of the segments before one again. A segment stays while the disk gives an error for one of them.
func (n *Node) vacate(before uint32) {
	n.keep = nil
	for _, r := range n.replicas {
		for i := 0; r != nil && i < len(r.slots); i++ {
			if s := &r.slots[i]; s.at != (Location{}) && s.at.Segment < before {
				s.entry = r.load(r.Base.Index + 1 + uint64(i))
				if s.entry != nil {
					r.write(s.entry)
					s.at = Location{}
				} else if s.unread && !slices.Contains(n.keep, s.at.Segment) {
					n.keep = append(n.keep, s.at.Segment)
				}
			}
		}
	}
	n.release = before
	n.restate()
}
