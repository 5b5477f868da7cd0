package receive

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"vouch/tools/testkit"
)

func TestTheTotalsOfAnOperatorsShardsStayApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		var pushes []scheduled
		for n, pod := range []string{"main-0", "main-1", "main-shard-1-0", "main-shard-1-1", "main-shard-12-0"} {
			for at := time.Duration(n) * time.Second; at < time.Minute; at += 10 * time.Second {
				now, name := g.now+at.Milliseconds(), "prometheus-"+pod
				pushes = append(pushes, scheduled{at, sample(now, float64(n/2), "__name__", "total", "job", "j", "prometheus_replica", name)})
				if n/2 == 1 {
					pushes = append(pushes, scheduled{at, sample(now, 1, "__name__", "up", "instance", "h", "job", "j", "prometheus_replica", name)})
				}
			}
		}
		g.play(time.Minute, func(time.Duration) {}, pushes)
		got := map[string]float64{}
		for name, series := range g.cluster.Saved() {
			for _, p := range series.Floats {
				if !series.Metric.Has("__sender__") {
					got[name] += p.F
				}
			}
		}
		want := map[string]float64{
			`{__name__="total", job="j"}`:                        0,
			`{__name__="total", job="j", prometheus_shard="1"}`:  6,
			`{__name__="total", job="j", prometheus_shard="12"}`: 12,
			`{__name__="up", instance="h", job="j"}`:             6,
		}
		if !maps.Equal(got, want) {
			t.Errorf("the samples add up to %v", got)
		}
	})
}

func TestEachWayThroughTwoPairsIsASender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		for _, outer := range []string{"a", "b"} {
			for n, inner := range []string{"north-0", "north-1"} {
				g.write(http.StatusNoContent, "", sample(g.now+int64(n), 1, "__name__", "up", "__replica__", outer, "instance", "h", "prometheus_replica", inner))
			}
		}
		if saved := g.cluster.Saved(); len(saved) != 4 {
			t.Errorf("the series are %v", slices.Sorted(maps.Keys(saved)))
		}
	})
}

// seriesFromTwoShards is how many series are saved if two shards send the same labels.
func seriesFromTwoShards(t *testing.T, labels ...string) (n int) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		var pushes []scheduled
		for i, pod := range []string{"prometheus-main-shard-1-0", "prometheus-main-0"} {
			at := time.Duration(i) * time.Second
			all := append([]string{"__name__", "load", "prometheus_replica", pod}, labels...)
			pushes = append(pushes, scheduled{at, sample(g.now+at.Milliseconds(), 1, all...)})
		}
		g.play(time.Minute, func(time.Duration) {}, pushes)
		for _, series := range g.cluster.Saved() {
			if !series.Metric.Has("__sender__") {
				n++
			}
		}
	})
	return n
}

func TestAHostsSeriesHaveTheSameLabelsFromAnyShard(t *testing.T) {
	for _, labels := range [][]string{{"instance", "h"}, {"instance", "h", "job", "j"}, {"instance", "h", "job", ""}} {
		if n := seriesFromTwoShards(t, labels...); n != 1 {
			t.Errorf("%q became %d series", labels, n)
		}
	}
}

func TestAPushgatewaysGroupHasTheSameLabelsFromAnyShard(t *testing.T) {
	var symptom error
	if n := seriesFromTwoShards(t, "job", "batch"); n != 1 {
		symptom = fmt.Errorf("a group that moved became %d series", n)
	}
	testkit.KnownIssue(t, "labels-do-not-tell-a-shards-total", symptom)
}

func TestAShardsTotalJoinsWithItsHosts(t *testing.T) {
	var symptom error
	if seriesFromTwoShards(t, "job", "j") != seriesFromTwoShards(t, "instance", "h", "job", "j") {
		symptom = errors.New("only one of them has the shard's label")
	}
	testkit.KnownIssue(t, "labels-do-not-tell-a-shards-total", symptom)
}

func TestTheTotalsOfAHostThatIsInTwoShardsStayApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		var pushes []scheduled
		for i, pod := range []string{"prometheus-main-0", "prometheus-main-shard-1-0"} {
			for at := time.Duration(i) * time.Second; at < time.Minute; at += 10 * time.Second {
				now := g.now + at.Milliseconds()
				pushes = append(pushes,
					scheduled{at, sample(now, 1, "__name__", "up", "instance", "h", "job", fmt.Sprint(i), "prometheus_replica", pod)},
					scheduled{at, sample(now, float64(2+i), "__name__", "total", "instance", "h", "prometheus_replica", pod)})
			}
		}
		g.play(time.Minute, func(time.Duration) {}, pushes)
		var sum float64
		for _, series := range g.cluster.Saved() {
			if series.Metric.Get("__name__") == "total" && !series.Metric.Has("__sender__") {
				sum += series.Floats[len(series.Floats)-1].F
			}
		}
		var symptom error
		if sum != 5 {
			symptom = fmt.Errorf("totals of 2 and 3 add up to %v", sum)
		}
		testkit.KnownIssue(t, "labels-do-not-tell-a-shards-total", symptom)
	})
}
