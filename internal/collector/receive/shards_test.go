package receive

import (
	"maps"
	"math"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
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

// A push does not say whether a series was scraped or recorded, and to join the two would hide one shard's total.
func TestAPushgatewaysGroupWithoutAnInstanceIsKeptApartLikeAShardsTotal(t *testing.T) {
	if n := seriesFromTwoShards(t, "job", "batch"); n != 2 {
		t.Errorf("it became %d series", n)
	}
}

// One host has a job in each of two Prometheus servers, and each records the host's total of its own job.
func TestATotalThatTwoShardsSendForOneHostIsAConflict(t *testing.T) {
	f := func(pods [2]string, jobs [2]string, secondFrom, firstUntil time.Duration, wantNamed func(at time.Duration) bool) {
		t.Helper()
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			var pushes []scheduled
			for i, span := range [][2]time.Duration{{0, firstUntil}, {secondFrom + time.Second, 3 * time.Minute}} {
				for at := span[0]; at <= span[1]; at += 10 * time.Second {
					now, up, total := g.now+at.Milliseconds(), 1.0, float64(2+i)
					if i == 0 && at == firstUntil {
						up, total = math.Float64frombits(value.StaleNaN), math.Float64frombits(value.StaleNaN)
					}
					pushes = append(pushes,
						scheduled{at, sample(now, up, "__name__", "up", "instance", "h", "job", jobs[i], "prometheus_replica", pods[i])},
						scheduled{at, sample(now, total, "__name__", "total", "instance", "h", "prometheus_replica", pods[i])})
				}
			}
			g.play(3*time.Minute, func(time.Duration) {}, pushes)
			for at := 5 * time.Second; at < 170*time.Second; at += 10 * time.Second {
				named := func(metric string) bool {
					return g.cluster.NamedFor(labels.MustNewMatcher(labels.MatchEqual, "__name__", metric), "h", g.now+at.Milliseconds())
				}
				if named("total") != wantNamed(at) || named("up") {
					t.Errorf("%v with the jobs %v: at %v, whether the total is named is %t, and up %t", pods, jobs, at, named("total"), named("up"))
				}
			}
		})
	}
	shards, pair := [2]string{"prometheus-main-0", "prometheus-main-shard-1-0"}, [2]string{"prometheus-main-shard-1-0", "prometheus-main-shard-1-1"}
	divided, same := [2]string{"a", "b"}, [2]string{"a", "a"}
	never := func(time.Duration) bool { return false }
	f(shards, divided, 0, 3*time.Minute, func(time.Duration) bool { return true })
	f(shards, divided, time.Minute, 2*time.Minute, func(at time.Duration) bool { return time.Minute < at && at < 2*time.Minute+10*time.Second })
	f(shards, same, time.Minute, time.Minute, never) // The host has only moved.
	f(pair, same, 0, 3*time.Minute, never)
}
