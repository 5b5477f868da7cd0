package query

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"vouch/internal/certificate"
)

// A Doubt records why a read that allowed it was answered from unconfirmed shards.
type Doubt struct{ why atomic.Pointer[string] }

type doubtKey struct{}

// AllowUnconfirmed returns a context under which reads take an uncertified answer over none. It is no Option,
// so that no default can give it to a rule. The caller must pass the doubt's Warning on to its client.
func AllowUnconfirmed(ctx context.Context) (context.Context, *Doubt) {
	d := new(Doubt)
	return context.WithValue(ctx, doubtKey{}, d), d
}

// doubtOf is nil unless the context allows unconfirmed reads.
func doubtOf(ctx context.Context) *Doubt {
	d, _ := ctx.Value(doubtKey{}).(*Doubt)
	return d
}

// MayDoubt reports whether a read may go on with something that is unconfirmed, and if so notes why it is.
func MayDoubt(ctx context.Context, why string) bool {
	d := doubtOf(ctx)
	if d != nil {
		d.why.CompareAndSwap(nil, &why)
	}
	return d != nil
}

func (d *Doubt) reason() string {
	if d == nil || d.why.Load() == nil {
		return ""
	}
	return *d.why.Load()
}

// Warning is "" if all that was read was confirmed.
func (d *Doubt) Warning() string {
	if d.reason() == "" {
		return ""
	}
	return "Vouch: this answer is not certified, and may lack samples that were saved. It is unconfirmed because " + d.reason() + "."
}

// forgiveStaleness counts staleness from when the shards' time stopped, since it stands still without a majority.
func (a *attempt) forgiveStaleness() {
	stopped := a.now
	for _, s := range a.shards {
		stopped = min(stopped, max(0, s.Roster().Time()))
	}
	a.req.MaxStaleness += min(millis(a.now-stopped), math.MaxInt64-a.req.MaxStaleness)
}

// disclaim takes back from an unconfirmed answer all that its certificate cannot stand for.
func (a *attempt) disclaim() {
	c := &a.answer.Certificate
	c.Certified = new(false)
	c.Cut = ""
	for i, check := range c.Checks {
		if check.Name == "complete" || check.Name == "fresh" {
			c.Checks[i] = certificate.Check{Name: check.Name, Detail: a.doubt.reason()}
		}
	}
	a.answer.Warnings = slices.Insert(a.answer.Warnings, 0, a.doubt.Warning())
}
