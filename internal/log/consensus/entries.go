package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A Record is one Raft entry, as it is kept on disk.
type Record struct {
	Stream int
	Point
	Type pb.EntryType
	Data []byte
}

func recordOf(stream int, e *pb.Entry, position uint64) Record {
	return Record{stream, Point{e.GetIndex(), e.GetTerm(), position}, e.GetType(), e.Data}
}

func (r Record) entry() *pb.Entry {
	whole := &struct {
		index, term uint64
		kind        pb.EntryType
		entry       pb.Entry
	}{index: r.Index, term: r.Term, kind: r.Type}
	e := &whole.entry
	e.Index = &whole.index
	e.Term = &whole.term
	e.Type = &whole.kind
	e.Data = r.Data
	return e
}

// A header begins the data of each entry that comes from a proposal. The leader fills it in.
type header struct {
	kind     Kind
	id       uint64 // The proposal's, by which a leader knows one that is sent again.
	position uint64 // The entry's own; for a Trim, the first to keep.
}

const headerSize = 17

func (h header) appendTo(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(dst, byte(h.kind)), h.id), h.position)
}

// headerOf is zero for an entry of Raft's own.
func headerOf(e *pb.Entry) header {
	if e.GetType() != pb.EntryNormal || len(e.Data) < headerSize {
		return header{}
	}
	return header{Kind(e.Data[0]), binary.BigEndian.Uint64(e.Data[1:]), binary.BigEndian.Uint64(e.Data[9:])}
}

// A Location says where on disk a record is. Zero is nowhere.
type Location struct{ Segment, Offset, Size uint32 }

// A slot stands for one entry of a replica. It is damaged if it has no entry, and no location that can be read.
type slot struct {
	term     uint64 // Zero if damage has taken even this.
	position uint64 // That of the last user's entry up to here; at least that, where the term is unknown.
	id       uint64 // Zero unless it is a user's entry.
	at       Location
	entry    *pb.Entry // While it is recent, or on its way to the disk.
	unread   bool      // The disk gave an error for it. That may pass, so it keeps its location and its file.
}

func slotOf(e *pb.Entry, previous uint64) slot {
	s := slot{term: e.GetTerm(), position: previous, entry: e}
	if h := headerOf(e); h.kind.takesPosition() {
		s.position = h.position
		s.id = h.id
	}
	return s
}

func (s *slot) isDamaged() bool { return s.entry == nil && (s.at == Location{} || s.unread) }

// maxCached bounds the applied entries that a replica keeps in memory for its readers and slower peers.
const maxCached = 2 << 20

// entries is a replica's Raft log, and its raft.Storage. It runs ahead of the disk: Raft hears separately what is synced.
type entries struct {
	State
	slots          []slot // Those after Base.
	damagedEntries int    // They lie at or before Applied, so any replica that has applied them can fill them.
	read           func(Location) (Record, error)

	probing bool // Raft is to get only one entry.

	evicted uint64 // Entries up to this index have left memory, or will as soon as they are written.
	cached  int    // The bytes of those after it that are applied.
}

func (l *entries) slot(index uint64) *slot {
	if index <= l.Base.Index || index > l.Last.Index {
		return nil
	}
	return &l.slots[index-l.Base.Index-1]
}

func (l *entries) point(index uint64) Point {
	if s := l.slot(index); s != nil {
		return Point{index, s.term, s.position}
	}
	return l.Base
}

// indexOf returns the first index at or past a position.
func (l *entries) indexOf(position uint64) uint64 {
	i, _ := slices.BinarySearchFunc(l.slots, position, func(s slot, p uint64) int { return cmp.Compare(s.position, p) })
	return l.Base.Index + 1 + uint64(i)
}

// put makes e the last entry.
func (l *entries) put(e *pb.Entry) {
	index := e.GetIndex()
	l.slots = append(l.slots[:index-l.Base.Index-1], slotOf(e, l.point(index-1).Position))
	l.Last.Index = index
	l.Last = l.point(index)
}

// reset leaves nothing but the point to carry on from.
func (l *entries) reset(base Point) {
	l.slots = nil
	l.damagedEntries = 0
	l.evicted = base.Index
	l.cached = 0
	l.Base, l.Last, l.Commit, l.Applied = base, base, base.Index, base.Index
}

// trim drops the entries through base, which has been applied.
func (l *entries) trim(base Point) {
	if base.Index <= l.Base.Index {
		return
	}
	l.evict(base.Index)
	l.slots, l.Base = slices.Clone(l.slots[base.Index-l.Base.Index:]), base
	l.countDamaged()
}

// countDamaged counts the damaged entries, and has positions rise through them.
func (l *entries) countDamaged() {
	l.damagedEntries = 0
	position := l.Base.Position
	for i := range l.slots {
		s := &l.slots[i]
		position = max(position, s.position)
		s.position = position
		if s.isDamaged() {
			l.damagedEntries++
		}
	}
}

// firstDamaged returns the indexes of the first run of damaged entries, or zeros.
func (l *entries) firstDamaged() (from, through uint64) {
	if l.damagedEntries == 0 {
		return 0, 0
	}
	from = l.Base.Index + 1 + uint64(slices.IndexFunc(l.slots, func(s slot) bool { return s.isDamaged() }))
	for through = from; through < l.Last.Index && l.slot(through+1).isDamaged(); {
		through++
	}
	return from, through
}

func (l *entries) evict(through uint64) {
	for ; l.evicted < through; l.evicted++ {
		if s := l.slot(l.evicted + 1); s.entry != nil {
			l.cached -= len(s.entry.Data)
			if s.at != (Location{}) {
				s.entry = nil
			}
		}
	}
}

// load returns nil for a damaged entry, which a failed read leaves in the slot.
func (l *entries) load(index uint64) *pb.Entry {
	s := l.slot(index)
	if s.entry != nil || s.isDamaged() {
		return s.entry
	}
	record, err := l.read(s.at)
	if err != nil || record.Index != index || record.Term != s.term {
		s.unread = errors.Is(err, ErrUnreadable)
		if !s.unread {
			s.at = Location{}
		}
		l.damagedEntries++
		return nil
	}
	return record.entry()
}

// readAgain tries the entries that the disk gave an error for, until it gives another. It reports whether any has come back.
func (l *entries) readAgain() bool {
	before := l.damagedEntries
	for i := 0; i < len(l.slots) && l.damagedEntries > 0; i++ {
		if s := &l.slots[i]; s.unread {
			s.unread = false
			l.damagedEntries--
			if l.load(l.Base.Index+1+uint64(i)) == nil && s.unread {
				break
			}
		}
	}
	return l.damagedEntries < before
}

func (l *entries) hasUnread() bool {
	return l.damagedEntries > 0 && slices.ContainsFunc(l.slots, func(s slot) bool { return s.unread })
}

// InitialState implements raft.Storage, as do the methods that follow.
func (l *entries) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(l.State.Term), Vote: new(l.Vote), Commit: new(l.Commit)}, l.Conf.raft(), nil
}

// Entries stops short at a damaged entry. Raft then asks for a snapshot, and is told to come back later.
func (l *entries) Entries(lo, hi, maxSize uint64) (found []*pb.Entry, err error) {
	if l.probing {
		hi = min(hi, lo+1)
	}
	for size := uint64(0); lo < hi && lo > l.Base.Index; lo++ {
		e := l.load(lo)
		if e == nil {
			break
		}
		size += uint64(len(e.Data)) + entryOverhead
		if size > maxSize && len(found) > 0 {
			break
		}
		found = append(found, e)
	}
	if len(found) == 0 {
		return nil, raft.ErrCompacted
	}
	return found, nil
}

// entryOverhead is what an entry counts for beside its data. It is far more than its bytes, as each may take a read.
const entryOverhead = 2 << 10

func (l *entries) Term(index uint64) (uint64, error) {
	switch s := l.slot(index); {
	case index < l.Base.Index:
		return 0, raft.ErrCompacted
	case index == l.Base.Index:
		return l.Base.Term, nil
	case s == nil:
		return 0, raft.ErrUnavailable
	case s.term == 0:
		return l.termAround(index)
	default:
		return s.term, nil
	}
}

// termAround returns a damaged entry's term if those on both sides have the same, as terms never fall. A leader needs it to
// tell a follower that the entry is committed, and until then that follower would not supply what may be the only sound copy.
func (l *entries) termAround(index uint64) (uint64, error) {
	before := index
	after := index
	for before > l.Base.Index && l.slot(before).term == 0 {
		before--
	}
	for after < l.Last.Index && l.slot(after).term == 0 {
		after++
	}
	if term := l.point(before).Term; term != 0 && term == l.point(after).Term {
		return term, nil
	}
	return 0, raft.ErrUnavailable
}

func (l *entries) LastIndex() (uint64, error)  { return l.Last.Index, nil }
func (l *entries) FirstIndex() (uint64, error) { return l.Base.Index + 1, nil }

// Snapshot holds no data: it only says where the log now starts. It bears the group's present members and not
// those of that time, who would not include a new learner. That is safe, since a majority of them has the
// entry that made them members, and will elect nobody who lacks it.
func (l *entries) Snapshot() (*pb.Snapshot, error) {
	if l.damagedEntries > 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	var c coder
	c.numbers(&l.Base.Position, &l.Conf.Index)
	return &pb.Snapshot{Data: c.buf, Metadata: &pb.SnapshotMetadata{Index: new(l.Base.Index), Term: new(l.Base.Term), ConfState: l.Conf.raft()}}, nil
}

func (l *entries) install(snapshot *pb.Snapshot) {
	meta := snapshot.GetMetadata()
	c := decoder(snapshot.Data)
	base := Point{Index: meta.GetIndex(), Term: meta.GetTerm()}
	l.Conf = confOf(0, meta.GetConfState())
	c.numbers(&base.Position, &l.Conf.Index)
	l.reset(base)
}
