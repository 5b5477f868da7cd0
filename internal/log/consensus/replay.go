package consensus

import (
	"cmp"
	"fmt"
	"slices"
)

// A Replay gathers what a disk holds. Give it each record that can be read, in order.
type Replay struct {
	// Copied says that the files are not the very ones that the member wrote.
	Copied bool
	// Count is a write that is known to have been synced, if any is.
	Count uint64
	// Remembered is the last write that was synced, by a record that is not on the disk. It is zero after a reboot.
	Remembered uint64
	// Unread is the error of a file that could not be read to its end. What it holds would be taken for lost.
	Unread error

	last        trailer // The last whole one.
	count       uint64
	broken      bool // Writes are missing since the last whole trailer.
	uncommitted []placed
	streams     map[int]*replayed
}

type placed struct {
	stream int
	index  uint64
	slot
}

type replayed struct {
	State
	slots map[uint64]slot
	gap   bool // Writes are missing since its State.
}

// Break says that the next record does not follow on from the last: a file has ended, or part of one cannot be read.
func (p *Replay) Break() { p.uncommitted = p.uncommitted[:0] }

// Add does not keep data.
func (p *Replay) Add(at Location, data []byte) {
	if r, err := decodeRecord(data); err == nil {
		s := slotOf(r.entry(), r.Position)
		s.at, s.entry = at, nil
		p.uncommitted = append(p.uncommitted, placed{r.Stream, r.Index, s})
		return
	}
	var s trailer
	c := decoder(data[min(1, len(data)):])
	s.code(&c)
	// A write that is not all there was either torn by a crash, and so never counted, or leaves a gap in the counts.
	if c.err() == nil && data[0] == trailerRecord && s.entries == len(p.uncommitted) {
		p.commit(s)
	}
	p.Break()
}

func (p *Replay) stream(stream int) *replayed {
	if p.streams == nil {
		p.streams = map[int]*replayed{}
	}
	if p.streams[stream] == nil {
		p.streams[stream] = &replayed{slots: map[uint64]slot{}}
	}
	return p.streams[stream]
}

func (p *Replay) commit(s trailer) {
	if s.count > p.count+1 {
		p.broken = true
		for _, r := range p.streams { // The missing writes may have replaced any entry that was not committed.
			r.drop(r.Commit+1, r.Last.Index)
			r.Last.Index = min(r.Last.Index, r.Commit)
			r.gap = true
		}
	}
	for _, next := range s.states {
		if r := p.stream(next.stream); r.gap && r.ID != 0 && next.ID != r.ID {
			clear(r.slots) // It may be of another history altogether.
		}
	}
	for _, e := range p.uncommitted {
		r := p.stream(e.stream)
		r.slots[e.index], r.Last.Index = e.slot, max(r.Last.Index, e.index)
	}
	for _, next := range s.states {
		r := p.stream(next.stream)
		r.drop(r.Base.Index+1, next.Base.Index)
		r.drop(next.Last.Index+1, r.Last.Index)
		r.State, r.gap = next.State, false
	}
	p.count = s.count
	if s.whole {
		p.last = s
		p.broken = false
		p.last.clusterMetadata = slices.Clone(s.clusterMetadata)
	}
}

func (r *replayed) drop(from, through uint64) {
	if from <= through && through-from > uint64(len(r.slots)) {
		for index := range r.slots {
			if from <= index && index <= through {
				delete(r.slots, index)
			}
		}
		return
	}
	for ; from <= through; from++ {
		delete(r.slots, from)
	}
}

// load takes what the disk holds, and judges the disk.
func (n *Node) load(saved *Replay) error {
	c := clusterMetadata{Cluster: n.cfg.Cluster, Bases: n.cfg.Bases, Final: n.cfg.Final, Placement: n.cfg.Placement}
	was, err := decodeClusterMetadata(saved.last.clusterMetadata, "this server's folder")
	if err != nil {
		return err
	}
	if was != nil && was.id() != 0 {
		if err := n.checkOwn(was); err != nil {
			return err
		}
		c = *was
	}
	n.setClusterMetadata(c)
	n.run = diskProgress{Member: tagOf(n.cfg.Name), Disk: saved.last.disk, Boot: n.cfg.Rand() | 1}
	n.bootCount = saved.count
	n.synced = saved.count
	n.seen = saved.last.seen
	lost := saved.broken || saved.count < saved.Count || c.id() != 0 && saved.count < saved.Remembered
	damagedEntries := 0
	// A process may end before its last write is remembered, and the next before its first. A disk that is further on was written elsewhere.
	remembered := saved.Remembered > 0 && saved.count <= saved.Remembered+2
	for stream := range n.streams {
		if was := saved.streams[stream]; was != nil && was.ID != 0 && c.id() != 0 {
			r := n.newReplica(stream, was.State)
			complete, err := r.restore(was)
			if err != nil {
				return err
			}
			lost = lost || !complete
			r.unverified = !remembered && !n.cfg.TrustVolume && !n.cfg.Trusting
			r.rebooted, r.spared = r.unverified, slices.Contains(saved.last.spared, r.ID)
			damagedEntries += r.damagedEntries
		}
	}
	if damagedEntries > 0 {
		n.cfg.Logger.Error("entries of the log are damaged; fetching them from peers; check the disk", "entries", damagedEntries)
	}
	switch {
	case n.cfg.Trusting:
	case n.alone() && (lost || damagedEntries > 0) && !n.cfg.Consent:
		return fmt.Errorf("the log of %s is damaged or old, and has no other replica; restore a backup, or start it with --force-join and lose what it lacks", n.cfg.Name)
	case c.id() == 0:
		n.run.Disk = cmp.Or(n.run.Disk, n.cfg.Rand()) // A founding may count on it already. See seedAsFounder.
	case lost || n.alone() && damagedEntries > 0:
		n.distrustDisk("its last writes are damaged or missing")
	case saved.Copied:
		n.doubtDisk()
	}
	n.restateAndQuiet()
	return nil
}

// checkOwn refuses a disk that is another member's. Once a cluster has changed, the members that are given are only a way to find it.
func (n *Node) checkOwn(was *clusterMetadata) error {
	given := n.cfg.Placement
	changed := max(was.Placement.Version, given.Version) > 0 && len(given.Members) > 1
	if was.Member != n.cfg.Name || !changed && !slices.Equal(was.Placement.Names(), given.Names()) || len(was.Placement.Streams) != len(given.Streams) {
		return fmt.Errorf("the log's folder belongs to %q of %q with %d streams, not to %q of %q with %d; restore those settings, or use an empty folder",
			was.Member, was.Placement.Names(), len(was.Placement.Streams), n.cfg.Name, given.Names(), len(given.Streams))
	}
	return nil
}

// restore lays out the replica's slots, and brings those that are yet to be applied into memory. It
// reports false if one of those is gone: it may have been acknowledged, and no peer can be sure what it was.
func (r *replica) restore(was *replayed) (complete bool, _ error) {
	r.slots = make([]slot, r.Last.Index-r.Base.Index)
	for i := range r.slots {
		r.slots[i] = was.slots[r.Base.Index+1+uint64(i)]
	}
	if s := r.slot(r.Last.Index); s != nil && s.isDamaged() && !was.gap {
		s.term = r.Last.Term
		s.position = r.Last.Position
	}
	end := r.Applied
	for ; end < r.Last.Index; end++ {
		s := r.slot(end + 1)
		s.entry = r.load(end + 1)
		if s.unread {
			return false, fmt.Errorf("cannot read the end of %s: %w", r.node.streams[r.stream], ErrUnreadable)
		} else if s.entry == nil {
			break
		}
	}
	complete = end == r.Last.Index
	for end > r.Base.Index && r.slot(end).term == 0 {
		end--
		complete = false
	}
	r.Last, r.slots = r.point(end), r.slots[:end-r.Base.Index]
	r.Commit, r.Applied, r.evicted = min(r.Commit, end), min(r.Applied, end), min(r.Applied, end)
	r.countDamaged()
	return complete, nil
}
