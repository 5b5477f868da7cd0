package ruler

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/unconfirmed"
	"vouch/internal/ruler/builtin"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// errNotReady is the refusal of a server that does not know the rules yet, and so cannot tell a
// recorded name from one that has no series.
var errNotReady = refusal.New(refusal.Unavailable, "this server has not caught up with the rules yet; retry, or ask another")

// rulesFor returns rules that have every acknowledged edit, unless the read may be unconfirmed.
func (r *Ruler) rulesFor(ctx context.Context) (*rule.Set, error) {
	ready := r.Ready()
	switch {
	case ready && r.awaitLease(ctx):
		return r.rules.Load(), nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case unconfirmed.MayDoubt(ctx, r.cfg.Name+" cannot tell whether it has caught up with the rules"):
		r.mu.RLock()
		defer r.mu.RUnlock()
		return r.ledger.Rules(), nil
	case !ready:
		return nil, errNotReady
	}
	return nil, refusal.New(refusal.Unavailable,
		"%s cannot confirm that its rules are current; retry, ask another server, or see what it has with unconfirmed=allow", r.cfg.Name)
}

// HasAlerts implements query.Derived.
func (r *Ruler) HasAlerts() bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return len(r.ledger.States)+len(r.ledger.Ended) > 0
}

// AlertNames implements query.Derived.
func (r *Ruler) AlertNames() ownseries.AlertNames {
	r.mu.RLock()
	defer r.mu.RUnlock()
	names := ownseries.AlertNames{}
	for _, each := range r.ledger.Rules().Alerting {
		names[each.Name] = append(names[each.Name], r.teamOf(each))
	}
	for _, e := range r.ledger.Ended { // Its rule may have been deleted.
		if !names.Has(e.Labels) {
			name := e.Labels.Get(labels.AlertName)
			names[name] = append(names[name], r.ownerOf(e.Labels))
		}
	}
	return names
}

// Undecided implements query.Derived.
func (r *Ruler) Undecided(selectors [][]*labels.Matcher, since int64) (timely, behind int64) {
	timely = batch.Forever
	behind = batch.Forever
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, matchers := range selectors {
		if engine.MetricName(matchers) != ownseries.Alerts || !ownseries.SelectsBuiltin(matchers) {
			continue
		}
		for id, each := range r.ledger.Rules().Alerting {
			switch next := each.Next(r.ledger.States[id].Last); {
			case !ownseries.SelectsAlertsOf(matchers, each.Name):
			case next > since && !r.cfg.Plain: // Prometheus answers for the very time that is asked.
				timely = min(timely, next)
			default:
				behind = min(behind, next)
			}
		}
	}
	return timely, behind
}

// Builtin implements query.Derived.
func (r *Ruler) Builtin() storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		return builtinQuerier{storage.NoopQuerier(), r, mint, maxt}, nil
	})
}

type builtinQuerier struct {
	storage.Querier
	ruler      *Ruler
	mint, maxt int64
}

func (q builtinQuerier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if !ownseries.SelectsBuiltin(matchers) {
		return storage.EmptySeriesSet()
	}
	if hints != nil {
		q.mint = hints.Start
		q.maxt = hints.End
	}
	q.mint, q.maxt = max(q.mint, 0), min(q.maxt, q.ruler.now()+time.Minute.Milliseconds())
	all, err := q.ruler.timelines(ctx, matchers, q.mint, hints)
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	return builtin.SeriesSet(all, q.mint, q.maxt, q.warnings(ctx, engine.MetricName(matchers), hints))
}

func (q builtinQuerier) warnings(ctx context.Context, name string, hints *storage.SelectHints) (all annotations.Annotations) {
	if name != ownseries.ProducerUp && name != ownseries.ProducerAbsent || hints == nil {
		return nil
	}
	from := q.mint
	if hints.Range == 0 { // The lookback is not needed.
		from = min(from+engine.Lookback.Milliseconds(), q.maxt)
	}
	rosters, err := q.ruler.cfg.Engine.Rosters(ctx)
	if err == nil {
		err = builtin.Forgotten(rosters, from)
	}
	if err != nil {
		all.Add(err)
	}
	return all
}

// timelines returns the selected series of one of the cluster's own metrics, as far as they matter from mint on.
func (r *Ruler) timelines(ctx context.Context, matchers []*labels.Matcher, mint int64, hints *storage.SelectHints) (all []builtin.Timeline, _ error) {
	switch engine.MetricName(matchers) {
	case ownseries.Alerts:
		all = builtin.Alerts(r.Ledger(), mint)
	case ownseries.ProducerIncomplete:
		rosters, err := r.cfg.Engine.Rosters(ctx)
		if err != nil {
			return nil, err
		}
		all = builtin.Incomplete(rosters, mint)
	case ownseries.ServerUp:
		members := r.cfg.Members()
		r.mu.RLock()
		defer r.mu.RUnlock()
		all = builtin.Servers(r.ledger, members)
	default:
		rosters, err := r.cfg.Engine.Rosters(ctx)
		if err != nil {
			return nil, err
		}
		r.mu.RLock()
		rules := r.ledger.Rules()
		r.mu.RUnlock()
		return builtin.Presence(rosters, rules, r.cfg.Overdue, matchers, mint, hints), nil
	}
	return slices.DeleteFunc(all, func(t builtin.Timeline) bool { return !engine.Matches(matchers, t.Labels) }), nil
}
