// Package moved is what a shard knows of its days in a bucket: which object has each, what has been deleted from them since, and
// how far the next is on its way there. All of it follows from the shard's log. Package history has the objects themselves.
package moved

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A Date is the first millisecond of a day in UTC.
type Date int64

// DayLength is in milliseconds.
const DayLength = 24 * 3600_000

// DateOf returns the day of a time.
func DateOf(t int64) Date { return Date(t - (t%DayLength+DayLength)%DayLength) }

// End is the first millisecond of the next day.
func (d Date) End() int64 { return int64(d) + DayLength }

// Span is all of the day.
func (d Date) Span() batch.Span { return batch.Span{From: int64(d) - 1, To: d.End() - 1} }

// Meets reports whether some of a span is in the day.
func (d Date) Meets(s batch.Span) bool { return max(s.From, int64(d)-1) < min(s.To, d.End()-1) }

func (d Date) String() string { return time.UnixMilli(int64(d)).UTC().Format(time.DateOnly) }

// A Part is some bytes of an object.
type Part struct {
	At, Bytes int64
	CRC       uint32
}

// An Object has the samples of one day of a shard, and the producers that have left the roster with that day.
type Object struct {
	Name           string
	Bytes, Samples int64
	Shards         int   // that its cluster had. After a restore into more, several list it, and each takes its own producers
	First          int64 `json:",omitzero"` // the time of its oldest sample
	Contents       Part
	Departures     Part  `json:",omitzero"`
	Reach          int64 `json:",omitzero"` // the oldest time that those tell of, which may be long before the day
}

// A Damage is how much of an object fails to be read. Each takes in the one before.
type Damage int

const (
	Sound        Damage = iota
	InSamples           // or in their index
	InDepartures        // as when it is missing
	PutBack             // is never in a log: a move reads all of an object that was given up, or fails
)

// A Day is one that has moved. Its Name is empty if format 8 has given up its object.
type Day struct {
	Date Date
	Object
	Listed uint64 // the position at which the object took its samples' place
	Clean  uint64 // no erasure up to this position concerns the object
	// GivenUp is what reads do without, wherever they find it damaged. Its time is named as lost.
	GivenUp Damage `json:",omitzero"`
}

// DoesWithout reports whether a read passes over a part of its object that is missing or damaged.
func (d Day) DoesWithout(p Part) bool {
	return d.GivenUp == InDepartures || d.GivenUp == InSamples && p != d.Departures
}

// An Erasure is a deletion that some objects still have the samples of.
type Erasure struct {
	Position uint64
	Span     batch.Span
	Selector []Matcher // none for all series
}

// A Matcher has bytes, since JSON would rewrite text that is not UTF-8.
type Matcher struct {
	Type        labels.MatchType
	Name, Value []byte
}

// Matchers compiles its selector.
func (e Erasure) Matchers() (all []*labels.Matcher, _ error) {
	for _, m := range e.Selector {
		compiled, err := labels.NewMatcher(m.Type, string(m.Name), string(m.Value))
		if err != nil {
			return nil, err
		}
		all = append(all, compiled)
	}
	return all, nil
}

// Concerns reports whether a day's object may have samples that it has deleted.
func (e Erasure) Concerns(d Day) bool {
	return e.Position > d.Clean && d.Samples > 0 && d.Date.Meets(e.Span)
}

// Days are those of one shard. They never change, and are nil until the first has moved.
type Days struct {
	List     []Day     // oldest first
	Erasures []Erasure `json:",omitempty"`
	Until    int64     // the end of the latest day that has ever moved. Earlier ones may yet have to
	Changed  uint64    // the latest position at which a day was listed
	Where    string    // the bucket, as its last mover was given it. It is for people, and for checking a backup
}

// Reach reports whether a read of the times after one may need them.
func (all *Days) Reach(after int64) bool { return all != nil && after < all.Until-1 }

// During returns those that meet a span. The list is shared.
func (all *Days) During(s batch.Span) []Day {
	if !all.Reach(s.From) || s.From >= s.To {
		return nil
	}
	first, _ := all.place(DateOf(max(s.From, batch.Never) + 1))
	end, _ := all.place(Date(min(s.To, batch.Forever) + 1))
	return all.List[first:max(first, end)]
}

func (all *Days) place(d Date) (int, bool) {
	return slices.BinarySearchFunc(all.List, d, func(day Day, d Date) int { return cmp.Compare(day.Date, d) })
}

// On returns the day of a date, or the zero one.
func (all *Days) On(d Date) Day {
	if found := all.During(d.Span()); len(found) > 0 {
		return found[0]
	}
	return Day{}
}

// Earliest is the time of their oldest sample, or batch.Forever.
func (all *Days) Earliest() int64 {
	for _, d := range all.During(batch.Span{From: batch.Never, To: batch.Forever}) {
		if d.Samples > 0 {
			return d.First
		}
	}
	return batch.Forever
}

// ErasuresOf returns those that concern a day.
func (all *Days) ErasuresOf(d Day) (own []Erasure) {
	for _, e := range all.Erasures {
		if e.Concerns(d) {
			own = append(own, e)
		}
	}
	return own
}

// With returns days in which one is new, or has changed.
func (all *Days) With(d Day) *Days {
	next := *cmp.Or(all, &Days{Until: batch.Never})
	next.List = slices.Clone(next.List)
	if i, found := next.place(d.Date); found {
		next.List[i] = d
	} else {
		next.List = slices.Insert(next.List, i, d)
	}
	next.Until, next.Changed = max(next.Until, d.Date.End()), max(next.Changed, d.Listed)
	return next.tidied()
}

// From returns the days that are not over at a time.
func (all *Days) From(t int64) *Days {
	if all == nil || len(all.List) == 0 || all.List[0].Date.End() > t {
		return all
	}
	next := *all
	next.List = slices.DeleteFunc(slices.Clone(all.List), func(d Day) bool { return d.Date.End() <= t })
	return next.tidied()
}

// Erasing returns the days after a deletion at a position.
func (all *Days) Erasing(position uint64, matchers []*labels.Matcher, span batch.Span) *Days {
	if len(all.During(span)) == 0 {
		return all
	}
	e := Erasure{Position: position, Span: span}
	for _, m := range matchers {
		e.Selector = append(e.Selector, Matcher{m.Type, []byte(m.Name), []byte(m.Value)})
	}
	next := *all
	next.Erasures = append(slices.Clip(all.Erasures), e)
	return next.tidied()
}

// tidied drops the erasures that have been carried out.
func (all Days) tidied() *Days {
	all.Erasures = slices.DeleteFunc(slices.Clone(all.Erasures), func(e Erasure) bool { return !slices.ContainsFunc(all.During(e.Span), e.Concerns) })
	if len(all.Erasures) == 0 { // A replica that has decoded them has nil, too.
		all.Erasures = nil
	}
	return &all
}

// Encode returns nothing for nil.
func Encode[T Days | Move | Step](v *T) []byte {
	if v == nil {
		return nil
	}
	text, _ := json.Marshal(v) // Plain values cannot fail.
	return text
}

// Decode reads what Encode wrote. It fails at a field that it does not know.
func Decode[T Days | Move](text []byte) (*T, error) {
	if len(text) == 0 {
		return nil, nil
	}
	v := new(T)
	return v, format.DecodeJSON(text, v)
}
