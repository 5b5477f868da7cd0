package backup

import (
	"cmp"
	"slices"
)

// Losses are what a cluster had lost when a backup was taken: for each series, file or log, by any name that lasts, the times that are gone.
type Losses map[string][]Span

// A Span includes both its ends. Zero will do for what can only be lost whole.
type Span struct{ First, Last int64 }

// ReadLosses reads them from a backup.
type ReadLosses func(*Backup) (Losses, error)

// narrow leaves those that a backup has lost too, and reports whether there were others. One that cannot be read may have anything.
func (l Losses) narrow(b *Backup, read ReadLosses) (narrowed bool) {
	if len(l) == 0 {
		return false
	}
	own, err := read(b)
	if err != nil {
		return true
	}
	for name, spans := range l {
		was := joined(spans)
		l[name] = overlaps(was, joined(own[name]))
		narrowed = narrowed || !slices.Equal(l[name], was)
		if len(l[name]) == 0 {
			delete(l, name)
		}
	}
	return narrowed
}

// joined sorts spans, and makes one of those that touch. Each replica divides a loss by its own files.
func joined(spans []Span) (all []Span) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return cmp.Compare(a.First, b.First) }) {
		if n := len(all) - 1; n >= 0 && (s.First <= all[n].Last || s.First-1 == all[n].Last) {
			all[n].Last = max(all[n].Last, s.Last)
		} else {
			all = append(all, s)
		}
	}
	return all
}

func overlaps(some, others []Span) (both []Span) {
	for _, a := range some {
		for _, b := range others {
			if s := (Span{max(a.First, b.First), min(a.Last, b.Last)}); s.First <= s.Last {
				both = append(both, s)
			}
		}
	}
	return both
}
