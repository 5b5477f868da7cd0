package query

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/query/recording/rulebook"
	"vouch/internal/sched/meter"
)

// Foresee is told of a book of rules that is about to come into force. Until ctx ends, it binds to that book the clients'
// queries that read many rules, finds their producers, and tells changed which rules each has read and is to read.
// Their first read after the edit would otherwise take several times as long.
func (e *Engine) Foresee(ctx context.Context, book *rulebook.Book, changed func(before, after *rulebook.Query)) {
	for _, written := range e.cache.readingManyRules() {
		if ctx.Err() != nil {
			return
		}
		rules := book.Bind(written.Expr)
		var before *rulebook.Query
		if bound := written.forClients.Load(); bound != nil {
			before = bound.query.rules
		}
		if rules == nil || before == nil || rules.ReadsSame(before) {
			continue
		}
		metered, done := e.MeteredAtOnce(ctx)
		q, err := e.bind(written, rules, nil, purseOf(metered))
		done()
		if err != nil {
			continue // Its first reader hears of it.
		}
		q.anyNameHasAlerts = true
		written.foreseen.Store(q)
		shards, _ := e.ShardsAtHand(ctx) // Without them, the first read finds the producers.
		for i, s := range shards {
			if ctx.Err() == nil {
				q.Scopes(len(shards))[i].Size(s.Roster())
				q.awaitedScopes(len(shards))[i].Size(s.Roster())
			}
		}
		changed(before, rules)
	}
}

// readingManyRules leaves out the queries whose own selectors may be slow to match, since no request pays for that here.
func (c *cache) readingManyRules() (found []*Prepared) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, written := range c.queries {
		bound := written.forClients.Load()
		if bound == nil || bound.alerts || bound.query.rules == nil {
			continue
		}
		many := func(u *rulebook.Use) bool { return u != nil && len(u.Rules) >= manyRules }
		if slices.ContainsFunc(bound.query.rules.Uses, many) && !slices.ContainsFunc(parser.ExtractSelectors(written.Expr), meter.MayBeSlow) {
			found = append(found, written)
		}
	}
	return found
}

// takeForeseen returns the query as Foresee has bound it, if that was to just these rules. Otherwise it returns nil.
func (q *Prepared) takeForeseen(rules *rulebook.Query) *Prepared {
	bound := q.foreseen.Swap(nil)
	if bound == nil || !rules.ReadsSame(bound.rules) {
		return nil
	}
	return bound
}
