package roster

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// appendSublists appends the columns of a batch that has some, with -1 for the series that it lists itself. It reports false if
// the producer lacks one of the lists.
func (l *seriesLists) appendSublists(columns []int32, sublists []batch.Sublist, position uint64) (_ []int32, known bool) {
	for _, e := range sublists {
		if e.IsOwn() {
			for range e.Count {
				columns = append(columns, -1)
			}
			continue
		}
		list := l.find(e.Digest, position)
		if list == nil || int(e.From+e.Count) > len(list.columns) {
			return columns, false
		}
		columns = append(columns, list.columns[e.From:][:e.Count]...)
	}
	return columns, true
}

// resolveSublists is resolve for such a batch. It also returns a list, which lasts until the next call, if that is not to be kept.
func (r *Roster) resolveSublists(p *Producer, b *batch.Batch) (_ resolved, v batch.Verdict) {
	columns, known := p.lists.appendSublists(r.sublisted.columns[:0], b.Samples.Sublists, r.position)
	r.sublisted = seriesList{columns: columns}
	if !known {
		return resolved{}, batch.Verdict{Outcome: batch.UnknownSeriesList}
	}
	if b.Samples.Digest == (batch.Digest{}) && !slices.Contains(columns, -1) {
		r.sublisted.repeats = hasRepeats(columns)
		return resolved{columns: columns, list: &r.sublisted}, v
	}
	own, err := b.Samples.SeriesList.Decode()
	if err != nil {
		return resolved{}, invalid("bad series: %v", err)
	}
	all := resolved{columns: slices.Clone(columns), names: make([]labels.Labels, len(columns))}
	for place, column := range columns {
		if column >= 0 {
			continue
		}
		if len(own) == 0 || b.Samples.Digest == (batch.Digest{}) || own[0].Has(batch.ScopeLabel) {
			return resolved{}, invalid("series %d of the batch lacks its labels", place)
		}
		all.columns[place], v = r.columnOf(p, b, own[0])
		if v.Outcome != 0 {
			return resolved{}, v
		}
		all.names[place] = own[0]
		own = own[1:]
	}
	return all, v
}
