package receive

import (
	"context"
	"errors"
	"time"

	"vouch/internal/collector/uplink"
	"vouch/internal/sched/pause"
)

// A push is acknowledged whole, and a Prometheus's has batches for every shard. If it were refused whenever one shard is behind,
// the others would apply it again at each try, and it would get through only when all had room at once. So once a part is saved,
// the gateway itself sends the rest again for a while. A wait among the backlogs counts, since Prometheus gives up after 30 s in all.
const resendFor = 10 * time.Second

// sendAll is send, with further tries for a push that is partly saved.
func (r *receiver) sendAll(ctx context.Context, out *outgoing, held *reservation, result *result) error {
	if err := held.grow(out.bytes); err != nil {
		return err
	}
	backoff := uplink.Backoff{First: 250 * time.Millisecond, Limit: time.Second}
	batches := len(out.batches)
	for rest := out.shipment; ; {
		left, err := r.send(ctx, out, rest, result)
		if err == nil {
			return nil
		}
		hasVerdicts := len(left.batches) > 0
		if hasVerdicts {
			rest = left
		}
		worthTrying := len(rest.batches) < batches && (hasVerdicts || errors.Is(err, uplink.ErrOverloaded))
		if !worthTrying || time.Since(result.since) > resendFor || !pause.For(ctx, backoff.Next()) {
			return err
		}
	}
}
