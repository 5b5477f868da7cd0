package ruler

import (
	"fmt"
	"maps"
	"slices"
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
	handOut := func(t *testing.T) []string {
		var ready []*slot
		for _, s := range d.slots {
			ready = append(ready, s)
		}
		(&scheduler{Ruler: d.Ruler}).handOut(t.Context(), ready, shards)
		return namesIn(t, d.rationed)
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

func TestRulesOnManyReturningHostsWaitInALineOfTheirOwn(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	push := func(depot string, at int64) {
		for host := range 40 {
			d.Push(querytest.Series(t, at, 0, fmt.Sprintf("x{instance='%s%d',depot=%[1]q} 1\nup{instance='%[1]s%[2]d',depot=%[1]q} 1", depot, host))...)
		}
	}
	d.load("rules", `groups: [{name: g, rules: [{alert: Late, expr: 'sum(x{depot="late"}) > 99'}, {alert: Punctual, expr: 'sum(x{depot="punctual"}) > 99'}, {alert: Down, expr: up == 0}]}]`)
	for step := range 12 {
		d.Advance(15 * time.Second)
		push("punctual", d.Now())
		if step < 8 {
			push("late", d.Now())
		}
		d.catchUp()
	}
	d.Backfill()
	push("late", d.Now()-45_000)

	shards, now := d.readers(), time.UnixMilli(d.Now())
	synctest.Test(t, func(t *testing.T) {
		cores := turns.New(2, 2, nil)
		d.cfg.Engine = query.New(query.Config{Turns: cores, Now: func() time.Time { return now }})
		want := func(lines string) {
			d.queues = newQueues()
			(&scheduler{Ruler: d.Ruler}).handOut(t.Context(), slices.Collect(maps.Values(d.slots)), shards)
			if got := fmt.Sprint(namesIn(t, d.far), namesIn(t, d.mending), namesIn(t, d.rationed)); got != lines {
				t.Errorf("the lines are %s, want %s", got, lines)
			}
		}
		want("[Punctual] [Down Late] []")
		for ; !cores.Rations().Bounds(ration.LateRules); time.Sleep(10 * time.Millisecond) {
			cores.Rations().Tighten()
		}
		want("[Punctual] [Down] [Late]")
	})
}

// namesIn empties a queue.
func namesIn(t *testing.T, q *queue) (names []string) {
	for q.len() > 0 {
		s, done := takeSlot(t.Context(), q, q)
		names = append(names, s.rule.Name)
		done()
	}
	slices.Sort(names)
	return names
}
