package roster

import (
	"cmp"
	"slices"

	"vouch/internal/storage/roster/absence"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
)

// A Delta is an encoded update, which takes a mirror from one position to a later one. Replicas
// publish alike, so a mirror may take each delta from a different one.
//
//	format  after  position clock  outages...  lost...  failures...  revised minutes...  metadata...  dropped metadata...  producers...  revisions...  deletions, to the end
//
// A snapshot is the delta from nothing, and has 0 for after.
type Delta []byte

const (
	deltaFormat = 9 // 6 to 8 were in no release, and are refused
	// A mirror that is further behind than either of these starts again from a snapshot.
	deltaLife     = 30_000
	maxDeltaBytes = 16 << 20
)

// How a delta gives a producer's catalog.
const (
	sameCatalog byte = iota
	longerCatalog
	wholeCatalog
	renumberedCatalog
)

// A deltaLog holds the newest deltas, each of which follows on from the one before.
type deltaLog struct {
	kept  []keptDelta
	bytes int
}

type keptDelta struct {
	after uint64
	clock int64
	delta Delta
}

func (l *deltaLog) add(d keptDelta) {
	l.kept, l.bytes = append(l.kept, d), l.bytes+len(d.delta)
	for len(l.kept) > 1 && (l.bytes > maxDeltaBytes || l.kept[0].clock < d.clock-deltaLife) {
		l.bytes -= len(l.kept[0].delta)
		l.kept[0], l.kept = keptDelta{}, l.kept[1:]
	}
}

// Deltas appends what takes a mirror from a position to the newest, which it returns. That is a
// snapshot if the position is 0 or too old, and nothing if it is not behind. Any goroutine may call it.
func (r *Roster) Deltas(dst []Delta, after uint64) (_ []Delta, through uint64) {
	r.mu.RLock()
	now := r.publications[len(r.publications)-1]
	if after >= now.position {
		r.mu.RUnlock()
		return dst, after
	}
	if i, ok := slices.BinarySearchFunc(r.deltas.kept, after, func(d keptDelta, p uint64) int { return cmp.Compare(d.after, p) }); ok {
		for _, d := range r.deltas.kept[i:] {
			dst = append(dst, d.delta)
		}
		r.mu.RUnlock()
		return dst, now.position
	}
	b := update{publication: now, metadata: r.metadata.list(), items: slices.Clone(r.published), outages: r.shownOutages, lost: r.shownLost(), turns: r.feeds.All(), minutes: r.shownMinutes}
	r.mu.RUnlock()
	return append(dst, b.encode(0, nil)), now.position
}

// encode writes the update for a mirror that has the given producers, as they were at a position.
func (b *update) encode(after uint64, has []published) Delta {
	e := labelEncoder{Encbuf: encoding.Encbuf{B: make([]byte, 0, 32+24*len(b.items))}}
	e.PutByte(deltaFormat)
	e.PutUvarint64(after)
	e.PutUvarint64(b.position)
	e.PutVarint64(b.clock)
	putOutages(&e.Encbuf, b.outages)
	putLosses(&e.Encbuf, b.lost)
	e.PutVarint64(b.importCut)
	e.B = batch.AppendTurns(e.B, b.turns)
	putRevisedMinutes(&e.Encbuf, b.minutes)
	e.PutUvarint(len(b.metadata))
	for _, m := range b.metadata {
		putMetadata(&e.Encbuf, m)
	}
	e.PutUvarint(len(b.undescribed))
	for _, m := range b.undescribed {
		putMetadata(&e.Encbuf, m)
	}
	e.PutUvarint(len(b.items))
	for _, item := range b.items {
		var old *Catalog
		if isPublished(has, item.producer) {
			old = has[item.producer.Index].catalog
		}
		e.PutUvarint(item.producer.Index<<1 | int(bit(old == nil)))
		if old == nil {
			e.PutUvarintStr(item.producer.ID)
		}
		for _, t := range []int64{item.Seal, item.Through, item.forgotten, item.earliest, item.arrived} {
			e.PutVarint64(b.clock - t)
		}
		e.PutVarint64(int64(item.interval))
		e.PutByte(byte(item.State)<<3 | bit(item.waited)<<2 | bit(item.untimed)<<1 | bit(item.repaired))
		e.PutUvarint(int(item.delay))
		e.PutUvarint(int(item.lateDelay))
		if item.lateDelay > 0 {
			e.PutUvarint(int(item.lateLag))
		}
		if item.State == Absent {
			e.PutUvarint64(uint64(item.excuse.until)<<1 | uint64(bit(item.excuse.fresh)))
		}
		e.putCatalog(old, item.catalog)
	}
	e.PutUvarint(len(b.revisions))
	for _, v := range b.revisions {
		e.PutUvarint(int(v.producer))
		e.PutVarint64(b.clock - v.from)
	}
	for _, d := range b.deletions {
		e.PutVarint64(d.span.From)
		e.PutVarint64(d.span.To)
		d.series.Encode(&e.Encbuf, nil)
	}
	return e.Get()
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

func (e *labelEncoder) putCatalog(old, c *Catalog) {
	kept := 0
	switch {
	case old == c:
		e.PutByte(sameCatalog)
		return
	case old != nil && old.renumbered != c.renumbered:
		e.PutByte(renumberedCatalog)
	case old != nil && len(old.entries) > 0 && labels.Equal(old.Common, c.Common):
		e.PutByte(longerCatalog)
		kept = len(old.entries)
	default:
		e.PutByte(wholeCatalog)
	}
	e.PutUvarint(kept)
	if kept == 0 {
		e.putLabels(c.Common)
	}
	e.PutUvarint(len(c.entries) - kept)
	var b labels.ScratchBuilder
	for i := kept; i < len(c.entries); i++ {
		b.Reset()
		c.names.Shapes()[i].Range(func(l labels.Label) {
			if !c.Common.Has(l.Name) {
				b.Add(l.Name, l.Value)
			}
		})
		e.putLabels(b.Labels())
		e.PutUvarint64(c.births.of(int32(i)))
	}
	if old == nil || old.renumbered != c.renumbered {
		old = new(Catalog)
	}
	e.putEndings(endings(c.entries, old.entries[:kept]))
	for _, d := range fieldsOf(&c.times.times) {
		e.PutVarint64(d.Milliseconds())
	}
	e.PutUvarintStr(string(c.times.members))
	e.PutByte(byte(c.times.grade))
	e.PutByte(bit(c.times.finished))
	e.PutUvarintStr(string(c.times.origins))
	absence.AppendAll(&e.Encbuf, c.absences, old.absences)
	putPauses(&e.Encbuf, c.pauses, old.pauses)
}

// putEndings gives each as its difference from the one before, since series mostly end together.
func (e *labelEncoder) putEndings(all []ending) {
	var before ending
	e.PutUvarint(len(all))
	for _, one := range all {
		e.PutUvarint32(one.series - before.series)
		e.PutVarint64(int64(one.ended) - int64(before.ended))
		e.PutVarint64(int64(one.began) - int64(before.began))
		e.PutVarint64(int64(one.pause.left) - int64(before.pause.left))
		e.PutVarint64(int64(one.pause.back) - int64(before.pause.back))
		before = one
	}
}
