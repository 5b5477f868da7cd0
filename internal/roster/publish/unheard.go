package publish

import (
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// A silent lane ends a series on a rival's word, and goes on awaiting its up. That word holds only while somebody's scrapes succeed.

// nameUnheard names the series of a silent contender's last scrape, for as long as its up is named and no other sender reaches the target.
func (v *Verdict) nameUnheard(t *target, after int64, found *absence.Builder) {
	if len(t.contenders) < 2 && len(v.byKey[t.key]) < 2 {
		return
	}
	for n := range t.contenders {
		c := &t.contenders[n]
		witness, claim := v.witnessOf(c), v.claims.of(c.lane)
		if !v.hasUp(c) || witness.Marker {
			continue
		}
		var unheard Spans
		for _, lacked := range claim.Lacks(c.witness).Within(batch.Span{From: max(witness.Last, after), To: absence.Unbounded}) {
			own, _ := v.Counted(c.lane, c.witness, lacked)
			unheard = unheard.WithAll(own)
		}
		if unheard != nil {
			unheard = unheard.WithoutAll(v.scrapedByOthers(t, c.lane))
		}
		for k := 0; len(unheard) > 0 && k < len(t.columns); k++ {
			i := t.columns[k]
			if own := v.standingOf(c.lane, i); own.Last != witness.Last || own.Marker {
				continue
			}
			for _, span := range unheard.WithoutAll(claim.Lives(i)) {
				found.Add(absence.Extent{Cause: absence.Gap, Span: span}, i)
			}
		}
	}
}

// scrapedByOthers returns the times for which another lane's scrapes of a target are shown, under whichever labels.
func (v *Verdict) scrapedByOthers(t *target, lane Lane) (scraped Spans) {
	for _, same := range v.byKey[t.key] {
		for place, m := range same.terms {
			if m.lane != lane && m.lane != nobody {
				scraped = scraped.WithAll(same.asShown(place, v.claims.viewOf(v.Splice, same, m.lane).present))
			}
		}
	}
	return scraped
}
