package publish

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// An import comes after the live scrapes that follow it in time. Those were decided without it, often before their sender's interval
// was known or its series had been seen. So the seam between the two is clean only if nothing else happens there.

// nameTroubledSeams names the others, with every target that may be the same one under other labels.
func (v *Verdict) nameTroubledSeams(t *target, after int64, found *absence.Builder) {
	for place, m := range t.terms {
		next := t.term(place + 1)
		if m.lane == nobody || next.lane == nobody || !v.source.Sender(m.lane).Imports || v.source.Sender(next.lane).Imports {
			continue
		}
		interval := cmp.Or(t.intervalOf(m.lane), guessedInterval)
		seam := batch.Span{From: min(absence.ShortOf(m.last, interval), next.first-1), To: next.first + 2*interval}
		if m.beside {
			seam.From = m.first - interval
		}
		for _, same := range v.siblingsOf(t) { // The live sender may have begun sooner under other labels.
			if first := same.term(0).first; same != t && m.last-3*interval < first {
				seam.From = min(seam.From, first-1)
			}
		}
		isNear := next.first-m.last <= apart // Otherwise the import has ended, or its lane names the rest.
		if !isNear || seam.To <= after || !v.isTroubled(t, place, seam) {
			continue
		}
		for _, same := range v.siblingsOf(t) {
			for _, i := range same.columns {
				found.Add(absence.Extent{Cause: absence.Gap, Span: seam}, i)
			}
		}
	}
}

// isTroubled reports whether a target changes its labels around a seam, or the live sender has missed its second scrape.
func (v *Verdict) isTroubled(t *target, place int, seam batch.Span) bool {
	live := t.terms[place+1]
	begun := batch.Span{From: seam.From, To: min(seam.To, t.spanOf(place+1).To)}
	own := v.standingOf(live.lane, t.contender(live.lane).witness)
	isNew := own.First > seam.From
	hasOnlyALongGap := isNew && own.Last-own.First == own.Interval && isLonger(own.Interval, t.intervalOf(t.terms[place].lane))
	siblings := v.siblingsOf(t)
	isOnlyUp := len(siblings) == 1 && len(t.ups) == 1
	isRelabelled := !isOnlyUp && slices.ContainsFunc(siblings, func(same *target) bool {
		return slices.ContainsFunc(same.ups, func(up int32) bool { return v.comesOrGoes(same, up, seam) })
	})
	missesSecond := isNew && v.claims.of(live.lane).Lacks(t.contender(live.lane).witness).Within(begun) != nil
	return isRelabelled || hasOnlyALongGap || missesSecond
}

// comesOrGoes reports whether a target's up is there for just a part of a seam.
func (v *Verdict) comesOrGoes(its *target, up int32, seam batch.Span) bool {
	var lives Spans
	for _, c := range its.contenders {
		lives = lives.WithAll(v.claims.of(c.lane).Lives(up))
	}
	return lives.Within(seam) != nil && !(lives.Has(seam.From) && lives.Has(seam.To))
}

// siblingsOf returns the targets of one's job and member, which include itself.
func (s *Splice) siblingsOf(t *target) []*target {
	return slices.DeleteFunc(slices.Clone(s.targets), func(other *target) bool { return other.member != t.member })
}
