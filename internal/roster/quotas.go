package roster

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/quota"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// This file is all that the roster does for package quota, but for asking it about each new series.

// HearQuotas takes a list, and ends the series that are dropped, so that nobody misses them. A failing scrape may bring an ended series
// back with no sample, so that has to be done again wherever one has been revived.
func (r *Roster) HearQuotas(list quota.List) {
	teams := r.quotas.Teams()
	hasNewDrop := r.quotas.Hear(list, r.clock)
	r.tellLanesOfTeams()
	if !slices.Equal(teams, r.quotas.Teams()) {
		for _, p := range r.producers {
			r.reclassify(p)
		}
	}
	if list == "" || !r.quotas.HasDrops() {
		return
	}
	drops := r.quotas.Drops()
	for _, p := range r.producers {
		if hasNewDrop || p.Revived {
			p.Revived = false
			r.endDropped(p, drops)
		}
	}
}

func (r *Roster) endDropped(p *Producer, drops [][]*labels.Matcher) {
	var active absence.Set
	for _, matchers := range drops {
		for i := range p.matching(matchers).All {
			if !p.Ended(i) {
				active.Add(i)
			}
		}
	}
	if len(active) > 0 {
		r.admitGathered(p)
		r.dismiss(p, active, true)
	}
}

// isDropped takes a place in the batch's list, and the time of a sample.
func (in *intake) isDropped(place int, t int64) bool {
	if !in.roster.quotas.HasDrops() {
		return false
	}
	wouldHaveEnded := in.awaits(place) && !in.producer.Revived
	if wouldHaveEnded || in.roster.quotas.Find(quota.Drop, in.labelsOf(place)) == nil {
		return false
	}
	if in.batch.Kind == batch.Sequenced { // The collector's partials include it.
		in.producer.Foreign = max(in.producer.Foreign, min(t, batch.Forever))
	}
	return true
}

// A droppedImport is what the drops have discarded of an import's batch. Only its verdict says so: that is no refusal, and names nobody.
type droppedImport struct {
	samples int
	detail  string
}

// countDropped takes a place in the batch's list. Other senders get no error for a drop.
func (in *intake) countDropped(place int) {
	if !in.batch.Imported || !in.roster.log.GoesBy(format.ImportedHistory) {
		return
	}
	in.dropped.samples++
	if in.dropped.detail == "" {
		in.dropped.detail = fmt.Sprintf("%.500s: it is being dropped; end that drop, or leave the series out with --match", in.labelsOf(place).String())
	}
}

// countForTeam counts a known series against its team's limit if the batch opens it again, or says why it has no room.
// It takes a place in the batch's list. A series that is failing has not ended, and so has kept its room.
func (in *intake) countForTeam(place int) (why string) {
	p, column, all := in.producer, in.columns[place], &in.batch.Samples
	first, end := all.Bounds(place)
	if column < 0 || !p.Ended(column) || first == end || in.batch.Imported || in.acknowledged {
		return ""
	}
	newest := first + slices.Index(all.Times[first:end], slices.Max(all.Times[first:end]))
	t := all.Times[newest]
	if value.IsStaleNaN(all.Floats[newest]) || t <= p.columns.last(column) || in.isDropped(place, t) {
		return ""
	}
	return in.roster.quotas.Retake(p.name(column), in.roster.clock)
}

// tellLanesOfTeams also has the quotas told of the series that end, while some team has a limit.
func (r *Roster) tellLanesOfTeams() {
	if len(r.quotas.Teams()) == 0 {
		r.log.TeamOf = nil
	} else if r.log.TeamOf == nil {
		r.log.TeamOf = r.quotas.TeamOf
	}
	if !r.quotas.Has(quota.Team) {
		r.log.OnEnd = nil
	} else if r.log.OnEnd == nil {
		r.log.OnEnd = r.quotas.Free
	}
}

// lacksMemoryFor reports whether a full server would refuse a known series if it were new.
func (r *Roster) lacksMemoryFor(p *Producer, column int32) bool {
	return r.under(PressureCritical) || r.quotas.Has(quota.Memory) && r.quotas.Find(quota.Memory, p.name(column)) != nil
}

// lacksMemoryForProducer reports whether a server that is short of memory refuses the first series of a batch.
func (r *Roster) lacksMemoryForProducer(b *batch.Batch) bool {
	if r.under(PressureCritical) || !r.under(PressureHigh) && !r.quotas.Has(quota.Memory) {
		return r.under(PressureCritical)
	}
	names, err := b.Samples.SeriesList.Decode()
	return err == nil && len(names) > 0 && r.quotas.Refuses(names[0])
}

// ForgetDeleted follows a deletion, and frees the room of the series that it has left without a sample, where room is
// short: in a server's memory, or within a team's limit. Any other series is still expected.
func (r *Roster) ForgetDeleted(matchers []*labels.Matcher, deleted batch.Span) {
	lowMemory := r.under(PressureHigh)
	if !lowMemory && !r.quotas.Has(quota.Team) {
		return
	}
	for _, p := range r.producers {
		var emptied absence.Set
		for i := range p.matching(matchers).All {
			if p.isEmptiedBy(deleted, i) && (lowMemory || r.quotas.Find(quota.Team, p.name(i)) != nil) {
				emptied.Add(i)
			}
		}
		if len(emptied) == 0 {
			continue
		}
		r.dismiss(p, emptied, false)
		forgotten := p.Forgotten
		r.dropColumns(p, emptied)
		p.Forgotten = forgotten // They leave no samples for readers to look for.
		r.account(p)
		r.conclude(p)
		if lowMemory {
			r.view.NoteEmptied(r.clock)
		}
	}
}

func (p *Producer) isEmptiedBy(deleted batch.Span, column int32) bool {
	saved := batch.Span{From: p.columns.first(column) - 1, To: p.columns.last(column)}
	if p.Shared { // Its senders may have samples beside the published ones.
		saved = p.Saved()
	}
	waits := p.splice != nil && p.splice.Waits(column)
	return deleted.From <= saved.From && saved.To <= deleted.To && !waits
}

// dismiss ends some series in every lane, with or without a stale marker.
func (r *Roster) dismiss(p *Producer, series absence.Set, marked bool) {
	for s := range p.lanes {
		s.Dismiss(series, marked)
		r.review(p, s, false)
	}
	p.Changed = true
	p.recatalog = true
	p.Foreign = max(p.Foreign, r.clock)
	r.conclude(p)
	r.revise(p, unrevised)
}

func (p *Producer) matching(matchers []*labels.Matcher) (series absence.Set) {
	open, possible := p.Labels.Open(nil, matchers)
	if !possible {
		return nil
	}
	for i, shape := range p.Labels.Shapes() {
		if engine.Matches(open, shape) {
			series.Add(int32(i))
		}
	}
	return series
}
