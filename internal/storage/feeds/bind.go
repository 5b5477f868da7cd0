package feeds

import (
	"math/bits"
	"slices"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/program"
)

// bind gives the lineage's program the views of some units, and takes out those that have been retired.
// Nearly always it has them already, which a hash of the units shows without a look at the program.
func (e *Evaluator) bind(units []unit, list *seriesList) {
	const lookAgain = 2 * 60_000 // A retired view may have been in no list of units.
	k, hash := &e.desk.kept, uint64(e.Clock()/lookAgain)
	for _, u := range units {
		high, low := bits.Mul64(e.task.brief[u.target].hash+uint64(u.series), 0x9e3779b97f4a7c15)
		hash += high ^ low
	}
	// The plan's lists of units recur. Other tasks need not look for retired views each time.
	period := e.Clock() / lookAgain
	mayKeepRetired := !e.task.Follows || (e.task.Desk != ForPlan && k.lookedIn == period)
	if slices.Contains(k.bound[:], hash) || (mayKeepRetired && e.isBound(units)) {
		return
	}
	k.lookedIn = period
	matches, complete := e.lacking(units, list)
	if len(matches) > 0 {
		e.frame.Bind(&k.program, list.names, matches)
		k.expected = nil
		clear(k.bound[:])
	}
	if complete {
		copy(k.bound[1:], k.bound[:])
		k.bound[0] = hash
	}
}

// A debt is how many series a view has yet to be bound to.
type debt struct {
	view   *cells.View
	series int32
}

// isBound is for repairs and the like, whose lists of units do not recur.
func (e *Evaluator) isBound(units []unit) bool {
	for _, u := range units {
		view := e.task.Targets[u.target].View
		e.debts = append(e.debts, make([]debt, max(0, int(view.Number)+1-len(e.debts)))...)
		e.debts[view.Number] = debt{view, u.series}
	}
	e.desk.kept.program.EachFragment(func(view *cells.View, number, series int32) {
		if int(number) < len(e.debts) && e.debts[number].view == view {
			e.debts[number].series -= series
		}
	})
	bound := true
	for _, u := range units {
		owed := &e.debts[e.task.Targets[u.target].View.Number]
		bound = bound && owed.series <= 0
		*owed = debt{}
	}
	return bound
}

// lacking returns the changes that the program needs. complete is false if some unit has counted the series of another lineage, which had more.
func (e *Evaluator) lacking(units []unit, list *seriesList) (matches []program.Match, complete bool) {
	bound := e.desk.kept.program.SeriesByView()
	complete = true
	e.matched = e.matched[:0]
	for _, u := range units {
		target := &e.task.Targets[u.target]
		if bound[target.View] >= u.series {
			continue
		}
		first := len(e.matched)
		e.matched = append(e.matched, target.Input.match(e.matched[first:], list, nil)...)
		matches = append(matches, program.Match{View: target.View, Series: e.matched[first:]})
		complete = complete && len(e.matched)-first >= int(u.series)
	}
	for view := range bound {
		if view.Retired() && e.Fresh.Of(view) == nil {
			matches = append(matches, program.Match{View: view})
		}
	}
	return matches, complete
}
