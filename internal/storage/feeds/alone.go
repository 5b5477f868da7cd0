package feeds

import (
	"vouch/internal/promql/program"
)

// A reader's task has one target, and may run on a replica that has bound no views. Binding a view into a producer's program
// copies all the others, so each producer gets a program of that view alone, which is thrown away.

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
	list := e.turnToLineage(l)
	var alone program.Program
	e.matched = target.Input.match(e.matched[:0], list, nil)
	e.frame.Bind(&alone, list.names, []program.Match{{View: target.View, Series: e.matched}})
	e.run(&alone, list.names, e.passAt(e.task.Position, list.names, &e.Fresh))
	e.counts.mended.Add(1)
}
