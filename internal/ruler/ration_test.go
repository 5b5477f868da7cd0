package ruler

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/ration"
	"vouch/internal/sched/turns"
)

func TestOnlyTheRulesWhoseOwnHostsAreLateGiveWayToABacklog(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	push := func(host string, at int64) {
		d.Push(querytest.Series(t, at, 0, fmt.Sprintf("x{instance=%q} 1", host))...)
	}
	for range 8 {
		d.Advance(15 * time.Second)
		push("late", d.Now())
		push("punctual", d.Now())
	}
	d.load("rules", `groups: [{name: g, rules: [{alert: Late, expr: 'x{instance="late"} > 1'}, {alert: Punctual, expr: 'x{instance="punctual"} > 1'}]}]`)
	for range 4 {
		d.Advance(15 * time.Second)
		push("punctual", d.Now())
		d.catchUp()
	}
	push("late", d.Now()-45_000)

	shards := must(d.Rig.Engine.Shards(t.Context()))
	handOut := func(t *testing.T) (rationed []string) {
		var ready []*slot
		for _, s := range d.slots {
			ready = append(ready, s)
		}
		(&scheduler{Ruler: d.Ruler}).handOut(t.Context(), ready, shards)
		for d.rationed.len() > 0 {
			s, done := takeSlot(t.Context(), d.rationed, d.rationed)
			rationed = append(rationed, s.rule.Name)
			done()
		}
		return rationed
	}
	synctest.Test(t, func(t *testing.T) {
		cores := turns.New(2, 2, nil)
		d.queues, d.cfg.Engine = newQueues(), query.New(query.Config{Turns: cores})
		if got := handOut(t); got != nil {
			t.Errorf("with cores to spare, %v give way", got)
		}
		for ; !cores.Rations().Bounds(ration.LateRules); time.Sleep(10 * time.Millisecond) {
			cores.Rations().Tighten()
		}
		if got := fmt.Sprint(handOut(t)); got != "[Late]" {
			t.Errorf("%s give way", got)
		}
	})
}
