package access

import (
	"context"
	"errors"
)

// ErrOvertaken means that a change was not made, since another has come after its basis.
var ErrOvertaken = errors.New("nothing was changed, as another change has been made since the basis of this one")

type basisKey struct{}

// WithBasis notes the position of a log at which a client decided on its change. The network can hide that a client has
// given up and made a later change. The basis shows it.
func WithBasis(ctx context.Context, position uint64) context.Context {
	return context.WithValue(ctx, basisKey{}, position)
}

// Basis returns what WithBasis has noted.
func Basis(ctx context.Context) (position uint64, given bool) {
	position, given = ctx.Value(basisKey{}).(uint64)
	return position, given
}
