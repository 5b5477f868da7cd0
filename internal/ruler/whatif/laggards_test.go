package whatif_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// reachedBy returns the time up to which a result has its samples, if all that it lacks is merely late.
func reachedBy(result labels.Labels, away []reading.Lack) (since int64, only bool) {
	since, only = batch.Forever, true
	for _, lack := range away {
		isIts := true
		engine.DropName(result).Range(func(l labels.Label) {
			isIts = isIts && (!lack.Series.Has(l.Name) || lack.Series.Get(l.Name) == l.Value)
		})
		if isIts {
			since, only = min(since, lack.Since), only && lack.Late
		}
	}
	return since, only && since != batch.Forever
}

func TestEveryTimeThatALateGroupHasReachedIsKnown(t *testing.T) {
	exprs := []string{
		`g`, `sum by (depot) (g)`, `-abs(max by (depot, rack) (g)) * 2`, `sum without (rack) (g)`, `topk by (depot) (9, g)`, `g / on (depot) group_left sum by (depot) (g)`,
		`sum by (depot) (g) or sum by (rack) (g)`, `label_replace(sum by (depot) (g), "rack", "1", "", "")`, `sum by (depot, none) (max_over_time(g[20s]))`,
	}
	found, spared := 0, 0
	for seed := range uint64(6) {
		f := newDarkFleet(t, seed, 1, 0, exprs...)
		fates := make([]int64, 9) // how many seconds late, or dead if negative
		for host := 1; host < len(fates); host++ {
			fates[host] = []int64{90, 150, 210, -1}[f.rng.IntN(4)]
		}
		results := map[string]promql.Vector{}
		for step := range 40 {
			f.Advance(15 * time.Second)
			for host, late := range fates {
				if late >= 0 || step < 25 {
					text := fmt.Sprintf(`g{instance="%d",depot="%d",rack="%d"} 1`, host, (host+1)/2, host%2)
					f.Push(querytest.Series(t, f.Now()-1000*max(0, late), 0, text)...)
				}
			}
			for _, expr := range exprs {
				gone, err := f.read(expr, reading.Reading{Kind: reading.Gone}, nil, certificate.Exact)
				now, _ := f.read(expr, reading.Reading{Kind: reading.Unreachable, At: f.Now()}, nil, certificate.Exact)
				if err != nil || gone.Late == nil {
					continue
				}
				results[expr] = append(results[expr], now.Value.(promql.Vector)...)
				if !slices.Contains(gone.Reached, gone.Late.From) {
					spared++
				}
				for _, result := range results[expr] {
					isEmpty := func(w coverage.Withheld) bool { return w.Coverage == 0 && w.Covers(result.Metric) }
					since, only := reachedBy(result.Metric, now.Away)
					if !only || !slices.ContainsFunc(gone.Withheld, isEmpty) {
						continue
					}
					found++
					if !gone.KnowsReached || !slices.Contains(gone.Reached, since) {
						t.Fatalf("seed %d, step %d: %s of %s has reached %d, which is not among %v", seed, step, result.Metric, expr, since, gone.Reached)
					}
				}
			}
		}
	}
	if found == 0 || spared == 0 {
		t.Errorf("%d groups were merely late, and %d times an earlier step was spared", found, spared)
	}
}

func TestAnIncompleteStepIsNotAnsweredForAnEarlierTime(t *testing.T) {
	const expr = `sum(g)`
	f := newDarkFleet(t, 1, 1, 2, expr)
	for range 8 {
		f.step()
	}
	f.Backfill()
	f.Advance(15 * time.Second)
	a, err := f.read(expr, reading.Reading{Kind: reading.Gone}, f.watches[expr], certificate.Summary)
	if c := a.Certificate; err == nil || c.Refused != refusal.Stale || c.Producers.Required != 2 {
		t.Errorf("it is %v (%v), with %+v", a.Value, err, c)
	}
}
