package apiv1

import "strings"

// ShardState says what a node's replica of a shard is doing.
type ShardState string

// The states.
const (
	ShardLoading     ShardState = "loading"                // from its checkpoint
	ShardFetching    ShardState = "fetching"               // a peer's snapshot, because the log no longer reaches back far enough
	ShardConverting  ShardState = "converting"             // to the current format
	ShardUnconverted ShardState = "awaiting conversion"    // by another replica, or the copy of what that has made
	ShardCatchingUp  ShardState = "catching up"            // with the log, or cut off from it
	ShardNoMajority  ShardState = "waiting for a majority" // of its servers, which are gone
	ShardUnwritable  ShardState = "waiting for the disk"   // which is full or failing
	ShardServing     ShardState = "serving"
	ShardMirrored    ShardState = "mirrored" // this node has no replica, and serves it from those of others
	ShardFailed      ShardState = "failed"   // and about to be reopened
	ShardStopped     ShardState = "stopped"
)

// StoreStatus describes a store, for operators.
type StoreStatus struct {
	Ready  bool          `json:"ready"`
	Shards []ShardStatus `json:"shards"`
	Halts  []string      `json:"halts,omitempty"` // of the whole cluster, each as a HaltName
}

// A Halt is the body of /api/v1/halt and /api/v1/resume.
type Halt struct {
	Name string `json:"name"`
}

// HaltName names a halt after its final backup.
func HaltName(id, location string) string { return id + " " + location }

// BackupOf returns the location in a HaltName.
func BackupOf(halt string) string {
	_, location, _ := strings.Cut(halt, " ")
	return location
}

// ShardStatus describes a node's replica of one shard.
type ShardStatus struct {
	Shard       int           `json:"shard"`
	State       ShardState    `json:"state"`
	Replica     bool          `json:"replica"`    // or else a mirror, of which only the position is known
	Position    uint64        `json:"position"`   // the last log record published
	Checkpoint  uint64        `json:"checkpoint"` // the last one that is safe on this node's disk
	Series      uint64        `json:"series"`     // in memory
	Samples     uint64        `json:"samples"`    // acknowledged since the server started
	Refused     uint64        `json:"refused"`    // likewise
	Horizon     int64         `json:"horizon"`    // of retention, in Unix ms; zero if nothing has been dropped
	Scrubbed    uint64        `json:"scrubbed"`   // bytes since the server started
	Repaired    uint64        `json:"repaired"`   // segments, likewise
	Damaged     int           `json:"damaged"`    // segments that wait for repair
	Lost        int           `json:"lost"`       // spans of series that are damaged on every replica
	QueuedBytes int           `json:"queued_bytes"`
	Summaries   SummaryCounts `json:"summaries"`
	Error       string        `json:"error,omitempty"` // why it is not serving, if something went wrong
}

// LogStatus is this member's view of the log.
type LogStatus struct {
	Members   int            `json:"members"`
	Connected int            `json:"connected"` // Members in touch with this one, itself included.
	Replicas  int            `json:"replicas"`
	Streams   []StreamStatus `json:"streams"`
}

// StreamStatus is this member's view of one stream.
type StreamStatus struct {
	Name      string `json:"name"`
	Leading   bool   `json:"leading"`
	Committed uint64 `json:"committed"` // The newest position heard of.
	Leader    string `json:"leader,omitempty"`
	// Majority says that enough of its voters are in touch to elect a leader. Without one, the stream waits for
	// those that are Missing. Those that are Emptied have a lost or doubtful disk, and get their votes back from a majority.
	Majority bool     `json:"majority"`
	Missing  []string `json:"missing,omitempty"`
	Emptied  []string `json:"emptied,omitempty"`
	// The local replica, all zero if there is none.
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	Bytes uint64 `json:"bytes"`
}

// ExactUsage is how much of the budget for exact queries is taken.
type ExactUsage struct {
	Running     int   `json:"running"`
	Slots       int   `json:"slots"`
	Waiting     int   `json:"waiting"`
	Samples     int64 `json:"samples"` // estimated for the costly queries in flight
	SampleLimit int64 `json:"sample_limit"`
}

// A Recovery asks that the logs which have lost most of their replicas go on without them.
type Recovery struct {
	Without []string `json:"without,omitempty"` // Servers that are gone for good, and are not waited for.
	Confirm bool     `json:"confirm,omitempty"` // Otherwise the reply only says what would be lost.
}

// A Loss is what a recovery makes of one log.
type Loss struct {
	Stream   string   `json:"stream"`
	Lost     []string `json:"lost"`               // The servers whose replicas are given up, with all that only they had.
	Survivor string   `json:"survivor,omitempty"` // The one whose replica is kept. Without one, all is lost.
	Kept     uint64   `json:"kept"`               // The last position that stays.
	// Unsure is how many entries up to Kept may never have been committed. Others may have been in their place, and are lost.
	Unsure uint64 `json:"unsure,omitempty"`
	// Blanked, if not zero, is the first of some positions before Kept whose entries are damaged, and are lost too.
	Blanked uint64 `json:"blanked,omitempty"`
	// Through is when the survivor last wrote to that log, in Unix seconds by its own clock.
	Through float64 `json:"through,omitempty"`
}

// SummaryCounts say how a replica has come by its summaries since it was opened.
type SummaryCounts struct {
	Accepted  uint64 `json:"accepted"`  // collectors' partials that were merged
	Rejected  uint64 `json:"rejected"`  // those that were not
	Evaluated uint64 `json:"evaluated"` // times that one view was computed from one producer's raw samples
	Tried     uint64 `json:"tried"`     // times that a view's selectors were tried on a producer's series
	Fed       uint64 `json:"fed"`       // those in which they selected some
	Repairs   uint64 `json:"repairs"`   // runs in which only the producers with late samples were computed again
	Rebuilds  uint64 `json:"rebuilds"`  // runs for which that was tried, and all producers had to be
	Mended    uint64 `json:"mended"`    // times that a read did so for one view and producer, and stored nothing
	OnDemand  uint64 `json:"on_demand"` // reads of held views that had to be built
	Copied    uint64 `json:"copied"`    // steps that were taken from another replica
	Loaded    uint64 `json:"loaded"`    // steps that were taken from disk
}
