package e2e_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
)

const (
	teamHosts, hostSeries = 100, 100
	quietPanel            = `sum by (code) (load)`
	measuredFor           = 20 * time.Second
)

// BenchmarkANoisyTeam times one team's panels, first in calm, and then while another team leaks series and floods queries.
// It fails if any of the quiet team's samples is refused, or any of its answers is wrong.
func BenchmarkANoisyTeam(b *testing.B) {
	// This process also makes the noise, and collecting that garbage would hold up the panels that it times.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(2 << 30))
	for _, noisy := range []apiv1.Team{
		{Name: "unconfined"},
		{Name: "defaults", Selector: `{team="noisy"}`},
		{Name: "limits", Selector: `{team="noisy"}`, MaxSeries: 50_000, MaxExact: 1_000_000},
	} {
		b.Run(noisy.Name, func(b *testing.B) {
			n := newNeighbours(b, noisy)
			calm := n.timePanels()
			n.makeNoise()
			loud := n.timePanels()
			b.ReportMetric(calm, "calm-p99-ms")
			b.ReportMetric(loud, "noisy-p99-ms")
			b.ReportMetric(float64(n.flooded.Load())/measuredFor.Seconds(), "flood/s")
			b.ReportMetric(float64(n.refusedLeaks.Load()), "refused-leaks")
		})
	}
}

type neighbours struct {
	*testing.B
	cluster               *harness.Cluster
	client                http.Client
	noisy                 string // its team's name, or "" if it has none
	running               sync.WaitGroup
	flooded, refusedLeaks atomic.Int64
}

func scrapeOf(team string, at time.Time) (samples []harness.Sample) {
	for i := range teamHosts * hostSeries {
		series := labels.FromStrings("__name__", "load", "job", team, "team", team, "instance", fmt.Sprint(team, i/hostSeries), "id", fmt.Sprint(i%hostSeries), "code", fmt.Sprint(i%10))
		samples = append(samples, harness.Sample{Labels: series, T: at.UnixMilli(), V: 1})
	}
	return samples
}

func newNeighbours(b *testing.B, noisy apiv1.Team) *neighbours {
	const interval, history = 5 * time.Second, 10 * time.Minute
	c := harness.Up(b, "--nodes", "1", "--shards", "4", "--memory", "1GiB")
	n := &neighbours{B: b, cluster: c, client: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}}
	b.Cleanup(n.running.Wait)
	harness.Must(b, c.Server(0).PutTeam(b.Context(), apiv1.Team{Name: "quiet", Selector: `{team="quiet"}`}))
	if noisy.Selector != "" {
		harness.Must(b, c.Server(0).PutTeam(b.Context(), noisy))
		n.noisy = noisy.Name
	}
	for _, team := range []string{"quiet", "noisy"} {
		at := time.Now().Add(-history)
		n.repeat(0, func(ctx context.Context) {
			at = at.Add(interval)
			pause.For(ctx, time.Until(at))
			pod := harness.Sample{Labels: labels.FromStrings("__name__", "started", "job", team, "team", team, "instance", fmt.Sprint(team, "-pod-", at.Unix())), T: at.UnixMilli()}
			if err := harness.Write(ctx, c.Push[0], append(scrapeOf(team, at), pod)...); err != nil && team == "quiet" && ctx.Err() == nil {
				b.Error("the quiet team's samples are refused:", err)
			}
		})
	}
	set := fmt.Sprintf(`{"queries":[{"expr":%q,"range":"10m"}]}`, quietPanel)
	_, err := harness.Do(b.Context(), "PUT", c.Query[0]+"/api/v1/plan/sets/board", []byte(set), apiv1.TeamHeader, "quiet")
	harness.Must(b, err)
	harness.Eventually(b, n.askPanel)
	time.Sleep(2 * interval)
	return n
}

func (n *neighbours) repeat(after time.Duration, work func(context.Context)) {
	ctx := n.Context()
	n.running.Go(func() {
		for pause.For(ctx, after) && ctx.Err() == nil {
			work(ctx)
		}
	})
}

func (n *neighbours) ask(team, expr string) string {
	end := time.Now().Unix() / 15 * 15
	address := fmt.Sprintf("%s/api/v1/query_range?step=15&start=%d&end=%d&query=%s", n.cluster.Push[0], end-480, end, url.QueryEscape(expr))
	req, _ := http.NewRequestWithContext(n.Context(), "GET", address, nil)
	if team != "" {
		req.Header.Set(apiv1.TeamHeader, team)
	}
	resp, err := n.client.Do(req)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return string(body)
}

func (n *neighbours) askPanel() error {
	reply := n.ask("quiet", quietPanel)
	if points := strings.Count(reply, `[1`); points == 0 || points != strings.Count(reply, `,"1000"]`) {
		return fmt.Errorf("the answer is %.300s", reply)
	}
	return lacks(reply, `"source":"summary"`, `"absent_count":0`)
}

// timePanels asks 100 times a second whether or not it is answered, and returns the p99 in milliseconds.
func (n *neighbours) timePanels() float64 {
	const every = 10 * time.Millisecond
	took, pace := make([]time.Duration, measuredFor/every), time.Tick(every)
	var asking sync.WaitGroup
	for i := range took {
		<-pace
		asking.Go(func() {
			began := time.Now()
			if err := n.askPanel(); err != nil {
				n.Error(err)
			}
			took[i] = time.Since(began)
		})
	}
	asking.Wait()
	slices.Sort(took)
	return took[len(took)*99/100].Seconds() * 1000
}

// makeNoise leaks up to 20,000 series a second, and has 64 clients ask costly queries that never recur.
func (n *neighbours) makeNoise() {
	n.repeat(100*time.Millisecond, func(ctx context.Context) {
		samples, pod := make([]harness.Sample, 2000), fmt.Sprint("leaky", rand.N(40))
		for i := range samples {
			samples[i] = harness.Sample{Labels: labels.FromStrings("__name__", "orders", "job", "noisy", "team", "noisy", "instance", pod, "order", fmt.Sprint(rand.Uint64())), T: time.Now().UnixMilli()}
		}
		if harness.Write(ctx, n.cluster.Push[0], samples...) != nil {
			n.refusedLeaks.Add(1)
		}
	})
	for range 64 {
		n.repeat(100*time.Millisecond, func(context.Context) {
			n.ask(n.noisy, fmt.Sprintf(`max(quantile_over_time(%f, load{job="noisy",code="%d"}[5m]))`, rand.Float64(), rand.N(10)))
			n.flooded.Add(1)
		})
	}
}
