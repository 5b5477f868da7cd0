package sim

import "slices"

// A backup is a checkpoint of each shard, and not all of one moment.
type backup struct {
	disks     []memoryDisk
	positions []uint64
}

// keepRestoring has a world go back to a backup now and then, as after a restore or a recovery. The
// producers and the clients carry on, with all that they remember of the history that was given up.
func (s *scenario) keepRestoring() {
	s.every(50*second, 97*second, func() bool {
		b := s.backUp()
		if b != nil {
			s.after(s.between(0, 40*second), func() { s.restore(b) })
		}
		return true
	})
}

// backUp is nil unless each shard has a replica that is current. A backup begins with a record of its own,
// so it has all that was acknowledged.
func (s *scenario) backUp() *backup {
	b := new(backup)
	for i := range s.shards {
		r := pick(s.world, s.servers...).replicas[i]
		if r == nil || !r.server.leased() {
			return nil
		}
		b.disks = append(b.disks, memoryDisk{saved: r.disk.(*memoryDisk).live.clone(), checkpoint: r.core.Checkpoint()})
		b.positions = append(b.positions, r.core.Position())
	}
	s.tell("a backup is made at %v", b.positions)
	return b
}

func (s *scenario) restore(b *backup) {
	s.tell("the cluster is restored to %v", b.positions)
	s.history++
	for i, l := range s.logs {
		position := b.positions[i]
		l.records, l.digests, l.breaks = slices.Clip(l.records[:position]), map[uint64]uint64{}, []uint64{position}
		s.reached["samples given up"] += s.oracle.Rewind(i, position)
	}
	for _, server := range s.servers {
		wasUp := server.up()
		server.stop()
		for i, d := range b.disks {
			server.disks[i] = &d
		}
		if wasUp {
			server.start()
		}
	}
}
