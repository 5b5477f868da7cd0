package remoteraw

import (
	"context"
	"sync"

	"vouch/internal/sched/meter"
)

// parses lets the requests in flight that have one text share what is made of it. A query's parts come at once, one for
// each shard, and a long selector takes a hundred times its size. The zero value is ready, and safe for concurrent use.
type parses[T any] struct {
	mu     sync.Mutex // guards byText, and each one's users
	byText map[string]*sharedParse[T]
}

type sharedParse[T any] struct {
	users int
	turn  chan struct{} // guards the rest
	done  bool
	value T
	held  meter.Meter // its memory, which may outlast the request that parsed
}

// use calls do with the value of a text, which it must not change.
func (ps *parses[T]) use(ctx context.Context, text string, price func() (meter.Cost, error), read func() (T, error), do func(T) error) error {
	p := ps.join(text)
	defer ps.leave(text, p)
	if err := p.ensure(ctx, price, read); err != nil {
		return err
	}
	return do(p.value)
}

// ensure keeps no failure, since that may be only this request's.
func (p *sharedParse[T]) ensure(ctx context.Context, price func() (meter.Cost, error), read func() (T, error)) error {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if p.done {
		return nil
	}
	cost, err := price()
	if err != nil {
		return err
	}
	asker := meter.Of(ctx)
	p.held.Room, p.held.Limit = asker.Room, asker.Limit
	if err = p.held.Charge(ctx, meter.Cost{Bytes: cost.Bytes}); err == nil {
		err = asker.Charge(ctx, meter.Cost{Work: cost.Work})
	}
	if err == nil {
		p.value, err = read()
	}
	if p.done = err == nil; !p.done {
		p.held.Close()
	}
	return err
}

func (ps *parses[T]) join(text string) *sharedParse[T] {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byText == nil {
		ps.byText = map[string]*sharedParse[T]{}
	}
	p := ps.byText[text]
	if p == nil {
		p = &sharedParse[T]{turn: make(chan struct{}, 1)}
		ps.byText[text] = p
	}
	p.users++
	return p
}

func (ps *parses[T]) leave(text string, p *sharedParse[T]) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p.users--; p.users == 0 {
		delete(ps.byText, text)
		p.held.Close()
	}
}
