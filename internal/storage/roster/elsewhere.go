package roster

import (
	"vouch/internal/storage/roster/via"
	"vouch/internal/wire/batch"
)

// showElsewhere collects what a producer's lanes have for package via.
func (r *Roster) showElsewhere(p *Producer) {
	for s := range p.lanes {
		r.turns = append(r.turns, s.TakeTurns()...)
		if listener := s.TakeListener(); listener != nil {
			listener.Changed = r.clock
			r.listeners.Show(listener)
		}
	}
}

// RelayTurns returns the batches that tell this shard's lanes of the scrapes of other producers' targets, for the lanes that
// have changed since a time. That takes every shard's roster, of which any may be nil. Any goroutine may call it.
func (r *Roster) RelayTurns(all []*Roster, since int64) []batch.Batch {
	var shards []*via.Feeds
	for _, other := range all {
		if other != nil {
			shards = append(shards, &other.feeds)
		}
	}
	return r.listeners.Relay(shards, since)
}
