package roster

import (
	"cmp"
	"slices"

	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/format"
)

// The replicas of one series are each weighed against every other, so a series has room for few. But all series without an instance are
// one producer's, and those come from every pair of the cluster. So a producer has room for more, and no team can take all of that.

const (
	// maxRivals is far more replicas than anybody runs.
	maxRivals = 17
	// maxReplicaLanes and maxReplicaWork keep a shard from stalling, since each replica's push is weighed against all of its producer's series.
	// The second bounds replicas times series, beyond the first maxRivals replicas.
	maxReplicaLanes, maxReplicaWork = 48, 160_000
	// maxExportLanes leaves room for other senders beside the OTLP resources, of which one producer may have thousands.
	maxExportLanes = publish.MaxLanes - 8
)

const (
	tooManyRivals  = "it already has 17 other replicas; give each sender one value of the replica label"
	tooManySenders = "its producer has no room for another sender; give each sender one value of the replica label, and its series an instance"
)

func anySender(*sender) bool { return true }

func isReplica(s *sender) bool { return s.Sender.Kind == evidence.Replica }

func isNoReplica(s *sender) bool { return !isReplica(s) }

// countsBySeries reports whether a producer's replicas have room of their own.
func (r *Roster) countsBySeries(p *Producer) bool {
	return format.ReplicasBySeries.IsOpenIn(r.Format()) && p.former == nil && !r.inTail
}

func (p *Producer) roomForReplicas() int {
	return min(max(maxReplicaWork/max(p.columns.size, 1), maxRivals), maxReplicaLanes)
}

func (r *Roster) makeRoomForExport(p *Producer) bool {
	if r.countsBySeries(p) {
		return r.makeRoom(p, maxExportLanes, isNoReplica)
	}
	return r.makeRoom(p, maxExportLanes, anySender)
}

func (r *Roster) makeRoomForSender(p *Producer, kind evidence.SenderKind) bool {
	switch isOfReplica := kind == evidence.Replica; {
	case !r.countsBySeries(p):
		return (!isOfReplica || r.makeRoom(p, maxRivals, isReplica)) && r.makeRoom(p, publish.MaxLanes, anySender)
	case isOfReplica:
		return r.makeRoom(p, p.roomForReplicas(), isReplica)
	}
	return r.makeRoom(p, publish.MaxLanes, isNoReplica)
}

// makeRoomForReplica comes before a replica is given one of its batch's series, and before it is given a lane. At a limit it says which.
func (in *intake) makeRoomForReplica(place int) (why string) {
	r, p, column := in.roster, in.producer, in.columns[place]
	mayLackRoom := len(p.Lanes) >= maxRivals && !in.crowded && r.countsBySeries(p)
	if !mayLackRoom || evidence.SenderOf(in.batch).Kind != evidence.Replica {
		return ""
	} else if !r.makeRoom(p, maxRivals, func(s *sender) bool { return s != in.sender && isReplica(s) && s.Has(column) }) {
		return tooManyRivals
	} else if in.sender != nil || len(p.Lanes) < p.roomForReplicas()/2 || r.log.TeamOf == nil { // Half is open to a team that has maxRivals there.
		return ""
	}
	team := r.log.TeamOf(in.labelsOf(place))
	in.crowded = !r.makeRoom(p, maxRivals, func(s *sender) bool { return isReplica(s) && s.Len() > 0 && r.log.TeamOf(s.Example()) == team })
	return ""
}

// makeRoom reports whether the producer has fewer than so many lanes that count, once it has released the quietest that it can do without.
func (r *Roster) makeRoom(p *Producer, most int, counts func(*sender) bool) bool {
	var all []*sender
	for s := range p.lanes {
		if counts(s) {
			all = append(all, s)
		}
	}
	if len(all) < most {
		return true
	}
	slices.SortStableFunc(all, func(a, b *sender) int { return cmp.Compare(a.Progress().Heard, b.Progress().Heard) })
	i := slices.IndexFunc(all, p.canDoWithout)
	if i >= 0 {
		r.release(p, all[i])
	}
	return i >= 0 && len(all) == most
}

// canDoWithout reports whether a sender is silent, and is owed no series that another is not.
func (p *Producer) canDoWithout(s *sender) bool {
	g := s.Progress()
	silent := g.State != lane.Live && p.Clock > g.Heard+p.Times.Overdue.Milliseconds()
	return silent && !s.HasOwnSeries()
}
