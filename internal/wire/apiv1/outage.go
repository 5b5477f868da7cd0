package apiv1

import (
	"fmt"
	"strings"
)

// An Outage is some logs that have lost their majority to the same missing servers.
type Outage struct {
	Logs    []string `json:"logs"`              // such as shard-3, or alerts
	Missing []string `json:"missing"`           // those of their servers that do not answer, or cannot vote
	Emptied []string `json:"emptied,omitempty"` // those of them that run, on a disk that is empty, old or damaged
	// Rebooted are servers that run, but cannot be sure of their disks until the missing are back.
	Rebooted []string `json:"rebooted,omitempty"`
	Needed   int      `json:"needed"` // how many of the missing must come back
	// Recovered says that the logs have gone on without the missing, so that new servers would do in their place.
	Recovered bool `json:"recovered,omitempty"`
}

func (o Outage) String() string {
	bring := list(o.Missing, "and")
	if o.Needed == 1 {
		bring = list(o.Missing, "or")
	} else if o.Needed < len(o.Missing) {
		bring = fmt.Sprintf("%d of %s", o.Needed, bring)
	}
	if o.Recovered {
		bring += " (the recovery is done, so for each that is gone for good, join a new server and `vouch remove` the old one)"
	} else if len(o.Emptied) > 0 {
		bring += fmt.Sprintf(" (if the former disk of %s is gone for good, and no other server can come back, see `vouch recover`)", list(o.Emptied, "or"))
	} else if len(o.Rebooted) > 0 {
		bring += fmt.Sprintf(" (after a reboot, %s must hear from every other owner; if that cannot be, see `vouch recover`)", list(o.Rebooted, "and"))
	}
	return fmt.Sprintf("the majority is lost for %s: bring back %s", list(o.Logs, "and"), bring)
}

// Outages are all that one server sees.
type Outages []Outage

func (all Outages) String() string {
	var each []string
	for _, o := range all {
		each = append(each, o.String())
	}
	return strings.Join(each, "; ")
}

func list(names []string, conjunction string) string {
	const most = 12
	switch last := len(names) - 1; {
	case last < 1:
		return strings.Join(names, "")
	case last >= most:
		return fmt.Sprintf("%s %s %d more", strings.Join(names[:most], ", "), conjunction, len(names)-most)
	default:
		return strings.Join(names[:last], ", ") + " " + conjunction + " " + names[last]
	}
}

// Sentence is String with a capital and a full stop. There must be an outage.
func (all Outages) Sentence() string { return "T" + all.String()[1:] + "." }
