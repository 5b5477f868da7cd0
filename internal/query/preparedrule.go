package query

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/forms"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/recording/rulebook"
)

// A bound query has a selector for each of those behind it, so all the rules of a chain would take memory by the square
// of its length. Whoever needs one pays for it first. It outlives that request only if the engine has room for it.

const (
	// smallBinding needs no room: it is about what a rule takes anyway.
	smallBinding = 8 << 10
	// The other bindings of recording rules get this share of the cache's size.
	bindingsShare = 4
)

// A preparedRule is all that is worth keeping about a recording rule from one request to the next.
type preparedRule struct {
	plain        func() (*Prepared, error) // nil if its query has to be bound
	sent         func() (*Prepared, error) // selects what has been sent under its name
	query, steps atomic.Pointer[Prepared]
}

func (e *Engine) preparedOf(r *rulebook.Rule) *preparedRule {
	if p, known := r.Prepared.Load().(*preparedRule); known {
		return p
	}
	p := &preparedRule{sent: sync.OnceValues(func() (*Prepared, error) { return e.prepareRecurring(rulebook.Selector(sentUnder(r))) })}
	if r.Query != nil && !r.Query.ReadsRules() && ownseries.AlertsByPatterns(r.Query.Expr, false) == nil {
		p.plain = sync.OnceValues(func() (*Prepared, error) { return e.prepareRecurring(engine.Print(r.Query.Expr)) })
	}
	r.Prepared.CompareAndSwap(nil, p)
	return r.Prepared.Load().(*preparedRule)
}

func (e *Engine) prepareRecurring(text string) (*Prepared, error) {
	q, err := e.cache.prepare(context.Background(), text, e.cfg.ProducerLabel)
	if err == nil {
		q.uses.Store(2)
	}
	return q, err
}

// queryOf returns a rule's own query.
func (e *Engine) queryOf(r *rulebook.Rule, p purse) (*Prepared, error) {
	known := e.preparedOf(r)
	if known.plain != nil {
		return known.plain()
	} else if q := known.query.Load(); q != nil {
		return q, nil
	}
	return e.bindRules(&known.query, r.Query, p)
}

// stepsOf returns the query that selects a rule's steps.
func (e *Engine) stepsOf(r *rulebook.Rule, p purse) (*Prepared, error) {
	known := e.preparedOf(r)
	if q := known.steps.Load(); q != nil {
		return q, nil
	}
	return e.bindRules(&known.steps, r.Alone(), p)
}

// bindRules is bind for a query that has no text. It keeps the result if there is room.
func (e *Engine) bindRules(kept *atomic.Pointer[Prepared], rules *rulebook.Query, p purse) (*Prepared, error) {
	written := &Prepared{Query: forms.Query{Expr: rules.Expr}, selectorState: e.stateOf(parser.ExtractSelectors(rules.Expr))}
	written.uses.Store(2)
	q, err := e.bind(written, rules, ownseries.AlertsByPatterns(rules.Expr, false), p)
	if err != nil {
		return nil, err
	}
	if q.boundBytes > smallBinding {
		used := e.ruleBytes
		if used.Add(q.boundBytes) > e.cache.limit/bindingsShare {
			used.Add(-q.boundBytes)
			return q, nil
		}
		runtime.AddCleanup(q, func(bytes int64) { used.Add(-bytes) }, q.boundBytes) // It goes with the last book that has its rule.
	}
	p.refund(q.boundBytes)
	kept.CompareAndSwap(nil, q)
	return kept.Load(), nil
}
