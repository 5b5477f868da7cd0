package rulebook

import (
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/query/recording/tile"
	"vouch/internal/wire/batch"
)

// A Lag says that a step of a rule reads a selector's samples from Far before it to Near before it.
type Lag struct {
	Near, Far int64
	Until     int64 // if not 0, it has an @, and reads up to this time whatever the step
}

// Readers returns the steps that read some times.
func (l Lag) Readers(s tile.Span) tile.Span {
	if l.Until != 0 {
		return tile.Always
	}
	return tile.Span{From: s.From + l.Near, To: s.To + l.Far}.Within(tile.Always)
}

// A Reach says how far from a step the saved samples lie that go into it, through any number of rules.
type Reach struct {
	Back   int64 // to the oldest
	Window int64 // to the oldest whose absence matters, which leaves the lookback out
	first  int64 // to the earliest time at which a selector is evaluated
	Ahead  int64 // to the newest, with a negative offset
	Until  int64 // as of a lag
	// raw is back without what is behind the rules that have terms, whose steps outlive their samples. It is 0 if that is all.
	Raw int64
}

func (r Reach) Or(o Reach) Reach {
	return Reach{
		Back: max(r.Back, o.Back), Window: max(r.Window, o.Window), first: max(r.first, o.first),
		Ahead: max(r.Ahead, o.Ahead), Until: max(r.Until, o.Until), Raw: max(r.Raw, o.Raw),
	}
}

// from returns the reach of a step that reads others with a lag.
func (r Reach) from(l Lag) Reach {
	further := func(d int64) int64 { return min(d+l.Far, tile.Forever) }
	far := Reach{Back: further(r.Back), Window: further(r.Window), first: further(r.first), Ahead: min(r.Ahead-l.Near, tile.Forever), Until: r.Until}
	if r.Raw > 0 {
		far.Raw = further(r.Raw)
	}
	if l.Until != 0 {
		far.Until = max(r.Until, l.Until+r.Ahead)
	}
	return far
}

// FirstReader returns the first step that can read a sample at a time or later.
func (r Reach) FirstReader(t int64) int64 {
	if t <= r.Until {
		return -tile.Forever
	}
	return min(t, 2*tile.Forever) - r.Ahead
}

// someStep stands for any, in a rule that speaks of its own time.
const someStep = 1<<42 + 1

// measure works out the reach of a rule's query.
func (q *Query) measure(interval int64) {
	expr, err := engine.Resolve(q.Expr, engine.Grid{Start: someStep, End: someStep})
	if err != nil {
		return // It fails at every step.
	}
	place := 0
	EachSelector(expr, engine.Grid{}, func(s Site) {
		u, at := q.Uses[place], s.lag()
		place++
		before, after := s.Width()
		q.looksBack = q.looksBack || at.Far+before > 0
		saved := Reach{Back: before, Window: max(before, 1), Ahead: after}
		if before == 0 {
			saved.Back = engine.Lookback.Milliseconds()
		}
		if u == nil || engine.MetricName(s.Matchers) == "" {
			saved.Raw = saved.Back
		}
		q.Reach = q.Reach.Or(saved.from(at))
		if u != nil {
			q.Reach = q.Reach.Or(u.measure(at, before, after, interval))
		}
	})
}

// measure sets the lag of a selector that is evaluated with a lag and has a width, and returns the reach through its rules.
func (u *Use) measure(at Lag, before, after, interval int64) (all Reach) {
	at.Near -= after
	u.Lag = at
	for _, r := range u.Rules {
		l := at
		if inStep := at == (Lag{}) && interval%r.Interval == 0; before > 0 || !inStep {
			l.Far += max(before, r.Interval)
		}
		u.Lag.Far = max(u.Lag.Far, l.Far)
		if r.Query != nil && !r.Sent {
			behind := r.Query.Reach
			if r.Term != 0 {
				behind.Raw = 0
			}
			all = all.Or(behind.from(l))
		}
	}
	return all
}

// lag returns that of the ends of a resolved selector's windows.
func (s Site) lag() (l Lag) {
	shift := func(at *int64, offset int64) {
		if at != nil && *at == someStep {
			l = Lag{}
		} else if at != nil {
			l = Lag{Far: tile.Forever, Until: max(*at, 1)}
		}
		if l.Until != 0 {
			l.Until = max(l.Until-offset, 1)
		} else {
			l.Near += offset
			l.Far += offset
		}
	}
	for _, e := range s.Path {
		if sq, ok := e.(*parser.SubqueryExpr); ok {
			shift(sq.Timestamp, sq.OriginalOffset.Milliseconds())
			l.Far += sq.Range.Milliseconds()
		}
	}
	shift(s.Selector.Timestamp, s.Selector.OriginalOffset.Milliseconds())
	return l
}

// Width returns how far before and after the end of its window a selector reads. Both are 0 if it takes just the last sample.
func (s Site) Width() (before, after int64) {
	if m, ok := s.Whole.(*parser.MatrixSelector); ok {
		before = m.Range.Milliseconds()
	}
	if s.Selector.Anchored || s.Selector.Smoothed {
		before += engine.Lookback.Milliseconds()
	}
	if s.Selector.Smoothed {
		after = engine.Lookback.Milliseconds()
	}
	return before, after
}

// Ends returns those of a resolved selector's windows.
func (s Site) Ends() engine.Grid {
	g, offset := s.Grid, s.Selector.OriginalOffset.Milliseconds()
	if at := s.Selector.Timestamp; at != nil && g.Len() > 0 {
		g = engine.Grid{Start: *at, End: *at}
	} else if g.Len() > 0 {
		g.End = g.At(g.Len() - 1)
	}
	g.Start -= offset
	g.End -= offset
	return g
}

// Reads widens the times that the query's own selectors read to those of the samples behind its rules. The query may be nil.
func (q *Query) Reads(own batch.Span) batch.Span {
	return q.widen(own, func(r Reach) int64 { return r.Back + q.anyDelay })
}

// Windows does the same for the times at which a missing sample matters, and the first at which a selector is evaluated.
func (q *Query) Windows(own batch.Span, first int64) (batch.Span, int64) {
	if q.IsDelayed() && own.From < own.To {
		own.From, first = own.From-q.anyDelay, first-q.anyDelay
	}
	return q.stepWindows(own, first)
}

func (q *Query) stepWindows(own batch.Span, first int64) (batch.Span, int64) {
	at := q.widen(batch.Span{From: first - 1, To: first}, func(r Reach) int64 { return r.first + 1 })
	return q.widen(own, func(r Reach) int64 { return r.Window }), at.From + 1
}

func (q *Query) widen(own batch.Span, back func(Reach) int64) batch.Span {
	if q == nil || own.From >= own.To {
		return own
	}
	all := own
	for interval, r := range q.below {
		all.From = min(all.From, partial.Floor(own.From+1, interval)-back(r))
		all.To = max(all.To, own.To+r.Ahead, r.Until)
	}
	return all
}

// Raw returns how far before and after a step a rule reads samples for which no pinned step stands. repeats is false
// if it has an @ or reads what is volatile, so that an old step cannot be evaluated as it was.
func (r *Rule) Raw() (back, ahead int64, repeats bool) {
	reach := r.Query.Reach
	if r.Sent { // Its blocks have the samples themselves, and overlap so that none falls between two intervals.
		reach.Raw, reach.Ahead = max(reach.Raw, r.Interval), r.Interval
	}
	return reach.Raw, reach.Ahead, reach.Until == 0 && !r.Query.volatile
}
