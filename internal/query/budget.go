package query

import (
	"context"
	"errors"
	"math"
	"runtime"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/admission"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/promjson"
	"vouch/internal/wire/refusal"
)

// An account is what one request has taken of the server: its turn, its memory and its work.
type account struct {
	*question
	pass    admission.Pass
	metered meter.Context
	unpaid  error // why the budget did not allow for its coverage

	hasBuffer bool // of the request's lender
}

// roomBytes is the most memory for all requests together. Large ones get half of it, which is the limit
// of one request for each slot of the exact budget.
func roomBytes() int64 {
	return max(3*meter.DefaultLimit.Bytes, int64(runtime.GOMAXPROCS(0))*meter.DefaultLimit.Bytes/2)
}

// RequestBytes is the memory that requests hold now.
func (e *Engine) RequestBytes() int64 { return e.room.Used() }

// CacheLimit is the most memory for prepared queries and their results.
func (e *Engine) CacheLimit() int64 { return e.cache.limit }

// CacheBytes is that of prepared queries, their results, their counts of absent producers and the steps of recording rules.
func (e *Engine) CacheBytes() int64 {
	return e.cache.bytes.Load() + e.ruleBytes.Load() + e.TileBytes() + e.coverageRoom.Used()
}

// Metered returns a context for a request other than a query, such as a lookup, whose work is then
// inside the same budget. The caller calls done when the work has ended.
func (e *Engine) Metered(ctx context.Context) (_ context.Context, done func()) {
	m := &meter.Context{Context: ctx, Meter: meter.Meter{Room: &e.room, Queue: (*firstTimers)(e.cfg.Budget)}}
	return m, m.Meter.Close
}

// MeteredAtOnce is Metered for work that must not wait behind this server's queries: a change, or a part of what has its turn
// already. Only its memory is bounded, and the context bounds its time.
func (e *Engine) MeteredAtOnce(ctx context.Context) (_ context.Context, done func()) {
	m := &meter.Context{Context: ctx, Meter: meter.Meter{Room: &e.room, Limit: meter.Cost{Bytes: meter.DefaultLimit.Bytes, Work: math.MaxInt64}}}
	return m, m.Meter.Close
}

type firstTimers exact.Budget

func (b *firstTimers) Wait(ctx context.Context, work int64) (meter.Turn, error) {
	return (*exact.Budget)(b).Acquire(ctx, exact.Person, true, work)
}

// Wait makes an attempt the queue of its own meter.
func (a *account) Wait(ctx context.Context, work int64) (meter.Turn, error) {
	a.pass.Leave()
	a.beforeWaiting()
	return a.cfg.Budget.Acquire(ctx, a.req.Class, a.firstTime(), work)
}

// screen is nil for a request that is looked at whatever the load. The plan's texts are too few to make a flood.
func (a *question) screen() *exact.Budget {
	if a.req.Class != exact.Person || a.plan.Has(a.req.Expr) {
		return nil
	}
	return a.cfg.Budget
}

func (a *question) firstTime() bool { return a.query == nil || a.query.own().uses.Load() < 2 }

// charge comes before the work that it is for.
func (a *account) charge(c meter.Cost) error {
	if err := a.metered.Err(); err != nil {
		return err
	}
	return a.metered.Meter.Charge(&a.metered, c)
}

// A purse pays for following a query through the rules behind it. With the zero value nobody does.
type purse struct {
	ctx   context.Context
	meter *meter.Meter
}

func purseOf(ctx context.Context) purse { return purse{ctx, meter.Of(ctx)} }

func (a *account) purse() purse { return purseOf(&a.metered) }

// pay never returns meter.ErrLimit, which would be kept as the failure of whichever rule was being evaluated.
func (p purse) pay(bytes int64) error {
	if p.meter == nil {
		return nil
	} else if err := p.ctx.Err(); err != nil {
		return err
	}
	err := p.meter.Charge(p.ctx, meter.Cost{Bytes: bytes})
	if errors.Is(err, meter.ErrLimit) {
		return refusal.New(refusal.Overloaded, "following the recording rules behind the query would take more memory than one query may; have fewer rules read one another, or raise --memory").ForGood()
	}
	return err
}

func (p purse) refund(bytes int64) {
	if p.meter != nil {
		p.meter.Refund(bytes)
	}
}

// payForCoverage is the completeness report's Pay. Coverage has no errors to give, so the attempt keeps its own for the end.
func (a *account) payForCoverage(c meter.Cost) bool {
	if a.unpaid == nil {
		a.unpaid = a.charge(c)
		if a.unpaid == nil {
			a.metered.Meter.Refund(c.Bytes) // They were held only while it worked.
		}
	}
	return a.unpaid == nil
}

// chargeReply makes room for a value's JSON.
func (a *account) chargeReply(v parser.Value) error {
	const worthMeasuring = 4 << 20
	bytes := 2 * engine.Size(v)
	if bytes > worthMeasuring { // Escapes can make a label six times as long.
		var text []byte
		for _, s := range engine.ToMatrix(v) {
			text = promjson.AppendLabels(text[:0], s.Metric)
			bytes += 2 * max(0, int64(len(text))-int64(s.Metric.ByteSize()))
		}
	}
	return a.charge(meter.Cost{Bytes: bytes, Work: bytes / 16})
}
