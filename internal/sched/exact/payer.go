package exact

import "context"

// A Payer is whom a request's exact work is charged to.
type Payer interface {
	// Pay may wait, or refuse. Otherwise settle is called once, and told whether the samples were read after all.
	Pay(ctx context.Context, samples int64) (settle func(read bool), err error)
	// IsFlooding reports whether it has long had more queries waiting. The budget cannot see those.
	IsFlooding() bool
	// NoteMoved says that the request reads days in the bucket. It reports whether Pay then bounds how many such requests there are.
	NoteMoved() (hasLine bool)
}

type payerKey struct{}

// A PayerContext is one whose exact work is charged to a payer. It can be part of a larger allocation.
type PayerContext struct {
	context.Context
	Payer Payer
}

// Value implements context.Context.
func (c *PayerContext) Value(key any) any {
	if key == (payerKey{}) {
		return c.Payer
	}
	return c.Context.Value(key)
}

// PayerOf returns the context's, or nil.
func PayerOf(ctx context.Context) Payer {
	p, _ := ctx.Value(payerKey{}).(Payer)
	return p
}

// IsFlooding reports whether the context's payer is. Its queries should then borrow no cores.
func IsFlooding(ctx context.Context) bool {
	payer := PayerOf(ctx)
	return payer != nil && payer.IsFlooding()
}

// NoteMoved is that of the context's payer, if it has one.
func NoteMoved(ctx context.Context) (hasLine bool) {
	payer := PayerOf(ctx)
	return payer != nil && payer.NoteMoved()
}

// Acquire waits until a query that reads about this many samples may run. The caller releases the slot
// when it has ended. Any error is a *refusal.Error.
func (b *Budget) Acquire(ctx context.Context, class Class, firstTime bool, samples int64) (*Slot, error) {
	payer := PayerOf(ctx)
	if payer == nil || class != Person {
		return b.acquire(ctx, class, firstTime, samples)
	}
	settle, err := payer.Pay(ctx, samples)
	if err != nil {
		return nil, err
	}
	slot, err := b.acquire(ctx, class, firstTime, samples)
	if err != nil {
		settle(false)
		return nil, err
	}
	slot.settle = settle
	return slot, nil
}
