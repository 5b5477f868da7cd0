package roster

import (
	"bytes"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A replica with damaged samples borrows them from another, as of its own position. That may be from before the
// lender last started, or older than any cut: after an outage, each replica replays the log from a checkpoint of its own.
// The borrower knows each producer's Through at its position, so the lender has only the late batches to hide. It
// keeps those for as long as the log has their records, and saves them with its checkpoint.

// maxSavedLate bounds what that adds to a checkpoint. A producer that does not fit is lent only as of later positions.
// Pieces take far more there than in memory, and get only a part of it.
const maxSavedLate, maxSavedPieces = 8 << 20, 1 << 20

// LateMask returns a mask that hides only a producer's late samples since a position, which need not be kept.
// Like any mask, it holds for the samples that have been read by the time it is made.
func (r *Roster) LateMask(id string, position uint64) (*Mask, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if position < r.lendsFrom.Load() {
		return nil, rosterview.ErrExpired
	}
	return &Mask{Through: batch.Forever, kept: batch.Forever, roster: r, producer: r.byID[id], position: position, lends: true}, nil
}

// AppendLate adds to a Checkpoint what LateMask needs for the positions from one on, and keeps that in memory too.
// Unlike the checkpoint, it differs from one replica to the next.
func (r *Roster) AppendLate(checkpoint []byte, from uint64) []byte {
	r.lateWanted = from
	e := rosterview.LabelEncoder{Encbuf: encoding.Encbuf{B: checkpoint}}
	e.PutUvarint(len(r.producers)) // No producer has this index, so it ended the last list of an older checkpoint.
	e.PutUvarint64(max(from, r.lendsFrom.Load()))
	for _, p := range r.producers {
		batches := p.late.batches
		dropped := p.late.dropped
		size := p.late.bytes
		if newest := p.late.pieces.newest.Load(); newest > from && e.Len()-len(checkpoint) > maxSavedPieces {
			dropped = max(dropped, newest)
		} else if newest > from {
			pieces, expired := p.late.pieces.batches(from, batch.Forever)
			for i := range pieces {
				size += pieces[i].size()
			}
			dropped = max(dropped, expired)
			batches = append(pieces, batches...)
			slices.SortStableFunc(batches, byPosition)
		}
		for len(batches) > 0 && (batches[0].position <= from || e.Len()-len(checkpoint)+size > maxSavedLate) {
			batches, dropped, size = batches[1:], max(dropped, batches[0].position), size-batches[0].size()
		}
		e.PutUvarint64(dropped)
		e.PutUvarint(len(batches))
		var names shape.List
		for i, b := range batches {
			e.PutUvarint64(b.position)
			e.PutVarint64(b.clock)
			e.PutVarint64(b.from)
			e.PutUvarintBytes(b.holes)
			e.PutUvarintStr(b.sender)
			renamed := i == 0 || !names.Extends(b.names)
			e.PutByte(bit(renamed))
			if renamed {
				names = b.names
				e.PutNames(names)
			}
		}
	}
	return e.Get()
}

// decodeLate reads what AppendLate added, if it was called.
func (r *Roster) decodeLate(d *rosterview.LabelDecoder, hasSenders bool) {
	if d.Len() == 0 {
		r.lendsFrom.Store(r.position)
		return
	}
	d.Require(d.Uvarint() == len(r.producers))
	d.Spelled, r.lateWanted = nil, d.Uvarint64()
	r.lendsFrom.Store(r.lateWanted)
	for _, p := range r.producers {
		l := &p.late
		l.dropped = d.Uvarint64()
		var names shape.List
		for range d.Count() {
			b := lateBatch{position: d.Uvarint64(), clock: d.Varint64(), from: d.Varint64(), holes: bytes.Clone(d.Bytes())}
			if hasSenders {
				b.sender = d.Text()
			}
			if d.Byte() == 1 {
				names = d.List()
			}
			b.names = names
			l.batches, l.bytes = append(l.batches, b), l.bytes+b.size()
		}
		r.lateBytes += l.bytes
		l.count.Store(uint64(len(l.batches)) + min(l.dropped, 1)) // A mask looks at dropped only once it has some to catch up with.
	}
}
