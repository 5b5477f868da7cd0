package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/meter"
	"vouch/internal/team"
	"vouch/internal/wire/access"
	"vouch/internal/wire/format"
)

const maxSetName = 256 // bytes

// Invalid is the error for an edit that is wrong in itself, and has changed nothing.
type Invalid struct{ error }

func (e Invalid) Unwrap() error { return e.error }

func invalid(format string, args ...any) error { return Invalid{fmt.Errorf(format, args...)} }

// An outcome is what became of an edit.
type outcome struct {
	applied bool
	version uint64
	err     error
}

var errOvertaken = errors.New("this server fell behind the control stream and cannot tell whether the change was made; send it again")

// Put declares a set, or replaces the one of that name. It returns a version that has the set's
// queries, once Plan is at least that new. After an error other than Invalid, the set may or may
// not be put, but never over a later Put or Delete.
func (c *Control) Put(ctx context.Context, set string, queries []plan.Query) (version uint64, err error) {
	if queries, err = validate(ctx, queries, c.Plan().Has); err != nil {
		return 0, err
	} else if err := c.checkRoom(team.Of(ctx), set, queries); err != nil {
		return 0, err
	}
	return c.put(ctx, set, queries)
}

// PutParsed is Put for the queries of rules, which are known to be PromQL, and have been weighed with those.
func (c *Control) PutParsed(ctx context.Context, set string, queries []plan.Query) (version uint64, err error) {
	if queries, err = validate(ctx, queries, func(string) bool { return true }); err != nil {
		return 0, err
	}
	return c.put(ctx, set, queries)
}

func (c *Control) put(ctx context.Context, set string, queries []plan.Query) (version uint64, err error) {
	if err := c.checkLimits(set, queries); err != nil {
		return 0, err
	}
	return c.edit(ctx, edit{Set: set, Queries: queries})
}

// Delete removes a set, if there is one. It returns as Put does.
func (c *Control) Delete(ctx context.Context, set string) (version uint64, err error) {
	return c.edit(ctx, edit{Set: set, Delete: true})
}

// Basis is how far this server has applied the stream; see access.WithBasis.
func (c *Control) Basis() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state.Position
}

// validate returns a copy of queries with the defaults filled in.
func validate(ctx context.Context, queries []plan.Query, isParsed func(expr string) bool) ([]plan.Query, error) {
	valid := make([]plan.Query, len(queries))
	for i, q := range queries {
		var err error
		if !isParsed(q.Expr) {
			_, err = engine.Examine(ctx, q.Expr)
		}
		if meter.IsStopped(err) {
			return nil, err
		} else if err != nil {
			return nil, invalid("query %d (%.200s) is not valid PromQL: %w", i+1, q.Expr, err)
		}
		if q.Step < 0 || q.Range < 0 {
			return nil, invalid("query %d (%.200s) has a negative step or range", i+1, q.Expr)
		}
		if q != q.Bounded() {
			return nil, invalid("query %d (%.200s) has a step or range of more than %s", i+1, q.Expr, model.Duration(plan.MaxSpan))
		}
		q.Step = cmp.Or(q.Step, plan.BaseStep)
		valid[i] = q
	}
	return valid, nil
}

func (c *Control) edit(ctx context.Context, e edit) (version uint64, err error) {
	if e.Policy == nil && (e.Set == "" || len(e.Set) > maxSetName || !utf8.ValidString(e.Set)) {
		return 0, invalid("a set's name must be 1 to %d bytes of UTF-8", maxSetName)
	}
	select {
	case <-c.ready:
	case <-ctx.Done():
		return 0, fmt.Errorf("this server has not caught up with the control stream yet: %w", ctx.Err())
	}
	for {
		if err := c.checkPolicy(e); err != nil {
			return 0, err
		}
		began := c.Basis()
		// If the first copy of an attempt was void, so is every other: trying again is safe.
		if o := c.attempt(ctx, e); o.applied || o.err != nil {
			return o.version, o.err
		}
		if basis, given := access.Basis(ctx); given && basis <= began {
			return 0, access.ErrOvertaken
		}
	}
}

// attempt appends an edit, and waits for the follower to meet it.
func (c *Control) attempt(ctx context.Context, e edit) outcome {
	met := make(chan outcome, 1)
	c.mu.Lock()
	e.ID = rand.Uint64()
	e.Basis = c.state.Position
	if basis, given := access.Basis(ctx); given {
		e.Basis = min(e.Basis, basis)
	}
	old := c.state.Sets[e.Set] // If it has been written since the basis, the edit is void.
	c.waiters[e.ID] = met
	c.mu.Unlock()
	e.abridge(old)
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.waiters, e.ID)
	}()

	data := statelog.Encode(&record{Format: format.Stamp(c.cfg.InUse.Format()), Edit: &e})
	if len(data) > shardlog.MaxEntry {
		return outcome{err: invalid("the set takes %d MiB when compressed, and the limit is %d MiB; split it into several",
			len(data)>>20, shardlog.MaxEntry>>20)}
	}
	if _, err := c.cfg.Log.Append(ctx, Stream, data); err != nil {
		return outcome{err: fmt.Errorf("the change may not have been saved; send it again: %w", err)}
	}
	select {
	case o := <-met:
		return o
	case <-ctx.Done():
		return outcome{err: fmt.Errorf("the change is not confirmed yet; send it again: %w", ctx.Err())}
	}
}
