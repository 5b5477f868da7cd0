package lane

import (
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
)

// Gateways may begin to take a label for a replica's, at an upgrade or by a new setting. Its sender knows nothing of that, and so sends no
// stale markers for the series that had the label. But the lane that has them without it is known by that label's value.

// endIfUnlabelled ends a silent series, and reports true, if its own sender has gone on with it as a replica.
func (v *review) endIfUnlabelled(i int32, replica *Lane) (ended bool) {
	s := v.at(i)
	if v.Sender.Kind != evidence.Anonymous || replica.Sender.Kind != evidence.Replica || replica.newest <= s.last {
		return false
	}
	name := v.name(i)
	name.Range(func(l labels.Label) {
		if ended || uint32(batch.HAReplicaOf([]byte(l.Value))) != replica.Sender.ID {
			return
		}
		next, known := v.find(labels.NewBuilder(name).Del(l.Name).Labels())
		if known && replica.Has(next) && replica.at(next).last > s.last {
			v.endBy(i, replica.at(next).firstTurnAfter(s.last+jitter(s.interval())), false)
			ended = true
		}
	})
	return ended
}

// find returns the column of some labels.
func (v *review) find(name labels.Labels) (column int32, known bool) {
	if v.byHash == nil {
		v.byHash = make(map[uint64]int32, v.Labels.Len())
		for i := range int32(v.Labels.Len()) {
			v.byHash[v.name(i).Hash()] = i
		}
	}
	column, known = v.byHash[name.Hash()]
	return column, known && labels.Equal(v.name(column), name)
}
