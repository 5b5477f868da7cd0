// Package load refreshes one machine's share of the dashboards, and records what comes back.
//
// The loop is open: a refresh is sent when it is due, whatever became of the last, and is timed
// from then until its last panel is in. One with a refused, late or stale panel never ends.
package load

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
	"vouch/tools/scale/api"
	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

// Config says what load to make.
type Config struct {
	record.Run
	Servers  api.Cluster
	Share    world.Share
	Warmup   time.Duration // before the start; it is not measured
	Timeout  time.Duration // after which a panel is sent to another server as well
	Checks   int           // about how many answers the whole run draws uniformly
	OneOffs  float64       // a second, at scale 1
	Progress io.Writer
}

type load struct {
	Config
	fleet      *world.Fleet
	hosts      []world.Host
	dashboards []world.Dashboard
	edited     []world.Dashboard
	rolledOut  atomic.Bool
	client     *client

	mu     sync.Mutex // guards record
	record *record.Record
}

// Run returns when the last refresh has ended, or ctx has.
func Run(ctx context.Context, cfg Config) *record.Record {
	l := &load{Config: cfg, fleet: cfg.Fleet(), client: newClient(cfg.Servers, cfg.Timeout), record: record.New(cfg.Run)}
	l.hosts, l.dashboards = l.fleet.Hosts(world.All), l.fleet.Dashboards()
	for _, d := range l.dashboards {
		l.edited = append(l.edited, d.Edited())
	}
	defer l.client.http.CloseIdleConnections()

	var refreshes, others sync.WaitGroup
	during, stop := context.WithDeadline(ctx, cfg.End())
	defer stop()
	// Shares interleave, so that each machine has every kind of dashboard.
	for i := cfg.Share.Index; i < len(l.dashboards); i += cfg.Share.Count {
		refreshes.Go(func() { l.keepOpen(ctx, i, &refreshes) })
	}
	refreshes.Go(func() { l.askOneOffs(ctx, &refreshes) })
	others.Go(func() { l.rollOut(during) })
	others.Go(func() { l.probeRules(during) })
	others.Go(func() { l.narrate(during) })
	skew := cfg.Servers.WatchClock(during)
	refreshes.Wait()
	others.Wait()
	l.record.Skews = append(l.record.Skews, skew)
	for i, a := range l.record.Answers {
		l.record.Answers[i].Asked = a.Asked.Add(skew.Least)
	}
	return l.record
}

// keepOpen refreshes a dashboard at a phase of its own.
func (l *load) keepOpen(ctx context.Context, i int, wg *sync.WaitGroup) {
	_, phase := math.Modf(float64(i) * math.Phi)
	due := l.Start.Add(-l.Warmup).Add(time.Duration(phase * float64(world.Refresh)))
	for ; due.Before(l.End()); due = due.Add(world.Refresh) {
		if due.Before(l.Start) && time.Since(due) > 0 {
			continue // We were started during the warm-up.
		}
		if !pause.For(ctx, time.Until(due)) {
			return
		}
		d, due := l.dashboards[i], due
		if l.rolledOut.Load() {
			d = l.edited[i]
		}
		wg.Go(func() { l.refresh(ctx, d, i/l.Share.Count+l.Share.Index, due) })
	}
}

func (l *load) refresh(ctx context.Context, d world.Dashboard, home int, due time.Time) {
	sentLate := time.Since(due)
	ctx, cancel := context.WithDeadline(ctx, due.Add(world.Refresh))
	defer cancel()
	var wg sync.WaitGroup
	outcomes := make([]outcome, len(d.Panels))
	for i, p := range d.Panels {
		wg.Go(func() { outcomes[i] = l.ask(ctx, queryOf(p, due), home, l.draw(d.Scope, due)) })
	}
	wg.Wait()

	slowest := record.Refresh{Due: due, Scope: d.Scope}
	excused := sync.OnceValue(func() bool { return l.cutOff(d.Scope, due) })
	for i := range outcomes {
		o := &outcomes[i]
		o.excused = o.claims.Refused == "incomplete" && excused()
		if seconds := o.seconds(due); seconds > slowest.Seconds {
			slowest.Seconds, slowest.Expr, slowest.Server, slowest.Failure = seconds, o.query.Expr, o.server.url, o.failure()
		}
		l.count(o, due)
		l.keep(o)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.record.Refreshed(slowest)
	l.record.Observe(record.SentLate, due, sentLate.Seconds())
}

// queryOf aligns a graph to its step and leaves an instant as it is, as Grafana does.
func queryOf(p world.Panel, now time.Time) api.Query {
	if p.Instant {
		return api.Query{Expr: p.Expr, End: now.UnixMilli()}
	}
	end := now.Truncate(world.Refresh)
	return api.Query{Expr: p.Expr, Start: end.Add(-world.Range).UnixMilli(), End: end.UnixMilli(), Step: world.Refresh.Milliseconds()}
}

// cutOff reports whether the run has troubled so many of a scope's hosts that a refusal is right.
func (l *load) cutOff(scope world.Scope, t time.Time) bool {
	var troubled, all int
	for _, h := range l.hosts {
		if scope.Has(h) {
			all++
			if l.fleet.Troubled(h, l.Schedule, t) {
				troubled++
			}
		}
	}
	return world.UnderCovered(troubled, all)
}

// rollOut declares the edited dashboards, and has everybody use them as soon as the cluster says that it is ready.
func (l *load) rollOut(ctx context.Context) {
	if l.Rollout == 0 || !pause.For(ctx, time.Until(l.Start.Add(l.Rollout))) {
		return
	}
	err := declare(ctx, l.Servers, "scale", panelsOf(append(l.edited, l.dashboards...)))
	if err == nil {
		err = awaitPlan(ctx, l.Servers)
	}
	l.rolledOut.Store(err == nil)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.record.Broken = append(l.record.Broken, "recovers: the new plan never became ready: "+err.Error())
	} else if l.Share.Index == 0 {
		l.record.Marks = append(l.record.Marks, record.Mark{Name: "new plan backfills", From: l.Start.Add(l.Rollout), To: time.Now()})
	}
}

// narrate prints a line for each round of refreshes.
func (l *load) narrate(ctx context.Context) {
	const ticks = int(world.Refresh / record.Tick)
	for pause.For(ctx, world.Refresh) {
		l.mu.Lock()
		r, now := l.record, l.record.TickOf(time.Now())
		last := record.Span{From: now - ticks, To: now}
		latency := r.Histogram(record.Dashboard, last)
		line := fmt.Sprintf("%4.0f s: p50 %.1f ms, p99 %.1f ms; %.0f of %.0f answered, %.0f from summaries; %.1f%% repaired; failed %v\n",
			time.Since(l.Start).Seconds(), 1000*latency.Quantile(0.5), 1000*latency.Quantile(0.99), r.Sum(record.Answered, last), r.Sum(record.Asked, last),
			r.Sum(record.Summarized, last), 100*r.Sum(record.Repaired, last)/r.Sum(record.Required, last), r.Failures(last))
		l.mu.Unlock()
		io.WriteString(l.Progress, line)
	}
}
