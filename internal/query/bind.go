package query

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/forms"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/scopes"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/refusal"
)

var errRecorded = errors.New("it reads raw samples beside the series of recording rules")

// prepare sets a.query. The text is screened before the rules are confirmed, so that what is refused in a flood has waited for no peer.
func (a *attempt) prepare(ctx context.Context) (err error) {
	if a.req.Watch != nil {
		a.query = a.req.Watch.written
	} else if a.req.loaded != nil {
		a.query = a.req.loaded.query
	} else if a.req.Rule == nil {
		if a.query, err = a.cache.get(ctx, a.req.Expr, a.cfg.ProducerLabel, a.now, a.screen()); err != nil {
			return err
		}
	}
	if a.derived != nil {
		err = a.fixRules(ctx)
	}
	refused, _ := errors.AsType[*refusal.Error](err)
	switch {
	case refused != nil && a.query != nil && len(a.query.selectors) == 0: // It needs no rules.
		return nil
	case err != nil:
		return err
	case a.req.Rule != nil:
		a.query, err = a.stepsOf(a.req.Rule, a.purse())
		return err
	}
	if err := a.admitSent(ctx); err != nil {
		return err
	}
	if a.query, err = a.withRules(a.query, a.rules, !a.inReading() && !a.req.ofRule, a.purse()); err != nil {
		return err
	}
	return a.findUnseenAlerts(ctx)
}

// A binding is a query as it reads one book of rules.
type binding struct {
	book   uint64
	alerts bool
	query  *Prepared
}

// withRules returns a query as it reads some rules, which may be nil. Most are just as they were written, as is one that fails.
func (e *Engine) withRules(written *Prepared, rules *recording.State, forClient bool, p purse) (_ *Prepared, err error) {
	if rules == nil {
		return written, nil
	}
	book := rules.Book()
	cached := &written.forRules
	if forClient {
		cached = &written.forClients
	}
	now := binding{book: book.ID, alerts: written.mayMatchAlerts && e.derived.HasAlerts(), query: written}
	was := cached.Load()
	if was != nil && was.book == now.book && was.alerts == now.alerts {
		return was.query, nil
	}
	var alerts [][]*labels.Matcher
	if now.alerts {
		alerts = ownseries.AlertsByPatterns(written.Expr, forClient)
	}
	q := book.Bind(written.Expr)
	var foreseen *Prepared
	if forClient && !now.alerts {
		foreseen = written.takeForeseen(q)
	}
	if was != nil && was.alerts == now.alerts && q.ReadsSame(was.query.rules) { // The edit was of other rules.
		now.query = was.query
	} else if foreseen != nil {
		now.query = foreseen
	} else if q != nil || alerts != nil {
		if now.query, err = e.bind(written, q, alerts, p); err != nil {
			return written, err
		}
		now.query.anyNameHasAlerts = forClient
	}
	e.cache.keepBinding(written, cached, new(now))
	return now.query, nil
}

// keepBinding replaces one of a query's. If the query is the cache's, a large one stays only if there is room.
func (c *cache) keepBinding(written *Prepared, place *atomic.Pointer[binding], b *binding) {
	bytes := b.query.boundBytes
	more := bytes
	if was := place.Swap(b); was != nil {
		more -= was.query.boundBytes
	}
	if written.cached && !c.grow(written, more) && more > smallBinding && place.CompareAndSwap(b, nil) {
		c.grow(written, -bytes)
	}
}

// bind returns a query whose producers are those behind the rules that it reads. It also sees the ALERTS that some selectors
// match. Either may be nil.
func (e *Engine) bind(written *Prepared, rules *rulebook.Query, alerts [][]*labels.Matcher, p purse) (_ *Prepared, err error) {
	q := &Prepared{Query: forms.Query{Expr: written.Expr, Unplannable: errRecorded}, written: written, rules: rules, readsSaved: true, seesAlerts: alerts != nil}
	named := parser.ExtractSelectors(written.Expr)
	q.inputs, q.selectorState, q.need = named, written.selectorState, written.need
	if rules != nil {
		pay := func(bytes int64) error {
			q.boundBytes += bytes
			return p.pay(bytes)
		}
		if named, err = rules.Inputs(true, pay); err != nil {
			return nil, err
		}
		if q.inputs, err = rules.Inputs(false, pay); err != nil {
			return nil, err
		}
		q.Expr = rules.Expr
		q.selectorState = e.stateOf(named)
		q.need = needOf(q.inputs, e.cfg.ProducerLabel)
		if awaited := e.stateOf(q.inputs); awaited != q.selectorState {
			q.awaited = awaited
		}
	}
	q.selectors = q.selectorState.Selectors
	q.inputs = append(q.inputs, alerts...)
	for _, matchers := range q.inputs {
		if engine.SelectsSenders(matchers) {
			q.bySender++
		}
		if ownseries.SelectsBuiltin(matchers) {
			q.builtins++
			q.Unplannable = ownseries.ErrBuiltin
		}
	}
	return q, nil
}

func (e *Engine) stateOf(inputs [][]*labels.Matcher) *scopes.State {
	selectors := make([]rosterview.Selector, len(inputs))
	for i, matchers := range inputs {
		selectors[i] = producersOf(matchers)
	}
	return e.cache.selectorStates.Of(selectors)
}

// own returns the query as it was written, whose producers are those of its own selectors.
func (q *Prepared) own() *Prepared {
	if q.written != nil {
		return q.written
	}
	return q
}

// awaitedScopes are those of all the producers that the query waits for. A rule is evaluated whole, whatever is selected of it.
func (q *Prepared) awaitedScopes(shards int) []*rosterview.Scope {
	if q.awaited != nil {
		return q.awaited.ByShard(shards)
	}
	return q.Scopes(shards)
}

// rewritten returns a bound query with another expression, which has the same selectors.
func (q *Prepared) rewritten(expr parser.Expr) *Prepared {
	return &Prepared{
		Query: forms.Query{Expr: expr, Unplannable: q.Unplannable}, written: q.written, rules: q.rules, inputs: q.inputs, awaited: q.awaited, selectors: q.selectors, selectorState: q.selectorState,
		need: q.need, builtins: q.builtins, readsSaved: true, seesAlerts: q.seesAlerts,
	}
}
