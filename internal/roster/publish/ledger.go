package publish

import (
	"iter"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// No rival gets a time of which an answer may have been clean. The lanes cannot tell which times those are: they say what is
// missing now, and have often said otherwise before. So each target keeps a ledger of them, which follows the verdict and the seal.

// mostClean bounds a ledger's spans. A hole between older ones can no longer be filled, and stays named.
const mostClean = 2 * mostTerms

// A ledger is about either a target's own series or its ups. A failed scrape names the first, and is a clean answer about the second.
type ledger struct {
	clean Spans // the times that a clean answer may have covered, ever
	named Spans // the times that none covers under the present verdict
}

// cover says that answers reach all of a span.
func (l *ledger) cover(span batch.Span) {
	if l.named == nil && len(l.clean) == 1 && l.clean[0].From <= span.From { // The usual case allocates nothing.
		l.clean[0].To = max(l.clean[0].To, span.To)
		return
	}
	l.clean = l.clean.WithAll(Spans{span}.WithoutAll(l.named))
	if surplus := len(l.clean) - mostClean; surplus > 0 {
		l.clean = l.clean.With(batch.Span{From: l.clean[0].From, To: l.clean[surplus].To})
	}
}

// reopen makes a span free, until the next verdict has judged it.
func (l *ledger) reopen(span batch.Span) {
	l.clean, l.named = l.clean.Without(span), l.named.With(span)
}

// firstClean returns the first clean time from one on, or batch.Forever.
func (l *ledger) firstClean(t int64) int64 {
	if first, end := l.clean.around(batch.Span{From: t - 1, To: batch.Forever}); first < end {
		return max(t, l.clean[first].From+1)
	}
	return batch.Forever
}

// lastClean returns the last clean time, or batch.Never.
func (l *ledger) lastClean() int64 {
	if len(l.clean) == 0 {
		return batch.Never
	}
	return l.clean[len(l.clean)-1].To
}

func (l *ledger) clone() ledger { return ledger{slices.Clone(l.clean), slices.Clone(l.named)} }

// ledgerOf returns the ledger for a kind of series.
func (t *target) ledgerOf(kind role) *ledger {
	if kind == exposed {
		return &t.ownLedger
	}
	return &t.upLedger
}

// keepLedgers comes before a ledger is read, and before and after whatever changes the verdict or the seal. The clock may have moved on under a seal that is ahead of it.
func (s *Splice) keepLedgers(t *target) {
	if span := (batch.Span{From: t.term(0).first - 1, To: min(t.seal, s.now())}); span.From < span.To {
		t.ownLedger.cover(span)
		t.upLedger.cover(span)
	}
}

// predate comes before a target gets a term before all its others. No answer has had the time up to those, and the next verdict judges it.
func (t *target) predate(first int64) {
	if span := (batch.Span{From: first - 1, To: t.term(0).first - 1}); span.From < span.To {
		t.ownLedger.named, t.upLedger.named = t.ownLedger.named.With(span), t.upLedger.named.With(span)
	}
}

// Named follows each new verdict, and comes before the seal moves. lists are all that answers name from now on.
// An absent producer is named in every answer, whatever those say.
func (v *Verdict) Named(absent bool, lists ...[]*absence.Absence) {
	all := slices.Concat(lists...)
	for _, t := range v.targets {
		v.keepLedgers(t)
		if absent {
			t.ownLedger.named, t.upLedger.named = Spans{always}, Spans{always}
		} else {
			v.noteNamed(t, all, namedBy)
		}
	}
}

// IsNamedThroughout reports whether no answer about a target with waiting turns is clean, for any time.
func (s *Splice) IsNamedThroughout() bool {
	return !slices.ContainsFunc(s.targets, func(t *target) bool { return len(t.waiting) > 0 && !t.isNamedThroughout() })
}

func (t *target) isNamedThroughout() bool {
	return slices.Equal(t.ownLedger.named, Spans{always}) && slices.Equal(t.upLedger.named, Spans{always})
}

// Began gives a new Splice what its producer's only sender has had named, and how far that is sealed.
func (v *Verdict) Began(seal int64, lists ...[]*absence.Absence) {
	all := slices.Concat(lists...)
	for _, t := range v.targets {
		t.seal, t.sealed = seal, seal
		second := v.secondTurn(t)
		v.noteNamed(t, all, func(a *absence.Absence) batch.Span {
			if a.Cause == absence.Gap { // The gap after a first scrape was clean until the interval had shown.
				return batch.Span{From: max(a.From, second-1), To: a.To}
			} else if a.Open() && a.Cause != absence.Delayed {
				return a.Span
			}
			return namedBy(a)
		})
		// Where it has not had the target, a second sender changes no more than it would alone.
		away := Spans{always}.WithoutAll(v.claims.viewOf(v.Splice, t, t.lastTerm().lane).present)
		t.ownLedger.named, t.upLedger.named = t.ownLedger.named.WithAll(away), t.upLedger.named.WithAll(away)
		v.keepLedgers(t)
	}
}

// secondTurn returns the time of a target's second scrape, or batch.Never if that was long after the first or is not known.
func (s *Splice) secondTurn(t *target) int64 {
	m := t.term(0)
	if c := t.contender(m.lane); c != nil && c.witness >= 0 {
		if later := s.source.Read(c.witness, "", batch.Span{From: m.first, To: m.first + longestTurn}); len(later) > 0 {
			return later[0].T
		}
	}
	return batch.Never
}

var always = batch.Span{From: batch.Never, To: batch.Forever}

// namedBy returns the times that no answer about an absence's series covers without naming it.
func namedBy(a *absence.Absence) batch.Span {
	switch {
	case a.Cause == absence.Overdue && a.Open(): // A backlog may be for any time.
		return always
	case a.Cause == absence.Overdue, a.Cause == absence.Delayed: // A later step's window is clean without a series that has ended.
		return batch.Span{}
	}
	return a.Span
}

func (v *Verdict) noteNamed(t *target, all []*absence.Absence, spanOf func(*absence.Absence) batch.Span) {
	isOwn := func(i int32) bool { return v.columns[i].role == exposed }
	isUp := func(i int32) bool { return v.columns[i].role == up || (v.columns[i].role == report && len(t.ups) == 0) }
	t.ownLedger.named, t.upLedger.named = v.namedAmong(t, isOwn, all, spanOf), v.namedAmong(t, isUp, all, spanOf)
}

// examplesAmong yields the example of each of a target's classes, and any series that some absences tell from the last one yielded.
func (v *Verdict) examplesAmong(t *target, absences []*absence.Absence) iter.Seq[int32] {
	numbers := Claim{Absences: absences}
	return func(yield func(int32) bool) {
		for _, series := range v.classesOf(t) {
			for n, i := range series {
				if (n == 0 || numbers.absencesOf(i) != numbers.absencesOf(series[n-1])) && !yield(i) {
					return
				}
			}
		}
	}
}

// namedAmong returns the times at which some of a target's chosen series are named, and all that are shown.
func (v *Verdict) namedAmong(t *target, chosen func(int32) bool, all []*absence.Absence, spanOf func(*absence.Absence) batch.Span) Spans {
	var named Spans
	var naming []*absence.Absence
	for _, a := range all {
		isNamed := func(i int32) bool { return a.Series.Has(i) && chosen(i) }
		if span := spanOf(a); span.From < span.To && slices.ContainsFunc(t.columns, isNamed) {
			named, naming = named.With(span), append(naming, a)
		}
	}
	if named == nil {
		return nil
	}
	for i := range v.examplesAmong(t, naming) {
		if named == nil || !chosen(i) || v.columns[i].dated {
			continue
		}
		due, lacked := v.dueOf(t, i, named[0].From)
		shown := due.WithoutAll(lacked)
		for _, a := range naming {
			if a.Series.Has(i) {
				shown = shown.Without(spanOf(a))
			}
		}
		named = named.WithoutAll(shown)
	}
	return named
}
