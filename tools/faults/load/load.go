// Package load plays a cluster's clients: scrape targets, pushers, dashboards and rules. It needs only
// addresses, and it judges nothing: all that it sends and gets back goes into the record.
package load

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// History is how far back pushers' samples reach when a run starts.
const History = 4 * time.Minute

// How long clients wait for a reply.
const (
	pushTimeout  = 30 * time.Second // as Prometheus's remote write does
	queryTimeout = 3 * time.Second  // then they try the next server
	patience     = 2 * time.Minute  // for a cluster to warm up or recover, and for replies under overload
)

// A Load is the clients of one cluster.
type Load struct {
	asked       atomic.Pointer[[]string] // the servers' URLs
	gateways    []string
	fleet       []workload.Producer
	pushers     []*pusher
	record      *record.Writer
	client      *http.Client
	dashboards  *http.Client // for recurring questions: a flood must not take their connections
	questions   atomic.Int64
	planChanges atomic.Int64
}

// New prepares the clients of a cluster that holds no samples yet.
func New(servers, gateways []string, fleet []workload.Producer, w *record.Writer) *Load {
	l := &Load{
		gateways: gateways, fleet: fleet, record: w,
		client: newClient(), dashboards: newClient(),
	}
	l.asked.Store(&servers)
	l.questions.Store(int64(os.Getpid()) * 1e9) // Several processes write one record.
	for _, p := range fleet {
		if p.Pushes {
			l.pushers = append(l.pushers, &pusher{Producer: p})
		}
	}
	return l
}

func newClient() *http.Client {
	return &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}}
}

// Servers returns the URLs that clients ask.
func (l *Load) Servers() []string { return *l.asked.Load() }

// server returns one of them, counting round.
func (l *Load) server(n int) string {
	servers := l.Servers()
	return servers[n%len(servers)]
}

// Enlist has clients ask one more server. Only one goroutine may call it and Dismiss.
func (l *Load) Enlist(server string) {
	l.asked.Store(new(append(slices.Clone(l.Servers()), server)))
}

// Dismiss has clients stop asking a server.
func (l *Load) Dismiss(server string) {
	l.asked.Store(new(slices.DeleteFunc(slices.Clone(l.Servers()), func(s string) bool { return s == server })))
	l.record.Note(record.Dismissed, server, "")
}

// Run warms the cluster up, keeps it under load while faults runs, waits for it to recover and audits it.
func (l *Load) Run(ctx context.Context, faults func()) error {
	var producers, readers sync.WaitGroup
	defer producers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for i, p := range l.pushers {
		producers.Go(func() { l.push(ctx, p, uint64(i)) })
	}
	if err := l.warmUp(ctx); err != nil {
		return fmt.Errorf("the cluster did not warm up: %w", err)
	}

	l.record.Note(record.Begin, "", "")
	asking, stopAsking := context.WithCancel(ctx)
	readers.Go(func() { l.refresh(asking) })
	readers.Go(func() { l.explore(asking) })
	readers.Go(func() { l.revise(asking) })
	readers.Go(func() { l.changePlans(asking) })
	faults()
	stopAsking()
	readers.Wait()

	end := time.Now()
	l.record.Add(record.Event{At: end, Kind: record.End})
	if err := await(ctx, func() error { return l.settled(ctx, end) }); err != nil {
		l.record.Note(record.Unsettled, "", err.Error())
	}
	l.audit(ctx, end)
	return ctx.Err()
}

// exchange makes one request. headers are names and values in turn.
func exchange(ctx context.Context, client *http.Client, timeout time.Duration, method, url string, body []byte, headers ...string) record.Exchange {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	e := record.Exchange{URL: url, Sent: time.Now()}
	err := func() error {
		request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
		if err != nil {
			return err
		}
		for i := 0; i < len(headers); i += 2 {
			request.Header.Set(headers[i], headers[i+1])
		}
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		reply, err := io.ReadAll(response.Body)
		e.Status, e.Body, e.RetryAfter = response.StatusCode, string(reply), response.Header.Get("Retry-After")
		return err
	}()
	if err != nil {
		e.Status, e.Body = 0, err.Error()
	}
	e.Done = time.Now()
	return e
}

// Get makes a request that is not recorded.
func (l *Load) Get(ctx context.Context, url string) record.Exchange {
	return exchange(ctx, l.client, queryTimeout, http.MethodGet, url, nil)
}

// Put makes a request that is not recorded.
func (l *Load) Put(ctx context.Context, url string, body []byte) record.Exchange {
	return exchange(ctx, l.client, pushTimeout, http.MethodPut, url, body)
}

// sleep reports whether ctx is still going after d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// every starts f at a fixed pace, whether or not earlier calls have ended. Once ctx ends, it lets them finish.
func every(ctx context.Context, d time.Duration, f func(ctx context.Context, n int)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	start := time.Now()
	for n := 0; sleep(ctx, time.Until(start.Add(time.Duration(n)*d))); n++ {
		calls.Go(func() { f(context.WithoutCancel(ctx), n) })
	}
}

// await tries until there is no error or patience runs out.
func await(ctx context.Context, try func() error) error {
	for deadline := time.Now().Add(patience); ; {
		if err := try(); err == nil || time.Now().After(deadline) || !sleep(ctx, 500*time.Millisecond) {
			return err
		}
	}
}

func failure(e record.Exchange) error { return fmt.Errorf("%s: %d %.600s", e.URL, e.Status, e.Body) }
