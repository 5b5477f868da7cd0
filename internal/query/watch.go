package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/scopes"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/memory"
	"vouch/internal/sched/ration"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// A Watch follows the producers of one query, far more cheaply than asking it would. It also keeps all that is known of the
// query, for the requests that name it. So no rule is ever parsed or planned twice, or takes a dashboard's place in the cache.
//
// CutAt and those requests are for one goroutine at a time.
type Watch struct {
	// MaxStaleness is that of the requests to come, which says whom they wait for.
	MaxStaleness time.Duration
	// InShadow is set for a rule that is there.
	InShadow bool

	engine  *Engine
	written *Prepared

	arrival arrival
}

// Another returns one for the same query, for another goroutine.
func (w *Watch) Another() *Watch {
	return &Watch{MaxStaleness: Defaults().MaxStaleness, InShadow: w.InShadow, engine: w.engine, written: w.written}
}

// ForgetCut undoes CutAt.
func (w *Watch) ForgetCut() { w.arrival = arrival{} }

// A WatchedScope is equal for watches that are complete together.
type WatchedScope struct {
	selectors    *scopes.State
	maxStaleness time.Duration
}

// Scope returns the watch's, as the recording rules are now.
func (w *Watch) Scope() WatchedScope {
	q := w.Query()
	return WatchedScope{cmp.Or(q.awaited, q.selectorState), w.MaxStaleness}
}

// AnyElsewhere reports whether this server has to ask others for some of the shards.
func AnyElsewhere(shards []shard.Reader) bool {
	return slices.ContainsFunc(shards, func(s shard.Reader) bool { return s != shard.Omitted && elsewhere(s) })
}

// Query returns the watched one. It follows the edits of the recording rules that it reads.
func (w *Watch) Query() *Prepared {
	if w.engine == nil || w.engine.derived == nil {
		return w.written
	}
	q, _ := w.engine.withRules(w.written, w.engine.derived.KnownRecordings(), false, purse{}) // Only paying can fail.
	return q
}

// WatchRule returns one for the producers behind a recording rule.
func (e *Engine) WatchRule(r *rulebook.Rule) (*Watch, error) {
	ctx, done := e.MeteredAtOnce(context.Background())
	defer done()
	q, err := e.queryOf(r, purseOf(ctx))
	return &Watch{MaxStaleness: Defaults().MaxStaleness, written: q}, err
}

// Watch finds the producers of a query.
func (e *Engine) Watch(shards []shard.Reader, expr string) (*Watch, error) {
	q, err := e.prepareRecurring(expr)
	if err != nil {
		return nil, err
	}
	w := &Watch{MaxStaleness: Defaults().MaxStaleness, engine: e, written: q}
	for i, scope := range w.Query().awaitedScopes(len(shards)) {
		scope.Size(shards[i].Roster())
	}
	return w, nil
}

// Shards returns the shards for watches to look at, as Config.Shards does.
func (e *Engine) Shards(ctx context.Context) ([]shard.Reader, error) {
	return e.shardsFor(ctx, shard.Need{All: true})
}

// CountShards returns how many the cluster has, and how many of them this server is known to hold. While it knows of none, that is one of one.
func (e *Engine) CountShards(ctx context.Context) (all, held int) {
	shards, _ := e.ShardsAtHand(ctx) // An estimate must not fail with the shards.
	for _, s := range shards {
		if s != shard.Omitted && !elsewhere(s) {
			held++
		}
	}
	return max(1, len(shards)), max(1, held)
}

// Memory is the server's, or 0 if it has no bound.
func (e *Engine) Memory() memory.Size { return e.cfg.Memory }

// Rations are the server's. They may be nil.
func (e *Engine) Rations() *ration.Rations { return e.cfg.Turns.Rations() }

// ProducerLabel is the cluster's.
func (e *Engine) ProducerLabel() string { return e.cfg.ProducerLabel }

// Now is the engine's time.
func (e *Engine) Now() int64 { return e.cfg.Now().UnixMilli() }

// Complete reports whether the query's watermark has reached a step. It is a hint: a producer that
// joins can take the watermark back, and only an answer's certificate is proof.
func (w *Watch) Complete(shards []shard.Reader, step int64) bool {
	return w.Vigil().Complete(shards, step)
}

// A Vigil is for asking again and again whether one step is complete. It does not follow edits of the recording rules.
type Vigil struct {
	query     *Prepared
	staleness int64
	scopes    []*rosterview.Scope
	laggard   int // the shard that was last found incomplete

	arrived []uint64  // the shards' positions when it was first found complete, or nil
	since   time.Time // that moment
}

// Vigil returns one that also holds for the other watches of the same scope.
func (w *Watch) Vigil() *Vigil {
	return &Vigil{query: w.Query(), staleness: w.MaxStaleness.Milliseconds()}
}

// Complete is that of its watch.
func (v *Vigil) Complete(shards []shard.Reader, step int64) bool {
	if v.scopes == nil {
		v.scopes = v.query.awaitedScopes(len(shards))
	}
	for range shards {
		s := shards[v.laggard]
		if !s.Roster().Await(v.scopes[v.laggard], s.Position(), step, v.staleness) {
			return false
		}
		v.laggard = (v.laggard + 1) % len(shards)
	}
	return !v.query.lacks(shards)
}

// FirstRevised returns the first time that the revisions after a position of each shard can have changed
// the query's answer for, or batch.Forever. It may leave out what bears only on steps before the oldest.
func (w *Watch) FirstRevised(shards []shard.Reader, after []uint64, oldest int64) int64 {
	readsAfter := func() int64 {
		from, to := engine.Span(w.Query().Expr, engine.Grid{Start: oldest, End: oldest}, engine.Lookback)
		return w.Query().rules.Reads(batch.Span{From: from - 1, To: to}).From
	}
	first := batch.Forever
	for i, scope := range w.Query().awaitedScopes(len(shards)) {
		if shards[i] != shard.Omitted {
			r := shards[i].Roster()
			first = min(first, r.FirstAdded(scope, after[i]), r.FirstDeleted(scope, after[i], readsAfter))
		}
	}
	return first
}

// HasBacklog reports whether some of the query's producers have sent samples that are over a step old, which no round has dealt with.
func (w *Watch) HasBacklog(shards []shard.Reader) bool {
	old := w.engine.Now() - plan.BaseStep.Milliseconds()
	for i, scope := range w.Query().awaitedScopes(len(shards)) {
		if s := shards[i]; s != shard.Omitted && s.Roster().FirstAdded(scope, s.Served()) < old {
			return true
		}
	}
	return false
}

// FirstAdded is like FirstRevised, but only for samples that have come, however long ago.
func (w *Watch) FirstAdded(shards []shard.Reader, after []uint64) int64 {
	first := batch.Forever
	for i, scope := range w.Query().awaitedScopes(len(shards)) {
		first = min(first, shards[i].Roster().FirstEverAdded(scope, after[i]))
	}
	return first
}

// Deleted bounds the times of the samples behind the query that the shards have seen go after a position of each. From is after To if there are none.
func (w *Watch) Deleted(shards []shard.Reader, after []uint64) batch.Span {
	all := batch.Span{From: batch.Forever, To: batch.Never}
	for i, scope := range w.Query().awaitedScopes(len(shards)) {
		gone := shards[i].Roster().SeenDeleted(scope, after[i])
		all = batch.Span{From: min(all.From, gone.From), To: max(all.To, gone.To)}
	}
	return all
}

// Builtin reports whether any, and whether all, of what the query reads is the cluster's own state.
func (w *Watch) Builtin() (any, all bool) { return w.Query().builtins > 0, w.Query().onlyBuiltin() }

// Reads reports whether the query, or a rule behind it, reads one of the cluster's own metrics.
func (w *Watch) Reads(builtin string) bool {
	q := w.Query()
	return q.builtins > 0 && slices.ContainsFunc(q.inputs, func(matchers []*labels.Matcher) bool { return engine.MetricName(matchers) == builtin })
}

// ReadsAlertsOf reports whether it may read the ALERTS of the rules with a name.
func (w *Watch) ReadsAlertsOf(name string) bool {
	return slices.ContainsFunc(w.Query().inputs, func(matchers []*labels.Matcher) bool { return ownseries.SelectsAlertsOf(matchers, name) })
}
