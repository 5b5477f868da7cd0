package roster

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/sources"
	"vouch/internal/wire/batch"
)

// A scopedProducer is a sources.Producer.
type scopedProducer struct {
	*Producer
	roster *Roster
}

func (p scopedProducer) Newest(column int32) int64 { return p.columns.last(column) }

func (p scopedProducer) CountAfter(column int32, t int64) int {
	return len(spliceSource{p.roster, p.Producer}.Read(column, "", batch.Span{From: t, To: t + sources.Reach}))
}

func (p scopedProducer) Label(column int32, name string) string {
	return p.Labels.Get(int(column), name)
}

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
