package api

import (
	"errors"
	"net/http"
	"time"

	"vouch/internal/batch"
	"vouch/internal/certificate"
	"vouch/internal/plan"
	"vouch/internal/store"
)

// batches is never forwarded: a collector knows the other servers, and moves on by itself.
func (a *API) batches(c *call) error {
	began, b := time.Now(), a.Node.Backend()
	if b == nil {
		return errStarting
	}
	encoded, err := batch.SplitRequest(c.body)
	if err != nil {
		return badRequest("cannot read the batches: %v", err)
	}
	verdicts, err := b.Store.Submit(c.r.Context(), encoded)
	if err != nil {
		return submitFailed(err, b)
	}
	c.send(http.StatusOK, binaryType, batch.AppendVerdicts(nil, verdicts))
	a.metrics.batches.Observe(time.Since(began).Seconds())
	return nil
}

func submitFailed(err error, b *Backend) error {
	if errors.Is(err, store.ErrOverloaded) && b.Store.Ready() {
		return certificate.Refuse(certificate.Overloaded, "%v", err)
	}
	return certificate.Refuse(certificate.Unavailable, "%v", err)
}

// producerPlan sends a collector the slices that can match its producer.
func (a *API) producerPlan(c *call) error {
	p, b := c.params(), a.Node.Backend()
	if p.err != nil {
		return p.err
	}
	if b == nil || !b.Control.Ready() {
		return errStarting
	}
	shards, err := b.Store.Shards(c.r.Context())
	if err != nil {
		return err
	}
	producer := p.Get("producer")
	c.send(http.StatusOK, binaryType, plan.Encode(shards[batch.ShardOf(producer, len(shards))].Slices(producer)))
	return nil
}
