// Package record is the file in which a run notes what clients sent and got back, and what was done to
// the cluster meanwhile. It is all that the checker sees. Each line is a JSON object with one key.
package record

import (
	"net/url"
	"time"

	"vouch/tools/faults/workload"
)

// A Record is a whole run.
type Record struct {
	Header  Header
	Events  []Event
	Scrapes []Scrape
	Pushes  []Push
	Queries []Query
	Plans   []Plan
	Probes  []Probe

	BulkPushes  []BulkPush
	BulkQueries []BulkQuery
}

// A Header says who took part, and what is demanded besides right answers.
type Header struct {
	Servers []string
	Zones   map[string]string `json:",omitempty"` // by server
	Shards  int
	Fleet   []workload.Producer
	Demands Demands
}

// Demands are the promises of progress that apply to a run. A zero demands nothing.
type Demands struct {
	Outage       time.Duration // the longest wait for an ack, or for a recurring query to be answered again
	SummaryShare float64       // of recurring questions, refused ones included
	WatermarkAge time.Duration // at p99
	Everywhere   bool          // Outage holds for each server too, but for one at a time, or one zone
	Speed        time.Duration // of recurring questions under overload, at p99, beyond the bystander's
	NobodyAbsent bool          // the producers stay healthy, whatever happens to the cluster
}

// An Event is a fault, its repair or a milestone.
type Event struct {
	At      time.Time
	Kind    string
	Subject string `json:",omitempty"`
	Detail  string `json:",omitempty"`
	Bytes   int64  `json:",omitempty"`
}

// The kinds of event that the checker reads. Others are there for people.
const (
	Begin     = "begin"     // the cluster is warm, and questions start
	End       = "end"       // they stop, and all faults are over
	Unsettled = "unsettled" // the cluster did not recover
	Recovered = "recovered" // it did, under load, in the time that is the detail
	Started   = "start"     // a process
	Killed    = "kill"      // a process
	Paused    = "pause"     // a process
	Resumed   = "resume"    // a process
	Crashed   = "crash"     // a process ended unasked
	Memory    = "memory"    // a process's peak
	AtRisk    = "at risk"   // a collector's scrapes from now until its next start may be lost with its spool
	Contested = "contested" // a host has two collectors from now on
	DiskFull  = "fill disk" // a server
	Dismissed = "dismissed" // clients no longer ask the server with this URL
	Overload  = "overload"  // one begins
	Relief    = "relief"    // it is over
	Misjudged = "misjudged" // an answer about the troubled producers is not borne out by what they produced
	Tallied   = "tallied"   // all those answers have been checked
	BackingUp = "backup"    // a backup of the cluster begins
	Deleting  = "deleting"  // a deletion of series is sent

	MajorityLost = "majority lost"   // The cluster cannot know that it lost nothing from now,
	Forced       = "recovery forced" // until this.
)

// A Scrape is one reply of a target to a collector.
type Scrape struct {
	At                  time.Time
	Producer, Collector string
	N                   int
}

// An Exchange is one HTTP request. Its status is 0 if no reply came, and then its body is the error.
type Exchange struct {
	URL        string
	Sent, Done time.Time
	Status     int
	Body       string `json:",omitempty"`
	RetryAfter string `json:",omitempty"`
}

// OK reports whether the request succeeded.
func (e Exchange) OK() bool { return e.Status/100 == 2 }

// Retryable reports whether the request's fate is unknown, so that it should be sent again.
func (e Exchange) Retryable() bool { return e.Status == 0 || e.Status == 429 || e.Status >= 500 }

// A Push is one remote write.
type Push struct {
	Exchange
	Producer string
	Kind     string
	From, To int     // of Scrapes: the halves [From, To), of which scrape n is 2n and 2n+1
	T        int64   `json:",omitempty"` // of other kinds: one sample of the producer's gauge
	V        float64 `json:",omitempty"`
}

// The kinds of push.
const (
	Scrapes  = "scrapes"
	Late     = "late"
	Conflict = "conflict" // another value for a saved sample
	Future   = "future"   // too far ahead to be taken
)

// A Query is one attempt to have a question answered.
type Query struct {
	Exchange
	Question int64 // shared by attempts on different servers
	Class    string
	Params   url.Values
	Repeats  int64 `json:",omitempty"` // the question whose cut is asked for
}

// The classes of query.
const (
	Recurring = "recurring"
	Other     = "other"
	Unplanned = "unplanned" // nobody has declared it
	Burst     = "burst"     // must be answered, or refused explicitly
	Audit     = "audit"     // after the run: must be answered
	Dump      = "dump"      // after the run: every raw sample
	Restored  = "restored"  // likewise, of a cluster that began with the backup
	BySender  = "by sender" // after the run: which of the hosts' scrapes each sender has
)

// A BulkPush is one remote write of the bulk fleet: a producer's scrapes up to the one before To, or a late sample.
type BulkPush struct {
	Exchange
	Producer workload.BulkProducer
	Origin   int64
	To       int     `json:",omitempty"`
	T        int64   `json:",omitempty"`
	V        float64 `json:",omitempty"`
}

// A BulkQuery is about the bulk fleet.
type BulkQuery struct{ Query }

// A Plan is one change of a set of queries.
type Plan struct{ Exchange }

// Bystander is the kind of the probes that time an idle server outside the cluster.
const Bystander = "bystander"

// A Probe is a request about something other than the fleet, most often part of a flood. It must get an
// explicit reply. If that is a success, Got must lie in [Min, Max].
type Probe struct {
	Exchange
	Kind          string
	Required      bool `json:",omitempty"` // no reply but a success will do
	Got, Min, Max float64
}
