package rosterview

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A sentFrom is the series that have come from one origin.
type sentFrom struct {
	ID     uint32
	Series absence.Set
}

// PackedOrigins has the id and the series of each, for readers.
type PackedOrigins string

func (p PackedOrigins) Unpack() (all []sentFrom, ok bool) {
	d := codec.NewDecoder([]byte(p))
	for d.Len() > 0 && d.Err() == nil {
		o := sentFrom{ID: d.Uvarint32()}
		for n := d.Byte(); n > 0; n = d.Byte() {
			word := d.Uvarint64() - 1
			for range n {
				o.Series = append(o.Series, word)
			}
		}
		all = append(all, o)
	}
	return all, d.Err() == nil
}

// OriginsOf returns a hash of each sender of one of a scope's series. It has none if the series
// has not been sent since an upgrade, or only by origins beyond the bound.
func (r *View) OriginsOf(s *Scope, span batch.Span, name labels.Labels) (ids []uint32) {
	r.eachSeries(s, span, func(c *Catalog) bool { return c.ID == name.Get(r.label) }, func(c *Catalog, series int) bool {
		if !labels.Equal(c.names.At(series), name) {
			return true
		}
		all, _ := c.times.Origins.Unpack() // What is damaged is not known.
		for _, o := range all {
			if o.Series.Has(int32(series)) {
				ids = append(ids, o.ID)
			}
		}
		return false
	})
	return ids
}

// MayHaveFrom reports whether any of a scope's series has come from one of some origins, or from none that is known.
func (r *View) MayHaveFrom(s *Scope, span batch.Span, ids []uint32) bool {
	var theirs []sentFrom
	takes := func(c *Catalog) bool {
		all, _ := c.times.Origins.Unpack()
		theirs = slices.DeleteFunc(all, func(o sentFrom) bool { return !slices.Contains(ids, o.ID) })
		return len(theirs) > 0 || len(all) == 0
	}
	return !r.eachSeries(s, span, takes, func(_ *Catalog, series int) (more bool) {
		return len(theirs) > 0 && !slices.ContainsFunc(theirs, func(o sentFrom) bool { return o.Series.Has(int32(series)) })
	})
}

// Origins returns a hash of each of the producer's senders.
func (c *Catalog) Origins() (ids []uint32) {
	all, _ := c.times.Origins.Unpack() // What is damaged is not known.
	for _, o := range all {
		ids = append(ids, o.ID)
	}
	return ids
}

// WithoutLiveHosts deletes from some origins those that have sent for a producer that is live at a position.
func (r *View) WithoutLiveHosts(ids []uint32, position uint64) []uint32 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for i := 0; i < len(r.published) && len(ids) > 0; i++ {
		if then, known := r.published[i].at(position); known && then.State == Live {
			theirs := r.published[i].catalogAt(position).Origins()
			ids = slices.DeleteFunc(ids, func(id uint32) bool { return slices.Contains(theirs, id) })
		}
	}
	return ids
}
