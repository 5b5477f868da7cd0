package sim

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"vouch/internal/log/consensus"
	"vouch/internal/log/consensus/consensustest"
)

// A raftLog puts the real log under a world: a record counts once its writer's member has had it committed,
// and each server sees only what its own member has applied. There are three members, even with two servers.
type raftLog struct {
	*world
	*consensustest.Cluster
	streams  []string
	proposed []record // An entry is a place in this.
	current  consensus.History
	harmed   bool // A disk is bad, and its member has yet to get its vote back.
}

// useRaft must come before the world runs.
func (w *world) useRaft() {
	l := &raftLog{world: w}
	for i := range w.shards {
		l.streams = append(l.streams, fmt.Sprint("shard-", i))
	}
	l.Cluster = consensustest.New(consensustest.World{
		Now: func() int64 { return w.now }, After: w.after, Rand: rand.New(rand.NewPCG(w.seed, 2)), Fail: w.fail, Logger: discard,
	}, []string{"server-0", "server-1", "server-2"}, l.streams)
	for _, m := range l.Members {
		m.Start()
	}
	w.raft = l
	w.every(20*second, 17*second, func() bool {
		l.harm(l.Members[l.Rand.IntN(3)], 1+l.Rand.Int64N(12*second))
		return true
	})
}

// member returns a server's, if that is running in the world's history.
func (l *raftLog) member(s *server) *consensustest.Member {
	m := l.Members[s.index]
	if !m.Running() || !m.Node.Joined() {
		return nil
	}
	if l.current == (consensus.History{}) {
		l.current = m.Node.History()
	}
	if m.Node.History() != l.current {
		return nil
	}
	return m
}

func (l *raftLog) propose(shard int, r *record) {
	m := l.member(r.writer.server)
	if m == nil {
		r.writer.ticking = r.writer.ticking && r.call != nil
		return
	}
	l.proposed = append(l.proposed, *r)
	p := consensus.Proposal{Kind: consensus.Append, Data: binary.AppendUvarint(nil, uint64(len(l.proposed)-1))}
	m.Propose(shard, p, 365*24*60*minute, func(result consensus.Result) {
		if result.Outcome != consensus.Committed { // It may land all the same, and must not pass for a later tick.
			l.restartServer(r.writer.server.index)
		}
	})
}

// visible returns a replica's next records. The first server to read one adds it to the world's log.
func (l *raftLog) visible(r *replica) []*record {
	from, m := r.core.Position(), l.member(r.server)
	if m == nil {
		return nil
	}
	entries, _ := m.Read(r.log.shard, from+1)
	for i, data := range entries {
		last := from + uint64(i)
		if last == uint64(len(r.log.records)) && slices.Contains(r.log.breaks, last) {
			if i > 0 { // The survivor may have kept records that nobody had applied, and the oracle must see those first.
				return r.log.records[from:]
			}
			l.oracle.Rewind(r.log.shard, last)
		}
		if !l.take(r.log, last+1, data) {
			l.fail("%s has another record than the others at %d of shard %d", m, last+1, r.log.shard)
		}
	}
	return r.log.records[from : from+uint64(len(entries))]
}

// take reports false if the world's log has another record at that position.
func (l *raftLog) take(into *log, position uint64, data []byte) bool {
	id, _ := binary.Uvarint(data)
	if position <= uint64(len(into.records)) {
		return into.records[position-1].id == id
	}
	r := l.proposed[id]
	r.id = id
	into.commit(&r)
	return true
}

func (l *raftLog) restartServer(i int) {
	if i < len(l.servers) && l.servers[i].up() {
		l.servers[i].stop()
		l.servers[i].start()
	}
}

// stopMember takes its server along, as they are one process.
func (l *raftLog) stopMember(m *consensustest.Member, how func()) {
	how()
	l.restartServer(slices.Index(l.Members, m))
}

// harm is over within a time.
func (l *raftLog) harm(m *consensustest.Member, span int64) {
	l.harmed = l.harmed && slices.ContainsFunc(l.Members, func(m *consensustest.Member) bool {
		return !m.Running() || !m.Node.Votes() || m.Node.History() != l.current
	})
	if l.harmed {
		return
	}
	var what string
	switch l.Rand.IntN(8) {
	case 0:
		what, l.Blocked = "partitions", func(from, to *consensustest.Member) bool { return from == m || to == m }
	case 1:
		what, l.Loss, l.Delay = "lossy networks", 0.2, 200
	case 2:
		what = "kills"
		l.stopMember(m, m.Stop)
	case 3:
		what = "power cuts"
		for _, m := range l.Members {
			l.stopMember(m, m.CutPower)
		}
	case 4:
		what, l.harmed = "empty disks", true
		l.stopMember(m, m.Stop)
		m.Disk = consensustest.Disk{}
	case 5:
		old := m.Disk.Copy()
		what, l.harmed = "old disks", true
		l.after(span/2, func() {
			l.stopMember(m, m.Stop)
			m.Disk = old
		})
	case 6:
		what, m.SyncTime = "slow disks", 700
	case 7:
		what, l.harmed = "lost majorities", true
		l.loseMajority(m, span)
	}
	l.tell("the log has one of its %s, at %s, for %s", what, m, duration(span))
	l.reached["log: "+what]++
	l.after(span, func() {
		l.Blocked, l.Loss, l.Delay, m.SyncTime = nil, 0, 3, 3
		for _, m := range l.Members {
			m.Start()
		}
	})
}

// loseMajority leaves only the disk of a member that has been cut off for a while. An operator then recovers.
func (l *raftLog) loseMajority(survivor *consensustest.Member, span int64) {
	l.Blocked = func(from, to *consensustest.Member) bool { return from == survivor || to == survivor }
	l.after(span-1, func() {
		for _, m := range l.Members {
			if m != survivor {
				l.stopMember(m, m.Stop)
				m.Disk = consensustest.Disk{}
			}
		}
	})
	l.every(span+second, second, func() bool {
		losses, err := survivor.Node.PlanRecovery(nil)
		if err == nil {
			survivor.Do(func(n *consensus.Node) { n.Recover(losses) })
			l.every(0, turnEvery, func() bool { return !l.enterHistory(survivor) })
		}
		return err != nil
	})
}

// enterHistory moves the world over to what the survivor has kept, once all have heard and that has applied it.
func (l *raftLog) enterHistory(survivor *consensustest.Member) bool {
	n := survivor.Node
	for shard, name := range l.streams {
		if n.Committed(shard) < slices.Max(n.Breaks(name)) || slices.ContainsFunc(l.Members, func(m *consensustest.Member) bool { return m.Node.History() != n.History() }) {
			return false
		}
	}
	l.tell("the cluster is recovered from %s", survivor)
	l.history++
	for shard, name := range l.streams {
		l.rewind(l.logs[shard], survivor)
		for _, s := range l.servers {
			if d := s.disks[shard].(*memoryDisk); !l.Members[s.index].Node.Inherits(l.current, name, d.position) {
				s.disks[shard] = new(memoryDisk)
			}
		}
	}
	for i := range l.servers {
		l.restartServer(i)
	}
	l.current = n.History()
	return true
}

// rewind cuts the world's log back to what it shares with the survivor's.
func (l *raftLog) rewind(into *log, survivor *consensustest.Member) {
	into.breaks = survivor.Node.Breaks(l.streams[into.shard])
	shared, last := uint64(0), min(slices.Max(into.breaks), uint64(len(into.records)))
	for same := true; same && shared < last; {
		entries, _ := survivor.Read(into.shard, shared+1)
		for i := 0; same && i < len(entries) && shared < last; i++ {
			if same = l.take(into, shared+1, entries[i]); same {
				shared++
			}
		}
	}
	l.tell("shard %d keeps %d of %d records, and breaks at %d", into.shard, shared, len(into.records), into.breaks)
	into.records, into.digests = slices.Clip(into.records[:shared]), map[uint64]uint64{}
	l.reached["samples given up"] += l.oracle.Rewind(into.shard, shared)
}
