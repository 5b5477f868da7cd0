package feeds

import (
	"slices"

	"vouch/internal/promql/program"
)

// A reader's task has one target, and may run on a replica that has bound no views. Binding a view into a producer's program
// copies all the others, so each producer gets a program of that view alone, which is thrown away. So it is for the views of a first load.

// EvaluateAlone is Evaluate for a task with one target, which needs no Prepare. It takes no collector's partials.
func (e *Evaluator) EvaluateAlone(feeder Feeder) {
	target := &e.task.Targets[0]
	all, horizon, _ := e.roster.since(-1)
	e.turnTo(all[feeder.Producer])
	u := unit{series: feeder.Series}
	if !e.findRepair(target) || !e.isWithinBudget(u) {
		return
	}
	l := target.Input.privateLineage(feeder.Producer)
	if l == nil {
		list, err := e.seriesOf(e.producer, horizon)
		if err != nil {
			e.failAll([]unit{u}, err)
			return
		}
		l = list.lineage
	}
	d := &l.desks[e.task.Desk]
	d.mu.Lock()
	defer d.mu.Unlock()
	e.evaluateOnce([]unit{u}, l)
	e.counts.mended.Add(1)
}

// evaluateOnce is for a lineage whose desk's lock is held. It leaves the desk's program as it is.
func (e *Evaluator) evaluateOnce(units []unit, l *lineage) (evaluated int) {
	list := e.turnToLineage(l)
	e.matched = e.matched[:0]
	for _, u := range units {
		target, first := &e.task.Targets[u.target], len(e.matched)
		e.matched = append(e.matched, target.Input.match(e.matched[first:], list, nil)...)
		e.matches = append(e.matches, program.Match{View: target.View, Series: e.matched[first:]})
	}
	p := e.frame.BindOnce(list.names, e.matches)
	e.matches = slices.Delete(e.matches, 0, len(e.matches))
	return e.run(p, list.names, e.passAt(e.task.Position, list.names, &e.Fresh))
}
