package roster

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

func putMetadata(e *encoding.Encbuf, m batch.Metadata) {
	for _, s := range []string{m.Metric, m.Type, m.Unit, m.Help} {
		e.PutUvarintStr(s)
	}
}

func readMetadata(d *codec.Decoder) batch.Metadata {
	return batch.Metadata{Metric: d.Text(), Type: d.Text(), Unit: d.Text(), Help: d.Text()}
}

func putLabels(e *encoding.Encbuf, l labels.Labels) {
	if l.IsEmpty() {
		e.PutUvarint(0)
	} else {
		e.PutUvarintBytes(batch.SeriesList(nil).Append(l))
	}
}

func readLabels(d *codec.Decoder) labels.Labels {
	sets, err := batch.SeriesList(d.Bytes()).Decode()
	if !d.Require(err == nil && len(sets) <= 1) || len(sets) == 0 {
		return labels.EmptyLabels()
	}
	return sets[0]
}

// A labelEncoder spells a set of labels out the first time, after a 0, and gives its number from then on.
type labelEncoder struct {
	encoding.Encbuf
	spelled map[labels.Labels]int // numbered from 1
}

func (e *labelEncoder) putLabels(l labels.Labels) {
	number := e.spelled[l]
	e.PutUvarint(number)
	if number > 0 {
		return
	}
	if e.spelled == nil {
		e.spelled = map[labels.Labels]int{}
	}
	e.spelled[l] = len(e.spelled) + 1
	putLabels(&e.Encbuf, l)
}

func (e *labelEncoder) putNames(names shape.List) {
	e.putLabels(names.Common())
	e.PutUvarint(names.Len())
	for _, l := range names.Shapes() {
		e.putLabels(l)
	}
}

type labelDecoder struct {
	codec.Decoder
	pool    *shape.Pool
	spelled []labels.Labels
}

func (d *labelDecoder) labels() labels.Labels {
	if number := d.UpTo(uint64(len(d.spelled))); number > 0 {
		return d.spelled[number-1]
	}
	d.spelled = append(d.spelled, d.pool.Share(readLabels(&d.Decoder)))
	return d.spelled[len(d.spelled)-1]
}

func (d *labelDecoder) list() shape.List {
	common, shapes := d.labels(), make([]labels.Labels, d.Count())
	for i := range shapes {
		shapes[i] = d.labels()
	}
	return shape.NewList(common, shapes)
}

func (d *labelDecoder) names() []labels.Labels {
	names := d.list().All()
	for _, l := range names {
		_, twice := l.HasDuplicateLabelNames()
		d.Require(!twice && !l.IsEmpty())
	}
	return names
}

// putAbsences gives each absence as its place, from 1, among those that the reader has, or in full after a 0.
func putAbsences(e *encoding.Encbuf, all, known []*Absence) {
	e.PutUvarint(len(all))
	for _, a := range all {
		place := slices.IndexFunc(known, a.equal) + 1
		e.PutUvarint(place)
		if place > 0 {
			continue
		}
		// No bit is left, so these take numbers that no cause has. Only a Gap can lie ahead or be tentative, and only Limited is followed.
		cause := byte(a.Cause) + bit(a.ahead) + 3*bit(a.followed || a.tentative)
		e.PutByte(bit(a.unproven)<<7 | bit(a.imported)<<6 | bit(a.merged)<<5 | cause<<2 | bit(a.untimed)<<1 | bit(a.unlisted != nil))
		for _, t := range []int64{a.From, a.To, a.interval} {
			e.PutVarint64(t)
		}
		e.PutUvarint(len(a.series))
		for _, word := range a.series {
			e.PutUvarint64(word)
		}
		if a.unlisted != nil {
			a.unlisted.encode(e, known)
		}
	}
}

// encode refers to a known absence if it can, since an episode of refusals grows longer with every scrape.
func (u *unlistedSeries) encode(e *encoding.Encbuf, known []*Absence) {
	place := slices.IndexFunc(known, func(a *Absence) bool { return u.equal(a.unlisted) }) + 1
	e.PutUvarint(place)
	if place > 0 {
		return
	}
	e.PutByte(bit(u.more))
	e.PutUvarint(len(u.values))
	for _, name := range slices.Sorted(maps.Keys(u.values)) {
		e.PutUvarintStr(name)
		e.PutUvarint(len(u.values[name]))
		for _, value := range u.values[name] {
			e.PutUvarintStr(value)
		}
	}
	e.PutUvarint(len(u.metrics))
	for _, metric := range u.metrics {
		e.PutUvarint32(metric)
	}
}

func readUnlisted(d *codec.Decoder, known []*Absence) *unlistedSeries {
	if place := d.UpTo(uint64(len(known))); place > 0 {
		return known[place-1].unlisted
	}
	u := &unlistedSeries{more: d.Byte() != 0, values: map[string][]string{}}
	for range d.Count() {
		name, values := d.Text(), []string(nil)
		for range d.Count() {
			values = append(values, d.Text())
		}
		u.values[name] = values
	}
	for range d.Count() {
		u.metrics = append(u.metrics, d.Uvarint32())
	}
	return u
}

// readAbsences is for a producer with so many series.
func readAbsences(d *codec.Decoder, known []*Absence, series int) (all []*Absence) {
	for range d.Count() {
		var a *Absence
		if place := d.UpTo(uint64(len(known))); place > 0 {
			a = known[place-1]
		} else {
			a = readAbsence(d, known)
		}
		n := len(a.series)
		d.Require(a.Cause <= Gap && (n == 0 || a.series[n-1] != 0 && 64*(n-1)+bits.Len64(a.series[n-1]) <= series))
		all = append(all, a)
	}
	return all
}

func readAbsence(d *codec.Decoder, known []*Absence) *Absence {
	head := d.Byte()
	a := &Absence{absenceSpan: absenceSpan{Cause(head >> 2 & 7), batch.Span{From: d.Varint64(), To: d.Varint64()}, d.Varint64(), head&2 != 0, head>>7 != 0, head&64 != 0, head&32 != 0, false, false, false}}
	switch a.Cause {
	case Gap + 1:
		a.Cause, a.ahead = Gap, true
	case Gap + 3:
		a.Cause, a.tentative = Gap, true
	case Limited + 3:
		a.Cause, a.followed = Limited, true
	}
	for range d.Count() {
		a.series = append(a.series, d.Uvarint64())
	}
	if head&1 != 0 {
		a.unlisted = readUnlisted(d, known)
	}
	return a
}
