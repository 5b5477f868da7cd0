package dispatch

import (
	"context"

	"vouch/internal/server/api/call"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

// UnlessHalted serves a change that a backup would keep. Whatever is acknowledged must be in a final backup, so a halt refuses it.
func UnlessHalted(serve func(context.Context, *call.Call, *Backend) error) func(context.Context, *call.Call, *Backend) error {
	return func(ctx context.Context, c *call.Call, b *Backend) error {
		if err := b.refuseInHalt(ctx, "nothing was changed"); err != nil {
			return err
		}
		// A halt may begin while the change is under way.
		c.BeforeSuccess = func() error { return b.refuseInHalt(ctx, "the change was made, but a restore may lack it") }
		return serve(ctx, c, b)
	}
}

func (b *Backend) refuseInHalt(ctx context.Context, outcome string) error {
	halts, err := b.Store.AwaitHalts(ctx)
	if err != nil {
		return refusal.New(refusal.Unavailable, "%s, as %v; send it again", outcome, err)
	} else if halts != nil {
		return refusal.New(refusal.Unavailable, "%s, as the cluster is halted for the final backup in %s; send it to the restored cluster, or run `vouch resume` first", outcome, apiv1.BackupOf(halts[0]))
	}
	return nil
}
