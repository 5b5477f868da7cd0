package roster

import (
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// Telegraf writes no stale marker when a label changes, and k6 sends a series only when it has counted something. Neither has an up.
// What they leave out is named like any silence, but it is excused from coverage while the member carries on with that metric, if
//
//	another series has taken its turn      code="200"  ●──●──●  ·  ·  ·        it has never kept      code="200"  ●──●──●──●──●──●
//	                                       code="500"           ●──●──●        steadyTurns in a row   code="500"  ●──●  ·  ·  ●  ·
//
// This follows from a lane's absences and lives, so no series has any state for it.
//
// In time that a restore has lost, the samples show only what was sent again. So an absence that begins there is never excused.

const steadyTurns = 12

// A metricKey is the series of one metric and member.
type metricKey struct {
	name   string
	member uint64
}

// An excuser judges the absences of one lane.
type excuser struct {
	claim
	metrics map[metricKey][]int32
	covers  map[int32]publish.Spans
}

// excuse returns some of a lane's absences, each divided by the reasons of its series.
func (c claim) excuse(all []*Absence) []*Absence {
	kind := c.Sender.Kind
	if c.HasFinished() {
		return finished(all)
	} else if (kind != evidence.Anonymous && kind != evidence.Replica) || c.HasUp() {
		return all
	}
	e := excuser{claim: c}
	var judged []*Absence
	for _, a := range all {
		excused, rest := e.divide(a)
		if excused == nil {
			judged = append(judged, a)
			continue
		}
		judged = append(judged, withReason(a, absence.Excused, excused))
		if rest != nil || a.Unlisted != nil {
			judged = append(judged, &Absence{Extent: a.Extent, Series: rest, Unlisted: a.Unlisted})
		}
	}
	return judged
}

func withReason(a *Absence, reason absence.Reason, series absence.Set) *Absence {
	changed := &Absence{Extent: a.Extent, Series: series}
	changed.Reason = reason
	return changed
}

// finished is for the absences of a job that has finished.
func finished(all []*Absence) []*Absence {
	all = slices.Clone(all)
	for i, a := range all {
		if a.Cause == Overdue && a.Unlisted == nil {
			all[i] = withReason(a, absence.Finished, a.Series)
		}
	}
	return all
}

func (e *excuser) divide(a *Absence) (excused, rest absence.Set) {
	isSilence := a.Reason == absence.Plain && (a.Cause == Overdue || a.Cause == Gap)
	if !isSilence || a.Interval == 0 || a.Series.Len() >= e.Len() {
		return nil, nil
	}
	type finding struct{ carriesOn, tookTurn bool }
	found := map[metricKey]finding{}
	for i := range a.Series.All {
		key := e.keyOf(i)
		f, known := found[key]
		if !known {
			f.carriesOn, f.tookTurn = e.look(key, a)
			found[key] = f
		}
		if f.tookTurn || (f.carriesOn && !e.wasSteady(i, a)) {
			excused.Add(i)
		} else {
			rest.Add(i)
		}
	}
	return excused, rest
}

// lostIn returns the series of which a restore may have lost a sample in some time.
func (e *excuser) lostIn(span batch.Span) (series absence.Set) {
	for _, a := range e.says.Absences {
		if a.Reason == absence.Lost && a.Overlaps(span) {
			series = series.Union(a.Series)
		}
	}
	return series
}

// excusedNow returns the series that are silent and excused.
func (p *Producer) excusedNow() (series absence.Set) {
	for _, a := range p.verdict {
		if a.Open() && a.Reason == absence.Excused {
			series = series.Union(a.Series)
		}
	}
	return series
}

func (e *excuser) keyOf(column int32) metricKey {
	l := e.Labels.Shapes()[column]
	return metricKey{l.Get(model.MetricNameLabel), e.Members.Key(l)}
}

// look reports whether another series of a metric has had the turn at which an absence begins, and whether one has begun or come back at that.
func (e *excuser) look(key metricKey, a *Absence) (carriesOn, tookTurn bool) {
	if e.metrics == nil {
		e.metrics = map[metricKey][]int32{}
		e.covers = map[int32]publish.Spans{}
		for i := range int32(e.Labels.Len()) {
			if e.Has(i) {
				e.metrics[e.keyOf(i)] = append(e.metrics[e.keyOf(i)], i)
			}
		}
	}
	due := a.From + absence.Jitter(a.Interval)
	lost := e.lostIn(batch.Span{From: due - a.Interval - 1, To: due}) // A series that has lost the turn before would seem to come back.
	if slices.ContainsFunc(e.metrics[key], lost.Has) {
		return false, false
	}
	turn := batch.Span{From: due - a.Interval/2, To: due + a.Interval/2}
	for _, other := range e.metrics[key] {
		if a.Series.Has(other) || e.Standing(other).Last <= turn.From {
			continue
		}
		for _, run := range e.runs(other) {
			if run.From < turn.To && run.To > due {
				carriesOn = true
				tookTurn = tookTurn || run.From >= turn.From
			}
		}
	}
	return carriesOn, tookTurn
}

// runs returns the times for which a series has had all its turns.
func (e *excuser) runs(column int32) publish.Spans {
	if _, known := e.covers[column]; !known {
		e.covers[column] = e.says.Lives(column)
		for _, a := range e.says.Absences {
			if a.Cause != Delayed && a.Series.Has(column) {
				lacked := a.Span
				if a.Untimed { // It begins right after a series' only sample, which has been a turn all the same.
					lacked.From += absence.Jitter(lane.FirstInterval)
				}
				e.covers[column] = e.covers[column].Without(lacked)
			}
		}
	}
	return e.covers[column]
}

// wasSteady reports whether a series had kept steadyTurns in a row before an absence.
func (e *excuser) wasSteady(column int32, a *Absence) bool {
	return slices.ContainsFunc(e.runs(column), func(run batch.Span) bool {
		return run.From < a.From && run.To-run.From > (steadyTurns-1)*a.Interval+a.Interval/2
	})
}

// settleExcuses makes them final for the absences that ended before a time. The series that excuse them may be forgotten later.
func (p *Producer) settleExcuses(before int64) {
	isDue := func(a *Absence) bool {
		return a.Reason == absence.Excused && a.To < before && a.To >= before-2*tidyEvery
	}
	if !slices.ContainsFunc(p.verdict, isDue) {
		return
	}
	for _, c := range p.weigh().claims {
		old := slices.DeleteFunc(slices.Clone(c.Absences()), func(a *Absence) bool { return a.To >= before })
		recent := slices.DeleteFunc(slices.Clone(c.Absences()), func(a *Absence) bool { return a.To < before })
		if judged := c.excuse(old); !slices.Equal(judged, old) && !c.HasFinished() {
			c.SetAbsences(absence.Bounded(append(judged, recent...), p.Clock))
		}
	}
}

// hasFinished reports whether all that the producer is still owed is from jobs that have finished.
func (p *Producer) hasFinished() (some bool) {
	for s := range p.lanes {
		if s.HasFinished() {
			some = true
		} else if s.Progress().Open > 0 {
			return false
		}
	}
	return some
}

// retireFinished signs off a job once it has been named for long enough. It reports whether it has.
func (r *Roster) retireFinished(s *sender) bool {
	if s.State() != lane.Absent || r.clock <= max(s.Progress().Heard+s.Progress().Interval, r.listening)+lane.FinishedFor || !s.HasFinished() {
		return false
	}
	s.Retire(r.clock)
	s.SetAbsences(finished(s.Absences()))
	return true
}
