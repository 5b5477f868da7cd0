package dispatch

import (
	"context"
	"strings"

	"vouch/internal/query/unconfirmed"
	"vouch/internal/server/api/call"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

// Explain puts first, in the refusal of a server that is unavailable, what no retry will mend: full disks, or a lost majority.
func (d *Dispatcher) Explain(err error) error {
	if err == nil || call.Classify(err).Refused != refusal.Unavailable {
		return err
	}
	status := d.Node.Status()
	if status.WaitsFor != "" {
		return refusal.New(refusal.Unavailable, "%s", status.WaitsFor)
	}
	var causes []string
	// One peer's full disk does not stop this server, which then has some other trouble.
	if own, disks := OwnState(status), status.DiskTrouble(); disks != "" && (own.IsOfDisk() || own == apiv1.NoMajority) {
		causes = append(causes, disks)
	}
	if status.Outages != nil {
		causes = append(causes, status.Outages.String())
	}
	if causes == nil {
		return err
	}
	return refusal.New(refusal.Unavailable, "%s. Until then, %v", strings.Join(causes, "; "), err)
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
