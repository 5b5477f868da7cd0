package dispatch

import (
	"context"

	"vouch/internal/query/unconfirmed"
	"vouch/internal/server/api/call"
	"vouch/internal/wire/refusal"
)

// Explain puts first, in the refusal of a server that is unavailable, the lost majority that no retry will mend.
func (d *Dispatcher) Explain(err error) error {
	if err == nil || call.Classify(err).Refused != refusal.Unavailable {
		return err
	}
	switch status := d.Node.Status(); {
	case status.WaitsFor != "":
		return refusal.New(refusal.Unavailable, "%s", status.WaitsFor)
	case status.Outages != nil:
		return refusal.New(refusal.Unavailable, "%s. Until then, %v", status.Outages, err)
	}
	return err
}

// Allowing returns the context for a call's reads, under which they may be unconfirmed if its client allows that.
func (d *Dispatcher) Allowing(ctx context.Context, c *call.Call) context.Context {
	if !c.Unconfirmed {
		return ctx
	}
	ctx, doubt := unconfirmed.Allow(ctx)
	c.Warning = func() string {
		warning := doubt.Warning()
		if warning == "" {
			return ""
		}
		if outages := d.Node.Status().Outages; outages != nil {
			warning += " " + outages.Sentence()
		}
		return warning
	}
	return ctx
}
