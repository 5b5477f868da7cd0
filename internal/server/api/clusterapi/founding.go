package clusterapi

import (
	"context"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/server/api/call"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

const (
	// orderHeldFor is how long one request waits for a cluster. Its client then hears why there is none, and asks again.
	orderHeldFor = 2 * time.Second
	foundingPoll = 20 * time.Millisecond
)

// found is an order for as long as its client waits, so none is left behind for a later day's empty folders.
func (a *handler) found(c *call.Call) error {
	ctx, err := c.BeginChange()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, orderHeldFor)
	defer cancel()
	defer a.founding.Order()()
	for {
		if b := a.Node.Backend(); b == nil {
			err = a.Explain(call.ErrStarting)
		} else if behind := b.Log.LacksHistory(); behind != "" {
			err = refusal.New(refusal.Unavailable, "%s has yet to save that there is a cluster; if this lasts, see its log", behind)
		} else {
			at, _ := b.Log.Founded()
			return c.SendJSON(apiv1.Founded{History: b.Log.History().String(), At: float64(at) / 1000})
		}
		if !pause.For(ctx, foundingPoll) {
			return err
		}
	}
}
