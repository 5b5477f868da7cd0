package api

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"vouch/internal/log/statelog"
	"vouch/internal/storage/store"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

func (a *API) status(c *call) error {
	status := a.Node.Status()
	if b := a.Node.Backend(); b != nil {
		status.Placement, status.History = placementOf(b, status), b.Log.History().String()
		status.Store, status.Log = new(b.Store.Status()), new(b.Log.Status())
		status.Exact, status.MuteServers = new(b.Engine.ExactUsage()), b.Ruler.MuteServers()
		status.LostEdits = slices.Concat(a.lostEdits("rules", b.Ruler.Doubt()), a.lostEdits("declared queries", b.Control.Doubt()))
	}
	status.RefusedLately = a.queryLog.RefusedLately()
	status.WrongClocks = a.Clock.Faults()
	if doubt := a.Clock.Doubt(); doubt != nil {
		status.TimeUnknown = doubt.Error()
	}
	return c.sendData(status)
}

// doubtShownFor outlasts a holiday weekend. The next edit cannot end it, since that need not be the one that was lost.
const doubtShownFor = 7 * 24 * time.Hour

// lostEdits returns a warning, or none.
func (a *API) lostEdits(of string, doubt statelog.Doubt) []string {
	now := a.Clock.Now()
	until := time.UnixMilli(doubt.Until(now.UnixMilli()))
	if now.Sub(until) > doubtShownFor {
		return nil
	}
	return []string{fmt.Sprintf("the last changes of %s before %s may have been lost with a disk; apply them again if a volume was rolled back or damaged",
		of, until.UTC().Format(time.RFC3339))}
}

// describe leaves out the other servers.
func (a *API) describe(status apiv1.Status) apiv1.Directory {
	d := apiv1.Directory{Settings: status.Settings, Formats: status.Formats, Turnover: status.Turnover, Self: status.Self}
	for _, s := range status.Servers {
		if s.Name == status.Self {
			d.State = s.State
		}
	}
	if b := a.Node.Backend(); b != nil {
		d.Serving, d.Producers = d.State == apiv1.Ready || d.State == apiv1.Backfilling, b.Store.Producers()
		if d.Serving { // Until then it may know only its own flag, and an import would leave out what the cluster keeps.
			d.Retention = apiv1.Duration(b.Store.Retention())
		}
		d.Owned, d.History, d.RulesEdited = b.Store.Owned(), b.Log.History().String(), b.Ruler.Edited()
	}
	d.Clock = a.Clock.Read()
	return d
}

func (a *API) listServers(d *apiv1.Directory, status apiv1.Status) {
	places := map[string]int{}
	for _, s := range status.Servers {
		if !s.Joining && !s.Leaving && s.Slow == "" {
			places[s.Name] = len(d.Servers)
			d.Servers = append(d.Servers, s.URL)
		}
	}
	b := a.Node.Backend()
	if b == nil {
		return
	}
	d.Owners = make([][]int, d.Shards)
	for shard, stream := range store.Streams(d.Shards) {
		for _, name := range b.Log.Owners(stream) {
			if place, ok := places[name]; ok {
				d.Owners[shard] = append(d.Owners[shard], place)
			}
		}
	}
}

func (a *API) directory(c *call) error {
	status := a.Node.Status()
	d := a.describe(status)
	if c.r.URL.RawQuery != apiv1.BriefDirectory {
		a.listServers(&d, status)
	}
	if access.GrantOf(c.r.Context()).Has(access.Member) {
		d.Clock.Hosts = a.Clock.OwnHosts()
	}
	if b := a.Node.Backend(); b != nil { // A collector sends no batches to another cluster than its own.
		a.judgeReceipt(c.r, b)
	}
	a.tellTime(c)
	tellFormat(c)
	return c.sendJSON(d)
}

func healthy(c *call) error {
	c.send(http.StatusOK, textType, []byte("healthy\n"))
	return nil
}

// ready fails a server that is backfilling. It does answer, and rightly, but at a far higher cost or through a peer.
func (a *API) ready(c *call) error {
	if state := a.describe(a.Node.Status()).State; state != apiv1.Ready {
		return a.explain(refusal.New(refusal.Unavailable, "this server is %s; ask another, or see `vouch status`", state))
	}
	c.send(http.StatusOK, textType, []byte("ready\n"))
	return nil
}
