package remoteraw

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/refusal"
)

var errMalformed = errors.New("the request is malformed; run one version on all servers")

// ErrApart means that one owner has not answered for several shards together. Their others may.
var ErrApart = errors.New("the shards must be asked one by one")

// A failure is an owner's error on the wire. With no other field set, it is just its message.
type failure struct {
	Message []byte
	Expired bool           `json:",omitzero"`
	TooMany bool           `json:",omitzero"`
	Refusal *refusal.Error `json:",omitzero"`
}

func newFailure(err error) failure {
	f := failure{Message: []byte(err.Error()), Expired: errors.Is(err, rosterview.ErrExpired)}
	f.Refusal, _ = errors.AsType[*refusal.Error](err)
	if place, ok := errors.AsType[promql.ErrTooManySamples](err); ok {
		f.Message = []byte(place)
		f.TooMany = true
	}
	if _, ok := errors.AsType[promql.ErrQueryCanceled](err); ok || errors.Is(err, context.Canceled) {
		f.Refusal = refusal.New(refusal.Unavailable, "the server is stopping; ask another") // Or else nobody listens.
	}
	return f
}

func (f failure) err() error {
	switch {
	case f.Expired:
		return rosterview.ErrExpired
	case f.TooMany:
		return promql.ErrTooManySamples(f.Message)
	case f.Refusal != nil:
		return f.Refusal
	}
	return ownerError(f.Message)
}

// An ownerError is the engine's verdict on a query, or the fault of one owner's disk.
type ownerError string

func (e ownerError) Error() string { return string(e) }

// failures is what the owners that were asked have said so far.
type failures []error

// isFinal reports whether an error is the query's own, so that no other owner need be asked. An
// overload counts: passing the work on would only spread it.
func isFinal(err error) bool {
	refused, _ := errors.AsType[*refusal.Error](err)
	_, isTooMany := errors.AsType[promql.ErrTooManySamples](err)
	return isTooMany || refused != nil && refused.Reason != refusal.Unavailable
}

// add reports whether an error is final, as that of the engine is once two owners have given it.
func (f *failures) add(err error) (final bool) {
	if isFinal(err) {
		return true
	}
	if said, ok := errors.AsType[ownerError](err); ok && errors.Is(errors.Join(*f...), said) {
		return true
	}
	*f = append(*f, err)
	return false
}

// verdict is the error of a request that none of a shard's owners answered.
func (f failures) verdict(shard, owners int) error {
	expired := 0
	last := errors.New("none is responding")
	for _, err := range f {
		if _, ok := errors.AsType[ownerError](err); ok {
			return err
		} else if errors.Is(err, rosterview.ErrExpired) {
			expired++
		} else {
			last = err
		}
	}
	if expired > 0 && expired == owners {
		return rosterview.ErrExpired
	}
	return refusal.New(refusal.Unavailable,
		"no server that holds the raw samples of shard %d can be read (%v); retry shortly, or see `vouch status`", shard, last)
}
