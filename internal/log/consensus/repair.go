package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	repairBytes = 1 << 20   // In one reply.
	scrubBytes  = 128 << 10 // In one call of Scrub.

	// patientReviews is how long peers get to repair damage, before other ways are tried.
	patientReviews = 8
)

// mend does what can be done about the replica's damaged entries, short of giving any up.
func (r *replica) mend() {
	if r.readAgain() {
		r.node.advance(r.stream)
	}
	r.seekRepair()
	r.unrepaired++
	if r.damagedEntries == 0 {
		r.unrepaired = 0
	}
	overdue := r.unrepaired > patientReviews || r.node.alone()
	if overdue {
		r.skipDamaged()
	}
	r.stuck = overdue && r.damagedEntries > 0 && !r.hasUnread()
}

// skipDamaged trims the replica past the damaged entries that a checkpoint covers. Whoever needs them then takes that.
func (r *replica) skipDamaged() {
	for r.damagedEntries > 0 {
		_, through := r.firstDamaged()
		if r.slot(through).term == 0 { // A log can begin only after an entry whose term is known.
			through++
		}
		best, _ := r.node.bestCheckpoint(r.stream)
		if through > r.Applied || best.Saved == 0 || r.point(through).Position > best.Saved {
			return
		}
		r.node.cfg.Logger.Info("trimming damaged entries of the log, which a checkpoint covers", "stream", r.node.streams[r.stream], "through", r.point(through).Position)
		r.trim(r.point(through))
		r.promise()
		r.node.advance(r.stream)
	}
}

// lastDamaged returns the last position that a damaged entry may have. There must be one.
func (r *replica) lastDamaged() uint64 {
	through := r.Last.Index
	for !r.slot(through).isDamaged() {
		through--
	}
	return r.positionOfDamaged(through)
}

// positionOfDamaged tells the position of the last of a run of damaged entries from what follows it.
func (r *replica) positionOfDamaged(through uint64) uint64 {
	if next := r.slot(through + 1); next != nil {
		return next.position - min(next.id, 1)
	}
	return r.Last.Position
}

// seekRepair asks all peers for the first run of damaged entries. They are committed, so any replica's will do.
func (r *replica) seekRepair() {
	from, through := r.firstDamaged()
	if from == 0 {
		return
	}
	for name, theirs := range r.node.others(r.stream) {
		if theirs.Base.Index < from {
			r.node.send(name, Message{kind: wantMessage, stream: r.stream, from: from, through: through})
			r.yieldTo(name, theirs, from)
		} else if theirs.Base.Index <= r.Applied {
			r.trim(theirs.Base)
			r.changed = true
		}
	}
}

// yieldTo has a leader step aside for a voter that has its damaged entry, but does not know that it is committed and so
// does not supply it. The leader cannot tell it so if the entry's term is lost too. Led by that voter, the group commits it.
func (r *replica) yieldTo(name string, theirs *Replica, damaged uint64) {
	if r.leading() && r.unrepaired > patientReviews && r.Conf.votes(theirs.ID) && theirs.Applied < damaged && damaged <= theirs.Last.Index {
		r.start()
	}
}

func (r *replica) supply(member string, from, through uint64) {
	var records []Record
	for size := 0; from <= min(through, r.Applied) && from > r.Base.Index && size < repairBytes; from++ {
		if e := r.load(from); e != nil {
			records = append(records, recordOf(r.stream, e, r.slot(from).position))
			size += len(e.Data) + entryOverhead
		}
	}
	if len(records) > 0 {
		r.node.send(member, Message{kind: repairMessage, stream: r.stream, records: records})
	}
}

func (r *replica) repair(records []Record) {
	before := r.damagedEntries
	for _, record := range records {
		r.fill(record)
	}
	r.countDamaged()
	if r.damagedEntries < before {
		r.unrepaired = 0
		r.stuck = false
		r.node.cfg.Logger.Info("repaired entries of the log from a peer", "stream", r.node.streams[r.stream], "entries", before-r.damagedEntries, "left", r.damagedEntries)
		r.node.advance(r.stream)
		r.seekRepair()
	}
}

func (r *replica) fill(record Record) {
	if s := r.slot(record.Index); s != nil && s.isDamaged() {
		*s = slotOf(record.entry(), record.Position)
		r.write(s.entry)
	}
}

// blankDamaged gives up what no peer can repair. Empty entries keep the positions.
func (r *replica) blankDamaged() {
	for r.damagedEntries > 0 {
		from, through := r.firstDamaged()
		at := r.point(from - 1)
		last := r.positionOfDamaged(through)
		for at.Index++; at.Index <= through; at.Index++ {
			record := Record{Point: at, Type: pb.EntryNormal}
			if at.Position < last {
				at.Position++
				record.Data = header{Append, 1, at.Position}.appendTo(nil)
			}
			r.fill(record)
		}
		r.countDamaged()
		r.Last = r.point(r.Last.Index)
	}
}

// A Ref is an applied entry for a reader: its data, or else where to read that.
type Ref struct {
	Position uint64
	Data     []byte
	At       Location // Zero if Data is there.
	index    uint64
}

// Payload returns the data of a user's entry, given the record that a Ref pointed to.
func (ref Ref) Payload(record []byte) ([]byte, error) {
	r, err := decodeRecord(record)
	if err != nil || r.Index != ref.index {
		return nil, errMalformed
	}
	return r.Data[min(headerSize, len(r.Data)):], nil
}

// Damaged says that a Ref's record could not be read. It is false alarm if the record has moved meanwhile.
func (n *Node) Damaged(stream int, ref Ref) {
	if r := n.replicas[stream]; r != nil && r.slot(ref.index) != nil && r.slot(ref.index).at == ref.At {
		r.load(ref.index)
	}
}

// Scrub returns the next few records to check, of one stream. They come round again for as long as they are kept.
func (n *Node) Scrub() (stream int, refs []Ref) {
	n.scrubbing = (n.scrubbing + 1) % len(n.replicas)
	r := n.replicas[n.scrubbing]
	if r == nil {
		return 0, nil
	}
	if r.checked >= r.evicted || r.checked < r.Base.Index {
		r.checked = r.Base.Index
	}
	for size := 0; r.checked < r.evicted && size < scrubBytes; {
		r.checked++
		if s := r.slot(r.checked); s.at != (Location{}) {
			refs = append(refs, Ref{At: s.at, index: r.checked})
			size = size + int(s.at.Size) + 4*entryOverhead
		}
	}
	return n.scrubbing, slices.Clip(refs)
}
