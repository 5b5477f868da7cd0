package roster

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A result that is sent under a recorded name is a copy only if its sender sends the rule's inputs too. Lanes cannot show
// that, since all pushers without a replica label share one. So a producer notes from where each of its series has come.

const (
	// A host has few senders. The producer with no name has the totals of every Prometheus that pushes.
	maxOrigins, maxOriginsOfTotals = 8, 1024
	// maxOriginBits leaves a producer with very many series fewer origins.
	maxOriginBits = 4 << 20
	// originIdle is for how long an origin must have been silent to give its place to another.
	originIdle = 10 * 60_000
)

// An origin is a collector, or an address that pushes with one replica label.
type origin struct {
	id     uint32
	heard  int64
	series absence.Set
	full   int // so many of that set's first words are known to be full
}

// origins are those of one producer.
type origins struct {
	all    []origin
	packed rosterview.PackedOrigins // or "" if they have changed since
}

func originOf(b *batch.Batch) uint32 {
	if b.Kind != batch.Push {
		return uint32(b.Stream)
	}
	return b.Origin ^ uint32(b.HAReplica)
}

func (in *intake) noteOrigin() {
	p := in.producer
	most := maxOrigins
	if p.ID == "" {
		most = max(most, min(maxOriginsOfTotals, maxOriginBits/p.columns.size))
	}
	o := p.origins.placeOf(originOf(in.batch), in.roster.clock, most)
	if o == nil {
		return
	}
	o.heard = in.roster.clock
	for _, column := range in.columns {
		if column >= 0 && !o.series.Has(column) {
			o.series.Add(column)
			p.origins.packed = ""
			p.recatalog = true
		}
	}
}

// placeOf returns nil if there is no room.
func (s *origins) placeOf(id uint32, now int64, most int) *origin {
	oldest := 0
	for i := range s.all {
		if s.all[i].id == id {
			return &s.all[i]
		} else if s.all[i].heard < s.all[oldest].heard {
			oldest = i
		}
	}
	if len(s.all) >= most {
		if s.all[oldest].heard > now-originIdle {
			return nil
		}
		s.all = slices.Delete(s.all, oldest, oldest+1)
	}
	s.all = append(s.all, origin{id: id})
	return &s.all[len(s.all)-1]
}

func (s *origins) renumber(places []int32) {
	for i, o := range s.all {
		s.all[i].series = nil
		s.all[i].full = 0
		for column := range o.series.All {
			if places[column] >= 0 {
				s.all[i].series.Add(places[column])
			}
		}
	}
	s.packed = ""
}

func (s *origins) pack() rosterview.PackedOrigins {
	if s.packed != "" {
		return s.packed
	}
	var e encoding.Encbuf
	for i := range s.all {
		o := &s.all[i]
		for o.full < len(o.series) && o.series[o.full] == math.MaxUint64 {
			o.full++
		}
		e.PutUvarint32(o.id)
		for words := o.series; len(words) > 0; { // Mostly it has sent all the series, or one run of them.
			n := min(max(1, o.full-(len(o.series)-len(words))), math.MaxUint8)
			for n < len(words) && n < math.MaxUint8 && words[n] == words[0] {
				n++
			}
			e.PutByte(byte(n))
			e.PutUvarint64(words[0] + 1)
			words = words[n:]
		}
		e.PutByte(0)
	}
	s.packed = rosterview.PackedOrigins(e.Get())
	return s.packed
}

func (s *origins) encode(e *encoding.Encbuf) {
	e.PutUvarintStr(string(s.pack()))
	for _, o := range s.all {
		e.PutVarint64(o.heard)
	}
}

func decodeOrigins(d *codec.Decoder, columns int) origins {
	sent, ok := rosterview.PackedOrigins(d.Text()).Unpack()
	d.Require(ok)
	var all []origin
	for i, from := range sent {
		all = append(all, origin{id: from.ID, series: from.Series, heard: d.Varint64()})
		for column := range all[i].series.All {
			d.Require(int(column) < columns)
		}
	}
	return origins{all: all}
}
