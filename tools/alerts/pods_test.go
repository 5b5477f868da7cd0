package alerts_test

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/sched/pause"
	"vouch/tools/harness"
)

const (
	podEvery   = 15 * time.Second
	podHistory = 5 * time.Minute
)

// A span is in seconds since the incident began. The zero value is never.
type span struct{ from, to float64 }

var (
	always = span{math.Inf(-1), math.Inf(1)}
	before = span{math.Inf(-1), 0}
	after  = span{0, math.Inf(1)}
)

func (s span) has(second float64) bool { return s.from < second && second <= s.to }

// A pod serves 10 requests a second, and pushes.
type pod struct {
	name  string
	phase time.Duration
	noUp  bool // it is no target of anybody's
	delay time.Duration
	every time.Duration // if not podEvery
	marks bool          // when it no longer runs, it gets stale markers as from a Prometheus

	runs     span
	cutOff   span // its samples are kept, and sent afterwards
	lost     span // its samples never come
	failing  span // half of its requests fail, and are slow
	busy     span // its load is 100, and not 10
	doubled  span // it serves twice as many
	idle     span // or a tenth
	requests struct{ good, bad float64 }
}

func (p *pod) scrape(at time.Time, second float64) (samples []harness.Sample) {
	requests, load := 10*podEvery.Seconds(), 10.0
	if p.doubled.has(second) {
		requests *= 2
	} else if p.idle.has(second) {
		requests /= 10
	}
	if p.failing.has(second) {
		requests /= 2
		p.requests.bad += requests
	}
	p.requests.good += requests
	if p.busy.has(second) {
		load = 100
	}
	add := func(v float64, name string, pairs ...string) {
		l := labels.FromStrings(append(pairs, "__name__", name, "job", "shop", "instance", p.name)...)
		samples = append(samples, harness.Sample{Labels: l, T: at.UnixMilli(), V: v})
	}
	add(load, "load")
	add(p.requests.good, "requests_total", "code", "200")
	add(p.requests.good, "seconds_bucket", "le", "0.1")
	add(p.requests.good+p.requests.bad, "seconds_bucket", "le", "10")
	add(p.requests.good+p.requests.bad, "seconds_bucket", "le", "+Inf")
	if p.requests.bad > 0 {
		add(p.requests.bad, "requests_total", "code", "500")
	}
	if !p.noUp {
		add(1, "up")
	}
	return samples
}

// push sends a copy of the pod's samples to a URL, until ctx ends.
func (p pod) push(ctx context.Context, url string, start time.Time) {
	var unsent []harness.Sample
	every := cmp.Or(p.every, podEvery)
	for at := start.Add(p.phase - podHistory - p.delay); pause.For(ctx, time.Until(at.Add(p.delay))); at = at.Add(every) {
		second := at.Sub(start).Seconds()
		if p.runs.has(second) {
			unsent = append(unsent, p.scrape(at, second)...)
		} else if p.marks && pause.For(ctx, every*11/10) {
			unsent, p.marks = p.scrape(at, second), false
			for i := range unsent {
				unsent[i].V = math.Float64frombits(value.StaleNaN)
			}
		}
		if p.lost.has(second) {
			unsent = nil
		}
		for len(unsent) > 0 && !p.cutOff.has(second) && ctx.Err() == nil {
			if harness.Write(ctx, url, unsent...) == nil || !pause.For(ctx, 100*time.Millisecond) {
				unsent = nil
			}
		}
	}
}

// scrapeConfig has the pods scraped. They answer for as long as they run, and with a healthy pod's metrics if they expose any.
func scrapeConfig(t *testing.T, pods []pod, start time.Time, expose bool) string {
	config := []byte("scrape_configs:\n- job_name: shop\n  scrape_interval: 15s\n  static_configs:\n")
	for _, p := range pods {
		target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if !p.runs.has(time.Since(start).Seconds()) {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else if expose {
				w.Header().Set("Content-Type", "text/plain; version=0.0.4")
				fmt.Fprintf(w, "load 10\nrequests_total{code=\"200\"} %f\n", 10*time.Since(start.Add(-podHistory)).Seconds())
			}
		}))
		t.Cleanup(target.Close)
		config = fmt.Appendf(config, "  - {targets: [%q], labels: {instance: %s}}\n", target.Listener.Addr(), p.name)
	}
	return string(config)
}
