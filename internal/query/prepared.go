package query

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/query/coverage"
	"vouch/internal/query/forms"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/recall"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/scopes"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/refusal"
)

const (
	maxCacheBytes = 2 << 30
	longText      = 2 << 10
	// idleFor is how long a query that recurred is kept, and oneOffFor one that has not yet.
	idleFor   = 10 * 60_000
	oneOffFor = 3 * 60_000
	// The results of a query that has not recurred are kept for less long, and get only a share of the cache between two sweeps.
	oneOffResultsFor = 65_000
	oneOffShare      = 32
)

// Prepared is all that is worth keeping about an expression from one request to the next.
type Prepared struct {
	forms.Query
	// Marked is what assumptions have worked out of the expression. The engine never looks at it.
	Marked atomic.Value

	selectors      []rosterview.Selector
	selectorState  *scopes.State
	need           shard.Need
	builtins       int // of the selectors
	bySender       int // likewise, those on __sender__
	onlyAlerts     bool
	mayMatchAlerts bool // some selector does, without having that name
	readsSaved     bool // beside its builtins
	stepwise       bool // see isStepwise
	shardJoins     []shardJoin

	// A query that reads rules, or ALERTS by a pattern, is bound: its selectors are those of the samples behind it.
	forClients, forRules atomic.Pointer[binding]
	foreseen             atomic.Pointer[Prepared] // see Foresee
	written              *Prepared                // nil unless it is bound
	rules                *rulebook.Query          // nil if it reads none
	inputs               [][]*labels.Matcher      // all that it waits for
	awaited              *scopes.State            // theirs, if they are more than its selectors
	boundBytes           int64                    // that binding it took
	seesAlerts           bool                     // by a pattern,
	anyNameHasAlerts     bool                     // even by one that takes any name

	rule atomic.Pointer[coverage.Rule] // nil until somebody is absent, and if it depends on the request

	slices recall.Known // of forgotten series

	emptyLook atomic.Pointer[emptyLook] // the last, if it is a selector

	open         openness
	asked        openness // while the plan has lacked its steps
	lags         lags
	uses, usedAt atomic.Int64
	cached       bool
	scopeBytes   atomic.Int64
	bytes        atomic.Int64 // with its results caches

	mu     sync.Mutex
	caches map[cacheKey]*resultsCache
	held   map[heldKey]*heldPlan
}

func (c *cache) prepare(ctx context.Context, text, producerLabel string) (*Prepared, error) {
	parsed, err := c.lists.Parse(ctx, text, producerLabel, ownseries.RefuseBuiltins)
	if err != nil {
		return nil, err
	}
	expr := parsed.Expr
	q := &Prepared{Query: parsed}
	q.need = needOfExpr(expr, producerLabel)
	q.stepwise = isStepwise(expr)
	q.bytes.Store(q.Bytes)
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if s, ok := node.(*parser.VectorSelector); ok {
			q.selectors = append(q.selectors, producersOf(s.LabelMatchers))
			if engine.SelectsSenders(s.LabelMatchers) {
				q.bySender++
			}
			q.mayMatchAlerts = q.mayMatchAlerts || ownseries.AlertsByPattern(s.LabelMatchers) != nil
		} else if function.Selects.In(node) {
			target := labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "target_info")
			q.selectors = append(q.selectors, rosterview.NewSelector([]*labels.Matcher{target}))
		}
		return nil
	})
	q.selectorState = c.selectorStates.Of(q.selectors)
	q.selectors = q.selectorState.Selectors
	q.shardJoins = shardJoins(expr, &c.selectorStates)
	q.builtins = ownseries.Builtins(expr)
	if q.builtins > 0 {
		q.inputs = parser.ExtractSelectors(expr)
		q.readsSaved = slices.ContainsFunc(parser.ExtractSelectors(expr), func(m []*labels.Matcher) bool { return ownseries.SavedPart(m) != nil })
		q.onlyAlerts = !q.readsSaved && !slices.ContainsFunc(parser.ExtractSelectors(expr), func(m []*labels.Matcher) bool { return engine.MetricName(m) != ownseries.Alerts })
	}
	return q, nil
}

// Rules returns the recording rules that the query reads, or nil.
func (q *Prepared) Rules() *rulebook.Query { return q.rules }

// Inputs returns the selectors of all the samples that the query waits for, with those behind its recording rules.
func (q *Prepared) Inputs() [][]*labels.Matcher {
	if q.written == nil {
		return parser.ExtractSelectors(q.Expr)
	}
	return q.inputs
}

// Selectors returns what finds the query's producers in a roster.
func (q *Prepared) Selectors() []rosterview.Selector { return q.selectors }

// Scopes returns the query's producers in each of so many shards.
func (q *Prepared) Scopes(shards int) []*rosterview.Scope { return q.selectorState.ByShard(shards) }

// A cache holds prepared queries by their text, or by its digest if it is long.
type cache struct {
	limit          int64 // in bytes
	lists          forms.ListCache
	selectorStates scopes.States

	mu          sync.RWMutex
	queries     map[string]*Prepared
	patterns    patternSet   // of those
	bytes       atomic.Int64 // at the last sweep, and added since
	oneOffBytes atomic.Int64 // of results, since the last sweep
}

// A patternSet counts a compiled pattern once, however many queries have it.
type patternSet map[uint64]bool

// add returns the bytes of a query's patterns that are new.
func (s patternSet) add(q *Prepared) (bytes int64) {
	for _, p := range q.Patterns {
		if !s[p.Key] {
			s[p.Key], bytes = true, bytes+p.Bytes
		}
	}
	return bytes
}

// get fails with Invalid, or with a refusal from the context's meter, or from screen, which is asked about a new text unless it is nil.
func (c *cache) get(ctx context.Context, text, producerLabel string, now int64, screen *exact.Budget) (*Prepared, error) {
	key := text
	if len(text) > longText {
		key = forms.Digest(text)
	}
	c.mu.RLock()
	q := c.queries[key]
	c.mu.RUnlock()
	if q == nil && screen != nil {
		if err := screen.Screen(); err != nil {
			return nil, err
		}
	}
	if q == nil {
		var err error
		if q, err = c.prepare(ctx, text, producerLabel); err != nil {
			if _, refused := errors.AsType[*refusal.Error](err); refused {
				return nil, err
			}
			return nil, Invalid{err}
		}
		q = c.put(key, q)
	}
	q.uses.Add(1)
	q.usedAt.Store(now)
	return q, nil
}

func (c *cache) put(text string, q *Prepared) *Prepared {
	c.mu.Lock()
	defer c.mu.Unlock()
	if first := c.queries[text]; first != nil {
		return first
	}
	if c.queries == nil {
		c.queries, c.patterns = map[string]*Prepared{}, patternSet{}
	}
	q.cached = c.bytes.Load() < c.limit
	if q.cached {
		c.queries[text] = q
		c.bytes.Add(q.bytes.Load() + c.patterns.add(q))
	}
	return q
}

// grow counts what a query has come to hold since it was put, and reports whether the cache has room for that.
func (c *cache) grow(q *Prepared, bytes int64) bool {
	q.bytes.Add(bytes)
	return q.cached && c.bytes.Add(bytes) < c.limit
}

// countScopes counts the most that a query's lists of producers have taken, which can be far more than its text.
func (a *attempt) countScopes() {
	if a.completeness == nil {
		return
	}
	q, bytes := a.query, a.completeness.KeptBytes
	if counted := q.scopeBytes.Load(); bytes > counted && q.scopeBytes.CompareAndSwap(counted, bytes) {
		a.cache.grow(q, bytes-counted)
	}
}

// sweep drops idle queries, and then the least used until there is room for new ones.
func (c *cache) sweep(now int64) {
	c.selectorStates.Sweep()
	c.mu.RLock()
	queries := maps.Clone(c.queries)
	c.mu.RUnlock()
	var bytes int64
	var drop []string
	type ranked struct {
		text string
		uses int64
	}
	var kept []ranked
	patterns := patternSet{}
	for text, q := range queries {
		idle, uses := now-q.usedAt.Load(), q.uses.Load()
		if idle > idleFor || uses < 2 && idle > oneOffFor {
			drop = append(drop, text)
			continue
		}
		if uses < 2 && idle > oneOffResultsFor && q.open.last.Load() != 0 {
			q.dropResults()
		}
		kept = append(kept, ranked{text, uses})
		bytes += q.bytes.Load() + patterns.add(q)
	}
	if bytes > c.limit*3/4 {
		slices.SortFunc(kept, func(a, b ranked) int { return cmp.Compare(b.uses, a.uses) })
		bytes, patterns = 0, patternSet{}
		for ; len(kept) > 0; kept = kept[1:] {
			q := queries[kept[0].text]
			more := q.bytes.Load() + patterns.add(q)
			if bytes+more > c.limit*3/4 {
				break
			}
			bytes += more
		}
		for _, each := range kept {
			drop = append(drop, each.text)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, text := range drop {
		delete(c.queries, text)
	}
	c.patterns = patterns
	c.bytes.Store(bytes)
	c.oneOffBytes.Store(0)
}
