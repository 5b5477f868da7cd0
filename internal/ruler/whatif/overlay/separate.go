package overlay

import (
	"fmt"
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
}

// UsesOf takes an expression that has been through [reading.Mark], and reads only saved samples.
func UsesOf(marked parser.Expr) Uses {
	ups, others := usesOf(marked, &Fleet{Stores: func([]*labels.Matcher) bool { return true }})
	all := Uses{readsUp: len(ups) > 0}
	var text strings.Builder
	for _, u := range others {
		fmt.Fprintln(&text, u.matchers, u.marked, u.ranged, u.counter, u.sloped, u.varies)
		all.looksBack = all.looksBack || !u.marked && !u.ranged
	}
	all.text = text.String()
	return all
}

// AreSeparateIn reports whether a kind of reading changes their series, and does so to each producer's whatever the step and the other producers.
func (u Uses) AreSeparateIn(kind reading.Kind) bool {
	changes := kind == reading.CarriedOn || kind == reading.Unreachable || kind == reading.Gone && u.looksBack
	return changes && !u.readsUp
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
func (f *Fleet) Only(missed func(id string) bool) *Fleet {
	only := *f
	only.only = missed
	return &only
}

func (f *Fleet) misses(p rosterview.Absentee) bool { return f.only == nil || f.only(p.ID) }
