package check

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/sched/pause"
	"vouch/tools/scale/api"
	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

// auditedTogether is how many hosts one query reads, and auditsAtOnce how many queries a machine has under way.
const auditedTogether, auditsAtOnce = 25, 4

// Audit requires that the cluster holds every sample that was acknowledged up to the run's end,
// once, and none that was not sent. It compares the count and the sum of each host's samples of
// each metric name. First it settles, in the ledgers, the scrapes that never got a verdict.
// To save time, it may then read the samples of only one host in so many.
func Audit(ctx context.Context, cluster api.Cluster, r *record.Record, oneIn int) error {
	producers := producersOf(r)
	for _, p := range producers {
		if err := p.settle(ctx, cluster, r.End().UnixMilli()); err != nil {
			return err
		}
	}
	byName := map[string][]*world.Metric{}
	for i, m := range world.Metrics {
		byName[m.Name] = append(byName[m.Name], &world.Metrics[i])
	}
	producers = slices.DeleteFunc(producers, func(p *producer) bool { return p.Index%oneIn != 0 })
	var mu sync.Mutex // guards r
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(auditsAtOnce)
	for some := range slices.Chunk(producers, auditedTogether) {
		group.Go(func() error {
			part := record.New(r.Run)
			for _, metrics := range byName {
				if err := audit(ctx, cluster, part, some, metrics); err != nil {
					return err
				}
			}
			part.Add(record.AuditedHosts, r.Start, float64(len(some)))
			mu.Lock()
			defer mu.Unlock()
			r.Merge(part)
			return nil
		})
	}
	return group.Wait()
}

// settle goes by one series. The sums then show whether a scrape was saved only in part.
func (p *producer) settle(ctx context.Context, cluster api.Cluster, end int64) error {
	for _, scrape := range p.ledger.Unacked {
		if p.TimeOf(scrape) > end {
			continue
		}
		found, err := perHost(ctx, cluster, fmt.Sprintf("count_over_time(release_info{instance=%q}[1s])", p.Name), p.TimeOf(scrape))
		if err != nil {
			return err
		}
		if len(found) > 0 {
			p.ledger.Save(scrape)
		}
	}
	return nil
}

func audit(ctx context.Context, cluster api.Cluster, r *record.Record, producers []*producer, metrics []*world.Metric) error {
	var names []string
	for _, p := range producers {
		names = append(names, p.Name)
	}
	selector := fmt.Sprintf("%s{instance=~%q}[1d]", metrics[0].Name, strings.Join(names, "|"))
	counts, err := perHost(ctx, cluster, "count_over_time("+selector+")", r.End().UnixMilli())
	if err != nil {
		return err
	}
	sums, err := perHost(ctx, cluster, "sum_over_time("+selector+")", r.End().UnixMilli())
	if err != nil {
		return err
	}
	for _, p := range producers {
		scrapes := p.saved(0, r.End().UnixMilli())
		count, sum := float64(len(scrapes)*len(metrics)), 0.0
		for _, m := range metrics {
			series := p.Series(m)
			for _, scrape := range scrapes {
				sum += series.Value(scrape)
			}
		}
		r.Add(record.Audited, r.Start, count)
		if counts[p.Name] != count || !(math.Abs(sums[p.Name]-sum) <= rounding*math.Abs(sum)) {
			r.Broken = append(r.Broken, fmt.Sprintf("saved: %s has %v samples of %s that add up to %v, not %v that add up to %v",
				p.Name, counts[p.Name], metrics[0].Name, sums[p.Name], count, sum))
		}
	}
	return nil
}

// perHost asks again until the hosts are complete up to t, since the answer would be for an earlier time.
func perHost(ctx context.Context, cluster api.Cluster, expr string, t int64) (map[string]float64, error) {
	for {
		reply, err := cluster.Exact(ctx, api.Query{Expr: "sum by (instance) (" + expr + ")", End: t})
		if err != nil {
			return nil, fmt.Errorf("cannot audit: %w", err)
		}
		if int64(reply.Certificate.Watermark) >= t {
			values := map[string]float64{}
			for _, s := range reply.Data.Result {
				values[s.Metric["instance"]] = s.Values[0].V
			}
			return values, nil
		}
		if !pause.For(ctx, time.Second) {
			return nil, ctx.Err()
		}
	}
}
