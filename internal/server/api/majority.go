package api

import (
	"context"

	"vouch/internal/query"
	"vouch/internal/wire/refusal"
)

// explain puts first, in the refusal of a server that is unavailable, the lost majority that no retry will mend.
func (a *API) explain(err error) error {
	if err == nil || classify(err).refused != refusal.Unavailable {
		return err
	}
	if outages := a.Node.Status().Outages; outages != nil {
		return refusal.New(refusal.Unavailable, "%s. Until then, %v", outages, err)
	}
	return err
}

func (p *params) allowsUnconfirmed() bool {
	return choice(p, "unconfirmed", "refuse", "refuse", "allow") == "allow"
}

// allowing returns the context for a call's reads, under which they may be unconfirmed if its client allows that.
func (a *API) allowing(ctx context.Context, c *call) context.Context {
	if !c.unconfirmed {
		return ctx
	}
	ctx, doubt := query.AllowUnconfirmed(ctx)
	c.warning = func() string {
		warning := doubt.Warning()
		if warning == "" {
			return ""
		}
		if outages := a.Node.Status().Outages; outages != nil {
			warning += " " + outages.Sentence()
		}
		return warning
	}
	return ctx
}
