package rosterview

import (
	"slices"

	"vouch/internal/promql/engine"
)

// lacking returns the state in which a certificate would name a producer that is not absent as a whole, if some of its
// series count against coverage at a time. Otherwise it returns "".
func (p *Row) lacking(clock int64) string {
	if p.absentee == nil || p.State == Absent {
		return ""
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
		return ""
	}
	state, _ := current.Describe()
	return state
}

var Lookback = engine.Lookback.Milliseconds()
