package catalog

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func TestAShapeTableActsLikeAMapOfLabels(t *testing.T) {
	rng, table, known := rand.New(rand.NewPCG(1, 2)), newShapeTable(), map[labels.Labels]shape{}
	for round := range 6000 {
		b := labels.NewBuilder(labels.EmptyLabels())
		for range rng.IntN(4) { // Names and values spell the same text in several ways.
			b.Set(strings.Repeat("a", 1+rng.IntN(4)), strings.Repeat("a", 1+rng.IntN(9)))
		}
		l := b.Labels()
		if got := table.find(l); got != known[l] {
			t.Fatalf("%v is found as %d, want %d", l, got, known[l])
		}
		known[l] = table.intern(l)
		if got := table.join(new(labels.ScratchBuilder), known[l], nil); known[l] == vacant || !labels.Equal(got, l) {
			t.Fatalf("%v is shape %d, which reads %v", l, known[l], got)
		}
		if round%1000 == 999 {
			var odd []shape
			for s := 1; s < table.len(); s += 2 {
				odd = append(odd, shape(s))
			}
			table = table.only(odd)
			for l, s := range known {
				known[l] = s % 2 * (s + 1) / 2
			}
		}
	}
}

// BenchmarkKubelets adds series of which each has a shape of its own.
func BenchmarkKubelets(b *testing.B) {
	const series = 200_000
	liveHeap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	var all []labels.Labels
	for i := range series {
		all = append(all, labels.FromStrings("__name__", "container_blkio_device_usage_total", "instance", fmt.Sprint("host-", i/2000), "pod", fmt.Sprint("pod-", i/96),
			"namespace", fmt.Sprint("ns-", i/96%60), "container", fmt.Sprint("container-", i/48%2), "device", fmt.Sprint("device-", i/6%8), "operation", fmt.Sprint("operation-", i%6)))
	}
	before := liveHeap()
	var c *Catalog
	for b.Loop() {
		c = New("instance")
		for _, l := range all {
			if c.Find(l) == 0 {
				c.Add(l)
			}
		}
	}
	b.ReportMetric((liveHeap()-before)/series, "B/series")
	runtime.KeepAlive([]any{c, all})
}
