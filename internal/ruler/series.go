package ruler

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/ruler/alert"
	"vouch/internal/storage/roster"
)

const (
	// presenceEvery is the spacing of the samples of presence. There is one at each change too.
	presenceEvery = 15_000
	ongoing       = math.MaxInt64
)

// A timeline is a series whose samples are made up when they are read.
type timeline struct {
	labels     labels.Labels
	valueSpans []valueSpan // in order, and not overlapping
}

// A valueSpan is one value from a time until before another, sampled at its start and at multiples of every.
type valueSpan struct {
	from, until, every int64
	value              float64
}

// points returns the samples from mint to maxt, with a stale marker wherever the series stops.
func (t timeline) points(mint, maxt int64) (points []promql.FPoint) {
	for i, s := range t.valueSpans {
		for at := max(s.from, (mint+s.every-1)/s.every*s.every); at < s.until && at <= maxt; at += s.every - at%s.every {
			if at >= mint {
				points = append(points, promql.FPoint{T: at, F: s.value})
			}
		}
		if stops := i+1 == len(t.valueSpans) || t.valueSpans[i+1].from > s.until; stops && mint <= s.until && s.until <= maxt {
			points = append(points, promql.FPoint{T: s.until, F: math.Float64frombits(value.StaleNaN)})
		}
	}
	return points
}

// add drops what an earlier span already covers, such as a twin rule's alert.
func (t *timeline) add(s valueSpan) {
	if len(t.valueSpans) > 0 {
		s.from = max(s.from, t.valueSpans[len(t.valueSpans)-1].until)
	}
	if s.from < s.until {
		t.valueSpans = append(t.valueSpans, s)
	}
}

// timelines returns the selected series of one of the cluster's own metrics, as far as they matter from mint on.
func (r *Ruler) timelines(ctx context.Context, matchers []*labels.Matcher, mint int64, hints *storage.SelectHints) (all []timeline, _ error) {
	switch engine.MetricName(matchers) {
	case query.Alerts:
		all = alertTimelines(r.Ledger(), mint)
	case query.ProducerIncomplete:
		rosters, err := r.cfg.Engine.Rosters(ctx)
		if err != nil {
			return nil, err
		}
		all = incompleteTimelines(rosters, mint)
	case query.ServerUp:
		members := r.cfg.Members()
		r.mu.RLock()
		defer r.mu.RUnlock()
		all = serverTimelines(r.ledger, members)
	default:
		return r.presenceTimelines(ctx, matchers, mint, hints)
	}
	return slices.DeleteFunc(all, func(t timeline) bool { return !engine.Matches(matchers, t.labels) }), nil
}

// presenceTimelines lets one live host stand for its group under `max by`, which is how a rule asks
// whether a depot is dark. The engine is then spared a series for each host of the fleet.
func (r *Ruler) presenceTimelines(ctx context.Context, matchers []*labels.Matcher, mint int64, hints *storage.SelectHints) (all []timeline, _ error) {
	rosters, err := r.cfg.Engine.Rosters(ctx)
	if err != nil {
		return nil, err
	}
	name, underMax := engine.MetricName(matchers), hints != nil && hints.Func == "max" && hints.By
	var by []string
	if underMax {
		by = slices.Sorted(slices.Values(hints.Grouping))
	}
	var group []byte
	replaced := rosters.Replacements()
	liveSince := map[string]int64{} // by group
	visit := func(c *roster.Catalog, changes []roster.Change) {
		stands := underMax && len(changes) == 1 && changes[0].State == roster.Live
		if stands {
			group = c.Common.BytesWithLabels(group, by...)
			if since, ok := liveSince[string(group)]; ok && since <= changes[0].At {
				return
			}
		}
		if by, ok := replaced[c.Key()]; ok {
			changes = untilReplaced(changes, by.From)
		}
		t := presenceTimeline(name, changes)
		if len(t.valueSpans) == 0 {
			return
		}
		if t.labels = labels.NewBuilder(engine.DropName(c.Common)).Set(model.MetricNameLabel, name).Labels(); !engine.Matches(matchers, t.labels) {
			return
		}
		all = append(all, t)
		if stands {
			liveSince[string(group)] = changes[0].At
		}
	}
	for i, s := range rosters.Shards {
		s.Roster().Presence(rosters.Positions[i], mint, r.cfg.Overdue.Milliseconds(), name == query.ProducerAbsent, visit)
	}
	return all, nil
}

// untilReplaced ends the last absence of a producer that has a successor. Nobody is to be paged for it.
func untilReplaced(changes []roster.Change, at int64) []roster.Change {
	last := changes[len(changes)-1]
	if last.State != roster.Absent {
		return changes
	}
	return append(slices.Clip(changes), roster.Change{At: max(at, last.At), State: roster.Retired})
}

func presenceTimeline(name string, changes []roster.Change) (t timeline) {
	for i, c := range changes {
		s := valueSpan{from: c.At, until: ongoing, every: presenceEvery}
		if i+1 < len(changes) {
			s.until = changes[i+1].At
		}
		if (name == query.ProducerUp) == (c.State == roster.Live) {
			s.value = 1
		}
		if c.State == roster.Absent || c.State == roster.Live && name == query.ProducerUp {
			t.add(s)
		}
	}
	return t
}

func serverTimelines(l *alert.Ledger, members []string) (all []timeline) {
	if len(l.States) == 0 {
		return nil // There are no heartbeats.
	}
	for _, name := range members {
		t := timeline{labels: labels.FromStrings(model.MetricNameLabel, query.ServerUp, "server", name)}
		s, heard := l.Servers[name]
		began := l.Began
		if s.First > began+alert.Silence {
			began = s.First // It may have been added only then.
		} else if !heard {
			began = max(began, l.Lost.To) // A backup may be restored onto new servers.
		}
		until := func(end int64, up float64) { t.add(valueSpan{began, end, presenceEvery, up}) }
		until(l.Began+alert.Silence, 1)
		if heard {
			for _, gap := range s.Gaps {
				until(gap.From, 1)
				until(gap.To, 0)
			}
			until(l.DownFrom(s), 1)
		}
		until(ongoing, 0)
		all = append(all, t)
	}
	return all
}

func alertTimelines(l *alert.Ledger, mint int64) []timeline {
	var phases []phase
	add := func(e *alert.Occurrence, name string, from, until int64) {
		b := labels.NewBuilder(e.Labels).Set(model.MetricNameLabel, query.Alerts).Set("alertstate", name)
		phases = append(phases, phase{b.Labels(), valueSpan{from, until, e.Interval, 1}})
	}
	occurrence := func(e *alert.Occurrence, until int64) {
		if e.FiredAt != 0 {
			add(e, "firing", e.FiredAt, until)
			until = e.FiredAt
		}
		if e.ActiveAt < until {
			add(e, "pending", e.ActiveAt, until)
		}
	}
	for _, e := range l.Ended {
		if e.EndedAt >= mint {
			occurrence(e, e.EndedAt)
		}
	}
	for id, s := range l.States {
		for _, a := range s.Alerts {
			occurrence(alert.OccurrenceOf(l.Rules().Alerting[id], a), ongoing)
		}
	}
	return timelinesOf(phases)
}

// states has the certificate's word for each cause.
var states = map[roster.Cause]string{
	roster.Overdue: "absent", roster.Delayed: "late", roster.Failing: "failing", roster.Limited: "limited", roster.Gap: "gap",
}

// incompleteTimelines has the times at which a producer lacks some of its series, by their state.
func incompleteTimelines(rosters *query.Rosters, mint int64) []timeline {
	var phases []phase
	for i, s := range rosters.Shards {
		s.Roster().Absences(rosters.Positions[i], mint, func(c *roster.Catalog, a *roster.Absence) {
			b := labels.NewBuilder(engine.DropName(c.Common)).Set(model.MetricNameLabel, query.ProducerIncomplete).Set("state", states[a.Cause])
			phases = append(phases, phase{b.Labels(), valueSpan{max(a.From+1, 0), a.To + 1, presenceEvery, 1}})
		})
	}
	return timelinesOf(phases)
}

// A phase is a span of some series.
type phase struct {
	labels labels.Labels
	valueSpan
}

func timelinesOf(phases []phase) []timeline {
	slices.SortFunc(phases, func(a, b phase) int {
		return cmp.Or(labels.Compare(a.labels, b.labels), cmp.Compare(a.from, b.from))
	})
	var all []timeline
	for _, p := range phases {
		if len(all) == 0 || !labels.Equal(all[len(all)-1].labels, p.labels) {
			all = append(all, timeline{labels: p.labels})
		}
		all[len(all)-1].add(p.valueSpan)
	}
	return all
}
