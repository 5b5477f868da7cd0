package plan_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"vouch/internal/promql/plan"
	"vouch/tools/testkit"
)

func TestAQuerysWeightCountsWhatItsPatternsCompileTo(t *testing.T) {
	var queries []plan.Query
	for i := range 20 {
		var pods []string
		for service := range 30 {
			pods = append(pods, fmt.Sprintf("service-%d-%d-[a-z0-9]+-[a-z0-9]+", i, service))
		}
		queries = append(queries, plan.Query{Expr: fmt.Sprintf(`sum(x{pod=~%q})`, strings.Join(pods, "|")), Step: plan.BaseStep, Learned: true})
	}
	plan.Build(0, []plan.Query{{Expr: `sum(x{pod=~"a.+"})`}}, "instance", nil) // The first plan of a process sets up the engine.
	before := testkit.LiveHeap()
	p := plan.Build(1, queries, "instance", nil)
	kept := testkit.LiveHeap() - before
	var counter plan.Counter
	p.Weigh(&counter, queries...)
	runtime.KeepAlive(p)
	if weight := counter.On(0); kept > weight*3/2 || weight > 2*kept {
		t.Errorf("the plan keeps %d bytes, and weighs %d", kept, weight)
	}
}

// The oracle is the set of queries that are wanted, weighed from scratch.
func FuzzAPlanKeepsToItsRoomAndLeavesOutNoMoreThanItMust(f *testing.F) {
	for seed := range uint64(10) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		room := plan.Room{Shards: 1 + rng.IntN(4)}
		for o := range room.Bytes {
			room.Bytes[o] = 20_000 + rng.Int64N(400_000)
		}
		var fitter plan.Fitter
		p, wanted := plan.Build(0, nil, "instance", nil), map[int]plan.Query{}
		for version := range uint64(30) {
			var has, lacks []plan.Query
			for _, n := range rng.Perm(90)[:rng.IntN(40)] {
				q := plan.Query{Expr: fmt.Sprintf(`sum(x%d{a=~"b%d-[a-z]+",n="%d"})`, n%7, n%5, n), Step: plan.BaseStep, Urgent: n%3 == 0}
				delete(wanted, n)
				if rng.IntN(3) == 0 {
					lacks = append(lacks, q)
					continue
				}
				q.Learned = !q.Urgent && rng.IntN(2) == 0
				has, wanted[n] = append(has, q), q
			}
			p = fitter.Change(p, version, has, lacks, room, nil)

			var all, kept [plan.Origins]plan.Counter
			for q := range maps.Values(wanted) {
				o := plan.Origin(slices.Index([]bool{q.Urgent, !q.Learned, true}, true))
				p.Weigh(&all[o], q)
				if p.Has(q.Expr) {
					p.Weigh(&kept[o], q)
				}
			}
			for o := range plan.Origins {
				if got := fitter.Footprint(o); got != kept[o].Footprint || got.On(room.Shards) > room.Bytes[o] {
					t.Fatalf("origin %d counts for %+v, and takes %+v of %d bytes", o, got, kept[o].Footprint, room.Bytes[o])
				} else if len(lacks) > 0 && all[o].On(room.Shards) <= room.Bytes[o] && got != all[o].Footprint {
					t.Fatalf("origin %d has %+v, though %+v fits", o, got, all[o].Footprint)
				}
			}
			if len(p.Entries)+fitter.LeftOut() != len(wanted) {
				t.Fatalf("of %d queries, %d are planned, and %d are left out", len(wanted), len(p.Entries), fitter.LeftOut())
			}
		}
	})
}

// The last release had no shares, and served more than they allow.
func TestSavedSetsTakeTheRoomThatRulesLeave(t *testing.T) {
	const each = 20
	var sets, rules []plan.Query
	for i := range each {
		sets = append(sets, plan.Query{Expr: fmt.Sprintf(`sum(a%02d)`, i), Step: plan.BaseStep})
		rules = append(rules, plan.Query{Expr: fmt.Sprintf(`sum(b%02d)`, i), Step: plan.BaseStep, Urgent: true})
	}
	empty := plan.Build(0, nil, "instance", nil)
	var all plan.Counter
	empty.Weigh(&all, sets...)
	room := plan.Room{Bytes: [plan.Origins]int64{plan.OfRules: all.On(1), plan.OfSets: all.On(1) / 2}, SetsAndRules: all.On(1), Shards: 1}
	for count, want := range map[int]int{0: 0, each / 4: each / 4, each: each / 2} {
		var fitter plan.Fitter
		p := fitter.Change(empty, 1, slices.Concat(sets, rules[:count]), nil, room, nil)
		if fitter.LeftOut() != want || slices.ContainsFunc(rules[:count], func(q plan.Query) bool { return !p.Has(q.Expr) }) {
			t.Errorf("beside %d rules, %d queries are left out, and only %d of the sets' should be", count, fitter.LeftOut(), want)
		}
	}
}
