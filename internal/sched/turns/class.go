package turns

// A Class is a kind of work.
type Class uint8

// The classes, from the most urgent on.
const (
	Awaited   Class = iota // repairs that queries are waiting for
	NewSteps               // of summaries
	Alerts                 // their raw samples
	Repairs                // all the others
	Recurring              // raw samples for a query that has been asked before
	NewViews               // the steps of a new view that queries are waiting for
	History                // its other steps
	OneOff                 // raw samples for any other query
	classes
)

// weights are the classes' shares of the turns, among those that are waiting.
var weights = [classes]float64{Awaited: 48, NewSteps: 32, Alerts: 8, Repairs: 8, Recurring: 3, NewViews: 6, History: 8, OneOff: 2}

// leavesRoom reports whether a class keeps to the usual cores. Such work comes in bursts that would fill any number, and can wait a moment.
func (c Class) leavesRoom() bool { return c == NewSteps || c == NewViews || c == History }
