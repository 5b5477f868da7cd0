package promapi

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
)

// gaps lists what a remote read at the same cut lacks, for which the header of that has no room.
func (a *handler) gaps(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	b.Store.AdmitGathered(ctx, readSpan(&p).To)
	return a.serveGaps(ctx, c, b.Engine)
}

func (a *handler) serveGaps(ctx context.Context, c *call.Call, e *query.Engine) error {
	p, options := c.Params(), a.defaults
	p.Require("match")
	span := readSpan(&p)
	options.MaxStaleness = call.Param(&p, "max_staleness", options.MaxStaleness, apiv1.ParseDuration)
	if p.Err != nil {
		return p.Err
	}
	matchers, err := call.ParseMatch(ctx, p.Get("match"))
	if err != nil {
		return err
	}
	at, err := e.Select(ctx, [][]*labels.Matcher{matchers}, p.Get("cut"), 0)
	if err != nil {
		return err
	}
	found, err := at.Gaps(ctx, matchers, span.From+1, span.To, options)
	if err != nil {
		return err
	} else if t := c.Team(); t != nil {
		found.Within = t.Selector
	}
	return c.SendData(found)
}
