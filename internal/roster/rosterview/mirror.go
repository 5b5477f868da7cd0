package rosterview

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
	"unique"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/prefetch"
	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/member"
	"vouch/internal/roster/moved"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

var errDelta = errors.New("the delta is damaged, or does not follow on from the mirror's position")

// A Mirror rebuilds the published half of a roster from its deltas, on a server that does not
// hold the shard. One goroutine applies them.
type Mirror struct {
	label    string
	roster   *View
	position uint64
	shapes   shape.Pool
	entries  shape.Arrays[CatalogEntry]
}

// NewMirror returns a mirror that is waiting for a snapshot.
func NewMirror(label string) *Mirror {
	return &Mirror{label: label, roster: New(label)}
}

// Roster is for reading only. Each snapshot replaces it.
func (m *Mirror) Roster() *View { return m.roster }

// Position is that of the last delta, or 0.
func (m *Mirror) Position() uint64 { return m.position }

// Apply publishes a delta. After an error, nothing has changed.
func (m *Mirror) Apply(delta Delta) error {
	d := LabelDecoder{Decoder: codec.NewDecoder(delta), Pool: &m.shapes, entries: &m.entries}
	format := d.Byte()
	if format != deltaFormat {
		return fmt.Errorf("a peer sends its roster in format %d, and this version of Vouch reads %d", format, deltaFormat)
	}
	r, after := m.roster, d.Uvarint64()
	if after == 0 {
		r = New(m.label)
		r.SetPrelude(ReadPrelude(&d.Decoder))
	}
	b := d.update(r.published, r.items)
	defer r.keepMemoryOf(b.items)
	if d.End() != nil || after != 0 && after != m.position || b.Position <= m.Position() {
		return errDelta
	}
	m.position = b.Position
	m.roster = r
	prefetchItems(b.items)
	transitions := r.transitionsOf(&b)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.show(&b, transitions)
	return nil
}

// prefetchItems asks for what showing them will need. A server has far more producers in its mirrors than its caches hold.
func prefetchItems(items []Row) {
	for i := range items {
		prefetch.Of(items[i].Producer)
		prefetch.Of(items[i].Catalog)
	}
	for i := range items {
		items[i].Producer.Prefetch()
	}
}

// update has its items in the given memory, if they fit.
func (d *LabelDecoder) update(has, memory []Row) (b Update) {
	b.items = memory[:0]
	b.Publication = Publication{Position: d.Uvarint64(), Clock: d.Varint64()}
	b.Awaited = d.Byte() != 0
	b.Outages = ReadOutages(&d.Decoder)
	b.Lost = ReadLosses(&d.Decoder)
	b.ImportCut = d.Varint64()
	days, err := moved.Decode[moved.Days](d.Bytes())
	if d.Require(err == nil) {
		b.Moved = days
	}
	b.Turns = batch.ReadTurns(&d.Decoder)
	b.Minutes = ReadRevisedMinutes(&d.Decoder)
	for range d.Count() {
		b.Metadata = append(b.Metadata, ReadMetadata(&d.Decoder))
	}
	for range d.Count() {
		b.Undescribed = append(b.Undescribed, ReadMetadata(&d.Decoder))
	}
	known := uint64(len(has))
	for range d.Count() {
		var item Row
		head := d.Uvarint64()
		if index, isNew := head>>1, head&1 == 1; !isNew && index < uint64(len(has)) {
			item = has[index]
		} else if d.Require(isNew && (index < uint64(len(has)) || index == known)) {
			item.Producer = &Trail{ID: d.Text(), Index: int(index)}
			known = max(known, index+1)
		} else {
			return b
		}
		item.Position = b.Position
		for _, t := range []*int64{&item.Seal, &item.Through, &item.Forgotten, &item.Earliest, &item.Arrived} {
			*t = b.Clock - d.Varint64()
		}
		item.Interval = int32(d.Varint64())
		flags := d.Byte()
		item.State = State(flags >> 3)
		item.Waited = flags&4 != 0
		item.Untimed = flags&2 != 0
		item.Repaired = flags&1 != 0
		item.Delay, item.LateDelay, item.LateLag = Centis(d.Uvarint()), Centis(d.Uvarint()), 0
		if item.LateDelay > 0 {
			item.LateLag = int32(d.Uvarint())
		}
		item.Excuse = Excuse{}
		if item.State == Absent {
			item.Excuse = readExcuse(&d.Decoder)
		}
		item.Catalog = d.catalog(item.Producer.ID, item.Earliest, item.Forgotten, item.Catalog)
		if !d.Require(item.State < Down && item.Catalog != nil) {
			return b
		}
		b.items = append(b.items, item)
	}
	for range d.Count() {
		index := d.Uvarint64()
		d.Require(index < known)
		b.Revisions = append(b.Revisions, Revision{b.Position, int32(index), b.Clock - d.Varint64()})
	}
	for d.Len() > 0 && d.Err() == nil {
		b.deletions = append(b.deletions, deletion{b.Position, batch.Span{From: d.Varint64(), To: d.Varint64()}, absence.ReadUnlisted(&d.Decoder, nil)})
	}
	return b
}

// catalog returns nil for one that does not fit the old.
func (d *LabelDecoder) catalog(id string, born, forgotten int64, old *Catalog) *Catalog {
	how := d.Byte()
	if how == sameCatalog {
		return old
	}
	old = cmp.Or(old, &Catalog{})
	for _, a := range old.absences { // A late producer has one for each of its sender's queues, and most of them stay.
		prefetch.Of(a)
	}
	c := &Catalog{ID: id, Born: born, forgotten: forgotten, Common: old.Common, renumbered: old.renumbered + uint64(bit(how == renumberedCatalog))}
	kept := d.Uvarint64()
	if kept > uint64(len(old.entries)) {
		return nil
	} else if kept == 0 {
		c.Common = d.labels()
	}
	shapes := make([]labels.Labels, d.Count())
	if kept == uint64(len(old.entries)) {
		c.entries = old.entries
		c.births = old.births
	} else {
		c.births = slices.DeleteFunc(slices.Clone(old.births), func(b birth) bool { return uint64(b.from) >= kept })
		c.entries = slices.Clone(old.entries[:kept])
	}
	c.entries = slices.Grow(c.entries, len(shapes))
	for i := range shapes {
		shapes[i] = d.labels()
		metric := cmp.Or(shapes[i].Get(model.MetricNameLabel), c.Common.Get(model.MetricNameLabel))
		c.births = c.births.Add(int32(len(c.entries)), d.Uvarint64())
		c.entries = append(c.entries, CatalogEntry{metric: absence.MetricHash(metric)})
	}
	if kept > 0 && kept == uint64(len(old.entries)) {
		c.names = old.names.Extended(shapes)
	} else {
		c.names = shape.NewList(c.Common, d.Pool.ShareAll(slices.Concat(old.names.Shapes()[:kept], shapes)))
	}
	changed := d.endings(len(c.entries))
	if shared := sharedEntries(c.entries, old.entries); slices.ContainsFunc(changed, func(e ending) bool { return int(e.series) < shared }) {
		c.entries = slices.Clone(c.entries)
	}
	setEndings(c.entries, changed)
	if kept == 0 {
		c.entries = d.entries.Share(c.entries)
	}
	if d.Err() != nil || how != renumberedCatalog && len(c.entries) < len(old.entries) {
		return nil
	}
	c.times = readTraits(&d.Decoder)
	c.absences = absence.ReadAll(&d.Decoder, old.absences, len(c.entries))
	c.pauses = readPauses(&d.Decoder, old.pauses)
	c.inheritAlike(old)
	return c
}

// endings are those of a catalog with so many series.
func (d *LabelDecoder) endings(series int) (all []ending) {
	var e ending
	for range d.Count() {
		e = ending{e.series + d.Uvarint32(), e.ended + uint32(d.Varint64()), e.began, e.pause}
		e.began += uint32(d.Varint64())
		e.pause.Left += uint32(d.Varint64())
		e.pause.Back += uint32(d.Varint64())
		if !d.Require(int(e.series) < series) {
			return nil
		}
		all = append(all, e)
	}
	return all
}

func readTraits(d *codec.Decoder) (t Traits) {
	for _, field := range fieldsOf(&t.Times) {
		*field = time.Duration(d.Varint64()) * time.Millisecond
	}
	t.Members = unique.Make(member.Labels(d.Bytes())).Value()
	t.Grade = evidence.Grade(d.UpTo(uint64(evidence.Grades - 1)))
	t.setFlags(d.Byte())
	t.Origins = PackedOrigins(d.Text())
	return t
}
