package e2e_test

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
)

// A belt is a producer that pushes the values 1, 2, 3... as fast as they are acknowledged.
type belt struct {
	name  string
	acked atomic.Int64
}

// traffic pushes history that begins ten minutes ago, a sample every 10 ms of it.
type traffic struct {
	c     *harness.Cluster
	start int64
	belts []*belt
}

const (
	beltSum   = "sum(sum_over_time(parcels[30m]))"
	beltLimit = 50_000 // samples, which keeps them in the past
)

func newTraffic(t *testing.T, c *harness.Cluster) *traffic {
	_, err := c.Server(0).PutSet(t.Context(), "belts", apiv1.Set{Queries: []apiv1.Declared{{Expr: beltSum}}})
	harness.Must(t, err)
	tr := &traffic{c: c, start: time.Now().Add(-10 * time.Minute).UnixMilli()}
	for i := range 16 {
		tr.belts = append(tr.belts, &belt{name: "belt-" + strconv.Itoa(i)})
	}
	return tr
}

// run pushes until stop. A push without an ack is sent again, by the next run if need be.
func (tr *traffic) run(t *testing.T) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	gateway := tr.c.Push[0]
	var pushing sync.WaitGroup
	for _, b := range tr.belts {
		pushing.Go(func() {
			for n := b.acked.Load() + 1; ctx.Err() == nil && n <= beltLimit; n = b.acked.Load() + 1 {
				sample := harness.Sample{Labels: labels.FromStrings("__name__", "parcels", "instance", b.name), T: tr.start + 10*n, V: float64(n)}
				if harness.Write(ctx, gateway, sample) == nil {
					b.acked.Store(n)
				} else {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	stop = func() { cancel(); pushing.Wait() }
	t.Cleanup(stop)
	return stop
}

// awaitMore returns once every belt has had 20 more samples acknowledged.
func (tr *traffic) awaitMore(t *testing.T) {
	t.Helper()
	var before []int64
	for _, b := range tr.belts {
		before = append(before, b.acked.Load())
	}
	harness.Eventually(t, func() error {
		for i, b := range tr.belts {
			if b.acked.Load() < min(before[i]+20, beltLimit) {
				return fmt.Errorf("%s is stuck at %d", b.name, b.acked.Load())
			}
		}
		return nil
	})
}

// audit checks, while nothing is pushed, that a server's first answer has each acknowledged
// sample exactly once. The one after them may be there too.
func (tr *traffic) audit(t *testing.T, server int) {
	t.Helper()
	var saved model.Matrix
	harness.Eventually(t, func() error {
		reply, err := tr.c.Ask(server, "parcels[30m]", "min_coverage", "0")
		if err == nil {
			saved = reply.Data.Series
		}
		return err
	})
	found := map[string]int64{}
	for _, s := range saved {
		name := string(s.Metric["instance"])
		for _, p := range s.Values {
			found[name]++
			if n := found[name]; int64(p.Timestamp) != tr.start+10*n || float64(p.Value) != float64(n) {
				t.Fatalf("server %d: sample %d of %s is %v", server, n, name, p)
			}
		}
	}
	for _, b := range tr.belts {
		if acked := b.acked.Load(); found[b.name] != acked && found[b.name] != acked+1 {
			t.Fatalf("server %d has %d samples of %s, and %d were acknowledged", server, found[b.name], b.name, acked)
		}
	}
}

// auditAll checks the raw samples and the summaries of every server.
func (tr *traffic) auditAll(t *testing.T) {
	t.Helper()
	for server := range tr.c.Query {
		tr.audit(t, server)
		harness.Eventually(t, func() error {
			reply, err := tr.c.Ask(server, beltSum, "min_coverage", "0", "source", "summary")
			if err != nil {
				return err
			}
			// A push that was under way may land at any time, so the bounds allow for it.
			least, most := 0.0, 0.0
			for _, b := range tr.belts {
				n := float64(b.acked.Load())
				least, most = least+n*(n+1)/2, most+(n+1)*(n+2)/2
			}
			if s := reply.Data.Series; len(s) != 1 || float64(s[0].Values[0].Value) < least || float64(s[0].Values[0].Value) > most {
				t.Fatalf("server %d: want a sum from %v to %v, got %s", server, least, most, reply.JSON)
			}
			return nil
		})
	}
	succeeds(t, tr.c, []string{"verify", "--min-coverage=0", beltSum}, "1 identical")
}

func TestKillingEverythingLosesAndDoublesNothing(t *testing.T) {
	t.Parallel()
	for _, nodes := range []string{"1", "3"} {
		t.Run(nodes, func(t *testing.T) {
			c := harness.Up(t, "--nodes", nodes)
			tr := newTraffic(t, c)
			for range 2 {
				stop := tr.run(t)
				tr.awaitMore(t)
				c.Crash()
				stop()
				c.Resume()
				tr.auditAll(t)
			}

			stop := tr.run(t)
			tr.awaitMore(t)
			stop()
			if code := c.Up.Stop(syscall.SIGINT); code != 0 {
				t.Fatalf("up ended with %d on SIGINT", code)
			}
			for _, p := range c.Processes {
				if syscall.Kill(p.Pid, 0) == nil {
					t.Errorf("%s outlived up", p.Name)
				}
			}
			c.Resume()
			tr.auditAll(t)
		})
	}
}

func TestAServerComesBackWithAnEmptiedFolder(t *testing.T) {
	t.Parallel()
	c := harness.Up(t)
	tr := newTraffic(t, c)
	stop := tr.run(t)
	tr.awaitMore(t)
	c.Kill("server-0")
	harness.Eventually(t, func() error { return lacks(c.Up.Output(), "a process died", "name=server-0") })
	tr.awaitMore(t)

	dir := c.Process("server-0").Dir
	harness.Must(t, os.RemoveAll(dir))
	harness.Must(t, os.Mkdir(dir, 0o755))
	output, _ := harness.Run(t, append(c.Process("server-0").Argv, "--shards=4")...)
	harness.Must(t, lacks(output, "has 8 shards", "start it with --shards 8"))

	// From the moment that its port opens, it has its peers answer for it.
	c.Restart("server-0")
	harness.Eventually(t, func() error {
		_, err := harness.Do(t.Context(), "GET", c.Query[0]+"/-/healthy", nil)
		return err
	})
	_, err := c.Ask(0, "count(count_over_time(parcels[30m]))", "min_coverage", "0")
	harness.Must(t, err)

	harness.Eventually(t, func() error {
		status, err := c.Server(1).Status(t.Context())
		if err == nil && status.Servers[0].State != apiv1.Ready {
			err = fmt.Errorf("server-0 is %s", status.Servers[0].State)
		}
		return err
	})
	tr.awaitMore(t)
	stop()
	tr.auditAll(t)
}
