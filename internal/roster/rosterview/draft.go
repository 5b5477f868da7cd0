package rosterview

import (
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
)

// A Draft is what a producer's next catalog is made from.
type Draft struct {
	ID              string
	Born, Forgotten int64
	Renumbered      uint64 // counts the times that Names has lost some
	Names           shape.List
	Births          Births
	Lives           Lives
	Reborn          map[int32]uint32 // by column, the end of the newest pause that is forgotten
	Absences        []*Absence
	Traits          Traits
	Pauses          []SeriesPause
}

// Lives tells the times of each series' first and last sample, and whether it has ended for every sender.
type Lives interface {
	Life(column int32) (first, last int64, ended bool)
}

// Continues reports whether a catalog, which may be nil, can be extended.
func (d *Draft) Continues(old *Catalog) bool {
	return old != nil && old.renumbered == d.Renumbered && old.entries != nil && old.Born == d.Born
}

// Extend returns a catalog that has the draft's absences and new series, and is otherwise like the old one. It takes no pass over the others.
func (d *Draft) Extend(old *Catalog) *Catalog {
	c := d.begin(old)
	c.entries = old.entries
	c.pauses = old.pauses
	c.times.Grade = old.times.Grade
	c.times.setFlags(old.times.flags())
	d.withNewSeries(c).inheritAlike(old)
	return c
}

func (d *Draft) begin(old *Catalog) *Catalog {
	c := &Catalog{ID: d.ID, Common: old.Common, Born: d.Born, renumbered: d.Renumbered, forgotten: d.Forgotten, absences: d.Absences, times: d.Traits}
	c.shareAbsences(old)
	return c
}

// Build reuses what it can of the last catalog, which may be nil.
func (d *Draft) Build(old *Catalog, arrays *shape.Arrays[CatalogEntry]) *Catalog {
	if old == nil || old.renumbered != d.Renumbered {
		old = new(Catalog)
	}
	c := d.begin(old)
	scratch := entryBuffers.Get().(*[]CatalogEntry)
	defer entryBuffers.Put(scratch)
	c.entries = (*scratch)[:0]
	for i, e := range old.entries {
		c.entries = append(c.entries, d.entry(i, e.metric))
	}
	d.withNewSeries(c).addPauses(d, old.pauses)
	c.inheritAlike(old)
	*scratch = c.entries
	if had := len(old.entries); had > 0 && slices.Equal(old.entries, c.entries[:had]) {
		c.entries = append(old.entries, c.entries[had:]...)
	} else {
		c.entries = arrays.Share(c.entries)
	}
	return c
}

// entryBuffers are for entries that will mostly turn out to be those of the last catalog.
var entryBuffers = sync.Pool{New: func() any { return new([]CatalogEntry) }}

// withNewSeries completes a catalog's entries. It only appends, so an older catalog may have the same array.
func (d *Draft) withNewSeries(c *Catalog) *Catalog {
	c.names = d.Names
	c.births = d.Births
	for i := len(c.entries); i < d.Names.Len(); i++ {
		c.entries = append(c.entries, d.entry(i, absence.MetricHash(c.names.Get(i, model.MetricNameLabel))))
		agrees := true
		c.Common.Range(func(l labels.Label) { agrees = agrees && c.names.Get(i, l.Name) == l.Value })
		switch {
		case i == 0:
			c.Common = c.names.At(i)
		case !agrees:
			c.Common = absence.Intersect(c.Common, c.names.At(i))
		}
	}
	return c
}

// entry leaves out the series' pauses.
func (d *Draft) entry(column int, metric uint32) CatalogEntry {
	first, last, ended := d.Lives.Life(int32(column))
	e := CatalogEntry{metric: metric}
	if first != batch.Forever && first > d.Born+StartingTogether {
		e.began = uint32((first + 999) / 1000)
	}
	if ended {
		e.ended = uint32(max(1, (last+999)/1000))
	}
	return e
}

// addPauses gives a new catalog its producer's pauses, and uses the old one's where they have not changed.
func (c *Catalog) addPauses(d *Draft, old []*earlierPause) {
	for i, back := range d.Reborn {
		c.entries[i].began = back
	}
	listed := func(yield func(int32, Interlude) bool) {
		for _, pause := range d.Pauses {
			if pause.Back > d.Reborn[pause.Column] && !yield(pause.Column, pause.Interlude) {
				return
			}
		}
	}
	for i, pause := range listed {
		if pause.Left >= c.entries[i].pause.Left {
			c.entries[i].pause = pause
		}
	}
	var kept []Interlude
	for i, pause := range listed {
		if pause.Left < c.entries[i].pause.Left {
			kept = append(kept, pause)
		}
	}
	slices.SortFunc(kept, Interlude.Compare)
	kept = slices.Compact(kept)
	kept = kept[max(0, len(kept)-MaxEarlierPauses):]
	for _, pause := range kept {
		c.pauses = append(c.pauses, &earlierPause{Interlude: pause})
	}
	for i, pause := range listed {
		if n, found := slices.BinarySearchFunc(kept, pause, Interlude.Compare); found && pause.Left < c.entries[i].pause.Left {
			c.pauses[n].series.Add(i)
		}
	}
	for n, pause := range c.pauses {
		if same := slices.IndexFunc(old, pause.equal); same >= 0 {
			c.pauses[n] = old[same]
		}
	}
}

// shareAbsences uses the old catalog's descriptions of unlisted series where they have not changed. Those take
// kilobytes, are made anew for each catalog, and are kept for a CutLife.
func (c *Catalog) shareAbsences(old *Catalog) {
	for i, a := range c.absences {
		if a.Unlisted == nil || slices.Contains(old.absences, a) {
			continue
		}
		if j := slices.IndexFunc(old.absences, a.Equal); j >= 0 {
			c.absences[i] = old.absences[j]
		} else if j := slices.IndexFunc(old.absences, func(o *Absence) bool { return a.Unlisted.Equal(o.Unlisted) }); j >= 0 {
			c.absences[i] = &Absence{Extent: a.Extent, Series: a.Series, Unlisted: old.absences[j].Unlisted}
		}
	}
}

// EncodeLag writes those parts of a published catalog that lag behind the draft.
func (d *Draft) EncodeLag(e *LabelEncoder, shown *Catalog) {
	now := make([]CatalogEntry, d.Names.Len())
	for i := range now {
		now[i] = d.entry(i, 0)
	}
	e.putEndings(endings(shown.entries, now))
	putPauses(&e.Encbuf, shown.pauses, nil)
	e.PutByte(byte(shown.times.Grade))
	e.PutByte(shown.times.flags())
}

// DecodeLag returns that catalog again, without its absences.
func (d *Draft) DecodeLag(from *LabelDecoder) *Catalog {
	c := d.withNewSeries(&Catalog{ID: d.ID, Born: d.Born, renumbered: d.Renumbered})
	setEndings(c.entries, from.endings(d.Names.Len()))
	c.pauses = readPauses(&from.Decoder, nil)
	c.times.Grade = evidence.Grade(from.UpTo(uint64(evidence.Grades - 1)))
	c.times.setFlags(from.Byte())
	return c
}
