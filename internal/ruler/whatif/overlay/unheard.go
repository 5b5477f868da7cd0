package overlay

import (
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// eachUnheard visits what is missing from senders that could not have been heard at a step.
func (f *Fleet) eachUnheard(reads batch.Span, step int64, visit func(rosterview.Absentee, rosterview.Missing)) {
	if !f.Completeness.MayHaveUnheard(step) {
		return
	}
	f.eachGap(reads, func(p rosterview.Absentee, m rosterview.Missing) {
		if !isSilence(p, m) {
			return
		}
		if s := f.Silence(p, m); s.Unheard && step < s.From {
			visit(p, m)
		}
	})
}

// HasUnheard reports whether [Heard] can differ from [Gone] at a step, or at a later one.
func (f *Fleet) HasUnheard(reads batch.Span, step int64) (found bool) {
	f.eachUnheard(reads, step, func(rosterview.Absentee, rosterview.Missing) { found = true })
	return found
}

// addUnheard carries on the series of such senders.
func (o *Overlay) addUnheard(uses []use, f *Fleet) {
	f.eachUnheard(o.reads, o.reading.At, func(p rosterview.Absentee, m rosterview.Missing) {
		for _, u := range uses {
			u.selector.Missing(p.Catalog, m.Of, func(l labels.Labels) { o.carryFor(u, p, m, l).unheard = true })
		}
	})
}
