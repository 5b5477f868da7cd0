package roster

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// A deletion is the one way in which saved samples go, and whatever was worked out from them must go too.
// A revision is found by its producer's series. That will not do here, since deleted series may be in no
// catalog any more, so a deletion says what its series had in common.
//
// The raw store cannot show deleted samples to an earlier position, so a deletion ends all of those.
type deletion struct {
	position uint64
	span     batch.Span
	series   *unlistedSeries
}

// maxDeletions bounds the list. Beyond it the oldest are merged, which only ever covers more.
const maxDeletions = 32

// Distrust refuses the collectors' partials that read samples up to a time, as some of those may be deleted.
func (r *Roster) Distrust(through int64) {
	for _, p := range r.producers {
		p.foreign = max(p.foreign, min(through, p.through))
	}
}

// Delete notes that the current record deletes some series' samples in a span. It must come before any of them goes.
func (r *Roster) Delete(series []labels.Labels, span batch.Span) {
	d := deletion{position: r.position, span: span}
	for _, l := range series {
		d.series = d.series.include(abridged(l))
	}
	r.noteDeletion(d)
}

// DeleteMatching is Delete for series that are known only by what selects them.
func (r *Roster) DeleteMatching(matchers []*labels.Matcher, span batch.Span) {
	series := &unlistedSeries{values: map[string][]string{}, more: true}
	for _, m := range matchers {
		if m.Type == labels.MatchEqual {
			series.values[m.Name] = []string{abridge(m.Value)}
		}
	}
	r.noteDeletion(deletion{r.position, span, series.shrink()})
}

func (r *Roster) noteDeletion(d deletion) {
	r.deleting = append(r.deleting, d)
	r.deletedAt.Store(r.position)
	r.lendsFrom.Store(r.position)
}

// listDeletions publishes some. The caller holds the lock.
func (r *Roster) listDeletions(more []deletion) {
	for _, d := range more {
		r.deletions = append(r.deletions, d)
		r.deletedAt.Store(d.position)
		if len(r.deletions) > maxDeletions {
			a, b := r.deletions[0], &r.deletions[1]
			b.span, b.series = batch.Span{From: min(a.span.From, b.span.From), To: max(a.span.To, b.span.To)}, a.series.union(b.series)
			r.deletions = r.deletions[1:]
		}
	}
}

// Retains fails if samples that have been read so far may lack some that were there at a position.
func (r *Roster) Retains(position uint64) error {
	if position < r.deletedAt.Load() {
		return ErrExpired
	}
	return nil
}

// Deleted bounds the times of the samples that the selectors may have lost after a position. From is after To if there are none.
func (r *Roster) Deleted(selectors []Selector, after uint64) batch.Span {
	all := batch.Span{From: batch.Forever, To: batch.Never}
	if r.Retains(after) == nil {
		return all
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, d := range r.deletions {
		if d.position > after && slices.ContainsFunc(selectors, func(s Selector) bool { return s.mayMatch(d.series) }) {
			all = batch.Span{From: min(all.From, d.span.From), To: max(all.To, d.span.To)}
		}
	}
	return all
}
