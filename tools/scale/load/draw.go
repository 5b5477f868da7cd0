package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"vouch/internal/sched/pause"
	"vouch/tools/scale/api"
	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

// A draw says why an answer is kept for checking. It is made before the question is asked.
type draw int

const (
	undrawn draw = iota
	uniform
	nearFault
)

const (
	// aftermath is how long after a fault answers count as near it.
	aftermath = 45 * time.Second
	// Near a fault, answers are drawn this many times as often; and far more of the depot that is cut off.
	faultBoost, depotBoost = 3, 200
	// ruleShare is how many rules' expressions are asked and kept for each uniform draw.
	ruleShare = 0.2
)

func (l *load) draw(scope world.Scope, due time.Time) draw {
	near := func(event, lasts time.Duration) bool { return l.During(event, lasts+aftermath, due) }
	boost := 1.0
	switch {
	case due.Before(l.Start):
		return undrawn
	case near(l.Cutoff, l.CutoffFor) && scope.Value == l.fleet.CutDepot():
		boost = max(faultBoost, depotBoost*l.Scale)
	case near(l.Cutoff, 0), near(l.Cutoff, l.CutoffFor) && !near(l.Cutoff, l.CutoffFor-aftermath),
		near(l.Incident, world.IncidentLasts), near(l.Restart, 0), near(l.Rollout, world.RolloutSpread), since(&l.client.failedAt) < aftermath:
		boost = faultBoost
	}
	panels := float64(len(l.dashboards)*world.Panels) * float64(l.Duration) / float64(world.Refresh)
	switch u := rand.Float64() * panels / float64(l.Checks); {
	case u < 1:
		return uniform
	case u < boost:
		return nearFault
	}
	return undrawn
}

// keep records an answer that was drawn, and is the last use of any outcome's body.
func (l *load) keep(o *outcome) {
	defer buffers.Put(o.body)
	if o.draw == undrawn || o.status != http.StatusOK {
		return
	}
	reply, err := api.Decode(o.body.Bytes())
	a := record.Answer{Query: o.query, Reply: reply, Server: o.server.url, Asked: o.asked, NearFault: o.draw == nearFault}
	trim(&a)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.record.Broken = append(l.record.Broken, fmt.Sprintf("values: the answer to %s cannot be read: %v", a.Expr, err))
		return
	}
	l.record.Answers = append(l.record.Answers, a)
}

// trim keeps the newest step, one of the last two minutes, and one of any age. Stray points stay, to be found.
func trim(a *record.Answer) {
	last := min(a.End, int64(a.Certificate.Watermark))
	if a.Step == 0 {
		a.Steps = []int64{last}
		return
	}
	steps := (last-a.Start)/a.Step + 1
	if last >= a.Start {
		for _, back := range []int64{rand.N(steps), rand.N(min(steps, 8)), 0} {
			a.Steps = append(a.Steps, a.Start+(steps-1-back)*a.Step)
		}
	}
	slices.Sort(a.Steps)
	a.Steps = slices.Compact(a.Steps)
	for i, s := range a.Data.Result {
		a.Data.Result[i].Values = slices.Clone(slices.DeleteFunc(s.Values, func(p api.Point) bool {
			t := int64(p.T)
			return a.Start <= t && t <= last && (t-a.Start)%a.Step == 0 && !slices.Contains(a.Steps, t)
		}))
	}
}

// probeRules asks what the rules ask, since the ruler's own answers cannot be seen from outside.
func (l *load) probeRules(ctx context.Context) {
	rules := l.fleet.Rules()
	every := time.Duration(float64(l.Duration) * float64(l.Share.Count) / (ruleShare * float64(l.Checks)))
	for wait := time.Until(l.Start); pause.For(ctx, wait); wait = every {
		i := rand.N(len(rules))
		o := l.ask(ctx, api.Query{Expr: rules[i].Expr, End: time.Now().UnixMilli()}, i, uniform)
		l.keep(&o)
	}
}
