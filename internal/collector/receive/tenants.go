package receive

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/team"
	"vouch/internal/wire/batch"
)

// In Mimir and Thanos, only a header says whose a series is. Here a team is told by labels, so a push in a tenant's name gets those.

// A tenantDialect adds a team's labels to the series that lack them.
type tenantDialect struct {
	dialect
	own  []*labels.Matcher // equalities
	wire []byte
}

func (d *tenantDialect) labelsOf(s *series) []byte {
	sent := d.dialect.labelsOf(s)
	d.wire = d.wire[:0]
	for _, m := range d.own {
		if len(labelOf(sent, m.Name)) == 0 {
			d.wire = appendLabel(d.wire, m.Name, m.Value)
		}
	}
	if len(d.wire) == 0 {
		return sent
	}
	d.wire = append(d.wire, sent...)
	return d.wire
}

// labelFor does nothing unless the team's selector is all equalities. It never adds the producer label, by which the push is divided already.
func (p *push) labelFor(t *team.Team) {
	if slices.ContainsFunc(t.Matchers, func(m *labels.Matcher) bool { return m.Type != labels.MatchEqual }) {
		return
	}
	d := &tenantDialect{dialect: p.dialect, own: slices.DeleteFunc(slices.Clone(t.Matchers), func(m *labels.Matcher) bool { return m.Name == p.label })}
	p.dialect = d
	salt := xxhash.Sum64String(t.Selector) // Another sender's series with the same bytes are other series.
	for i := range p.pieces {
		g := &p.pieces[i]
		g.fingerprint = 0
		for n := range g.series {
			g.series[n].hash = fold(salt, g.series[n].hash)
			g.fingerprint = fold(g.fingerprint, g.series[n].hash)
		}
		d.labelExemplars(g)
	}
}

// labelExemplars leaves out those that then no longer fit in a batch.
func (d *tenantDialect) labelExemplars(g *piece) {
	g.exemplarBytes = 0
	for i := range g.exemplars {
		e := &g.exemplars[i]
		series := labels.NewBuilder(e.Series)
		for _, m := range d.own {
			if !e.Series.Has(m.Name) {
				series.Set(m.Name, m.Value)
			}
		}
		e.Series = series.Labels()
		if g.exemplarBytes+e.Bytes() > batch.MaxExemplarBytes {
			g.exemplars = g.exemplars[:i]
			return
		}
		g.exemplarBytes += e.Bytes()
	}
}
