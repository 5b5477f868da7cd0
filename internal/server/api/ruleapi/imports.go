package ruleapi

import (
	"context"
	"encoding/json"

	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

func listFixedSteps(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	samples := batch.Span{From: call.Param(&p, "start", -apiv1.Farthest, apiv1.ParseTime) - 1, To: call.Param(&p, "end", apiv1.Farthest, apiv1.ParseTime)}
	if p.Err != nil {
		return p.Err
	}
	fixed, err := b.Ruler.FixedSteps(ctx, samples)
	if err != nil {
		return err
	}
	return c.SendData(map[string]any{"fixed": append([]apiv1.FixedSteps{}, fixed...)})
}

func nameGaps(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	var gaps []apiv1.ArchivedSteps
	if err := json.Unmarshal(c.Body, &gaps); err != nil {
		return call.BadRequest("cannot read the body as a list of archived steps: %v", err)
	}
	for _, gap := range gaps {
		if gap.From <= 0 || gap.From > gap.To || gap.To > apiv1.Farthest {
			return call.BadRequest("the steps from %d to %d are no span of time in Unix milliseconds", gap.From, gap.To)
		}
	}
	if err := b.Ruler.NameGaps(ctx, gaps); err != nil {
		return err
	}
	return c.SendData(struct{}{})
}
