package roster

import (
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// encodeHA ends a checkpoint with the producers that have had replicas.
func (r *Roster) encodeHA(e *encoding.Encbuf) {
	for _, p := range r.producers {
		if p.leader == 0 {
			continue
		}
		e.PutUvarint(p.Index)
		e.PutUvarint32(uint32(p.leader))
		e.PutVarint64(p.handover)
		e.PutVarint64(p.heldDue)
		e.PutVarint64(p.pairedFrom)
		for _, s := range p.series {
			e.PutUvarint32(uint32(s.replica))
			e.PutByte(bit(s.said(unmixed))<<1 | bit(s.said(covered)))
		}
		e.PutUvarint(0) // holes, which only format 4 kept
		var held batch.Batch
		for i, h := range p.held {
			held.Samples.Append(h.T, h.F, h.H)
			held.Samples.Ends = append(held.Samples.Ends, uint32(i+1))
		}
		e.PutUvarintBytes(held.AppendTo(nil))
		for _, h := range p.held {
			e.PutUvarint32(uint32(h.Series))
			e.PutUvarint32(uint32(h.replica))
		}
	}
}

func (r *Roster) decodeHA(d *codec.Decoder, current bool) error {
	for d.Len() > 0 && d.Err() == nil {
		index := d.Uvarint64()
		if index == uint64(len(r.producers)) && d.Len() > 0 { // See AppendLate.
			break
		} else if index >= uint64(len(r.producers)) {
			return errDamaged
		}
		p := r.producers[index]
		p.haState = haState{leader: batch.HAReplica(d.Uvarint32()), handover: d.Varint64(), heldDue: d.Varint64()}
		if current {
			p.pairedFrom = d.Varint64()
		}
		for i := range p.series {
			p.series[i].replica = batch.HAReplica(d.Uvarint32())
			if current {
				words := d.Byte()
				p.series[i].say(covered, words&1 != 0)
				p.series[i].say(unmixed, words&2 != 0)
			}
		}
		for range 4 * d.Count() { // holes, which only format 4 kept
			d.Varint64()
		}
		var held batch.Batch
		if p.leader == 0 || held.Decode(d.Bytes()) != nil {
			return errDamaged
		}
		for i, t := range held.Samples.Times {
			series, replica := d.Uvarint32(), batch.HAReplica(d.Uvarint32())
			if uint64(series) >= uint64(len(p.series)) || replica == 0 {
				return errDamaged
			}
			h := heldSample{Sample{Series: int32(series), T: t, F: held.Samples.Floats[i]}, replica}
			if held.Samples.Histograms != nil {
				h.H = held.Samples.Histograms[i]
			}
			p.held = append(p.held, h)
		}
	}
	return nil
}
