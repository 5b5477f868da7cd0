package rosterview

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A Departure is a retired producer that has left its roster for a bucket, with all that it ever lacked. It has no series, as
// if they had been forgotten. Objects keep these for as long as the retention, so the encoding must not change:
//
//	ID | its time | the time of its absences | a field with its seal, its interval, its traits and its absences
type Departure struct {
	ID      string
	Time    batch.Span // of its samples and its absences
	Lacks   batch.Span // covers its absences. From is after To if it has none
	Encoded []byte     // all of it

	rest []byte
}

var errDeparture = errors.New("a producer that has left the roster cannot be read")

// AppendDeparture appends a producer as it was last published, unless it is not retired, or had samples or absences from a time on.
// It is for the goroutine that publishes.
func (r *View) AppendDeparture(dst []byte, p *Trail, before int64) []byte {
	if !isPublished(r.published, p) {
		return dst
	}
	row := &r.published[p.Index]
	c := row.Catalog
	lacks := never
	for _, a := range c.absences {
		lacks = batch.Span{From: min(lacks.From, a.From), To: max(lacks.To, a.To)}
	}
	if row.State != Retired || max(row.Through, lacks.To) >= before {
		return dst
	}
	var rest encoding.Encbuf
	for _, t := range []int64{row.Earliest, row.Through, row.Seal, int64(row.Interval)} {
		rest.PutVarint64(t)
	}
	putTraits(&rest, c.times)
	absence.AppendAll(&rest, absence.Renumbered(c.absences, slices.Repeat([]int32{-1}, len(c.entries)), c.names), nil)
	e := encoding.Encbuf{B: dst}
	e.PutUvarintStr(p.ID)
	for _, t := range []int64{min(row.Earliest-1, lacks.From), max(row.Through, lacks.To), lacks.From, lacks.To} {
		e.PutVarint64(t)
	}
	e.PutUvarintBytes(rest.Get())
	return e.Get()
}

// EachDeparture visits those that AppendDeparture has appended. They share its memory.
func EachDeparture(all []byte, visit func(Departure) error) error {
	for d := codec.NewDecoder(all); d.Len() > 0; {
		start := d.Rest()
		one := Departure{ID: d.Text(), Time: batch.Span{From: d.Varint64(), To: d.Varint64()}, Lacks: batch.Span{From: d.Varint64(), To: d.Varint64()}, rest: d.Bytes()}
		one.Encoded = start[:len(start)-d.Len()]
		if d.Err() != nil {
			return errDeparture
		} else if err := visit(one); err != nil {
			return err
		}
	}
	return nil
}

// Row returns it as its roster had it.
func (one Departure) Row() (Row, error) {
	d := codec.NewDecoder(one.rest)
	row := Row{Earliest: d.Varint64(), Progress: Progress{Through: d.Varint64(), Seal: d.Varint64(), Interval: int32(d.Varint64()), State: Retired}}
	row.Forgotten = row.Through
	row.Catalog = &Catalog{ID: one.ID, Common: labels.EmptyLabels(), Born: row.Earliest, forgotten: row.Through, times: readTraits(&d), absences: absence.ReadAll(&d, nil, 0)}
	if d.End() != nil {
		return row, errDeparture
	}
	return row, nil
}

// MayLack reports whether one of some selectors may select a series that a departed producer lacked.
func (p *Row) MayLack(selectors []Selector) bool {
	return slices.ContainsFunc(p.Catalog.absences, func(a *Absence) bool {
		return slices.ContainsFunc(selectors, func(s Selector) bool { return s.mayMatch(a.Unlisted) })
	})
}

// Forgive takes the absences for which a test is true from a departed producer, and from its life in the roster once it is joined with that.
// present may be nil.
func (p *Row) Forgive(present *Catalog, isFilled func(of *Catalog, a *Absence) bool) {
	p.Catalog.absences = slices.DeleteFunc(p.Catalog.absences, func(a *Absence) bool { return isFilled(p.Catalog, a) })
	for n := 0; present != nil && n < len(present.absences); n++ {
		if a := present.absences[n]; a.Cause == Overdue && isFilled(present, a) {
			p.Catalog.supplied = append(p.Catalog.supplied, a)
		}
	}
}

// join adds another life of the same producer, one that has departed. It may also be the same life, if a move was begun twice.
func (p *Row) join(departed *Row) {
	was, other := p.Catalog, departed.Catalog
	c := &Catalog{ID: was.ID, Common: was.Common, Born: min(was.Born, other.Born), names: was.names, entries: slices.Clone(was.entries), births: was.births,
		absences: slices.Clip(was.absences), pauses: was.pauses, times: was.times, forgotten: max(was.forgotten, other.forgotten)}
	for i, e := range c.entries {
		if e.began == 0 && was.Born > c.Born+StartingTogether && was.Born != batch.Forever {
			c.entries[i].began = uint32((was.Born + 999) / 1000)
		}
	}
	if other.supplied != nil {
		c.absences = slices.DeleteFunc(slices.Clone(c.absences), func(a *Absence) bool { return slices.ContainsFunc(other.supplied, a.Equal) })
	}
	for _, a := range other.absences {
		if !slices.ContainsFunc(was.absences, a.Equal) {
			c.absences = append(c.absences, a)
		}
	}
	p.Catalog, p.Earliest, p.Forgotten = c, min(p.Earliest, departed.Earliest), max(p.Forgotten, departed.Forgotten)
	if p.State == Retired {
		p.Through, p.Seal = max(p.Through, departed.Through), max(p.Seal, departed.Seal)
	}
}

// Readmitting returns a view of one position, for one query, in which some departed producers are back. Of the others it has those of a scope
// and those with some names. It is read like a roster that had never let anybody go, with a scope of its own.
func (r *View) Readmitting(departed []Row, s *Scope, names []string, position uint64) (*View, error) {
	b, err := r.rowsAt(s, names, departed, position)
	if err != nil {
		return nil, err
	}
	places := make(map[string]int, len(b.items))
	for i, row := range b.items {
		places[row.Catalog.ID] = i
	}
	for _, row := range departed {
		if i, known := places[row.Catalog.ID]; known {
			b.items[i].join(&row)
		} else {
			places[row.Catalog.ID], b.items = len(b.items), append(b.items, row)
		}
	}
	for i := range b.items {
		b.items[i].Position, b.items[i].Producer = position, &Trail{ID: b.items[i].Catalog.ID, Index: i}
	}
	fuller := New(r.label)
	fuller.show(&b, fuller.transitionsOf(&b))
	return fuller, nil
}

// rowsAt returns an update with a scope's producers, those with some names, and the namesakes of some others.
func (r *View) rowsAt(s *Scope, names []string, others []Row, position uint64) (b Update, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	members := s.membersAt(r, position)
	wanted := slices.Concat(members.producers(), members.onlyUnlisted)
	r.mu.RLock()
	defer r.mu.RUnlock()
	then, kept := r.at(position)
	if !kept {
		return b, ErrExpired
	}
	want := func(name string) {
		if p := r.byID[name]; p != nil && isPublished(r.published, p) {
			wanted = append(wanted, int32(p.Index))
		}
	}
	for _, name := range names {
		want(name)
	}
	for i := range others {
		want(others[i].Catalog.ID)
	}
	slices.Sort(wanted)
	b = Update{Publication: Publication{Position: position, Clock: then.Clock}, Outages: r.shownOutages, Moved: r.Moved()}
	for _, producer := range slices.Compact(wanted) {
		p := &r.published[producer]
		if progress, known := p.at(position); known {
			c := p.catalogAt(position)
			b.items = append(b.items, Row{Progress: progress, Earliest: c.Born, Arrived: p.Arrived, Catalog: c})
		}
	}
	return b, nil
}
