package consensustest

import (
	"errors"
	"math/rand/v2"
	"slices"

	"vouch/internal/log/consensus"
)

// segmentBytes is small, so that short runs compact their disks.
const segmentBytes = 32 << 10

// A Disk does what package wal does, in memory. The zero Disk is empty.
type Disk struct {
	// Failing has the reads of a running member give errors, and harms nothing.
	Failing bool

	segments []segment
	count    uint64 // The sentinel file's.
	copied   bool
	open     bool // The last segment is this process's.
}

type segment struct {
	consensus.Segment
	records [][]byte // nil where one is damaged.
}

// Copy returns the disk as a tool would copy its files.
func (d *Disk) Copy() Disk {
	c := d.Snapshot()
	c.copied = true
	return c
}

// Snapshot returns the disk as a snapshot of its volume would have it. Nothing on it shows that it is not the original.
func (d *Disk) Snapshot() Disk {
	c := *d
	c.segments = slices.Clone(d.segments)
	for i := range c.segments {
		c.segments[i].records = slices.Clone(c.segments[i].records)
	}
	return c
}

// DamageAt makes a few records in a row unreadable, a share of the way through one of the Segments, if there is such a one.
func (d *Disk) DamageAt(segment int, share float64) {
	if segment >= 0 && segment < len(d.segments) {
		records := d.segments[segment].records
		from := int(share * float64(len(records)))
		clear(records[from:min(len(records), from+5)])
	}
}

// Segments lists the files, oldest first.
func (d *Disk) Segments() (all []consensus.Segment) {
	for _, s := range d.segments {
		all = append(all, s.Segment)
	}
	return all
}

func (d *Disk) replay() *consensus.Replay {
	replay := &consensus.Replay{Copied: d.copied, Count: d.count}
	for _, s := range d.segments {
		for i, record := range s.records {
			if record == nil {
				replay.Break()
			} else {
				replay.Add(consensus.Location{Segment: s.ID, Offset: uint32(i), Size: uint32(len(record))}, record)
			}
		}
		replay.Break()
	}
	d.open = false
	return replay
}

func (d *Disk) read(at consensus.Location) ([]byte, error) {
	if d.Failing {
		return nil, consensus.ErrUnreadable
	}
	for _, s := range d.segments {
		if s.ID == at.Segment && s.records[at.Offset] != nil {
			return s.records[at.Offset], nil
		}
	}
	return nil, errors.New("the record is damaged or gone")
}

func (d *Disk) write(w *consensus.Write) []consensus.Location {
	at := d.append(w)
	d.count = w.Count
	d.copied = false
	d.segments = slices.DeleteFunc(d.segments, func(s segment) bool { return s.ID < w.Release && !slices.Contains(w.Keep, s.ID) })
	return at
}

// tear leaves any of the records of a write that was not synced, or all of them.
func (d *Disk) tear(w *consensus.Write, rng *rand.Rand) {
	kept := rng.Float64() * 1.5
	for _, at := range d.append(w) {
		if rng.Float64() > kept {
			d.segments[len(d.segments)-1].records[at.Offset] = nil
		}
	}
}

func (d *Disk) append(w *consensus.Write) (at []consensus.Location) {
	if n := len(d.segments); n == 0 {
		d.segments = []segment{{Segment: consensus.Segment{ID: 1}}}
	} else if last := d.segments[n-1]; !d.open || last.Size >= segmentBytes {
		d.segments = append(d.segments, segment{Segment: consensus.Segment{ID: last.ID + 1}})
	}
	d.open = true
	s := &d.segments[len(d.segments)-1]
	for i := range w.Len() {
		record := w.AppendRecord(nil, i)
		at = append(at, consensus.Location{Segment: s.ID, Offset: uint32(len(s.records)), Size: uint32(len(record))})
		s.records = append(s.records, record)
		s.Size += uint32(len(record))
	}
	return at
}
