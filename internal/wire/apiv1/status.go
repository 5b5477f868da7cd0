// Package apiv1 has the bodies of the HTTP API's requests and replies, so that a client need not import a server.
package apiv1

import (
	"strings"

	"vouch/internal/clock"
)

// Settings are what every server of a cluster must agree on, for as long as it holds data.
type Settings struct {
	ProducerLabel string `json:"producer_label"`
	Shards        int    `json:"shards"`
}

// RefusedHeader gives the reason of a server's own refusal, so that a gateway need not read the reply to see
// whether another server may do better.
const RefusedHeader = "Vouch-Refused"

// CertificateHeader has the certificate of a reply to remote read, whose body has no room for one.
const CertificateHeader = "Vouch-Certificate"

// State is how far a server is from answering well.
type State string

// The states, in the order that a server goes through them.
const (
	Unreachable State = "unreachable"
	Starting    State = "starting"
	NoMajority  State = "waiting for a majority" // it is well itself, but others are gone
	DiskFull    State = "disk full"
	DiskFailing State = "disk failing"
	CatchingUp  State = "catching up"
	Backfilling State = "backfilling"
	Ready       State = "ready"
)

// Status is the cluster as one server sees it: the data of /api/v1/status/cluster.
type Status struct {
	Settings
	Formats
	Replicas int            `json:"replicas"` // of each acknowledged sample in the log
	Self     string         `json:"self"`
	Servers  []ServerStatus `json:"servers"`
	Turnover int            `json:"-"` // no newer than Servers
	Outages  Outages        `json:"outages,omitempty"`

	WaitsFor string   `json:"waits_for,omitempty"` // why Self is in no cluster yet
	Upgrade  *Upgrade `json:"upgrade,omitempty"`   // while one is pending

	Placement *Placement `json:"placement,omitempty"` // once Self has started
	History   string     `json:"history,omitempty"`   // likewise: that of the log, as cluster/id

	WrongClocks []clock.Fault `json:"wrong_clocks,omitempty"` // that Self knows of
	Leaps       clock.Leaps   `json:"leaps,omitzero"`         // of the cluster's time, for a backup
	TimeUnknown string        `json:"time_unknown,omitempty"` // why Self is in doubt, if it is
	MuteServers []string      `json:"mute_servers,omitempty"` // a sentence for each that cannot notify Alertmanager
	LostEdits   []string      `json:"lost_edits,omitempty"`   // a sentence if changes of rules may have been lost, and one for declared queries

	// The rest is about Self, once it has started.
	Store *StoreStatus `json:"store,omitempty"`
	Log   *LogStatus   `json:"log,omitempty"`
	Exact *ExactUsage  `json:"exact,omitempty"`

	RefusedLately       map[string]int `json:"refused_lately,omitempty"`        // as in Queries
	ArchiveFilesMissing int            `json:"archive_files_missing,omitempty"` // that no server could give it

	Uses           []ResourceUse  `json:"uses,omitempty"`            // its own, and the teams'
	TeamRefusals   []TeamRefusals `json:"team_refusals,omitempty"`   // those that have samples
	SamplesRefused string         `json:"samples_refused,omitempty"` // what VouchSamplesRefused says, while that fires
}

// Founded is the reply to /api/v1/init, once there is a cluster.
type Founded struct {
	History string  `json:"history"` // as in Status
	At      float64 `json:"at"`      // when the cluster was founded or restored, in Unix seconds
}

// ServerStatus is one server's part of a Status.
type ServerStatus struct {
	Name  string `json:"name"`
	URL   string `json:"url"`
	State State  `json:"state"`
	Zone  string `json:"zone,omitempty"`

	Formats // if it can be reached

	Joining bool `json:"joining,omitempty"`
	Leaving bool `json:"leaving,omitempty"`

	Slow string `json:"slow,omitempty"` // disk, processor or link, while it has handed over what it leads
	Dead bool   `json:"dead,omitempty"` // it has been away for so long that others take its shards
}

// A Directory tells collectors, and other servers, how the cluster is laid out.
type Directory struct {
	Settings
	Formats
	Retention Duration `json:"retention,omitzero"`
	// History is as in Status. An import must not carry on in another.
	History  string   `json:"history,omitempty"`
	Servers  []string `json:"servers"`          // but for those that are joining, leaving or slow
	Owners   [][]int  `json:"owners,omitempty"` // of each shard, as places in Servers, the one to write to first
	Turnover int      `json:"turnover"`         // see batch.TurnoverHeader
	State    State    `json:"state"`            // of the server that was asked, like the rest
	Self     string   `json:"self,omitempty"`   // its name

	Serving   bool `json:"serving"`   // collectors may move to it
	Owned     int  `json:"holding"`   // shards that it keeps a replica of
	Producers int  `json:"producers"` // that have lately sent to it, by which collectors spread their requests

	Witnessed bool `json:"witnessed,omitempty"` // a collector has reached it or a peer

	RulesEdited *uint64 `json:"rules_edited,omitempty"` // the position of the last edit that it has, once it has caught up

	Clock clock.Reading `json:"clock"`
}

// BriefDirectory is the query that asks for a Directory without Servers and Owners, as a server does that probes another.
const BriefDirectory = "brief"

// Placement is where the replicas are, as one server sees it.
type Placement struct {
	Version uint64 `json:"version"`
	// Settled says that every server is ready, no replica lacks what another has, and nothing is to move.
	Settled   bool              `json:"settled"`
	Unsettled string            `json:"unsettled,omitempty"` // why not
	Servers   []ServerPlacement `json:"servers"`
	Zones     []Zone            `json:"zones,omitempty"`
	Moves     []Move            `json:"moves"`     // under way
	MovesDue  int               `json:"moves_due"` // those included

	Cramped string `json:"cramped,omitempty"` // a move that waits for room
}

// ServerPlacement is one server's part of a Placement.
type ServerPlacement struct {
	Name       string   `json:"name"`
	Streams    []string `json:"streams"` // that it should hold
	SafeToStop bool     `json:"safe_to_stop"`
	Risk       string   `json:"risk,omitempty"` // why not
}

// A Zone is servers that may all fail at once.
type Zone struct {
	Name       string `json:"name"`
	SafeToLose bool   `json:"safe_to_lose"`   // the rest would go on saving and answering
	Risk       string `json:"risk,omitempty"` // why not
}

// A Move is a replica on its way. The log's part of it goes first, and the store's finishes it.
type Move struct {
	Stream     string  `json:"stream"`
	From       string  `json:"from"`
	To         string  `json:"to"`
	Log        float64 `json:"log"` // the share of the stream's entries that has arrived
	StoreReady bool    `json:"store_ready"`
}

// PositionHeader comes with the pieces of a backup that are not a shard's. A shard's holds its position itself.
const PositionHeader = "Vouch-Position"

// Formats is what a server says of its build. The numbers differ only during an upgrade.
type Formats struct {
	Format    int    `json:"format,omitempty"`           // that it writes
	Consented int    `json:"consented_format,omitempty"` // no release that lacks this one opens its folder
	Newest    int    `json:"newest_format,omitempty"`
	Skips     bool   `json:"skips_format,omitempty"` // its data came from before the last release, and it has yet to learn whether the cluster's did
	Release   string `json:"release,omitempty"`
}

// An Upgrade is pending from when the first server knows a newer format until the last writes it.
type Upgrade struct {
	From       int      `json:"from"`
	To         int      `json:"to"`
	Finalizing bool     `json:"finalizing"`          // some server has consented, and so cannot go back
	WaitsFor   []string `json:"waits_for,omitempty"` // a clause for each member that keeps it from being finalized
}

// Obstacles joins those clauses.
func (u Upgrade) Obstacles() string { return strings.Join(u.WaitsFor, ", and ") }
