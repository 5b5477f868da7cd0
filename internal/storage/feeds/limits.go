package feeds

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
)

// Limits keep one view from hurting the server.
type Limits struct {
	ProducerSeries  int   // that one view may read from one producer
	ProducerSamples int64 // likewise at each step, taking them to be 15 s apart
	EvaluationBytes int64 // of one view for one producer
	ColumnBytes     int64 // of the samples that the shard keeps from one step to the next
}

// An OverBudget says how a view has passed a limit.
type OverBudget string

func (why OverBudget) Error() string { return string(why) }

// CheckProducer says how a producer that feeds a definition so many series is over budget, if it is.
func (l Limits) CheckProducer(id string, def *plan.Definition, series int) string {
	if series > l.ProducerSeries {
		return fmt.Sprintf("producer %s has %d series for it, and the budget is %d", id, series, l.ProducerSeries)
	}
	samples := int64(series) * (def.Reach - def.Lag) / plan.BaseStep.Milliseconds()
	if samples > l.ProducerSamples { // Aggregates may stand for most of them.
		countSeries := func(_ []*labels.Matcher, from, to int64) (int64, int64) {
			return int64(series), int64(series) * (to - from)
		}
		samples, _ = engine.Work(def.Expr, engine.Grid{}, engine.Input{}, countSeries, plan.BaseStep.Milliseconds())
	}
	if samples > l.ProducerSamples {
		return fmt.Sprintf("producer %s would read about %d samples at each step, and the budget is %d", id, samples, l.ProducerSamples)
	}
	return ""
}

// fewSeries is a number of series up to which CheckProducer has nothing to say.
func (l Limits) fewSeries(def *plan.Definition) int32 {
	each := (def.Reach-def.Lag)/plan.BaseStep.Milliseconds() + 1
	return int32(min(int64(l.ProducerSeries), l.ProducerSamples/each, math.MaxInt32))
}

// PlainCost is the most that one step of an ordinary view takes, with a wide margin. A step that is shorter than the usual one gets its part of that.
func PlainCost(def *plan.Definition, feeders ...Feeder) (cost time.Duration) {
	const producerTime, seriesTime = 200 * time.Microsecond, 10 * time.Microsecond
	for _, f := range feeders {
		cost += producerTime + seriesTime*time.Duration(f.Series)
	}
	if def.Long() { // Its windows are put together from what is on disk.
		cost *= 4
	}
	usual := plan.BaseStep.Milliseconds()
	return cost * time.Duration(min(def.Step, usual)) / time.Duration(usual)
}

// Costly gives up a probed view. Each of its first producers took at least so many times the PlainCost.
type Costly float64

func (times Costly) Error() string {
	return fmt.Sprintf("the view takes %.0f times as long as its series explain", float64(times))
}

// A probe learns from its first producers that a view is costly. Otherwise each such view would be
// computed in full once, together with the dashboards' steps. After a restart that is all of them.
type probe struct {
	producers int32         // that it has had
	took      time.Duration // for those
	slow      int32         // of those
	least     float64       // of their times, as a multiple of the plain cost
}

// Probed is how many producers a probe takes. A pause of the process makes one slow, and not each.
const Probed = 3

const slowFactor, leastSlow = 4, 2 * time.Millisecond

// noteProbes comes after each producer.
func (e *Evaluator) noteProbes(units []unit) {
	for i := 0; e.task.anyProbe && i < len(units); i++ {
		u := units[i]
		target, p := &e.task.Targets[u.target], &e.probes[u.target]
		if !target.Probe || p.producers == Probed || len(target.Feeders) <= Probed {
			continue
		}
		patch := e.Fresh.Patches()[u.target]
		if g := e.stepsFed(patch, patch.Grid); g.Start <= g.End {
			p.note(patch, PlainCost(target.View.Def, Feeder{Series: u.series})*time.Duration(g.Len()))
		}
	}
}

func (p *probe) note(patch *cells.Patch, plain time.Duration) {
	took := patch.Took - p.took
	p.took = patch.Took
	p.producers++
	if times := float64(took) / float64(max(1, plain)); times >= slowFactor && took >= leastSlow {
		p.slow++
		p.least = min(times, cmp.Or(p.least, times))
	}
	if p.slow == Probed {
		patch.GiveUp(Costly(p.least))
	}
}
