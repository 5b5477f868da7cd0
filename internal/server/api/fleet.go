package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// Fleet is the data of /api/v1/fleet.
type Fleet struct {
	States    map[string]int `json:"states"`    // how many producers are in each, whatever the filter
	Producers []Producer     `json:"producers"` // the furthest behind first
}

// A Producer is one member of the fleet. Its times are Unix seconds, or 0 for never.
type Producer struct {
	ID      string        `json:"id"`
	Labels  labels.Labels `json:"labels"`
	State   string        `json:"state"`
	Seal    float64       `json:"seal"`
	Through float64       `json:"through"`
	Series  int           `json:"series"`
}

func describeProducer(m *roster.Member, state string) Producer {
	return Producer{m.ID, m.Labels, state, certificate.Seconds(max(m.Seal, 0)), certificate.Seconds(max(m.Through, 0)), m.Series}
}

// fleet lists producers: at most `limit` of them, in any of the given `state`s.
func fleet(ctx context.Context, c *call, b *Backend) error {
	p := c.params()
	states, limit := p.Values["state"], param(&p, "limit", 0, parseLimit)
	if p.err != nil {
		return p.err
	}
	members, err := b.Engine.Fleet(ctx)
	if err != nil {
		return err
	}
	slices.SortFunc(members, func(a, b roster.Member) int {
		return cmp.Or(cmp.Compare(a.Seal, b.Seal), cmp.Compare(a.ID, b.ID))
	})
	f := Fleet{States: map[string]int{}, Producers: []Producer{}}
	for _, m := range members {
		state := m.State.String()
		f.States[state]++
		if (len(states) == 0 || slices.Contains(states, state)) && (limit == 0 || len(f.Producers) < limit) {
			f.Producers = append(f.Producers, describeProducer(&m, state))
		}
	}
	return c.sendData(f)
}

// retire takes each `producer` off the roster.
func retire(ctx context.Context, c *call, b *Backend) error {
	p := c.params()
	producers := p.Values["producer"]
	if len(producers) == 0 {
		p.require("producer")
	}
	if p.err != nil {
		return p.err
	}
	orders := make([][]byte, len(producers))
	for i, id := range producers {
		orders[i] = (&batch.Batch{Producer: id, Kind: batch.Retire}).AppendTo(nil)
	}
	verdicts, err := b.Store.Submit(ctx, orders)
	if err != nil {
		return submitFailed(err, b)
	}
	for i, v := range verdicts {
		switch v.Outcome {
		case batch.Saved:
		case batch.Unknown, batch.Busy:
			return certificate.Refuse(certificate.Unavailable, "the log did not confirm that %q is retired; send the request again", producers[i])
		default:
			return badRequest("cannot retire %q: %s", producers[i], v.Detail)
		}
	}
	return c.sendData(map[string][]string{"retired": producers})
}
