package roster

import (
	"vouch/internal/roster/absence"
	"vouch/internal/roster/rosterview"
)

// What follows is in nearly every file, and so goes by a short name.

type (
	// An Absence says that some of a producer's series lack samples for a time.
	Absence = absence.Absence
	// State is a producer's state in the roster.
	State = rosterview.State
)

// The causes of an absence, and the states of a producer.
const (
	Overdue = absence.Overdue
	Delayed = absence.Delayed
	Failing = absence.Failing
	Limited = absence.Limited
	Gap     = absence.Gap

	Absent  = rosterview.Absent
	Live    = rosterview.Live
	Retired = rosterview.Retired
)

const (
	cutLife   = rosterview.CutLife
	tidyEvery = rosterview.TidyEvery
	unrevised = rosterview.Unrevised
)

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}
