package dispatch

import (
	"cmp"
	"net/http"

	"vouch/internal/certificate"
	"vouch/internal/server/api/call"
	"vouch/internal/wire/refusal"
)

func (d *Dispatcher) Fail(c *call.Call, f *call.Failure, cert certificate.Certificate) {
	cert.Refused = f.Refused
	d.failures.WithLabelValues(cmp.Or(string(f.Refused), f.Kind)).Inc()
	if t := c.Team(); t != nil && f.Refused != "" {
		d.teamRefusals.WithLabelValues(t.Name, string(f.Refused)).Inc()
	}
	d.logFailure(c, f)
	f.Send(c, &cert)
}

// Break ends a reply that has begun and cannot be finished, so that its client does not take what it has for the whole. It does not return.
func (d *Dispatcher) Break(c *call.Call, err error) {
	d.logFailure(c, call.Classify(err))
	panic(http.ErrAbortHandler)
}

// logFailure passes over queries that are merely wrong, and those whose clients have gone.
func (d *Dispatcher) logFailure(c *call.Call, f *call.Failure) {
	if f.Refused == "" && f.Status != http.StatusServiceUnavailable {
		return
	}
	byOwnDemand := f.Status == http.StatusUnprocessableEntity || f.Refused == refusal.Unplanned || f.Refused == refusal.Accuracy || f.Refused == refusal.CutExpired
	expr := func() string { return cmp.Or(c.Params().Get("query"), c.R.URL.Path) }
	d.QueryLog.Refused(&c.Logged, c.R, expr, cmp.Or(string(f.Refused), f.Kind), f.Message, !byOwnDemand)
}
