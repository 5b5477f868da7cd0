package overlay

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/query/reading"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// Mostly, a reading can be laid over each producer by itself. What is here says when, for package still.

// Uses are equal for the expressions whose series every reading treats alike.
type Uses struct {
	text      string
	readsUp   bool
	looksBack bool // some selector takes the last value of its series
	endable   bool // some selector has no range, even if it asks about presence
	getsZeros bool
}

// UsesOf takes an expression that has been through [reading.Mark], and reads only saved samples.
func UsesOf(marked parser.Expr) Uses {
	ups, others := usesOf(marked, &Fleet{Stores: func([]*labels.Matcher) bool { return true }})
	all := Uses{readsUp: len(ups) > 0}
	all.endable = slices.ContainsFunc(slices.Concat(ups, others), func(u use) bool { return !u.ranged })
	all.getsZeros = slices.ContainsFunc(ups, func(u use) bool { return !u.marked })
	var text strings.Builder
	for _, u := range others {
		fmt.Fprintln(&text, u.matchers, u.marked, u.ranged, u.counter, u.sloped, u.varies)
		all.looksBack = all.looksBack || !u.marked && !u.ranged
	}
	all.text = text.String()
	return all
}

// ReadUp reports whether one of them can select an `up`.
func (u Uses) ReadUp() bool { return u.readsUp }

// AreSavedIn reports whether a kind of reading gives them just the saved samples, whoever is missing.
func (u Uses) AreSavedIn(kind reading.Kind) bool {
	endsNothing := kind == reading.Saved || (kind == reading.Gone && !u.endable)
	return endsNothing && !u.getsZeros
}

// AreSeparateIn reports whether a kind of reading changes their series, and does so to each producer's whatever the step and the other producers.
func (u Uses) AreSeparateIn(kind reading.Kind) bool {
	switch kind {
	case reading.CarriedOn, reading.Unreachable, reading.LeftOut, reading.Survivors:
		return !u.readsUp
	}
	return kind == reading.Gone && u.looksBack && !u.readsUp
}

// FateOf returns what such a reading does to a producer that is still. Two readings that give it the same fate give it the same samples.
func FateOf(p *rosterview.Absentee, r reading.Reading) reading.Kind {
	gap := p.Missing[0].Span
	series := patch{gaps: []batch.Span{gap}, awaySince: batch.Forever}
	series.noteAway(gap, r.At)
	return series.fate(r.Kind)
}

// IsStill reports whether a whole producer is silent and lacks nothing else, and a kind of reading changes what a query reads of it.
func (f *Fleet) IsStill(p *rosterview.Absentee, kind reading.Kind, reads batch.Span) bool {
	if !whollySilent(*p) || p.IsMember() || len(p.Missing) != 1 || p.Missing[0].Of != nil {
		return false
	} else if _, replaced := f.Replacements[p.Key()]; replaced {
		return false
	}
	gap := p.Missing[0]
	return isRead(gap, reads) && (kind != reading.Gone || gap.From > reads.From)
}

// Only returns a fleet in which no producer is missed but some.
func (f *Fleet) Only(missed map[string]bool) *Fleet {
	only := *f
	only.only = missed
	return &only
}

// missed yields those whom a report names and the fleet misses, in no order.
func (f *Fleet) missed(c *rosterview.Completeness) iter.Seq[rosterview.Absentee] {
	return func(yield func(rosterview.Absentee) bool) {
		for i, list := range c.Lists {
			for _, p := range list.Absentees {
				isMissed := f.only == nil || f.only[p.ID]
				if isMissed && c.Names(p) && !yield(c.Absentee(i, p)) {
					return
				}
			}
		}
	}
}
