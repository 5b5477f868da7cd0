package receive

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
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
