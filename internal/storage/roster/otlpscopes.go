package roster

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/roster/sources"
	"vouch/internal/wire/batch"
)

// Newest returns the time of a published series' newest sample.
func (p *Producer) Newest(column int32) int64 { return p.columns.last(column) }

// Separated returns the name under which a series of the last batch is stored.
func (p *Producer) Separated(series labels.Labels) labels.Labels {
	scope, plain, scoped := batch.CutScope(series)
	if !scoped {
		return series
	} else if column, apart := p.Find(scope.Label(plain)); apart {
		return p.name(column)
	}
	return plain
}

// adoptScopes follows a batch whose series have got their columns.
func (r *Roster) adoptScopes(p *Producer, columns []int32) {
	decided := r.separation
	r.separation = sources.Separation{}
	p.scopes.Adopt(decided, columns)
	if decided.Unsettled {
		p.lists = seriesLists{}
	}
	for _, column := range slices.Sorted(maps.Keys(decided.Mixed)) {
		r.noted.Add(conflictIn(decided.Mixed[column]), column)
	}
}
