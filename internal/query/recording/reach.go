package recording

import (
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// A lag says that a step of a rule reads a selector's samples from far before it to near before it.
type lag struct {
	near, far int64
	until     int64 // if not 0, it has an @, and reads up to this time whatever the step
}

// readers returns the steps that read some times.
func (l lag) readers(s span) span {
	if l.until != 0 {
		return always
	}
	return span{s.from + l.near, s.to + l.far}.within(always)
}

// A reach says how far from a step the saved samples lie that go into it, through any number of rules.
type reach struct {
	back   int64 // to the oldest
	window int64 // to the oldest whose absence matters, which leaves the lookback out
	first  int64 // to the earliest time at which a selector is evaluated
	ahead  int64 // to the newest, with a negative offset
	until  int64 // as of a lag
	// raw is back without what is behind the rules that have terms, whose steps outlive their samples. It is 0 if that is all.
	raw int64
}

func (r reach) or(o reach) reach {
	return reach{
		back: max(r.back, o.back), window: max(r.window, o.window), first: max(r.first, o.first),
		ahead: max(r.ahead, o.ahead), until: max(r.until, o.until), raw: max(r.raw, o.raw),
	}
}

// from returns the reach of a step that reads others with a lag.
func (r reach) from(l lag) reach {
	further := func(d int64) int64 { return min(d+l.far, forever) }
	far := reach{back: further(r.back), window: further(r.window), first: further(r.first), ahead: min(r.ahead-l.near, forever), until: r.until}
	if r.raw > 0 {
		far.raw = further(r.raw)
	}
	if l.until != 0 {
		far.until = max(r.until, l.until+r.ahead)
	}
	return far
}

// firstReader returns the first step that can read a sample at a time or later.
func (r reach) firstReader(t int64) int64 {
	if t <= r.until {
		return -forever
	}
	return min(t, 2*forever) - r.ahead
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
	eachSelector(expr, engine.Grid{}, func(s site) {
		u, at := q.uses[place], s.lag()
		place++
		before, after := s.width()
		saved := reach{back: before, window: max(before, 1), ahead: after}
		if before == 0 {
			saved.back = engine.Lookback.Milliseconds()
		}
		if u == nil || engine.MetricName(s.matchers) == "" {
			saved.raw = saved.back
		}
		q.reach = q.reach.or(saved.from(at))
		if u != nil {
			q.reach = q.reach.or(u.measure(at, before, after, interval))
		}
	})
}

// measure sets the lag of a selector that is evaluated with a lag and has a width, and returns the reach through its rules.
func (u *use) measure(at lag, before, after, interval int64) (all reach) {
	at.near -= after
	u.lag = at
	for _, r := range u.rules {
		l := at
		if inStep := at == (lag{}) && interval%r.Interval == 0; before > 0 || !inStep {
			l.far += max(before, r.Interval)
		}
		u.lag.far = max(u.lag.far, l.far)
		if r.Query != nil && !r.Sent {
			behind := r.Query.reach
			if r.Term != 0 {
				behind.raw = 0
			}
			all = all.or(behind.from(l))
		}
	}
	return all
}

// lag returns that of the ends of a resolved selector's windows.
func (s site) lag() (l lag) {
	shift := func(at *int64, offset int64) {
		if at != nil && *at == someStep {
			l = lag{}
		} else if at != nil {
			l = lag{far: forever, until: max(*at, 1)}
		}
		if l.until != 0 {
			l.until = max(l.until-offset, 1)
		} else {
			l.near, l.far = l.near+offset, l.far+offset
		}
	}
	for _, e := range s.path {
		if sq, ok := e.(*parser.SubqueryExpr); ok {
			shift(sq.Timestamp, sq.OriginalOffset.Milliseconds())
			l.far += sq.Range.Milliseconds()
		}
	}
	shift(s.selector.Timestamp, s.selector.OriginalOffset.Milliseconds())
	return l
}

// width returns how far before and after the end of its window a selector reads. Both are 0 if it takes just the last sample.
func (s site) width() (before, after int64) {
	if m, ok := s.whole.(*parser.MatrixSelector); ok {
		before = m.Range.Milliseconds()
	}
	if s.selector.Anchored || s.selector.Smoothed {
		before += engine.Lookback.Milliseconds()
	}
	if s.selector.Smoothed {
		after = engine.Lookback.Milliseconds()
	}
	return before, after
}

// ends returns those of a resolved selector's windows.
func (s site) ends() engine.Grid {
	g, offset := s.grid, s.selector.OriginalOffset.Milliseconds()
	if at := s.selector.Timestamp; at != nil && g.Len() > 0 {
		g = engine.Grid{Start: *at, End: *at}
	} else if g.Len() > 0 {
		g.End = g.At(g.Len() - 1)
	}
	g.Start, g.End = g.Start-offset, g.End-offset
	return g
}

// Reads widens the times that the query's own selectors read to those of the samples behind its rules. The query may be nil.
func (q *Query) Reads(own batch.Span) batch.Span {
	return q.widen(own, func(r reach) int64 { return r.back })
}

// Windows does the same for the times at which a missing sample matters, and the first at which a selector is evaluated.
func (q *Query) Windows(own batch.Span, first int64) (batch.Span, int64) {
	at := q.widen(batch.Span{From: first - 1, To: first}, func(r reach) int64 { return r.first + 1 })
	return q.widen(own, func(r reach) int64 { return r.window }), at.From + 1
}

func (q *Query) widen(own batch.Span, back func(reach) int64) batch.Span {
	if q == nil || own.From >= own.To {
		return own
	}
	all := own
	for interval, r := range q.below {
		all.From = min(all.From, floor(own.From+1, interval)-back(r))
		all.To = max(all.To, own.To+r.ahead, r.until)
	}
	return all
}

// Raw returns how far before and after a step a rule reads samples for which no pinned step stands. repeats is false
// if it has an @ or reads what is volatile, so that an old step cannot be evaluated as it was.
func (r *Rule) Raw() (back, ahead int64, repeats bool) {
	reach := r.Query.reach
	return reach.raw, reach.ahead, reach.until == 0 && !r.Query.volatile
}
