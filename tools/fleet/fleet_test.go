package fleet

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestTheFleetIsUnevenAndStable(t *testing.T) {
	hosts := map[string]int{}
	for i := range 2000 {
		h := NewHost(i)
		if again := NewHost(i); again.depot != h.depot || again.service.name != h.service.name || again.share != h.share {
			t.Fatalf("host %d moved from %v to %v", i, h, again)
		}
		hosts[h.depot.name]++
	}
	if len(hosts) != len(depots) || hosts["ashgrove"] < 4*hosts["wick-fen"] {
		t.Errorf("hosts by depot: %v", hosts)
	}
}

func TestADayAddsUp(t *testing.T) {
	registry := prometheus.NewRegistry()
	w := newWorkload(NewHost(1), registry, 1)
	for minute := range int64(24 * 60) {
		w.advance(time.Unix(60*minute, 0), time.Minute)
	}
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	totals := map[string]float64{}
	for _, f := range families {
		for _, m := range f.Metric {
			totals[f.GetName()] += m.GetCounter().GetValue() + m.GetGauge().GetValue() + float64(m.GetHistogram().GetSampleCount())
		}
	}
	if n := totals["http_requests_total"]; n == 0 || n != totals["http_request_duration_seconds"] {
		t.Errorf("each request should be timed once: %v", totals)
	}
	if seconds := totals["node_cpu_seconds_total"] / cpus; seconds < 86399 || seconds > 86401 {
		t.Errorf("a CPU spent %v seconds in a day", seconds)
	}
}
