package rosterview

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/moved"
	"vouch/internal/wire/batch"
)

// A Delta is an encoded update, which takes a mirror from one position to a later one. Replicas
// publish alike, so a mirror may take each delta from a different one.
//
//	format  after  position clock  outages...  lost...  moved days  failures...  revised minutes...  metadata...  dropped metadata...  producers...  revisions...  deletions, to the end
//
// A snapshot is the delta from nothing, and has 0 and a Prelude for after.
type Delta []byte

const (
	deltaFormat = 10 // 6 to 8 were in no release, and are refused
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
	l.kept = append(l.kept, d)
	l.bytes += len(d.delta)
	for len(l.kept) > 1 && (l.bytes > maxDeltaBytes || l.kept[0].clock < d.clock-deltaLife) {
		l.bytes -= len(l.kept[0].delta)
		l.kept[0], l.kept = keptDelta{}, l.kept[1:]
	}
}

// Deltas appends what takes a mirror from a position to the newest, which it returns. That is a
// snapshot if the position is 0 or too old, and nothing if it is not behind. Any goroutine may call it.
func (r *View) Deltas(dst []Delta, after uint64) (_ []Delta, through uint64) {
	r.mu.RLock()
	now := r.publications[len(r.publications)-1]
	if after >= now.Position {
		r.mu.RUnlock()
		return dst, after
	}
	if i, ok := slices.BinarySearchFunc(r.deltas.kept, after, func(d keptDelta, p uint64) int { return cmp.Compare(d.after, p) }); ok {
		for _, d := range r.deltas.kept[i:] {
			dst = append(dst, d.delta)
		}
		r.mu.RUnlock()
		return dst, now.Position
	}
	b := Update{Publication: now, Metadata: r.metadata.list(), items: slices.Clone(r.published), Outages: r.shownOutages, Lost: r.shownLost(), Turns: r.feeds.All(), Minutes: r.shownMinutes}
	b.prelude, b.Moved = r.nextPrelude(), r.shownMoved
	r.mu.RUnlock()
	return append(dst, b.encode(0, nil)), now.Position
}

// encode writes the update for a mirror that has the given producers, as they were at a position.
func (b *Update) encode(after uint64, has []Row) Delta {
	e := LabelEncoder{Encbuf: encoding.Encbuf{B: make([]byte, 0, 32+24*len(b.items))}}
	e.PutByte(deltaFormat)
	e.PutUvarint64(after)
	if after == 0 {
		e.B = b.prelude.AppendTo(e.B)
	}
	e.PutUvarint64(b.Position)
	e.PutVarint64(b.Clock)
	e.PutByte(bit(b.Awaited))
	PutOutages(&e.Encbuf, b.Outages)
	PutLosses(&e.Encbuf, b.Lost)
	e.PutVarint64(b.ImportCut)
	e.PutUvarintBytes(moved.Encode(b.Moved))
	e.B = batch.AppendTurns(e.B, b.Turns)
	PutRevisedMinutes(&e.Encbuf, b.Minutes)
	e.PutUvarint(len(b.Metadata))
	for _, m := range b.Metadata {
		PutMetadata(&e.Encbuf, m)
	}
	e.PutUvarint(len(b.Undescribed))
	for _, m := range b.Undescribed {
		PutMetadata(&e.Encbuf, m)
	}
	e.PutUvarint(len(b.items))
	for _, item := range b.items {
		var old *Catalog
		if isPublished(has, item.Producer) {
			old = has[item.Producer.Index].Catalog
		}
		e.PutUvarint(item.Producer.Index<<1 | int(bit(old == nil)))
		if old == nil {
			e.PutUvarintStr(item.Producer.ID)
		}
		for _, t := range []int64{item.Seal, item.Through, item.Forgotten, item.Earliest, item.Arrived} {
			e.PutVarint64(b.Clock - t)
		}
		e.PutVarint64(int64(item.Interval))
		e.PutByte(byte(item.State)<<3 | bit(item.Waited)<<2 | bit(item.Untimed)<<1 | bit(item.Repaired))
		e.PutUvarint(int(item.Delay))
		e.PutUvarint(int(item.LateDelay))
		if item.LateDelay > 0 {
			e.PutUvarint(int(item.LateLag))
		}
		if item.State == Absent {
			putExcuse(&e.Encbuf, item.Excuse)
		}
		e.putCatalog(old, item.Catalog)
	}
	e.PutUvarint(len(b.Revisions))
	for _, v := range b.Revisions {
		e.PutUvarint(int(v.Producer))
		e.PutVarint64(b.Clock - v.From)
	}
	for _, d := range b.deletions {
		e.PutVarint64(d.span.From)
		e.PutVarint64(d.span.To)
		d.series.Encode(&e.Encbuf, nil)
	}
	return e.Get()
}

func (e *LabelEncoder) putCatalog(old, c *Catalog) {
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
		e.PutUvarint64(c.births.Of(int32(i)))
	}
	if old == nil || old.renumbered != c.renumbered {
		old = new(Catalog)
	}
	e.putEndings(endings(c.entries, old.entries[:kept]))
	putTraits(&e.Encbuf, c.times)
	absence.AppendAll(&e.Encbuf, c.absences, old.absences)
	putPauses(&e.Encbuf, c.pauses, old.pauses)
}

// putEndings gives each as its difference from the one before, since series mostly end together.
func (e *LabelEncoder) putEndings(all []ending) {
	var before ending
	e.PutUvarint(len(all))
	for _, one := range all {
		e.PutUvarint32(one.series - before.series)
		e.PutVarint64(int64(one.ended) - int64(before.ended))
		e.PutVarint64(int64(one.began) - int64(before.began))
		e.PutVarint64(int64(one.pause.Left) - int64(before.pause.Left))
		e.PutVarint64(int64(one.pause.Back) - int64(before.pause.Back))
		before = one
	}
}

// putTraits is part of a Departure too, which must not change.
func putTraits(e *encoding.Encbuf, t Traits) {
	for _, d := range fieldsOf(&t.Times) {
		e.PutVarint64(d.Milliseconds())
	}
	e.PutUvarintStr(string(t.Members))
	e.PutByte(byte(t.Grade))
	e.PutByte(t.flags())
	e.PutUvarintStr(string(t.Origins))
}
