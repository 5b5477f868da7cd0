package coverage

import (
	"runtime"
	"sync/atomic"
	"unsafe"

	"vouch/internal/roster/rosterview"
)

// A Room bounds what the caches in it keep between requests. What does not fit is dropped, and worked out again when it is
// needed. Nothing is pushed out for a newcomer, since panels come round in turn, and each would then push out the next.
// It is safe for concurrent use.
type Room struct {
	Limit int64 // in bytes
	used  atomic.Int64
}

// Used is the memory that its caches keep now.
func (r *Room) Used() int64 { return r.used.Load() }

// A lease is what one thing takes of a room. A nil one allows anything.
type lease struct {
	room  *Room
	bytes atomic.Int64
}

// leaseFor returns one that ends with its owner, at the latest. The room may be nil.
func leaseFor[T any](owner *T, room *Room) *lease {
	if room == nil {
		return nil
	}
	l := &lease{room: room}
	runtime.AddCleanup(owner, (*lease).end, l)
	return l
}

// renew reports whether there is room for a new size, and otherwise ends the lease. What has been asked for only
// once gets half of the room, so that no flood of new queries can keep out those of the dashboards.
func (l *lease) renew(bytes int64, recurs bool) bool {
	if l == nil {
		return true
	}
	limit := l.room.Limit
	if !recurs {
		limit /= 2
	}
	if more := bytes - l.bytes.Swap(bytes); more != 0 && l.room.used.Add(more) > limit && more > 0 {
		l.end()
		return false
	}
	return true
}

func (l *lease) end() {
	if l != nil {
		l.room.used.Add(-l.bytes.Swap(0))
	}
}

// arrayBytes is the memory behind a slice.
func arrayBytes[T any](s []T) int64 { return int64(cap(s)) * int64(unsafe.Sizeof(*new(T))) }

// mapBytes takes a map for as empty as it is between two doublings, on average.
func mapBytes[K comparable, V any](m map[K]V) int64 {
	return 48 + int64(max(5, len(m)))*int64(1+unsafe.Sizeof(*new(K))+unsafe.Sizeof(*new(V)))*8/5
}

// listBytes is what a producer list keeps alive once its scope has gone on to the next.
func listBytes(list *rosterview.ProducerList) int64 {
	return 8*int64(len(list.Catalogs)) + 48*int64(len(list.Absentees))
}

func (t *producerCount) bytes() int64 {
	n := int64(unsafe.Sizeof(*t)) + arrayBytes(t.shards) + arrayBytes(t.groups) + mapBytes(t.byHash) + mapBytes(t.classes) + mapBytes(t.known) + mapBytes(t.followed) + mapBytes(t.alike)
	for _, s := range t.shards {
		n += listBytes(s.ProducerList)
	}
	for _, g := range t.groups {
		n += int64(unsafe.Sizeof(*g)) + arrayBytes(g.pattern) + arrayBytes(g.classes)
	}
	if t.pairing != nil { // The cache may have gone on to another.
		n += mapBytes(t.pairing.found)
	}
	return n + t.textBytes + t.followedBytes + t.classBytes()
}

func (all *classification) classBytes() (n int64) {
	for _, c := range all.classes {
		n += int64(unsafe.Sizeof(*c)) + arrayBytes(c.groups) + arrayBytes(c.timeline.levels) + arrayBytes(c.timeline.pending)
	}
	return n
}

func (f *footprint) bytes() int64 {
	n := int64(unsafe.Sizeof(*f)) + arrayBytes(f.cells) + arrayBytes(f.life.alone)
	if l := f.life; l.joined != nil || l.former != nil || l.away != nil {
		n += mapBytes(l.joined) + mapBytes(l.former) + mapBytes(l.away)
	}
	return n
}

func (v *inventory) bytes() int64 {
	n := mapBytes(v.values)
	for _, list := range v.seen {
		n += listBytes(list)
	}
	return n
}

func (p *pairing) bytes() int64 {
	n := mapBytes(p.found)
	for _, list := range p.lists {
		n += listBytes(list)
	}
	return n
}
