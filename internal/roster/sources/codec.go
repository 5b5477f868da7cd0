package sources

import (
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// addressBits is how many the number of a witness's addresses takes.
const addressBits = 3

func (w *Witness) numbers() []*int64 {
	return []*int64{&w.alternated, &w.doubt.From, &w.doubt.To, &w.conflict.From, &w.conflict.To, &w.period, &w.alone, &w.heldAt}
}

// Encode writes what DecodeWitnesses needs.
func (all Witnesses) Encode(e *encoding.Encbuf) {
	e.PutUvarint(len(all))
	for _, w := range all {
		e.PutUvarint32(uint32(w.Column))
		for _, n := range w.numbers() {
			e.PutVarint64(*n)
		}
		e.PutUvarint(w.back.pack()<<addressBits | len(w.addresses))
		for _, a := range w.addresses {
			e.PutUvarint32(a.origin)
			for _, n := range []int64{a.since, a.last, a.gap, int64(a.turns)} {
				e.PutVarint64(n)
			}
		}
	}
}

// DecodeWitnesses is for a producer with so many series. It leaves any error in d.
func DecodeWitnesses(d *codec.Decoder, series int) (all Witnesses) {
	for range d.UpTo(uint64(series)) {
		w := Witness{Column: int32(d.UpTo(uint64(series - 1)))}
		for _, n := range w.numbers() {
			*n = d.Varint64()
		}
		head := d.UpTo(1<<8 - 1)
		w.back = unpackStepsBack(head >> addressBits)
		d.Require(head%(1<<addressBits) <= mostAddresses)
		for range head % (1 << addressBits) {
			w.addresses = append(w.addresses, address{origin: d.Uvarint32(), since: d.Varint64(), last: d.Varint64(), gap: d.Varint64(), turns: int(d.Varint64())})
		}
		all = append(all, w)
	}
	return all
}

// Encode gives each series a 0 if it has the owner of the one before.
func (s Scopes) Encode(e *encoding.Encbuf) {
	e.PutUvarint(len(s))
	var previous owner
	for _, o := range s {
		if o == previous {
			e.PutByte(0)
			continue
		}
		e.PutByte(1)
		for _, n := range []uint32{o.library, o.version, uint32(o.resource), o.former} {
			e.PutUvarint32(n)
		}
		e.PutVarint64(o.formerUntil)
		previous = o
	}
}

// DecodeScopes is for a producer with so many series. It leaves any error in d.
func DecodeScopes(d *codec.Decoder, series int) (s Scopes) {
	var o owner
	for range d.UpTo(uint64(series)) {
		if d.Byte() != 0 {
			o = owner{library: d.Uvarint32(), version: d.Uvarint32(), resource: batch.Stream(d.Uvarint32()), former: d.Uvarint32(), formerUntil: d.Varint64()}
		}
		s = append(s, o)
	}
	return s
}
