package rosterview

import (
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/promql/engine"
)

// lacking returns what counts against coverage at a time, of a producer that is not absent as a whole, or nil if nothing does.
func (p *Row) lacking(clock int64) *Absentee {
	if p.absentee == nil || p.State == Absent {
		return nil
	}
	at := clock
	if p.Waited { // Answers are for no later time.
		at = min(clock, max(p.Seal, clock-Lookback))
	}
	current := *p.absentee
	current.clock = clock
	current.Missing = slices.DeleteFunc(slices.Clone(current.Missing), func(m Missing) bool {
		return m.Of == nil || m.Of.Cause == Delayed || m.Of.AwaitsUp() && m.From >= at || m.From >= m.To || m.To < at
	})
	if len(current.Missing) == 0 {
		return nil
	}
	return &current
}

// LackingMetrics names, in order, a few of the metrics whose series the member lacks now.
func (m *Member) LackingMetrics() (names []string) {
	const most = 3
	for i := 0; m.lacks != nil && i < len(m.lacks.Missing); i++ {
		for series := range m.lacks.Missing[i].Of.Series.All {
			if len(names) == most || int(series) >= m.lacks.names.Len() {
				break
			} else if name := m.lacks.names.At(int(series)).Get(model.MetricNameLabel); !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names
}

var Lookback = engine.Lookback.Milliseconds()
