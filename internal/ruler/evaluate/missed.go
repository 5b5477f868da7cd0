package evaluate

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/ruler/alert"
	"vouch/internal/sched/exact"
)

// Missed returns the episodes from a step on that a rule's decisions have missed, with their alerts' labels. Both readings
// must agree on each step of one, and that it is over. Until then, more of a backlog may make it an alert that fires now.
// None counts that a replaced pod may explain, whose samples never came.
func (e *Evaluator) Missed(ctx context.Context, task *Task, s *alert.State, from int64) ([]alert.Missed, error) {
	r := task.Rule
	g := engine.Grid{Start: from, End: s.Last, Step: r.Group.Interval}
	patient := *e
	patient.options.Class = exact.Person // The present comes first.
	answer, seen, err := patient.see(ctx, task, s, g, certificate.Auto)
	if err != nil {
		return nil, err
	} else if answer.Certificate.Watermark < certificate.Seconds(g.End) {
		return nil, ErrNotYet
	}
	disputed, err := seen.disputed(ctx, g)
	if err != nil {
		return nil, err
	}
	unknown := slices.Concat(answer.Withheld, answer.Unknown, answer.Undecided, disputed)
	var found []alert.Missed
	owner, leavers := e.TeamOf(r), answer.Leavers()
	for _, m := range s.Episodes(r, s.Review(r, g, engine.ToMatrix(answer.Value), unknown)) {
		hidesEnd := func(w coverage.Withheld) bool { return w.From <= m.EndedAt && m.EndedAt <= w.To && w.Covers(m.Series) }
		if slices.ContainsFunc(unknown, hidesEnd) || leavers.BearOn(m.Series, m.ActiveAt-task.shift(), m.EndedAt-task.shift()) {
			continue
		}
		result := promql.Sample{Metric: m.Series, F: math.NaN()}
		if m.FiredAt >= g.Start {
			results := seen.views[positionOf(m.FiredAt, g)].Results
			if i := slices.IndexFunc(results, func(s promql.Sample) bool { return labels.Equal(s.Metric, m.Series) }); i >= 0 {
				result = results[i]
			}
		}
		if m.Labels = e.instance(ctx, r, s, result, m.FiredAt, 0).Labels; owner.OwnsAlert(m.Labels) {
			found = append(found, m)
		}
	}
	return found, nil
}
