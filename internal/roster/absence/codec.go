package absence

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// respitesFollow is a bit beside an absence's reason.
const respitesFollow = 1 << 6

// AppendAll gives each absence as its place, from 1, among those that the reader has, or in full after a 0.
func AppendAll(e *encoding.Encbuf, all, known []*Absence) {
	e.PutUvarint(len(all))
	for _, a := range all {
		place := slices.IndexFunc(known, a.Equal) + 1
		e.PutUvarint(place)
		if place > 0 {
			continue
		}
		// No bit is left, so these take numbers that no cause has. Only a Gap can lie ahead or be tentative, and only Limited is followed.
		cause := byte(a.Cause) + bit(a.Ahead) + 3*bit(a.Followed || a.Tentative)
		e.PutByte(bit(a.Unproven)<<7 | bit(a.OnlyImported)<<6 | bit(a.Merged)<<5 | cause<<2 | bit(a.Untimed)<<1 | bit(a.Unlisted != nil))
		e.PutVarint64(a.From)
		e.PutVarint64(a.To)
		if a.Reason == Plain && a.Respites == "" {
			e.PutVarint64(a.Interval)
		} else { // No interval is negative, so that says that a reason follows.
			e.PutVarint64(^a.Interval)
			e.PutByte(byte(a.Reason) | bit(a.Respites != "")*respitesFollow)
		}
		if a.Respites != "" {
			e.PutUvarintStr(string(a.Respites))
		}
		e.PutUvarint(len(a.Series))
		for _, word := range a.Series {
			e.PutUvarint64(word)
		}
		if a.Unlisted != nil {
			a.Unlisted.Encode(e, known)
		}
	}
}

// Encode refers to a known absence if it can, since an episode of refusals grows longer with every scrape.
func (u *Unlisted) Encode(e *encoding.Encbuf, known []*Absence) {
	place := slices.IndexFunc(known, func(a *Absence) bool { return u.Equal(a.Unlisted) }) + 1
	e.PutUvarint(place)
	if place > 0 {
		return
	}
	e.PutUvarint(len(u.teams)<<1 | int(bit(u.more)))
	for _, o := range u.teams {
		e.PutUvarintStr(o.selector)
	}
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

func ReadUnlisted(d *codec.Decoder, known []*Absence) *Unlisted {
	if place := d.UpTo(uint64(len(known))); place > 0 {
		return known[place-1].Unlisted
	}
	head := d.UpTo(2 * maxTeamsBytes)
	u := &Unlisted{more: head&1 != 0, values: map[string][]string{}}
	for range head >> 1 {
		u.teams = append(u.teams, ownerOf(d.Text()))
	}
	for range d.Count() {
		name := d.Text()
		values := []string(nil)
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

// ReadAll is for a producer with so many series.
func ReadAll(d *codec.Decoder, known []*Absence, series int) (all []*Absence) {
	count := d.Count()
	all = slices.Grow(all, count)
	for range count {
		var a *Absence
		if place := d.UpTo(uint64(len(known))); place > 0 {
			a = known[place-1]
		} else {
			a = readAbsence(d, known)
		}
		n := len(a.Series)
		d.Require(a.Cause <= Gap && (n == 0 || a.Series[n-1] != 0 && 64*(n-1)+bits.Len64(a.Series[n-1]) <= series))
		all = append(all, a)
	}
	return all
}

func readAbsence(d *codec.Decoder, known []*Absence) *Absence {
	head := d.Byte()
	a := &Absence{Extent: Extent{Cause(head >> 2 & 7), batch.Span{From: d.Varint64(), To: d.Varint64()}, d.Varint64(), head&2 != 0, head>>7 != 0, head&64 != 0, head&32 != 0, false, false, false, Plain, ""}}
	if a.Interval < 0 {
		a.Interval = ^a.Interval
		reason := d.Byte()
		a.Reason = Reason(reason &^ respitesFollow)
		if d.Require(a.Reason <= Unordered) && reason&respitesFollow != 0 {
			a.Respites = Respites(d.Text())
		}
	}
	switch a.Cause {
	case Gap + 1:
		a.Cause = Gap
		a.Ahead = true
	case Gap + 3:
		a.Cause = Gap
		a.Tentative = true
	case Limited + 3:
		a.Cause = Limited
		a.Followed = true
	}
	if words := d.Count(); words > 0 {
		a.Series = make(Set, words)
	}
	for i := range a.Series {
		a.Series[i] = d.Uvarint64()
	}
	if head&1 != 0 {
		a.Unlisted = ReadUnlisted(d, known)
	}
	return a
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}
