package api

import (
	"net/http"

	"vouch/internal/certificate"
	"vouch/internal/log/shardlog"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/store"
)

// Settings are what every server of a cluster must agree on, for as long as it holds data.
type Settings struct {
	ProducerLabel string `json:"producer_label"`
	Shards        int    `json:"shards"`
}

// Format covers all that servers exchange, or keep in their folders, without a version of its own: the
// log's records, the plan's and the rules' streams, the layout, and the requests between servers.
// Raise it when one of those changes in a way that the last version would misread.
const Format = 2

// State is how far a server is from answering well.
type State string

// The states, in the order that a server goes through them.
const (
	Unreachable State = "unreachable"
	Starting    State = "starting"
	CatchingUp  State = "catching up"
	Backfilling State = "backfilling"
	Ready       State = "ready"
)

// Status is the cluster as one server sees it: the data of /api/v1/status/cluster.
type Status struct {
	Settings
	Format   int            `json:"format"`
	Replicas int            `json:"replicas"` // of each acknowledged sample in the log
	Self     string         `json:"self"`
	Servers  []ServerStatus `json:"servers"`
	Turnover int            `json:"-"` // no newer than Servers

	Placement *Placement `json:"placement,omitempty"` // once Self has started

	// The rest is about Self, once it has started.
	Store *store.Status    `json:"store,omitempty"`
	Log   *shardlog.Status `json:"log,omitempty"`
	Exact *exact.Usage     `json:"exact,omitempty"`
}

// ServerStatus is one server's part of a Status.
type ServerStatus struct {
	Name  string `json:"name"`
	URL   string `json:"url"`
	State State  `json:"state"`

	Joining bool `json:"joining,omitempty"`
	Leaving bool `json:"leaving,omitempty"`
}

// A Directory tells collectors, and other servers, how the cluster is laid out.
type Directory struct {
	Settings
	Format   int      `json:"format"`
	Servers  []string `json:"servers"`          // but for those that are joining or leaving
	Owners   [][]int  `json:"owners,omitempty"` // of each shard, as places in Servers, the one to write to first
	Turnover int      `json:"turnover"`         // see batch.TurnoverHeader
	State    State    `json:"state"`            // of the server that was asked, like the rest

	Serving   bool `json:"serving"`   // collectors may move to it
	Owned     int  `json:"holding"`   // shards that it keeps a replica of
	Producers int  `json:"producers"` // that have lately sent to it, by which collectors spread their requests
}

func (a *API) status(c *call) error {
	status := a.Node.Status()
	status.Format = Format
	if b := a.Node.Backend(); b != nil {
		status.Placement = placementOf(b, status.Servers)
		status.Store, status.Log = new(b.Store.Status()), new(b.Log.Status())
		status.Exact = new(b.Engine.ExactUsage())
	}
	return c.sendData(status)
}

func (a *API) describe() Directory {
	status := a.Node.Status()
	d, places := Directory{Settings: status.Settings, Format: Format, Turnover: status.Turnover}, map[string]int{}
	for _, s := range status.Servers {
		if !s.Joining && !s.Leaving {
			places[s.Name], d.Servers = len(d.Servers), append(d.Servers, s.URL)
		}
		if s.Name == status.Self {
			d.State = s.State
		}
	}
	if b := a.Node.Backend(); b != nil {
		d.Serving, d.Producers = d.State == Ready || d.State == Backfilling, b.Store.Producers()
		d.Owned = b.Store.Owned()
		d.Owners = make([][]int, d.Shards)
		for shard, stream := range store.Streams(d.Shards) {
			for _, name := range b.Log.Holders(stream) {
				if place, ok := places[name]; ok {
					d.Owners[shard] = append(d.Owners[shard], place)
				}
			}
		}
	}
	return d
}

func (a *API) directory(c *call) error { return c.sendJSON(a.describe()) }

func healthy(c *call) error {
	c.send(http.StatusOK, textType, []byte("healthy\n"))
	return nil
}

// ready passes a server that is backfilling: its answers are right, only costlier or forwarded.
func (a *API) ready(c *call) error {
	if state := a.describe().State; state != Ready && state != Backfilling {
		return certificate.Refuse(certificate.Unavailable, "this server is %s", state)
	}
	c.send(http.StatusOK, textType, []byte("ready\n"))
	return nil
}
