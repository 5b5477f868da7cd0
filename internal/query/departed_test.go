package query_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/roster/moved"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// podScrape is what the pod p of a cluster has at a time.
func podScrape(cluster string, at int64, v float64) *batch.Batch {
	b := &batch.Batch{Producer: "p", Kind: batch.Push}
	for _, metric := range []string{"up", "x"} {
		b.Samples.Add(labels.FromStrings("__name__", metric, "cluster", cluster, "instance", "p", "job", "web"), []promql.FPoint{{T: at, F: v}}, nil)
	}
	return b
}

// withDepartedPod has p live for 30 minutes in each of some clusters, and lack the scrapes of minutes 10 to 14 there. It has left with its day.
func withDepartedPod(t *testing.T, clusters ...string) (_ *twoStores, lives engine.Grid) {
	w := newTwoStores(t, 1)
	start := midnight(0) + 60*minuteMillis
	w.both(func(r *querytest.Rig) {
		r.Jump(start)
		for _, cluster := range clusters {
			for minute := range 45 {
				if minute == 30 {
					r.Send(podScrape(cluster, r.Now(), math.Float64frombits(value.StaleNaN)))
				} else if minute < 10 || 15 <= minute && minute < 30 {
					r.Send(podScrape(cluster, r.Now(), 1))
				}
				r.Advance(time.Minute)
			}
		}
		r.Jump(midnight(2))
		r.Advance(time.Minute)
	})
	w.moves.MoveDays(midnight(1))
	if w.moves.ShardOf("p").Moving().Days.On(moved.Date(midnight(0))).Departures.Bytes == 0 {
		t.Fatal("the pod has not left")
	}
	return w, engine.Grid{Start: start, End: start + int64(len(clusters))*45*minuteMillis, Step: minuteMillis}
}

func TestADepartedPodOfTwoClustersIsWithheldAsBefore(t *testing.T) {
	w, lives := withDepartedPod(t, "east", "west")
	for _, expr := range []string{`x`, `sum by (cluster) (x)`, `count_over_time(x[3m])`} {
		if _, text := w.wantAlike(expr, lives); !strings.Contains(text, "withheld [{") {
			t.Errorf("nothing of %s is withheld: %s", expr, text)
		}
	}
}

func TestAnImportClosesOnlyTheGapsThatItFillsOfADepartedPod(t *testing.T) {
	for _, c := range []struct {
		minutes  []int64
		isFilled bool
	}{{[]int64{10, 11, 12, 13, 14}, true}, {[]int64{10, 11, 13, 14}, false}, {[]int64{11, 12, 13, 14}, false}, {[]int64{10, 11, 12, 13}, false}} {
		w, life := withDepartedPod(t, "east")
		r, b := w.moves, &batch.Batch{Producer: "p", Kind: batch.Push, Imported: true}
		var points []promql.FPoint
		for _, minute := range c.minutes {
			points = append(points, promql.FPoint{T: life.Start + minute*minuteMillis, F: 1})
		}
		b.Samples.Add(labels.FromStrings("__name__", "x", "cluster", "east", "instance", "p", "job", "web"), points, nil)
		if v := r.Send(b); v.Outcome != batch.Saved || v.Refused > 0 {
			t.Fatal(v)
		}
		r.Advance(time.Second)
		life.End = life.Start + 14*minuteMillis
		for expr, wantClean := range map[string]bool{`count_over_time(x[3m])`: c.isFilled, `count_over_time(up[3m])`: false} {
			if _, text := outcome(r, expr, life); strings.HasSuffix(text, "withheld [], absent") != wantClean {
				t.Errorf("with the minutes %v, %s gives: %s", c.minutes, expr, text)
			}
		}
	}
}

func TestAnImportNamesNoDepartedPodAfterItsEnd(t *testing.T) {
	w, life := withDepartedPod(t, "east")
	r, b := w.moves, &batch.Batch{Producer: "p", Kind: batch.Push, Imported: true}
	for _, metric := range []string{"x", "y"} { // The pod has never had the second.
		var points []promql.FPoint
		for minute := int64(10); minute < 15; minute++ {
			points = append(points, promql.FPoint{T: life.Start + minute*minuteMillis, F: 1})
		}
		b.Samples.Add(labels.FromStrings("__name__", metric, "cluster", "east", "instance", "p", "job", "web"), points, nil)
	}
	if v := r.Send(b); v.Outcome != batch.Saved || v.Refused > 0 {
		t.Fatal(v)
	}
	check := func(when string) {
		for _, minute := range []int64{16, 18, 25, 30} {
			if _, text := outcome(r, `count_over_time(x[3m])`, querytest.At(life.Start+minute*minuteMillis)); !strings.HasSuffix(text, "withheld [], absent") {
				t.Errorf("%s, minute %d has: %s", when, minute, text)
			}
		}
		if _, text := outcome(r, `y`, querytest.At(life.Start+18*minuteMillis)); strings.HasSuffix(text, "absent") {
			t.Errorf("%s, the series that stops with the import is clean: %s", when, text)
		}
	}
	r.Advance(time.Second)
	check("at once")
	r.Jump(midnight(5))
	r.Advance(time.Minute)
	check("days later")
	r.MoveDays(midnight(4))
	check("after the next move")
	_, text := outcome(r, `count_over_time(x[3m])`, querytest.At(life.Start+40*minuteMillis))
	testkit.KnownIssue(t, "an-import-names-a-departed-pod-after-its-end", testkit.SymptomIf(!strings.HasSuffix(text, "absent"), "%s", text))
}
