package collectorapi

import (
	"strconv"
	"strings"
	"time"

	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/storage/store"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
)

// describe leaves out the other servers.
func (a *handler) describe(status apiv1.Status) apiv1.Directory {
	d := apiv1.Directory{Settings: status.Settings, Formats: status.Formats, Turnover: status.Turnover, Self: status.Self, State: dispatch.OwnState(status)}
	if b := a.Node.Backend(); b != nil {
		d.Serving, d.Producers = d.State == apiv1.Ready || d.State == apiv1.Backfilling, b.Store.Producers()
		if d.Serving { // Until then it may know only its own flag, and an import would leave out what the cluster keeps.
			d.Retention = apiv1.Duration(b.Store.Retention())
		}
		d.Owned, d.History, d.RulesEdited = b.Store.Owned(), b.Log.History().String(), b.Ruler.Edited()
	}
	d.Clock = a.Clock.Read()
	d.Witnessed = a.Witnessed != nil && a.Witnessed.Load()
	return d
}

func (a *handler) listServers(d *apiv1.Directory, status apiv1.Status) {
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

func (a *handler) directory(c *call.Call) error {
	status := a.Node.Status()
	d := a.describe(status)
	if c.R.URL.RawQuery != apiv1.BriefDirectory {
		a.listServers(&d, status)
	}
	if access.GrantOf(c.R.Context()).Has(access.Member) {
		d.Clock.Hosts = a.Clock.OwnHosts()
	}
	if b := a.Node.Backend(); b != nil { // A collector sends no batches to another cluster than its own.
		a.judgeReceipt(c.R, b)
	}
	a.tellTime(c)
	tellFormat(c, status.Format)
	return c.SendJSON(d)
}

// teamsForGateway confirms only on request, since gateways ask all the time. Their parameters say how many samples a second some teams push,
// and how many have been refused as not theirs.
func (a *handler) teamsForGateway(c *call.Call) error {
	b := a.Node.Backend()
	if b == nil || !b.Control.Ready() {
		return call.ErrStarting
	}
	if c.R.URL.Query().Has(apiv1.ConfirmTeams) {
		if err := b.ConfirmPlan(c.R.Context()); err != nil {
			return err
		}
	}
	policy := b.Control.Policy()
	for name, values := range c.R.URL.Query() {
		samples, err := strconv.ParseUint(values[0], 10, 63)
		name, isForeign := strings.CutPrefix(name, apiv1.ForeignPrefix)
		switch t := policy.Team(name); {
		case t == nil || err != nil:
		case isForeign:
			b.Teams.NoteForeign(t, float64(samples), time.Now())
		default:
			b.Teams.NotePushed(t, float64(samples), time.Now())
		}
	}
	return c.SendJSON(policy.Definitions())
}
