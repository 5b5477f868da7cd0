package fleetapi

import (
	"cmp"
	"context"
	"slices"

	"vouch/internal/certificate"
	"vouch/internal/clock"
	"vouch/internal/roster/rosterview"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

func describeProducer(m *rosterview.Member, state string) apiv1.Producer {
	return apiv1.Producer{ID: m.ID, Labels: m.Labels, State: state, Seal: certificate.Seconds(max(m.Seal, 0)), Through: certificate.Seconds(max(m.Through, 0)),
		Series: m.Series, Lacking: m.Lacking, LackingMetrics: m.LackingMetrics()}
}

// fleet lists producers: at most `limit` of them, in any of the given `state`s.
func fleet(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	states, limit := p.Values["state"], call.Param(&p, "limit", 0, call.ParseLimit)
	if p.Err != nil {
		return p.Err
	}
	members, err := b.Producers(ctx, c)
	if err != nil {
		return err
	}
	slices.SortFunc(members, func(a, b rosterview.Member) int {
		return cmp.Or(cmp.Compare(a.Seal, b.Seal), cmp.Compare(a.ID, b.ID))
	})
	f := apiv1.Fleet{States: map[string]int{}, Producers: []apiv1.Producer{}}
	for _, m := range members {
		state := m.State.String()
		f.States[state]++
		wanted := len(states) == 0 || slices.Contains(states, state)
		if m.Lacking != "" {
			f.Incomplete++
			wanted = wanted || slices.Contains(states, fleetStateNames[incomplete])
		}
		if wanted && (limit == 0 || len(f.Producers) < limit) {
			f.Producers = append(f.Producers, describeProducer(&m, state))
		}
	}
	return c.SendData(f)
}

// retire takes each `producer` off the roster.
func retire(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	producers := p.Values["producer"]
	if len(producers) == 0 {
		p.Require("producer")
	}
	if p.Err != nil {
		return p.Err
	}
	askedBy := b.Engine.Now() + clock.Tolerance.Milliseconds() // The log may go by another server's clock.
	orders := make([][]byte, len(producers))
	for i, id := range producers {
		orders[i] = (&batch.Batch{Producer: id, Kind: batch.Retire, Seal: askedBy}).AppendTo(nil)
	}
	verdicts, err := b.Store.Submit(ctx, orders)
	if err != nil {
		return b.SubmitFailed(err)
	}
	for i, v := range verdicts {
		switch v.Outcome {
		case batch.Saved:
		case batch.Unknown, batch.Busy, batch.Fenced:
			return refusal.New(refusal.Unavailable, "the log did not confirm that %q is retired; send the request again", producers[i])
		default:
			return call.BadRequest("cannot retire %q: %s", producers[i], v.Detail)
		}
	}
	return c.SendData(map[string][]string{"retired": producers})
}
