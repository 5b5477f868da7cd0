package clusterapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"vouch/internal/log/statelog"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

func (a *handler) status(c *call.Call) error {
	status := a.Node.Status()
	if b := a.Node.Backend(); b != nil {
		status.Placement, status.History = placementOf(b, status), b.Log.History().String()
		status.Store, status.Log = new(b.Store.Status()), new(b.Log.Status())
		status.Exact, status.MuteServers = new(b.Engine.ExactUsage()), b.Ruler.MuteServers()
		status.SamplesRefused = b.Ruler.SamplesRefused()
		status.ArchiveFilesMissing = b.Ruler.ArchiveFilesMissing()
		status.LostEdits = slices.Concat(a.lostEdits("rules", b.Ruler.Doubt()), a.lostEdits("declared queries", b.Control.Doubt()))
	}
	status.Upgrade = upgradeOf(status.Servers)
	status.RefusedLately = a.QueryLog.RefusedLately()
	status.WrongClocks = a.Clock.Faults()
	status.Leaps = a.Clock.Read().Leaps
	if doubt := a.Clock.Doubt(); doubt != nil {
		status.TimeUnknown = doubt.Error()
	}
	return c.SendData(status)
}

// doubtShownFor outlasts a holiday weekend. The next edit cannot end it, since that need not be the one that was lost.
const doubtShownFor = 7 * 24 * time.Hour

// lostEdits returns a warning, or none.
func (a *handler) lostEdits(of string, doubt statelog.Doubt) []string {
	now := a.Clock.Now()
	until := time.UnixMilli(doubt.Until(now.UnixMilli()))
	if now.Sub(until) > doubtShownFor {
		return nil
	}
	return []string{fmt.Sprintf("the last changes of %s before %s may have been lost with a disk; apply them again if a volume was rolled back or damaged",
		of, until.UTC().Format(time.RFC3339))}
}

func healthy(c *call.Call) error {
	c.Send(http.StatusOK, call.TextType, []byte("healthy\n"))
	return nil
}

// ready fails a server that is backfilling. It does answer, and rightly, but at a far higher cost or through a peer.
func (a *handler) ready(c *call.Call) error {
	if state := dispatch.OwnState(a.Node.Status()); state != apiv1.Ready {
		return a.Explain(refusal.New(refusal.Unavailable, "this server is %s; ask another, or see `vouch status`", state))
	}
	c.Send(http.StatusOK, call.TextType, []byte("ready\n"))
	return nil
}

// serverStatuses gives each server's own account of itself, unchanged.
func (a *handler) serverStatuses(c *call.Call) error {
	return c.SendData(dispatch.AskAll[json.RawMessage](c.R.Context(), a.Dispatcher, "/api/v1/status/cluster"))
}
