package roster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/storage/roster/rosterview"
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

// A usage is what some producers take: one, those of a host, or all.
type usage struct {
	producers int
	unsaved   int // of those, the ones that have had no sample saved
	bytes     int // see labelBytes
}

func (u *usage) move(from, to usage) {
	u.producers, u.unsaved, u.bytes = u.producers+to.producers-from.producers, u.unsaved+to.unsaved-from.unsaved, u.bytes+to.bytes-from.bytes
}

// account must follow each change to what a producer takes.
func (r *Roster) account(p *Producer) {
	r.charge(p, usage{producers: 1, unsaved: int(bit(p.Through == batch.Never)), bytes: p.bytes + p.laneBytes()})
}

func (r *Roster) charge(p *Producer, now usage) {
	if now == p.charged {
		return
	}
	name := batch.HostOf(p.ID)
	host := r.hosts[name]
	host.move(p.charged, now)
	r.total.move(p.charged, now)
	p.charged, r.hosts[name] = now, host
	if host.producers == 0 {
		delete(r.hosts, name)
	}
	if _, listed := r.largeHosts[name]; listed || host.bytes > r.limits.MaxLabelBytes/largeShare {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.largeHosts[name] = host.bytes
		if host.bytes <= r.limits.MaxLabelBytes/largeShare {
			delete(r.largeHosts, name)
		}
	}
}

func (r *Roster) hostOf(producer string) usage { return r.hosts[batch.HostOf(producer)] }

// FullHosts holds hashes of the hosts whose ports, in all of a server's shards together, have more labels than the limit.
// A shard sees only some of the ports, so it learns of this from that server's ticks. The rest of the array is zero.
type FullHosts [16]uint64

// largeShare is the part of the limit below which what a host has in one shard is left out of that sum.
const largeShare = 64

// FindFullHosts returns the largest of them. Any goroutine may call it.
func FindFullHosts(rosters []*Roster, limit int) (full FullHosts) {
	sums := map[string]int{}
	for _, r := range rosters {
		r.mu.RLock()
		for name, bytes := range r.largeHosts {
			sums[name] += bytes
		}
		r.mu.RUnlock()
	}
	maps.DeleteFunc(sums, func(_ string, bytes int) bool { return bytes <= limit })
	names := slices.SortedFunc(maps.Keys(sums), func(a, b string) int { return sums[b] - sums[a] })
	for i := range min(len(names), len(full)) {
		full[i] = xxhash.Sum64String(names[i])
	}
	return full
}

func (r *Roster) noteFullHosts(full FullHosts) {
	maps.DeleteFunc(r.fullUntil, func(_ uint64, until int64) bool { return until <= r.clock })
	for _, hash := range full {
		if hash != 0 {
			r.fullUntil[hash] = r.clock + pressureLife
		}
	}
}

func (r *Roster) isFull(producer string) bool {
	return len(r.fullUntil) > 0 && r.clock < r.fullUntil[xxhash.Sum64String(batch.HostOf(producer))]
}

func (r *Roster) encodeHosts(e *encoding.Encbuf) {
	e.PutUvarint(slices.Index(r.producers, r.standIn) + 1)
	e.PutUvarint(len(r.fullUntil))
	for _, hash := range slices.Sorted(maps.Keys(r.fullUntil)) {
		e.PutUvarint64(hash)
		e.PutVarint64(r.fullUntil[hash])
	}
}

func (r *Roster) decodeHosts(d *codec.Decoder) {
	if place := d.UpTo(uint64(len(r.producers))); place > 0 {
		r.standIn = r.producers[place-1]
	}
	for range d.Count() {
		hash := d.Uvarint64()
		r.fullUntil[hash] = d.Varint64()
	}
}

// noRoomFor says why a new producer cannot be added, or returns "".
func (r *Roster) noRoomFor(b *batch.Batch) string {
	switch {
	case r.total.unsaved >= rosterview.MaxUnsavedWhenFull && r.lacksMemoryForProducer(b):
		return memoryIsFull
	case r.hostOf(b.Producer).unsaved >= maxUnsavedOfHost:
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
	p.heard, p.Arrived = r.clock, r.clock
	return p
}

// shortenName replaces a producer whose name only format 4 took. It can have had no series, and what it was refused stays named.
func (r *Roster) shortenName(old *Producer) {
	if len(old.ID) <= batch.MaxProducerBytes || old.columns.size > 0 {
		return
	}
	p := r.addOthers(fmt.Sprintf("%.100s… (%d)", old.ID, old.Index), old.Index)
	p.heard, p.state, p.complete, p.refused = old.heard, old.state, old.complete, old.refused
	r.setAbsences(p, old.absences)
}
