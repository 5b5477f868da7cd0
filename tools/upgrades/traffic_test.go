package upgrades_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/cli/client"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
)

var (
	trafficHosts  = flag.Int("hosts", 12, "that push during a rolling upgrade")
	trafficPanels = flag.Int("panels", 20, "that are declared and asked for")
)

const (
	linesOfHost = 20
	panelStep   = 15 // seconds, like the next two
	panelRange  = 120
	pushedPast  = 240

	panelEvery   = 10 * time.Millisecond
	panelTimeout = 10 * time.Second
)

// A traffic pushes a sample of each series for every second, and asks for panels whose every point it knows.
// A sample's value is its time and a quarter.
type traffic struct {
	*site
	first, next int64           // the seconds that are acknowledged, and the one after. The pusher has next until it is stopped
	ctx         context.Context // ends at stop
	stop        func()
	running     sync.WaitGroup

	mu      sync.Mutex // guards the rest
	took    []time.Duration
	failed  []error
	slowest time.Duration // of the pushes
}

func panel(i int) string { return fmt.Sprintf("sum(floor(max_over_time(parcels[%ds])))", 10+i) }

// startPushing gives the gateway a configuration too.
func (s *site) startPushing(config string) *traffic {
	s.collector = s.startCollector(config)
	tr := &traffic{site: s, first: time.Now().Unix() - pushedPast}
	tr.next = tr.first
	harness.Eventually(s.t, func() error { return tr.push(s.t.Context()) })
	ctx, cancel := context.WithCancel(s.t.Context())
	tr.ctx, tr.stop = ctx, func() { cancel(); tr.running.Wait() }
	s.t.Cleanup(tr.stop)
	tr.running.Go(func() { tr.keepPushing(ctx) })
	return tr
}

func (s *site) startTraffic() *traffic {
	tr := s.startPushing("")
	ctx, running := tr.ctx, &tr.running
	var set apiv1.Set
	for i := range *trafficPanels {
		set.Queries = append(set.Queries, apiv1.Declared{Expr: panel(i), Step: apiv1.Duration(panelStep * time.Second), Range: apiv1.Duration(2 * panelRange * time.Second)})
	}
	_, err := client.New(s.url(0), nil).PutSet(s.t.Context(), "panels", set)
	harness.Must(s.t, err)
	for i := range s.servers {
		harness.Eventually(s.t, func() error {
			rollout, err := client.New(s.url(i), nil).Rollout(ctx)
			if err == nil && (rollout.Views == 0 || rollout.Backfilling) {
				return errors.New("the panels are being backfilled")
			}
			return errors.Join(err, tr.ask(s.url(i), 0))
		})
	}
	running.Go(func() {
		for i := 0; pause.Beat(ctx, panelEvery); i++ { // A panel does not wait for the one before, or a stall would count only once.
			running.Go(func() { tr.measure(i % *trafficPanels) })
		}
	})
	return tr
}

// push sends all seconds that are due.
func (tr *traffic) push(ctx context.Context) error {
	for now := time.Now().Unix(); tr.next <= now; tr.next++ {
		var samples []harness.Sample
		for host := range *trafficHosts {
			instance := fmt.Sprint("host-", host)
			samples = append(samples, harness.Sample{Labels: labels.FromStrings("__name__", "up", "instance", instance, "job", "sorter"), T: 1000 * tr.next, V: 1})
			for line := range linesOfHost {
				series := labels.FromStrings("__name__", "parcels", "instance", instance, "job", "sorter", "line", fmt.Sprint(line))
				samples = append(samples, harness.Sample{Labels: series, T: 1000 * tr.next, V: float64(tr.next) + 0.25})
			}
		}
		if err := harness.Write(ctx, tr.gateway(), samples...); err != nil {
			return err
		}
	}
	return nil
}

// keepPushing stops only after a push that was acknowledged.
func (tr *traffic) keepPushing(ctx context.Context) {
	for pause.Beat(ctx, time.Second) {
		began := time.Now()
		for tr.push(tr.t.Context()) != nil && pause.For(tr.t.Context(), 100*time.Millisecond) {
		}
		tr.mu.Lock()
		tr.slowest = max(tr.slowest, time.Since(began))
		tr.mu.Unlock()
	}
}

var errWrong = errors.New("a clean answer is wrong")

// ask fails unless the answer is from summaries, clean, right, and lacks at most the newest points.
func (tr *traffic) ask(server string, i int) error {
	ctx, cancel := context.WithTimeout(tr.t.Context(), panelTimeout)
	defer cancel()
	end := time.Now().Unix() / panelStep * panelStep
	reply, err := client.New(server, nil).Query(ctx, url.Values{
		"query": {panel(i)}, "start": {fmt.Sprint(end - panelRange)}, "end": {fmt.Sprint(end)}, "step": {fmt.Sprint(panelStep)}, "source": {"summary"},
	})
	switch {
	case err != nil:
		return err
	case reply.Err() != nil:
		return reply.Err()
	case len(reply.Warnings) > 0:
		return fmt.Errorf("it warns: %q", reply.Warnings)
	case len(reply.Data.Series) != 1 || len(reply.Data.Series[0].Values) < (panelRange-60)/panelStep:
		return fmt.Errorf("%w: %s", errWrong, reply.JSON)
	}
	for n, point := range reply.Data.Series[0].Values {
		at := end - panelRange + int64(n*panelStep)
		if point.Timestamp.Unix() != at || int64(point.Value) != at*int64(*trafficHosts*linesOfHost) {
			return fmt.Errorf("%w: %s", errWrong, reply.JSON)
		}
	}
	return nil
}

func (tr *traffic) measure(i int) {
	began := time.Now()
	err := tr.ask(tr.gateway(), i)
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.took = append(tr.took, time.Since(began))
	if err != nil {
		tr.failed = append(tr.failed, fmt.Errorf("at %s: %w", began.Format("15:04:05.000"), err))
	}
}

// judge stops the traffic, and holds every server to all that was acknowledged.
func (tr *traffic) judge(t *testing.T) {
	tr.stop()
	slices.Sort(tr.took)
	asked := len(tr.took)
	t.Logf("%d of %d panels failed; the p99 was %s and the slowest %s; the slowest push took %s", len(tr.failed), asked, tr.took[asked*99/100], tr.took[asked-1], tr.slowest)
	if 1000*len(tr.failed) >= asked || errors.Is(errors.Join(tr.failed...), errWrong) {
		t.Errorf("under 0.1%% may fail, and none be wrong; the first were:\n%v", errors.Join(tr.failed[:min(len(tr.failed), 10)]...))
	}
	tr.wantAllPushed()
}

func (tr *traffic) wantAllPushed() {
	tr.stop()
	tr.await(float64(tr.next-tr.first)*float64(*trafficHosts*linesOfHost), tr.next-1, "sum(count_over_time(parcels[1h]))")
}
