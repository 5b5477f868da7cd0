package roster

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

func (p *Producer) progress(position uint64) rosterview.Progress {
	g := rosterview.Progress{Position: position, Seal: p.complete, Through: p.Through, Forgotten: p.Forgotten, Interval: int32(p.interval),
		Delay: p.delay, LateDelay: p.lateDelay, State: p.state, Waited: p.state == Live, Untimed: p.untimed, Repaired: p.repaired}
	if p.lateDelay > 0 {
		g.LateLag = int32(min(max(0, p.complete-p.lateSeal), lane.MaxGap))
	}
	if p.partly && g.Waited {
		g.State = Absent
	}
	if g.State == Absent {
		g.Excuse = p.currentExcuse()
		g.Excuse.Held = p.hold()
	}
	return g
}

// Publish lets readers see the roster at the current position.
func (r *Roster) Publish() {
	r.EndRecord()
	for _, p := range r.touched {
		p.showPublishers()
		item := rosterview.Row{Progress: p.progress(r.position), Earliest: p.earliest, Arrived: p.Arrived, Producer: &p.trail}
		item.Catalog = r.view.CatalogOf(&p.trail)
		keepsUp := p.postponed == nil && format.FinishedIsKeptUp.IsOpenIn(r.Format())
		if p.recatalog || (keepsUp && p.hasOutgrown(item.Catalog)) {
			item.Catalog = p.catalog(item.Catalog, &r.entries)
		}
		p.touched = false
		p.recatalog = false
		r.view.Stage(&item)
	}
	r.view.Publish(&rosterview.Update{
		Publication: rosterview.Publication{Position: r.position, Clock: r.clock, ImportCut: r.importCut},
		Awaited:     r.awaited,
		Revisions:   r.revised,
		Metadata:    r.descriptions.fresh(),
		Undescribed: r.descriptions.dropped,
		Outages:     r.outages,
		Lost:        r.lost,
		Turns:       r.turns,
		Minutes:     r.minutes,
		Moved:       r.days,
	})
	r.awaited = false
	r.turns = nil
	r.touched = r.touched[:0]
	r.revised = r.revised[:0]
	r.descriptions.added = nil
	r.descriptions.dropped = nil
}

// hasOutgrown compares the traits that change by falling silent or going on. Neither need change anything else in a catalog.
func (p *Producer) hasOutgrown(c *rosterview.Catalog) bool {
	return c.HasFinished() != p.hasFinished() || c.OwesGoodbye() != p.owesGoodbye()
}

// catalog reuses what it can of the last one, which may be nil. While the producer waits to be added up, it only adds the new series.
func (p *Producer) catalog(old *rosterview.Catalog, arrays *shape.Arrays[rosterview.CatalogEntry]) *rosterview.Catalog {
	if p.postponed != nil && p.postponed.restored != nil {
		old = p.postponed.restored
		p.postponed.restored = nil
	}
	d := p.draft()
	d.Absences = slices.Concat(p.absences, p.verdict, p.unjudgedAbsences(), p.openRefusals())
	d.Absences = append(d.Absences, p.refusedMeanwhile(d.Absences)...)
	d.Traits = rosterview.Traits{Times: p.Times, Members: p.Members + p.tenants.dividedBy, Origins: p.origins.pack()}
	if p.postponed != nil && !p.addedUp && d.Continues(old) {
		return d.Extend(old)
	}
	p.addedUp = false
	d.Traits.Grade = p.grade()
	d.Traits.Finished = p.hasFinished()
	d.Traits.OwesGoodbye = p.owesGoodbye()
	d.Pauses = p.seriesPauses()
	return d.Build(old, arrays)
}

// draft has what takes no pass over the producer's series.
func (p *Producer) draft() rosterview.Draft {
	return rosterview.Draft{ID: p.ID, Born: p.earliest, Forgotten: p.Forgotten, Renumbered: p.renumbered,
		Names: p.Labels.List, Births: p.columns.added, Reborn: p.reborn, Lives: seriesLives{p}}
}

// seriesLives is a producer, as a catalog's draft asks about it.
type seriesLives struct{ producer *Producer }

func (l seriesLives) Life(column int32) (first, last int64, ended bool) {
	bounds := l.producer.columns.bounds.At(column)
	return bounds.first, bounds.last, l.producer.Ended(column)
}

// revise notes that the current record is a revision. from is unrevised if it only changes who is absent.
func (r *Roster) revise(p *Producer, from int64) {
	r.holdAcks(p)
	r.revised = append(r.revised, rosterview.Revision{Position: r.position, Producer: int32(p.Index), From: from})
	r.minutes = rosterview.NoteRevisedMinute(r.minutes, r.position, r.clock, from)
	r.touch(p)
}

// Delete notes that the current record deletes some series' samples in a span. It must come before any of them goes.
func (r *Roster) Delete(series []labels.Labels, span batch.Span) {
	var deleted *absence.Unlisted
	for _, l := range series {
		deleted = deleted.Include(absence.Abridged(l), "")
	}
	r.noteDeletion(deleted, span)
}

// DeleteMatching is Delete for series that are known only by what selects them.
func (r *Roster) DeleteMatching(matchers []*labels.Matcher, span batch.Span) {
	r.noteDeletion(absence.Matching(matchers), span)
}

// Vacate follows a deletion, so that any sender can fill its time again.
func (r *Roster) Vacate(matchers []*labels.Matcher, span batch.Span) {
	for _, p := range r.producers {
		if p.splice == nil {
			continue
		}
		for i := range p.matching(matchers).All {
			p.splice.Delete(i, span)
			if p.former != nil {
				p.former.Delete(i, span)
			}
		}
	}
}

func (r *Roster) noteDeletion(series *absence.Unlisted, span batch.Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.view.NoteDeletion(r.position, series, span)
	r.lendsFrom.Store(r.position)
}

// holdAcks has a producer's verdicts wait until every query node has the current position.
func (r *Roster) holdAcks(p *Producer) {
	p.revisedAt = r.position
	r.awaited = true
}
