package clusterapi

import (
	"context"
	"time"

	"vouch/internal/roster/moved"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
)

// giveUp is not bound by the time for a change, since it reads whole objects first. Doing it twice does no harm.
func (a *handler) giveUp(c *call.Call) error {
	day, err := time.Parse(time.DateOnly, c.R.PathValue("date"))
	if err != nil {
		return call.BadRequest("%.100q is not a date like 2026-03-14", c.R.PathValue("date"))
	}
	b := a.Node.Backend()
	if b == nil {
		return call.ErrStarting
	}
	return dispatch.UnlessHalted(func(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
		shards, err := b.Store.GiveUp(ctx, moved.Date(day.UnixMilli()))
		if err != nil {
			return err
		}
		return c.SendJSON(append([]int{}, shards...))
	})(c.R.Context(), c, b)
}
