package publish

import (
	"cmp"

	"vouch/internal/wire/batch"
)

// An import may have the very scrapes that its Prometheus has sent live, with series that remote write left out. They are of the
// same scrape, so it stays one sender's when they are added.

// completeScrape follows an import's turn whose time is the owner's. From format 9 on, fill.go has its place.
func (r *round) completeScrape(c turn) {
	owner := r.contender(r.term(r.placeOf(c.t)).lane)
	completes := r.source.Sender(c.lane).Imports && !r.fillsIn(c.lane)
	if !completes || owner == nil || !r.hasUp(owner) {
		return
	}
	var lacked []int32
	for _, i := range r.target.columns {
		// An import with an up is a whole page. What the owner never had of that, it may well have under other labels.
		isKnown := r.standingOf(owner.lane, i).Last != batch.Never || !r.hasUp(r.contender(c.lane))
		if r.Splice.columns[i].role == exposed && isKnown && !r.claims.of(owner.lane).Lives(i).Has(c.t) {
			lacked = append(lacked, i)
		}
	}
	if lacked == nil || len(r.Sent(owner.lane, owner.witness, around(c.t, 0))) == 0 {
		return
	}
	r.flush()
	var points []Point
	for _, i := range lacked {
		series := copier{reader: &reader{Splice: r.Splice, column: i}, round: r, run: run{lane: c.lane}, interval: r.paceOf(owner.lane, c.lane)}
		for _, s := range series.read(r.name(c.lane), around(c.t, 0)) {
			series.insert(s)
		}
		for _, s := range series.added {
			points = append(points, Point{i, s})
		}
	}
	r.source.Publish(points)
	r.changed = r.changed || points != nil
}

// completed returns the times for which answers show a series outside any turn. Those are of the values that were pushed before the
// target's first term, and of a contender's if that is an import.
func (v *Verdict) completed(c contender, i int32) (shown Spans) {
	from, stored := v.source.Sender(c.lane), v.source.Stored(i)
	if stored.From >= stored.To {
		return nil
	}
	shown = Spans{stored}.Within(batch.Span{From: batch.Never, To: v.targetOf(i).term(0).first - 1})
	stored.To += c.interval
	if !from.Imports {
		return shown
	} else if v.fillsIn(c.lane) {
		return shown.WithAll(v.filledIn(v.targetOf(i), i))
	}
	for sender, part := range v.Owners(i).During(stored) {
		if t := v.targetOf(i); sender == from.Name && t.term(t.placeOf(part.From+1)).lane != c.lane { // What begins in its own term ends with that.
			shown = shown.With(part)
		}
	}
	return shown
}

// leadsUpToOwnScrape reports whether a turn is an import's, and the next term begins with one of its own scrapes. No rival is near it then.
func (r *round) leadsUpToOwnScrape(o opening, c turn) bool {
	return r.hasScrapeOf(c.lane, o.next.first) && (o.prev.lane == c.lane || o.prev.lane == nobody)
}

// copyLatePiece is for more samples of a turn that has been given. An import may bring those for a day of turns at once, so they make one run.
func (r *round) copyLatePiece(c turn, place int) {
	m, span := r.term(place), batch.Span{From: c.t - 1, To: c.t}
	step := widestGap(cmp.Or(r.intervalOf(c.lane), guessedInterval))
	isNextTurn := max(m.first, c.t-step) <= r.run.span.To && r.run.span.To < c.t
	if r.run.lane == c.lane && isNextTurn && r.source.Sender(c.lane).Imports {
		span.From = r.run.span.To
	}
	r.copyLater(run{lane: c.lane, span: span, beside: m.beside, prev: r.term(place - 1), next: r.term(place + 1)})
}
