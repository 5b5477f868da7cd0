package query

import (
	"math"
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/storage/roster"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// What is here serves Request.Alerting.

const (
	// silentAfter is how long after its turn a target must be silent to be taken for down. Prometheus would
	// say so at once, but here the samples may only be late, or a new pod may be about to start.
	silentAfter = 30_000
	silentEvery = 5000
	// replacementsLife is how long one pass over the whole fleet is used.
	replacementsLife = 1000
)

var selectsUp = roster.NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up")})

// fleetReplacements remembers who has replaced whom.
type fleetReplacements struct {
	mu     sync.Mutex
	scopes []*roster.Scope // of everybody, by shard
	at     int64
	found  map[string]coverage.Replacement
}

// Replacements pairs absentees with their successors in the whole fleet. A query can pair only those
// that it selects, and a new pod has no series for an error until it has had one.
func (e *Engine) Replacements(shards []shard.Reader) map[string]coverage.Replacement {
	f, now := &e.replacements, e.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if age := now - f.at; 0 <= age && age < replacementsLife || len(shards) == 0 || slices.Contains(shards, shard.Omitted) {
		return f.found
	}
	var completeness roster.Completeness
	completeness.Reset()
	for i, s := range shards {
		if i == len(f.scopes) {
			f.scopes = append(f.scopes, roster.NewScope([]roster.Selector{roster.NewSelector(nil)}))
		}
		if _, err := s.Roster().Read(f.scopes[i], s.Position(), roster.Demand{Reads: batch.Span{From: now, To: now}, Staleness: batch.Forever}, &completeness); err != nil {
			return f.found
		}
	}
	f.at, f.found = now, coverage.Replacements(&completeness, e.cfg.ProducerLabel)
	return f.found
}

// assess says what would have been withheld from an alerting rule, and what it may conclude all the same.
func (a *attempt) assess() {
	a.narrow()
	if a.evidence.Missing == 0 || a.grid.Len() == 0 {
		return
	}
	// Nobody misses a pod that has a successor.
	rule, completeness := a.coverageRule(), coverage.Excuse(a.completeness, a.Replacements(a.shards))
	if rule == nil {
		return
	}
	if a.answer.Withheld, _ = rule.Withhold(&a.query.selectorState.coverage, completeness, a.alerting.MinCoverage, a.grid); len(a.answer.Withheld) > 0 {
		a.answer.Assessment = rule.Assess(&a.query.selectorState.coverage, completeness, a.grid)
	}
}

// upSelectors returns the selectors of an expression that name `up`.
func upSelectors(expr parser.Expr) [][]*labels.Matcher {
	return slices.DeleteFunc(parser.ExtractSelectors(expr), func(matchers []*labels.Matcher) bool { return engine.MetricName(matchers) != "up" })
}

// silentTargets returns the `up` that a Prometheus would have recorded for the targets that have
// died with their collectors. Only an alerting rule ever sees it.
func (a *attempt) silentTargets() (found []promql.Series) {
	if a.alerting == nil || len(a.query.up) == 0 {
		return nil
	}
	reads := a.reads(a.grid)
	for p := range a.completeness.Absent {
		for _, m := range p.Missing {
			silent := a.silentUps(p, m)
			if len(silent) == 0 {
				continue
			}
			since, until := a.silence(p, m)
			for _, l := range silent {
				if points := zeros(since, until, reads); len(points) > 0 {
					found = append(found, promql.Series{Metric: l, Floats: points})
				}
			}
		}
	}
	return found
}

// silentUps returns the selected `up` series of the targets of which nothing comes any more.
func (a *attempt) silentUps(p roster.Absentee, m roster.Missing) (silent []labels.Labels) {
	whole := p.State == roster.Absent || p.State == roster.Down
	if m.Of == nil && !whole || m.Of != nil && (!m.Of.Open() || m.Of.Cause != roster.Overdue) {
		return nil
	}
	selectsUp.Missing(p.Catalog, m.Of, func(up labels.Labels) {
		selected := slices.ContainsFunc(a.query.up, func(matchers []*labels.Matcher) bool { return engine.Matches(matchers, up) })
		if selected && (whole || !carriesOn(p, up)) {
			silent = append(silent, up)
		}
	})
	return silent
}

// carriesOn reports whether any series of a target still comes. If so, its `up` is only in a queue that is stuck.
func carriesOn(p roster.Absentee, up labels.Labels) bool {
	var matchers []*labels.Matcher
	engine.DropName(up).Range(func(l labels.Label) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	target, coming := roster.NewSelector(matchers), 0
	target.Active(p.Catalog, func(labels.Labels) { coming++ })
	for _, absence := range p.Absences() {
		if absence.Open() && absence.Cause != roster.Delayed {
			target.Missing(p.Catalog, absence, func(labels.Labels) { coming-- })
		}
	}
	return coming > 0
}

// silence returns the times at which a silent target is taken to be down. One that is still
// sending its first backlog is not, and neither is one that has been replaced.
func (a *attempt) silence(p roster.Absentee, m roster.Missing) (since, until int64) {
	since, until = max(m.From, a.shards[batch.ShardOf(p.ID, len(a.shards))].Roster().Arrived(p.ID)), batch.Forever
	if m.Of == nil {
		since = max(since, p.Through)
	}
	if by, replaced := a.Replacements(a.shards)[p.ID]; replaced {
		until = by.From
	}
	return since + silentAfter, until
}

// zeros returns what is read of a series that is 0 from one time until another, when it ends.
func zeros(since, until int64, reads batch.Span) (points []promql.FPoint) {
	for t := max(since, reads.From); t <= min(until, reads.To); t += silentEvery - t%silentEvery {
		points = append(points, promql.FPoint{T: t})
	}
	if since <= until && until < reads.To {
		points = append(points, promql.FPoint{T: until + 1, F: math.Float64frombits(value.StaleNaN)})
	}
	return points
}

// overlay adds samples to the series of a store.
func overlay(raw storage.Queryable, more []promql.Series) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		saved, err := raw.Querier(mint, maxt)
		if err != nil {
			return nil, err
		}
		added, _ := engine.Memory(more).Querier(mint, maxt) // It cannot fail.
		return storage.NewMergeQuerier([]storage.Querier{saved, added}, nil, storage.ChainedSeriesMerge), nil
	})
}
