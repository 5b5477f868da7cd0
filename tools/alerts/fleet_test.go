// Package alerts_test tests alerting from outside: real servers, a real Alertmanager and a webhook,
// with a real Prometheus beside them that suffers the same faults.
package alerts_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/sched/pause"
	"vouch/tools/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	pushEvery = 2 * time.Second
	hostsEach = 4
)

// A depot's hosts each serve 10 requests a second, and push through a relay that buffers.
type depot struct {
	name    string
	failing float64 // the share of requests
	jammed  bool    // a conveyor jams once a second
	cutOff  bool

	good, bad, jams float64
}

// A fleet pushes the same samples to each of its targets.
type fleet struct {
	mu     sync.Mutex // guards the rest, and the depots
	depots []*depot
	relays []*relay
}

type relay struct {
	url     string
	depot   *depot
	scrapes [][]harness.Sample
	sent    int
}

// startFleet begins with a minute of history, so that rates are steady from the first step.
func startFleet(t *testing.T, urls ...string) *fleet {
	f := &fleet{depots: []*depot{{name: "a"}, {name: "b"}, {name: "c"}}}
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	for _, d := range f.depots {
		for _, url := range urls {
			f.relays = append(f.relays, &relay{url: url, depot: d})
		}
	}
	for _, r := range f.relays {
		wg.Go(func() { f.forward(t.Context(), r) })
	}
	wg.Go(func() {
		for at := time.Now().Add(-time.Minute); pause.For(t.Context(), time.Until(at)); at = at.Add(pushEvery) {
			f.do(func() { f.scrape(at.UnixMilli()) })
		}
	})
	harness.Eventually(t, func() (err error) {
		f.do(func() {
			if slices.ContainsFunc(f.relays, func(r *relay) bool { return r.sent <= int(time.Minute/pushEvery) }) {
				err = fmt.Errorf("the history is not in")
			}
		})
		return err
	})
	return f
}

func (f *fleet) do(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fleet) scrape(at int64) {
	for _, d := range f.depots {
		requests := 10 * pushEvery.Seconds()
		d.good, d.bad = d.good+requests*(1-d.failing), d.bad+requests*d.failing
		if d.jammed {
			d.jams += pushEvery.Seconds()
		}
		var samples []harness.Sample
		for host := range hostsEach {
			add := func(v float64, pairs ...string) {
				pairs = append(pairs, "depot", d.name, "instance", fmt.Sprint(d.name, "-", host))
				samples = append(samples, harness.Sample{Labels: labels.FromStrings(pairs...), T: at, V: v})
			}
			add(1, "__name__", "up")
			add(d.good, "__name__", "requests_total", "code", "200")
			add(d.bad, "__name__", "requests_total", "code", "500")
			add(d.jams, "__name__", "jams_total")
		}
		for _, r := range f.relays {
			if r.depot == d {
				r.scrapes = append(r.scrapes, samples)
			}
		}
	}
}

func (f *fleet) forward(ctx context.Context, r *relay) {
	for pause.For(ctx, 20*time.Millisecond) {
		var due [][]harness.Sample
		f.do(func() {
			if !r.depot.cutOff {
				due = r.scrapes[r.sent:min(len(r.scrapes), r.sent+5)]
			}
		})
		if len(due) > 0 && harness.Write(ctx, r.url, slices.Concat(due...)...) == nil {
			f.do(func() { r.sent += len(due) })
		}
	}
}

// replay sends everything again, all at once, as relays that have lost their place would.
func (f *fleet) replay(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	f.do(func() {
		for _, r := range f.relays {
			for _, samples := range r.scrapes[:r.sent] {
				wg.Go(func() { _ = harness.Write(ctx, r.url, samples...) }) // They are saved already.
			}
		}
	})
}
