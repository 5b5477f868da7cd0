// Package meter keeps all the work for one request inside one budget.
//
// A few bytes of PromQL can ask for any amount of anything: x[30y:1ms] is a trillion steps, and
// three calls of label_join make gigabytes of labels. Checking for each such trick is a game without
// end. So whatever is about to take memory or time first charges its [Cost] to the request's [Meter],
// which travels in the context, and does nothing if the charge fails. That gives three bounds:
//
//   - One request holds at most [DefaultLimit], or is refused for good.
//   - All requests together hold at most the server's room, or the newcomer is told to retry. Large
//     requests cannot take the last of it from small ones.
//   - A request that needs more than a moment of a core first waits for a turn among the exact
//     queries, so that such requests together cannot take the cores that ingest needs.
package meter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"vouch/internal/sched/share"
	"vouch/internal/wire/refusal"
)

// A Cost is what some work takes.
type Cost struct {
	Bytes int64 // held until they are refunded, or the request ends
	Work  int64 // in the exact budget's unit: the time to evaluate one sample, about 30 ns
}

// DefaultLimit is for one request. Its work is what would outlast the default query timeout.
var DefaultLimit = Cost{Bytes: 1 << 30, Work: 4_000_000_000}

const (
	// freeWork needs no turn. It is a first look at a panel of thousands of series.
	freeWork = 5_000_000
	// longWork is too much for a turn that was given to a cheap query. No turn is asked for more than longestTurn.
	longWork, longestTurn = 30_000_000, 500_000_000
	// freeBytes need no room, so that most requests share nothing with other cores.
	freeBytes = 64 << 10
)

// ErrLimit is in the error for work that no retry can fit into its budget.
var ErrLimit = errors.New("over the limit for one query")

// Exceeded returns a final refusal that wraps ErrLimit. The text says what is too large and what to do.
func Exceeded(format string, args ...any) error {
	return exceeded{refusal.New(refusal.Overloaded, format, args...).ForGood()}
}

type exceeded struct{ refused *refusal.Error }

func (e exceeded) Error() string   { return e.refused.Message }
func (e exceeded) Unwrap() []error { return []error{e.refused, ErrLimit} }

// IsStopped reports whether work failed for want of budget or time, and not for a mistake in its input.
func IsStopped(err error) bool {
	_, refused := errors.AsType[*refusal.Error](err)
	return refused || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}

// A Queue makes a request wait for a core, for about so much work.
type Queue interface {
	Wait(ctx context.Context, work int64) (Turn, error)
}

// A Turn is what a Queue gives. It is safe for concurrent use.
type Turn interface {
	Aside(wait func()) // lets others have the core meanwhile
	Release()
}

// A Meter is one request's account. Set its fields before the first charge, and call Close at the
// end. It is safe for concurrent use.
type Meter struct {
	Limit Cost        // DefaultLimit if zero
	Room  *share.Room // if nil, only the limit applies
	Queue Queue       // if nil, nothing waits

	mu       sync.Mutex // guards the rest
	spent    Cost
	claim    share.Claim
	claimed  int64
	turn     Turn  // or nil
	admitted int64 // the work that it is for
}

// Charge takes a cost, or returns a *refusal.Error and takes nothing.
func (m *Meter) Charge(ctx context.Context, c Cost) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	total := Cost{m.spent.Bytes + c.Bytes, m.spent.Work + c.Work}
	if err := m.limit().Allows(total); err != nil {
		return err
	}
	// Waiting comes first, so that those who wait hold no room.
	if m.Queue != nil && (m.turn == nil && total.Work > freeWork || m.admitted < longWork/2 && total.Work > longWork) {
		if err := m.wait(ctx, min(total.Work, longestTurn)); err != nil {
			return err
		}
	}
	if err := m.fit(total.Bytes); err != nil {
		return err
	}
	m.spent = total
	return nil
}

func (m *Meter) limit() Cost {
	limit := cmp.Or(m.Limit, DefaultLimit)
	if m.Room != nil { // A large claim gets no more than half of it, so retrying would be in vain.
		limit.Bytes = min(limit.Bytes, m.Room.Bytes/2)
	}
	return limit
}

// Spare returns the bytes that the request may yet be charged.
func (m *Meter) Spare() int64 { return m.limit().Bytes - m.Held() }

// Allows says how a cost is over this limit, if it is.
func (limit Cost) Allows(c Cost) error {
	const advice = "select fewer series, shorten its ranges, coarsen its steps, or build shorter labels"
	switch {
	case c.Bytes > limit.Bytes:
		return Exceeded("the query would take about %s of memory, and the limit is %s; %s", mebibytes(c.Bytes), mebibytes(limit.Bytes), advice)
	case c.Work > limit.Work:
		return Exceeded("the query would take as long as evaluating about %d samples, and the limit is %d; %s", c.Work, limit.Work, advice)
	}
	return nil
}

func mebibytes(bytes int64) string { return fmt.Sprintf("%d MiB", bytes>>20) }

// Charge is [Meter.Charge] on the context's meter.
func Charge(ctx context.Context, c Cost) error { return Of(ctx).Charge(ctx, c) }

// Admit waits for a turn however little the work is, unless the request has a turn for as much.
func (m *Meter) Admit(ctx context.Context, work int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.Queue == nil || m.turn != nil && work <= m.admitted {
		return nil
	}
	return m.wait(ctx, work)
}

// wait gives up any turn that was for less, so that a costly query cannot keep a cheap one's slot.
func (m *Meter) wait(ctx context.Context, work int64) error {
	m.endTurn()
	turn, err := m.Queue.Wait(ctx, work)
	if err == nil {
		m.turn, m.admitted = turn, work
	}
	return err
}

// Aside is for a request that has nothing to do but wait for other servers. Its turn, if it has one, goes to others meanwhile.
func (m *Meter) Aside(wait func()) {
	m.mu.Lock()
	turn := m.turn
	m.mu.Unlock()
	if turn == nil {
		wait()
	} else {
		turn.Aside(wait)
	}
}

func (m *Meter) endTurn() {
	if m.turn != nil {
		m.turn.Release()
	}
	m.turn = nil
	m.admitted = 0
}

// fit grows the claim on the room, in pieces, until it covers so many bytes.
func (m *Meter) fit(bytes int64) error {
	more := bytes - freeBytes - m.claimed
	if more <= 0 || m.Room == nil {
		return nil
	}
	if m.claimed == 0 {
		m.claim = m.Room.Claim()
	}
	if piece := int(more + freeBytes); !m.claim.Grow(piece) && !m.claim.GrowAsFavorite(piece) {
		return refusal.New(refusal.Overloaded, "other queries hold this server's memory, and this one needs about %s; retry shortly, or narrow it", mebibytes(bytes))
	}
	m.claimed += more + freeBytes
	return nil
}

// Refund gives back bytes for the request to use again. The room gets them at Close, since they are
// garbage until the next collection.
func (m *Meter) Refund(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.spent.Bytes -= bytes
}

// Held returns the bytes that are charged now.
func (m *Meter) Held() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.spent.Bytes
}

// RefundTo refunds all that was charged since Held gave a mark.
func (m *Meter) RefundTo(mark int64) { m.Refund(m.Held() - mark) }

// Close gives back the room and the turn.
func (m *Meter) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.endTurn()
	if m.claimed > 0 {
		m.claim.Release()
	}
	m.claimed = 0
	m.spent = Cost{}
}

type key struct{}

// A Context is one whose work is charged to a meter. It can be part of a larger allocation.
type Context struct {
	context.Context
	Meter Meter
}

// Value implements context.Context.
func (c *Context) Value(k any) any {
	if k == (key{}) {
		return &c.Meter
	}
	return c.Context.Value(k)
}

// Of returns the context's meter, or else a new one with the default limit.
func Of(ctx context.Context) *Meter {
	if m, ok := ctx.Value(key{}).(*Meter); ok {
		return m
	}
	return new(Meter)
}
