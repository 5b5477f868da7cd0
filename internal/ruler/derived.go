package ruler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/unconfirmed"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/alert"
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
func (r *Ruler) AlertNames() ownseries.AlertNames { return ownSeries{ruler: r}.AlertNames() }

// Live implements query.Derived.
func (r *Ruler) Live() ownseries.AlertSource { return ownSeries{ruler: r}.Live() }

// Builtin implements query.Derived.
func (r *Ruler) Builtin() storage.Queryable { return ownSeries{ruler: r}.Builtin() }

// Position implements query.Derived.
func (r *Ruler) Position() uint64 { return r.position.Load() }

// OwnAt implements query.Derived.
func (r *Ruler) OwnAt(position uint64) (query.OwnSeries, error) {
	r.mu.RLock()
	history, newest := r.history, r.ledger.Clone()
	r.mu.RUnlock()
	if l := history.At(newest, position); l != nil {
		return ownSeries{ruler: r, ledger: l}, nil
	}
	return nil, rosterview.ErrExpired
}

// ownSeries implements query.OwnSeries.
type ownSeries struct {
	ruler    *Ruler
	ledger   *alert.Ledger // if nil, it reads the newest
	onlyLive bool          // it has no alert of the shadow
}

func (o ownSeries) Live() ownseries.AlertSource {
	o.onlyLive = true
	return o
}

func (o ownSeries) AlertNames() ownseries.AlertNames {
	r, names := o.ruler, ownseries.AlertNames{}
	if o.ledger == nil {
		r.mu.RLock()
		defer r.mu.RUnlock()
		o.ledger = r.ledger
	}
	for _, each := range o.ledger.Rules().Alerting {
		if !o.onlyLive || !each.Shadow {
			names[each.Name] = append(names[each.Name], r.teamOf(each))
		}
	}
	for _, e := range o.ledger.Ended { // Its rule may have been deleted.
		if !names.Has(e.Labels) && !(o.onlyLive && builtin.IsOfShadow(o.ledger, e)) {
			name := e.Labels.Get(labels.AlertName)
			names[name] = append(names[name], r.ownerOf(e.Labels))
		}
	}
	return names
}

func (o ownSeries) Undecided(selectors [][]*labels.Matcher, since int64) (timely, behind int64) {
	timely = batch.Forever
	behind = batch.Forever
	for _, matchers := range selectors {
		if engine.MetricName(matchers) != ownseries.Alerts || !ownseries.SelectsBuiltin(matchers) {
			continue
		}
		for id, each := range o.ledger.Rules().Alerting {
			switch next := each.Next(o.ledger.States[id].Last); {
			case !ownseries.SelectsAlertsOf(matchers, each.Name):
			case next > since && !o.ruler.cfg.Plain: // Prometheus answers for the very time that is asked.
				timely = min(timely, next)
			default:
				behind = min(behind, next)
			}
		}
	}
	return timely, behind
}

func (o ownSeries) Builtin() storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		return builtinQuerier{storage.NoopQuerier(), o, mint, maxt}, nil
	})
}

type builtinQuerier struct {
	storage.Querier
	ownSeries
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
	all, err := q.timelines(ctx, matchers, q.mint, hints)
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
	rosters, err := q.ruler.whatIf.Rosters(ctx)
	if err == nil {
		err = builtin.Forgotten(rosters, from)
	}
	if err != nil {
		all.Add(err)
	}
	return all
}

// read returns the ledger, and the cluster's members.
func (o ownSeries) read() (_ *alert.Ledger, members func() []string) {
	if o.ledger == nil {
		return o.ruler.Ledger(), o.ruler.cfg.Members
	} else if o.ledger.Members.Changed == 0 { // No server has written them yet.
		return o.ledger, func() []string { return slices.Sorted(maps.Keys(o.ledger.Servers)) }
	}
	return o.ledger, o.ledger.Members.Current
}

// timelines returns the selected series of one of the cluster's own metrics, as far as they matter from mint on.
func (o ownSeries) timelines(ctx context.Context, matchers []*labels.Matcher, mint int64, hints *storage.SelectHints) (all []builtin.Timeline, _ error) {
	r := o.ruler
	l, members := o.read()
	switch engine.MetricName(matchers) {
	case ownseries.Alerts:
		all = builtin.Alerts(l, mint, o.onlyLive)
	case ownseries.ProducerIncomplete:
		rosters, err := r.whatIf.Rosters(ctx)
		if err != nil {
			return nil, err
		}
		all = builtin.Incomplete(rosters, mint)
	case ownseries.ServerUp:
		all = builtin.Servers(l, members())
	default:
		rosters, err := r.whatIf.Rosters(ctx)
		if err != nil {
			return nil, err
		}
		return builtin.Presence(rosters, l.Rules(), r.cfg.Overdue, matchers, mint, hints), nil
	}
	return slices.DeleteFunc(all, func(t builtin.Timeline) bool { return !engine.Matches(matchers, t.Labels) }), nil
}
