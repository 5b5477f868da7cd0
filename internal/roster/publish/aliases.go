package publish

import (
	"cmp"
	"slices"
	"sync"

	"vouch/internal/wire/batch"
)

// A live sender that lacks an imported series may have it under other labels, and a sum would then count it twice. The sign is
// a stranger: a series of the same metric and member, at a time when that sender has it and the import does not.

type memberMetric struct {
	member uint64
	metric string
}

// An alias is a time for which a series is shown under other labels.
type alias struct {
	Spans
	imported Spans // when the import has those too. Its own two series are not one
	isNamed  bool  // answers about its own labels lack it
}

func (f *filler) strangersOf(key memberMetric) *strangers {
	if f.strangers == nil {
		f.strangers = map[memberMetric]*strangers{}
		for _, other := range f.source.Lanes() {
			for i := int32(0); other != f.lane && int(i) < len(f.columns); i++ {
				if lives := f.claims.of(other).Lives(i).WithoutAll(slices.Clone(f.claims.of(f.lane).Cover(i))); lives != nil {
					its := memberMetric{f.source.Member(i), f.source.Metric(i)}
					f.strangers[its] = cmp.Or(f.strangers[its], &strangers{})
					f.strangers[its].all = append(f.strangers[its].all, stranger{column: i, lane: other, lives: lives})
				}
			}
		}
	}
	return cmp.Or(f.strangers[key], &strangers{})
}

// aliased returns a function that finds an alias of the series in hand beside a value, which would be shown for a span.
func (f *filler) aliased() func(shown batch.Span, interval int64) (alias, bool) {
	all := sync.OnceValue(f.aliases)
	return func(shown batch.Span, interval int64) (alias, bool) {
		for _, a := range all() {
			if !a.imported.Has(shown.From+1) && a.Within(batch.Span{From: shown.From - interval, To: shown.To + interval}) != nil {
				a.isNamed = a.isNamed && a.Has(shown.From-2*interval) && a.Has(shown.From+1) // Two senders are relabelled one after the other.
				return a, true
			}
		}
		return alias{}, false
	}
}

func (f *filler) aliases() (all []alias) {
	own, t, member := f.source.Labels(f.column), f.targetOf(f.column), f.source.Member(f.column)
	among := f.strangersOf(memberMetric{member, f.source.Metric(f.column)})
	if among.all == nil {
		return nil
	}
	among.index(f)
	everything := batch.Span{From: batch.Never, To: batch.Forever}
	if bound, isBounded := boundKeyOf(own); isBounded {
		for _, other := range among.byBound[bound] {
			all = f.appendAlias(all, other, everything, false)
		}
	}
	for other := range among.byAddedLabels(f, own) {
		all = f.appendAlias(all, other, everything, true)
	}
	if t == nil {
		return all
	}
	for _, span := range f.relabelled(t, member) {
		for _, other := range among.byTarget[t] {
			all = f.appendAlias(all, other, span, true)
		}
	}
	return all
}

// appendAlias adds the part of a span for which a stranger takes the place of the series in hand.
func (f *filler) appendAlias(all []alias, other *stranger, span batch.Span, isNamed bool) []alias {
	if other.column == f.column {
		return all
	}
	sent := batch.Span{From: batch.Never, To: min(f.standingOf(other.lane, f.column).Last, other.last)}
	alone := other.lives.WithoutAll(f.claims.of(other.lane).Lives(f.column).Within(sent))
	both := slices.DeleteFunc(slices.Clone(other.lives.WithoutAll(alone)), func(s batch.Span) bool { return s.To-s.From <= longestTurn })
	instead := other.lives.WithoutAll(both) // One may linger for a while beside its successor.
	return append(all, alias{instead.Within(span), other.imported, isNamed})
}

// relabelled returns the times at which the import and a live sender each have a target under an up that the other lacks.
func (f *filler) relabelled(t *target, member uint64) (both Spans) {
	for _, theirs := range f.strangersOf(memberMetric{member, "up"}).all {
		for _, up := range t.ups {
			for _, own := range f.claims.of(f.lane).Lives(up).WithoutAll(f.claims.of(theirs.lane).Lives(up)) {
				if f.targetOf(theirs.column) == t {
					both = both.WithAll(theirs.lives.Within(own))
				}
			}
		}
	}
	return both
}
