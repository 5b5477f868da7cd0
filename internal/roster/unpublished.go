package roster

import (
	"maps"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

func unpublished(span batch.Span) absence.Extent {
	return absence.Extent{Cause: Gap, Span: span, Reason: absence.Unpublished}
}

// nameUnpublished follows what a producer's Splice has decided about the holes in its published series.
func (r *Roster) nameUnpublished(p *Producer, decisions []publish.Decision) {
	withheld := map[int32]spans{}
	filled := map[int32][]batch.Span{}
	changed := false
	for _, d := range decisions {
		switch d.Action {
		case publish.Split:
			r.noted.Add(absence.Extent{Cause: Gap, Span: d.Span}, d.Column)
		case publish.Withhold:
			withheld[d.Column] = withheld[d.Column].with(d.Span)
		case publish.Fill:
			if named := withheld[d.Column]; named != nil {
				withheld[d.Column] = named.without(d.Span)
			}
			if d.Span.From < p.missingUntil {
				filled[d.Column] = append(filled[d.Column], d.Span)
			}
		case publish.Conflict:
			r.noted.Add(absence.Extent{Cause: Gap, Span: d.Span, Reason: absence.Conflict}, d.Column)
		case publish.LeaveOpen:
			changed = true
		}
	}
	changed = r.fillUnpublished(p, filled) || changed
	for _, column := range slices.Sorted(maps.Keys(withheld)) {
		for _, span := range withheld[column] {
			r.noted.Add(unpublished(span), column)
		}
	}
	if changed || len(r.noted) > 0 {
		r.record(p)
		r.touch(p)
		p.recatalog = true
		r.holdAcks(p)
		r.tell(p, evidence.Effect{Kind: evidence.Named, Late: true})
	}
}

// fillUnpublished takes some spans, by column, out of the holes that have been named. It reports whether there were any.
func (r *Roster) fillUnpublished(p *Producer, filled map[int32][]batch.Span) (changed bool) {
	if len(filled) == 0 {
		return false
	}
	var kept []*Absence
	columns := slices.Sorted(maps.Keys(filled))
	for _, a := range p.absences {
		rest := a
		for _, i := range columns {
			if a.Reason != absence.Unpublished || !a.Series.Has(i) || !slices.ContainsFunc(filled[i], a.Overlaps) {
				continue
			}
			left := spans{a.Span}
			for _, span := range filled[i] {
				left = left.without(span)
			}
			for _, span := range left {
				r.noted.Add(unpublished(span), i)
			}
			if rest == a {
				rest = &Absence{Extent: a.Extent, Series: slices.Clone(a.Series), Unlisted: a.Unlisted}
				changed = true
			}
			rest.Series.Remove(i)
		}
		if len(rest.Series) > 0 || rest.Unlisted != nil {
			kept = append(kept, rest)
		}
	}
	if changed {
		r.setAbsences(p, kept)
	}
	return changed
}

// openUnpublished returns the holes at the ends of a producer's published series.
func (p *Producer) openUnpublished() []*Absence {
	if p.splice == nil {
		return nil
	}
	var all absence.Builder
	for i, span := range p.splice.Unpublished {
		all.Add(unpublished(span), i)
	}
	return all.Done()
}
