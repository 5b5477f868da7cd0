package turns

import "vouch/internal/sched/ration"

// A Class is a kind of work.
type Class uint8

// The classes, from the most urgent on.
const (
	NewSteps  Class = iota // of summaries, which rules wait for
	Alerts                 // their raw samples and mends
	Repairs                // in rounds, each of which spares many mends
	Awaited                // the larger mends, whose readers are waiting
	HeldSteps              // of the views that nobody has declared, and their repairs
	Builds                 // of the steps that their readers lack
	Graphs                 // what each of those readers has for itself: its mends, replies and finishing
	Recurring              // raw samples for a query that has been asked before
	NewViews               // the steps of a new view that queries are waiting for
	History                // its other steps
	OneOff                 // raw samples for any other query
	classes
)

// weights are the classes' shares of the turns, among those that are waiting.
var weights = [classes]float64{NewSteps: 96, Alerts: 32, Repairs: 24, Awaited: 24, HeldSteps: 48, Builds: 24, Graphs: 8, Recurring: 3, NewViews: 6, History: 8, OneOff: 2}

// keepsTurns reports whether a class has as many turns on crowded cores as otherwise. A rush of queries must not delay every page,
// nor the rounds and held steps that would make those queries cheap again.
func (c Class) keepsTurns() bool { return c == NewSteps || c == Alerts || c.sparesReaders() }

// sparesReaders reports whether a class does once, for all views, what each reader would otherwise ask for by itself at many times the cost.
func (c Class) sparesReaders() bool { return c == Repairs || c == HeldSteps }

// line returns the ration that a class's work comes out of. What punctual rules wait for has none.
func (c Class) line() (_ ration.Line, isRationed bool) {
	if c.sparesReaders() {
		return ration.Rounds, true
	}
	return ration.People, c != NewSteps && c != Alerts && c != NewViews
}

// holdsSlot reports whether a class's work has a place in the exact path's budget.
func (c Class) holdsSlot() bool { return c == Recurring || c == OneOff }

// leavesRoom reports whether a class keeps to the usual cores. Such work comes in bursts that would fill any number, and can wait a moment.
func (c Class) leavesRoom() bool {
	switch c {
	case NewSteps, HeldSteps, NewViews, History:
		return true
	}
	return false
}
