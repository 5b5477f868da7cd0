// Package unconfirmed lets a client take an uncertified answer over none, and carries the warning that it is then owed.
package unconfirmed

import (
	"context"
	"sync/atomic"
)

// A Doubt records why a read that allowed it was answered from unconfirmed shards.
type Doubt struct{ why atomic.Pointer[string] }

type doubtKey struct{}

// AllowUnconfirmed returns a context under which reads take an uncertified answer over none. It is no Option,
// so that no default can give it to a rule. The caller must pass the doubt's Warning on to its client.
func Allow(ctx context.Context) (context.Context, *Doubt) {
	d := new(Doubt)
	return context.WithValue(ctx, doubtKey{}, d), d
}

// DoubtOf is nil unless the context allows unconfirmed reads.
func DoubtOf(ctx context.Context) *Doubt {
	d, _ := ctx.Value(doubtKey{}).(*Doubt)
	return d
}

// MayDoubt reports whether a read may go on with something that is unconfirmed, and if so notes why it is.
func MayDoubt(ctx context.Context, why string) bool {
	d := DoubtOf(ctx)
	if d != nil {
		d.why.CompareAndSwap(nil, &why)
	}
	return d != nil
}

// Note says why the read is unconfirmed.
func (d *Doubt) Note(why string) { d.why.Store(&why) }

// Reason is "" if it is not. The doubt may be nil.
func (d *Doubt) Reason() string {
	if d == nil || d.why.Load() == nil {
		return ""
	}
	return *d.why.Load()
}

// Warning is "" if all that was read was confirmed.
func (d *Doubt) Warning() string {
	if d.Reason() == "" {
		return ""
	}
	return "Vouch: this answer is not certified, and may lack samples that were saved. It is unconfirmed because " + d.Reason() + "."
}
