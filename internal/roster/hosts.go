package roster

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/hostload"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A producer takes memory even if none of its samples is saved, and stays for the retention, since answers must name
// what it was refused. A host's token covers 65,536 of them. So the producers that have had nothing saved are bounded,
// and past the bound one stand-in is named for them all.
const (
	// maxUnsavedOfHost is far more than the targets that one host's collector opens at once in a shard.
	maxUnsavedOfHost = 2048
)

// account must follow each change to what a producer takes.
func (r *Roster) account(p *Producer) {
	r.charge(p, hostload.Usage{Producers: 1, Unsaved: int(bit(p.Through == batch.Never)), Bytes: p.bytes + p.laneBytes()})
}

func (r *Roster) charge(p *Producer, now hostload.Usage) {
	if now != p.charged {
		r.hosts.Charge(p.ID, p.charged, now, r.limits.MaxLabelBytes)
		p.charged = now
	}
}

// FullHosts is the part of a tick that names the hosts which are over their limit.
type FullHosts = hostload.Full

// FindFullHosts adds up a server's shards. Any goroutine may call it.
func FindFullHosts(rosters []*Roster, limit int) FullHosts {
	var shards []*hostload.Ledger
	for _, r := range rosters {
		shards = append(shards, r.hosts)
	}
	return hostload.FindFull(shards, limit)
}

func (r *Roster) encodeHosts(e *encoding.Encbuf) {
	e.PutUvarint(slices.Index(r.producers, r.standIn) + 1)
	r.hosts.Encode(e)
}

func (r *Roster) decodeHosts(d *codec.Decoder) {
	if place := d.UpTo(uint64(len(r.producers))); place > 0 {
		r.standIn = r.producers[place-1]
	}
	r.hosts.Decode(d)
}

// noRoomFor says why a new producer cannot be added, or returns "".
func (r *Roster) noRoomFor(b *batch.Batch) string {
	switch {
	case r.hosts.Total().Unsaved >= rosterview.MaxUnsavedWhenFull && r.lacksMemoryForProducer(b):
		return memoryIsFull
	case r.hosts.HostOf(b.Producer).Unsaved >= maxUnsavedOfHost:
		return fmt.Sprintf("its host already has %d producers that have had no sample saved, the limit; see why those were refused", maxUnsavedOfHost)
	}
	return ""
}

// standInFor returns the producer that takes the refusals of those for which there is no room. It is called after the
// first of them, which gives people a lead, and gives each shard's a name of its own.
func (r *Roster) standInFor(producer string) *Producer {
	if r.standIn == nil {
		r.standIn = r.addOthers(producer, r.indexFor(producer))
	}
	return r.standIn
}

func (r *Roster) addOthers(like string, index int) *Producer {
	id := strings.ToValidUTF8(batch.Shorten(like, 200), "?") + rosterview.AndOthers
	for base, n := id, len(r.producers); r.byID[id] != nil; n++ {
		id = fmt.Sprint(base, " ", n)
	}
	p := r.add(id, index)
	p.heard = r.clock
	p.Arrived = r.clock
	return p
}

// shortenName replaces a producer whose name only format 4 took. It can have had no series, and what it was refused stays named.
func (r *Roster) shortenName(old *Producer) {
	if len(old.ID) <= batch.MaxProducerBytes || old.columns.size > 0 {
		return
	}
	p := r.addOthers(fmt.Sprintf("%.100s… (%d)", old.ID, old.Index), old.Index)
	p.heard = old.heard
	p.state = old.state
	p.complete = old.complete
	p.refused = old.refused
	r.setAbsences(p, old.absences)
}
