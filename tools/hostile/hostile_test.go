package hostile

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
)

var (
	attack    = flag.Duration("attack", 0, "how long to attack; without it, the test is skipped")
	seed      = flag.Uint64("seed", 1, "of the queries")
	memoryMiB = flag.Int("memory", 6<<10, "the MiB that one process may take")
	// With a limit this tests --memory too, and without it the budgets of requests alone, which is why it is off. Continuous integration
	// turns it on, and so should you after changing a bound on memory. No gain was measured: journal/decisions/queries/request-budget.md.
	limited = flag.Bool("limited", false, "give the servers that bound as their --memory")
	timed   = flag.Bool("timed", true, "fail if honest clients are slowed even a little, which takes a quiet machine to judge")
	planned = flag.Bool("planned", true, "have hostile queries learned and declared too")
)

const (
	// The load is 10,000 series, every 5 s, and a dashboard that is refreshed ten times a second.
	producers, seriesEach, interval = 200, 50, 5 * time.Second
	refreshEvery                    = 100 * time.Millisecond
	readers                         = 6

	peace = 45 * time.Second
	// Under attack, the median and the 99th percentile may be slowdown times those in peace, and leeway more.
	slowdown, leeway = 3, 100 * time.Millisecond
	// slowestMedian holds even on a busy machine.
	slowestMedian = time.Second
)

var dashboard = []string{"sum by (code) (rate(load_total[1m]))", "max by (path) (load_total)", `rate(load_total{instance="host-3"}[1m])`}

func TestMain(m *testing.M) {
	flag.Parse()
	if *attack == 0 {
		os.Exit(m.Run()) // The test is skipped, and needs no binaries.
	}
	harness.Main(m)
}

func TestHostileQueriesLeaveOthersAlone(t *testing.T) {
	if *attack == 0 {
		t.Skip("it takes minutes, and much memory; give -attack")
	}
	flags := []string{"--hosts", "3", "--browser=false"}
	if *limited {
		flags = append(flags, "--memory", fmt.Sprint(*memoryMiB, "MiB"))
	}
	r := &run{Cluster: harness.Up(t, flags...), t: t, outcomes: map[string]int{}}
	r.prepare()
	usual := r.phase("in peace", peace)

	var attackers []func(context.Context, generator)
	attackers = append(slices.Repeat([]func(context.Context, generator){r.askOnce}, readers), r.inspect)
	if *planned {
		attackers = append(attackers, r.teach, r.declare)
	}
	r.phase("under attack", *attack, attackers...).compare(t, usual)
	for _, outcome := range slices.Sorted(maps.Keys(r.outcomes)) {
		t.Logf("%6d %s", r.outcomes[outcome], outcome)
	}

	r.Crash()
	crashed := time.Now()
	r.Resume()
	r.awaitDashboard()
	t.Logf("the dashboard is back %s after a crash", time.Since(crashed).Round(time.Second))
	r.phase("after the crash", peace).compare(t, usual)
}

// A run is a cluster and what the attackers have been told.
type run struct {
	*harness.Cluster
	t *testing.T

	mu       sync.Mutex // guards the rest
	outcomes map[string]int
}

func samplesOf(producer int, at time.Time) (samples []harness.Sample) {
	for i := range seriesEach {
		l := labels.FromStrings("__name__", "load_total", "instance", fmt.Sprint("host-", 3+producer), "code", strconv.Itoa(i%5), "path", strconv.Itoa(i/5))
		samples = append(samples, harness.Sample{Labels: l, T: at.UnixMilli(), V: float64(at.Unix()%1e6) * float64(1+i+producer)})
	}
	return samples
}

// prepare gives the cluster half an hour of history, and the dashboard's summaries.
func (r *run) prepare() {
	now := time.Now()
	for producer := range producers {
		var history []harness.Sample
		for at := now.Add(-30 * time.Minute); at.Before(now); at = at.Add(interval) {
			history = append(history, samplesOf(producer, at)...)
		}
		harness.Eventually(r.t, func() error { return harness.Write(r.t.Context(), r.Push[0], history...) })
	}
	var set apiv1.Set
	for _, expr := range dashboard {
		set.Queries = append(set.Queries, apiv1.Declared{Expr: expr, Range: apiv1.Duration(time.Hour)})
	}
	_, err := r.Server(0).PutSet(r.t.Context(), "dashboard", set)
	harness.Must(r.t, err)
	r.awaitDashboard()
}

func (r *run) awaitDashboard() {
	ctx, stop := context.WithCancel(r.t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() { new(timings).repeat(ctx, interval/producers, r.push) })
	load.Go(func() { r.watchMemory(ctx) })
	time.Sleep(3 * interval)
	for server := range r.Query {
		harness.Eventually(r.t, func() error { return r.refresh(server) })
	}
}

func (r *run) push(i int) error {
	return harness.Write(r.t.Context(), r.Push[0], samplesOf(i%producers, time.Now())...)
}

func (r *run) refresh(i int) error {
	for _, expr := range dashboard {
		form := gridForm(expr, 15*time.Second, 15*time.Minute)
		form.Set("source", "summary")
		if status, text := post(r.t.Context(), r.Query[i%len(r.Query)]+"/api/v1/query_range", form); status != http.StatusOK {
			return fmt.Errorf("%s: %d %.300s", expr, status, text)
		}
	}
	return nil
}

func gridForm(expr string, step, span time.Duration) url.Values {
	end := time.Now().UnixMilli() / step.Milliseconds() * step.Milliseconds()
	seconds := func(ms int64) []string { return []string{strconv.FormatFloat(float64(ms)/1000, 'f', 3, 64)} }
	return url.Values{"query": {expr}, "start": seconds(end - span.Milliseconds()), "end": seconds(end), "step": seconds(step.Milliseconds())}
}

// A report is what the honest clients saw in one phase.
type report struct {
	name            string
	acks, refreshes timings
}

// phase runs the load, with any attackers beside it.
func (r *run) phase(name string, lasts time.Duration, attackers ...func(context.Context, generator)) *report {
	ctx, stop := context.WithTimeout(r.t.Context(), lasts)
	defer stop()
	p := &report{name: name}
	var all sync.WaitGroup
	all.Go(func() { p.acks.repeat(ctx, interval/producers, r.push) })
	all.Go(func() { p.refreshes.repeat(ctx, refreshEvery, r.refresh) })
	for i, attacker := range attackers {
		all.Go(func() {
			for g := (generator{rand.New(rand.NewPCG(*seed, uint64(i)))}); ctx.Err() == nil; {
				attacker(ctx, g)
			}
		})
	}
	peak := r.watchMemory(ctx)
	stop()
	all.Wait()
	r.t.Logf("%s: acks %s; refreshes %s; the largest process took %d MiB", name, &p.acks, &p.refreshes, peak)
	if peak > *memoryMiB {
		r.t.FailNow()
	}
	return p
}

func (p *report) compare(t *testing.T, usual *report) {
	for what, pair := range map[string][2]*timings{"acks": {&p.acks, &usual.acks}, "refreshes": {&p.refreshes, &usual.refreshes}} {
		if got := pair[0]; got.failed > 0 {
			t.Errorf("%s, %d %s failed, the first with: %v", p.name, got.failed, what, got.first)
		}
		if got := pair[0].quantile(0.5); got > slowestMedian {
			t.Errorf("%s, half of the %s took %s or more", p.name, what, got)
		}
		for _, share := range []float64{0.5, 0.99} {
			if got, most := pair[0].quantile(share), slowdown*pair[1].quantile(share)+leeway; *timed && got > most {
				t.Errorf("%s, the %g quantile of %s is %s, and may be %s", p.name, share, what, got, most)
			}
		}
	}
}

// watchMemory returns the most MiB that a process has taken. It kills them all if that passes the bound.
func (r *run) watchMemory(ctx context.Context) (peak int) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, p := range r.Processes {
			var size, pages int
			text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", p.Pid))
			if _, err := fmt.Sscan(string(text), &size, &pages); err != nil || pages == 0 {
				r.t.Errorf("%s has died", p.Name)
				return peak
			}
			if peak = max(peak, pages*os.Getpagesize()>>20); peak > *memoryMiB {
				r.t.Errorf("%s took %d MiB", p.Name, peak)
				for _, p := range r.Processes {
					syscall.Kill(p.Pid, syscall.SIGKILL)
				}
				return peak
			}
		}
	}
	return peak
}

// timings are of requests that are started on a schedule, whether or not the last has been answered.
type timings struct {
	mu     sync.Mutex // guards the rest
	took   []time.Duration
	failed int
	first  error
}

func (ts *timings) repeat(ctx context.Context, every time.Duration, request func(i int) error) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for i, due := 0, time.Now(); ctx.Err() == nil; i, due = i+1, due.Add(every) {
		time.Sleep(time.Until(due))
		requests.Go(func() {
			err := request(i)
			ts.mu.Lock()
			defer ts.mu.Unlock()
			ts.took = append(ts.took, time.Since(due))
			if err != nil && ts.failed == 0 {
				ts.first = err
			}
			if err != nil {
				ts.failed++
			}
		})
	}
}

func (ts *timings) quantile(share float64) time.Duration {
	slices.Sort(ts.took)
	return ts.took[int(share*float64(len(ts.took)-1))].Round(100 * time.Microsecond)
}

func (ts *timings) String() string {
	return fmt.Sprintf("p50 %s, p99 %s, worst %s, %d of %d failed", ts.quantile(0.5), ts.quantile(0.99), ts.quantile(1), ts.failed, len(ts.took))
}

func post(ctx context.Context, address string, form url.Values) (status int, text string) {
	return send(ctx, http.MethodPost, address, "application/x-www-form-urlencoded", []byte(form.Encode()))
}

var client = &http.Client{Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 100}, Timeout: harness.Timeout}

// send keeps only the start of a reply. Holding all of it would slow the honest clients in this process.
func send(ctx context.Context, method, address, contentType string, body []byte) (status int, text string) {
	req, _ := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body)) // The address is valid.
	req.Header.Set("Content-Type", contentType)
	reply, err := client.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer reply.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(reply.Body, 1000))
	if _, err := io.Copy(io.Discard, reply.Body); err != nil {
		return 0, err.Error()
	}
	return reply.StatusCode, string(start)
}

// patience is the timeout that attackers ask for. A server must have stopped soon after it.
const patience, grace = 10 * time.Second, 20 * time.Second

// try counts a hostile request's outcome. Any clear reply will do.
func (r *run) try(ctx context.Context, kind, expr string, request func() (int, string)) {
	began := time.Now()
	status, text := request()
	if ctx.Err() != nil && time.Since(began) < patience+grace {
		return
	}
	if took := time.Since(began); took > patience+grace || status == 0 || status == http.StatusInternalServerError {
		r.t.Errorf("%s got %d after %s: %.200s\n%s", kind, status, took, text, abridged(expr))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outcomes[fmt.Sprint(kind, " ", status)]++
}

// abridged leaves out what repeats, so that a query can be read.
func abridged(expr string) string {
	const window = 12
	var out strings.Builder
	for i := 0; i < len(expr) && out.Len() < 1500; i++ {
		if i+window > len(expr) || !strings.Contains(expr[max(0, i-60):i+window-1], expr[i:i+window]) {
			out.WriteByte(expr[i])
		}
	}
	return fmt.Sprintf("%s (%d bytes)", out.String(), len(expr))
}

func (r *run) anyServer(g generator) string { return r.Query[g.IntN(len(r.Query))] + "/api/v1/" }

func (r *run) ask(ctx context.Context, kind, server, expr, source string, step, span time.Duration) {
	form, path := gridForm(expr, step, span), "query_range"
	if span == 0 {
		path = "query"
	}
	form.Set("timeout", patience.String())
	form.Set("source", source)
	r.try(ctx, kind, expr, func() (int, string) { return post(ctx, server+path, form) })
}

func (r *run) askOnce(ctx context.Context, g generator) {
	step, span := g.grid()
	r.ask(ctx, "one-off", r.anyServer(g), g.expr(), "auto", step, span)
}

// teach asks for summaries until a few queries have been learned, and then for their answers.
func (r *run) teach(ctx context.Context, g generator) {
	server, queries := r.anyServer(g), hostileSet(g).Queries
	for range 4 {
		for _, q := range queries {
			r.ask(ctx, "learned", server, q.Expr, "summary", time.Duration(q.Step), time.Duration(q.Range))
		}
		time.Sleep(2500 * time.Millisecond)
	}
}

func hostileSet(g generator) (set apiv1.Set) {
	for range 10 {
		step, span := g.grid()
		set.Queries = append(set.Queries, apiv1.Declared{Expr: g.expr(), Step: apiv1.Duration(step), Range: apiv1.Duration(span)})
	}
	return set
}

// declare replaces one of fifty sets, each of one query, so that an invalid one spoils no other.
func (r *run) declare(ctx context.Context, g generator) {
	q := hostileSet(g).Queries[0]
	body, _ := json.Marshal(apiv1.Set{Queries: []apiv1.Declared{q}})
	address := fmt.Sprint(r.anyServer(g), "plan/sets/hostile-", g.IntN(50))
	r.try(ctx, "declaring", q.Expr, func() (int, string) { return send(ctx, http.MethodPut, address, "application/json", body) })
	time.Sleep(time.Second)
	r.ask(ctx, "declared", r.anyServer(g), q.Expr, "auto", time.Duration(q.Step), time.Duration(q.Range))
}

// inspect uses the routes that read a query without evaluating it.
func (r *run) inspect(ctx context.Context, g generator) {
	server, expr, selector := r.anyServer(g), g.expr(), g.selector()
	body, _ := json.Marshal(apiv1.Set{Queries: []apiv1.Declared{{Expr: expr}}})
	r.try(ctx, "explain", expr, func() (int, string) {
		return send(ctx, http.MethodPost, server+"plan/explain", "application/json", body)
	})
	r.try(ctx, "format", expr, func() (int, string) { return post(ctx, server+"format_query", url.Values{"query": {expr}}) })
	r.try(ctx, "series", selector, func() (int, string) { return post(ctx, server+"series", url.Values{"match[]": {selector}}) })
	time.Sleep(100 * time.Millisecond)
}
