//go:build !race

// The race detector's own runtime has crashed under these thousands of timers on a fake clock.

package collector

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/collector/spool"
	"vouch/internal/collector/stream"
	"vouch/internal/collector/uplink"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

var hosts = flag.Int("hosts", 400, "collectors in TestAFleetDoesNotStampede")

// A countingServers stands in for the servers of a fleet of 40,000 on a fake clock, and counts what they are asked.
type countingServers struct {
	mu      sync.Mutex
	members []string
	dead    string
	down    bool // every server refuses
	tag     uint64

	byServer map[string]int           // requests with batches
	bySecond map[string]map[int64]int // by path
}

func (c *countingServers) RoundTrip(req *http.Request) (*http.Response, error) {
	c.mu.Lock()
	server, members, down, tag := "http://"+req.URL.Host, c.members, c.down, c.tag
	if server == c.dead {
		c.mu.Unlock()
		return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
	}
	path := filepath.Base(req.URL.Path)
	c.bySecond[path][time.Now().Unix()]++
	if path == "batches" {
		c.byServer[server]++
	}
	c.mu.Unlock()

	w := httptest.NewRecorder()
	switch {
	case down:
		w.WriteHeader(http.StatusServiceUnavailable)
	case path == "cluster":
		_ = json.NewEncoder(w).Encode(map[string]any{"producer_label": "instance", "servers": members, "serving": true, "producers": 40_000 / 8})
	case path == "plan":
		_, _ = w.Write(plan.Encode(tag, nil))
	default:
		body, _ := io.ReadAll(req.Body)
		encoded, _ := batch.SplitRequest(body)
		_, _ = w.Write(batch.AppendVerdicts(nil, slices.Repeat([]batch.Verdict{{Outcome: batch.Saved, Epoch: 1, PlanTag: tag}}, len(encoded))))
	}
	return w.Result(), nil
}

// A load is in multiples of the steady one, in which each collector sends a request in five seconds.
type load struct {
	batches, plans, lists float64 // in the busiest second
	busiest               float64 // server's part of the batches, against an even one
	servers               int
}

// watch makes a change, and measures the time that follows.
func (c *countingServers) watch(t *testing.T, what string, lasting time.Duration, change func()) (l load) {
	c.mu.Lock()
	change()
	c.byServer, c.bySecond = map[string]int{}, map[string]map[int64]int{"batches": {}, "plan": {}, "cluster": {}}
	c.mu.Unlock()
	time.Sleep(lasting)
	c.mu.Lock()
	defer c.mu.Unlock()
	for path, peak := range map[string]*float64{"batches": &l.batches, "plan": &l.plans, "cluster": &l.lists} {
		for _, n := range c.bySecond[path] {
			*peak = max(*peak, float64(n)/float64(*hosts)*5)
		}
	}
	var most, all int
	for _, n := range c.byServer {
		most, all = max(most, n), all+n
	}
	l.servers, l.busiest = len(c.byServer), float64(most*len(c.byServer))/float64(all)
	t.Logf("%-23s batches %.2f (mean %.2f), plans %.2f, lists %.2f; %d servers, the busiest at %.2f",
		what, l.batches, float64(all)/float64(*hosts)*5/lasting.Seconds(), l.plans, l.lists, l.servers, l.busiest)
	return l
}

// runHost is a collector whose target has one series.
func runHost(ctx context.Context, t *testing.T, id, dir string, c *countingServers) {
	logger := slog.New(slog.DiscardHandler)
	link, err := uplink.New([]string{"http://0", "http://1"}, &http.Client{Transport: c}, logger)
	sp, spoolErr := spool.Open(filepath.Join(dir, id), DefaultSpoolLimit, 0, logger)
	if err := errors.Join(err, spoolErr); err != nil {
		t.Error(err)
		return
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { link.Run(ctx) })
	streams := stream.Start(labelled{Uplink: link, label: "instance"}, sp, logger)
	defer streams.Stop(0)
	for name := labels.FromStrings("__name__", "x", "instance", id); ctx.Err() == nil; pause.For(ctx, 15*time.Second) {
		streams.Hold([]string{id}).Commit(map[string]*stream.Scrape{id: {Samples: []stream.Sample{{Labels: name, T: time.Now().UnixMilli()}}}})
	}
}

// The limits leave room for chance in a small fleet. Try -hosts 40000 -v for the real one.
func TestAFleetDoesNotStampede(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		c := &countingServers{tag: 1}
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		defer wg.Wait()
		defer cancel()
		expect := func(l load, servers int, batches float64) {
			t.Helper()
			if l.servers != servers || l.busiest > 1.8 || l.batches > batches || l.plans > 0.8 || l.lists > 0.6 {
				t.Errorf("want %d servers about evenly used, at most %v times the steady load, and few other requests", servers, batches)
			}
		}
		c.watch(t, "the fleet starts", 40*time.Second, func() {
			for i := range 8 {
				c.members = append(c.members, fmt.Sprint("http://", i))
			}
			for i := range *hosts {
				wg.Go(func() {
					time.Sleep(rand.N(5 * time.Second))
					runHost(ctx, t, fmt.Sprint(i), dir, c)
				})
			}
		})
		expect(c.watch(t, "steady", 10*time.Second, func() {}), 8, 3.3)
		expect(c.watch(t, "a server dies", 10*time.Second, func() { c.dead = "http://3" }), 7, 3.3)
		expect(c.watch(t, "the plan changes", 40*time.Second, func() { c.tag++ }), 7, 3.3)
		expect(c.watch(t, "all are unavailable", 20*time.Second, func() { c.down = true }), 7, 16)
		expect(c.watch(t, "they stay so", 130*time.Second, func() {}), 7, 5)
		expect(c.watch(t, "they return, to spools", 20*time.Second, func() { c.down = false }), 7, 8)
		c.watch(t, "two are replaced", 3*time.Minute, func() { c.members = slices.Concat([]string{"http://8", "http://9"}, c.members[1:3], c.members[4:]) })
		expect(c.watch(t, "afterwards", 10*time.Second, func() {}), 8, 3.3)
	})
}
