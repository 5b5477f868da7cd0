package builtin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/ownseries"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
)

const (
	// presenceEvery is the spacing of the samples of presence. There is one at each change too.
	presenceEvery = 15_000
	ongoing       = math.MaxInt64
)

// Presence returns the selected series of vouch_producer_up or vouch_producer_absent.
// It lets one live host stand for its group under `max by`, which is how a rule asks
// whether a depot is dark. The engine is then spared a series for each host of the fleet.
func Presence(rosters *query.Rosters, rules *rule.Set, overdue time.Duration, matchers []*labels.Matcher, mint int64, hints *storage.SelectHints) (all []Timeline) {
	name := engine.MetricName(matchers)
	underMax := hints != nil && hints.Func == "max" && hints.By
	var by []string
	if underMax {
		by = slices.Sorted(slices.Values(hints.Grouping))
	}
	var since int64
	if name == ownseries.ProducerUp { // Absences reach further back, and would pass for the whole fleet there.
		since = remembered(rosters)
	}
	var group []byte
	replaced := rosters.Replacements()
	liveSince := map[string]int64{} // by group
	visit := func(c *rosterview.Catalog, changes []rosterview.Change) {
		stands := underMax && len(changes) == 1 && changes[0].State == rosterview.Live
		if stands {
			group = c.Current().BytesWithLabels(group, by...)
			if since, ok := liveSince[string(group)]; ok && since <= changes[0].At {
				return
			}
		}
		if by, ok := replaced[c.Key()]; ok {
			changes = untilReplaced(changes, by.From)
		} else if changes[len(changes)-1].State == rosterview.Absent && isOnlyCopies(c, rules, rosters) {
			changes = untilReplaced(changes, 0)
		}
		t := presenceTimeline(name, changes, since)
		if len(t.valueSpans) == 0 {
			return
		}
		t.Labels = labels.NewBuilder(engine.DropName(c.Current())).Set(model.MetricNameLabel, name).Labels()
		if !engine.Matches(matchers, t.Labels) {
			return
		}
		all = append(all, t)
		if stands {
			liveSince[string(group)] = changes[0].At
		}
	}
	for i, s := range rosters.Shards {
		s.Roster().Presence(rosters.Positions[i], mint, overdue.Milliseconds(), name == ownseries.ProducerAbsent, visit)
	}
	return all
}

// remembered returns the time from which on every producer's state is known.
func remembered(rosters *query.Rosters) (since int64) {
	for _, s := range rosters.Shards {
		since = max(since, s.Roster().Remembers())
	}
	return since
}

// Forgotten returns a warning if some presence is asked for, from a time on, that this server would know but for its restart.
func Forgotten(rosters *query.Rosters, from int64) error {
	for _, s := range rosters.Shards {
		if from < s.Roster().Remembers() && s.Roster().LacksItsPast() {
			return fmt.Errorf("this server knows who was up or absent only from %s on; ask one that has run for longer",
				time.UnixMilli(remembered(rosters)).UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// untilReplaced ends the last absence of a producer that has a successor. Nobody is to be paged for it.
func untilReplaced(changes []rosterview.Change, at int64) []rosterview.Change {
	last := changes[len(changes)-1]
	if last.State != rosterview.Absent {
		return changes
	}
	return append(slices.Clip(changes), rosterview.Change{At: max(at, last.At), State: rosterview.Retired})
}

func presenceTimeline(name string, changes []rosterview.Change, since int64) (t Timeline) {
	for i, c := range changes {
		s := valueSpan{from: max(c.At, since), until: ongoing, every: presenceEvery}
		if i+1 < len(changes) {
			s.until = changes[i+1].At
		}
		if (name == ownseries.ProducerUp) == (c.State == rosterview.Live) {
			s.value = 1
		}
		if c.State == rosterview.Absent || c.State == rosterview.Live && name == ownseries.ProducerUp {
			t.add(s)
		}
	}
	return t
}

// Servers returns the series of vouch_server_up.
func Servers(l *alert.Ledger, members []string) (all []Timeline) {
	if len(l.States) == 0 {
		return nil // There are no heartbeats.
	}
	for _, name := range members {
		t := Timeline{Labels: labels.FromStrings(model.MetricNameLabel, ownseries.ServerUp, "server", name)}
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

// IsOfShadow reports whether an alert is of a rule in the shadow, or has fired and ended there.
func IsOfShadow(l *alert.Ledger, e *alert.Occurrence) bool {
	r := l.Rules().Alerting[e.Rule]
	endedThere := e.Shadow && e.EndedAt != 0
	return endedThere || (r != nil && r.Shadow)
}

// Alerts returns the series of ALERTS, as far as they matter from mint on. With onlyLive, it has none of the shadow.
func Alerts(l *alert.Ledger, mint int64, onlyLive bool) []Timeline {
	var phases []phase
	add := func(e *alert.Occurrence, name string, from, until int64) {
		b := labels.NewBuilder(e.Labels).Set(model.MetricNameLabel, ownseries.Alerts).Set("alertstate", name)
		phases = append(phases, phase{b.Labels(), valueSpan{from, until, e.Interval, 1}})
	}
	occurrence := func(e *alert.Occurrence, until int64) {
		if onlyLive && IsOfShadow(l, e) {
			return
		}
		if e.FiredAt != 0 {
			add(e, "firing", e.FiredAt, until)
			until = e.FiredAt
		}
		if e.ActiveAt < until {
			add(e, "pending", e.ActiveAt, until)
		}
	}
	for _, e := range l.Ended {
		if e.EndedAt >= mint && !e.Missed {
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
var states = map[rosterview.Cause]string{
	rosterview.Overdue: "absent", rosterview.Delayed: "late", rosterview.Failing: "failing", rosterview.Limited: "limited", rosterview.Gap: "gap",
}

// Incomplete has the times at which a producer lacks some of its series, by their state.
func Incomplete(rosters *query.Rosters, mint int64) []Timeline {
	var phases []phase
	for i, s := range rosters.Shards {
		s.Roster().Absences(rosters.Positions[i], mint, func(c *rosterview.Catalog, a *rosterview.Absence) {
			b := labels.NewBuilder(engine.DropName(c.Current())).Set(model.MetricNameLabel, ownseries.ProducerIncomplete).Set("state", states[a.Cause])
			phases = append(phases, phase{b.Labels(), valueSpan{max(a.From+1, 0), a.To + 1, presenceEvery, 1}})
		})
	}
	return timelinesOf(phases)
}

// A phase is a span of some series.
type phase struct {
	Labels labels.Labels
	valueSpan
}

func timelinesOf(phases []phase) []Timeline {
	slices.SortFunc(phases, func(a, b phase) int {
		return cmp.Or(labels.Compare(a.Labels, b.Labels), cmp.Compare(a.from, b.from))
	})
	var all []Timeline
	for _, p := range phases {
		if len(all) == 0 || !labels.Equal(all[len(all)-1].Labels, p.Labels) {
			all = append(all, Timeline{Labels: p.Labels})
		}
		all[len(all)-1].add(p.valueSpan)
	}
	return all
}
