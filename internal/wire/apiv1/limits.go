package apiv1

import (
	"fmt"
	"strings"
)

// A Resource is something of which a server or a team may use only so much. A team's is named for its flag.
type Resource string

// The resources.
const (
	Memory Resource = "memory" // bytes, of those at which new series are refused
	Disk   Resource = "disk"   // bytes of the file system, whoever has written them
	Cores  Resource = "cores"  // busy in the last minute

	TeamSeries   Resource = "max-series"
	TeamSamples  Resource = "max-samples"       // a second, on the busiest gateway that has lately asked this server
	TeamExact    Resource = "max-exact-samples" // a second, on this server
	TeamQueries  Resource = "max-queries"       // at this moment, on this server
	TeamRules    Resource = "max-rules"
	TeamDeclared Resource = "max-declared-queries" // which --max-rules sets too
	TeamSelector Resource = "selector"             // samples that a gateway has lately refused since they do not match it; only listed while there are any
)

// A Level says how close to its limit a ResourceUse is. It is empty while there is room.
type Level string

// The levels.
const (
	Near    Level = "near"
	Full    Level = "full"
	Failing Level = "failing" // a disk that has room, and takes no writes
)

// A ResourceUse is how much of a resource a server takes, or a team as that server sees it.
type ResourceUse struct {
	Resource Resource `json:"resource"`
	Team     string   `json:"team,omitempty"`
	Used     float64  `json:"used"`
	Limit    float64  `json:"limit"` // 0 for none
	Level    Level    `json:"level,omitempty"`
	Warning  string   `json:"warning,omitempty"` // with a level: what is about to happen, and what to do
	Runbook  string   `json:"runbook,omitempty"` // likewise: the name of the alert, and of its entry
}

// TeamRefusals are the samples of a team that one server's replica of a shard has refused for good, since that server started.
type TeamRefusals struct {
	Team    string `json:"team"`
	Shard   int    `json:"shard"`
	Samples uint64 `json:"samples"`
}

// IsOfDisk reports whether a server is not ready because it cannot write.
func (s State) IsOfDisk() bool { return s == DiskFull || s == DiskFailing }

// DiskTrouble names the servers that cannot write, and says why. It is empty if there are none.
func (s Status) DiskTrouble() string {
	var clauses []string
	for _, kind := range []struct {
		state State
		text  string
	}{
		{DiskFull, "the disk is full on %s: make room, as /runbook/VouchDiskFull says"},
		{DiskFailing, "the disk takes no writes on %s: see /runbook/VouchDiskFailing"},
	} {
		var names []string
		for _, server := range s.Servers {
			if server.State == kind.state {
				names = append(names, server.Name)
			}
		}
		if names != nil {
			clauses = append(clauses, fmt.Sprintf(kind.text, list(names, "and")))
		}
	}
	return strings.Join(clauses, "; ")
}
