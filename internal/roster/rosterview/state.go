package rosterview

import "vouch/internal/roster/absence"

// State is a producer's state in the roster.
type State uint8

// The states. Down is Absent for long enough, and is only ever reported.
const (
	Absent State = iota
	Live
	Retired
	Down
)

func (s State) String() string { return [...]string{"absent", "live", "retired", "down"}[s] }

// Centis is a short time in hundredths of a second.
type Centis uint16

func (c Centis) Millis() int64 { return int64(c) * 10 }

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// An Absence says that some of a producer's series lack samples for a time.
type Absence = absence.Absence

// A Cause says why samples are missing.
type Cause = absence.Cause

// The causes of an absence, for the roster's readers.
const (
	Overdue = absence.Overdue
	Delayed = absence.Delayed
	Failing = absence.Failing
	Limited = absence.Limited
	Gap     = absence.Gap
)
