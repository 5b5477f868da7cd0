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
	"slices"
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
	Gateways []string // if there are any, queries go through them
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
	scopes     map[world.Scope][]*world.Host
	dashboards []world.Dashboard
	edited     []world.Dashboard
	rolledOut  atomic.Bool
	client     *client

	mu     sync.Mutex // guards record
	record *record.Record
}

// Run returns when the last refresh has ended, or ctx has.
func Run(ctx context.Context, cfg Config) *record.Record {
	if len(cfg.Gateways) == 0 {
		cfg.Gateways = cfg.Servers
	}
	l := &load{Config: cfg, fleet: cfg.Fleet(), client: newClient(cfg.Gateways, cfg.Timeout), record: record.New(cfg.Run)}
	l.hosts, l.dashboards = l.fleet.Hosts(world.All), l.fleet.Dashboards()
	l.scopes = map[world.Scope][]*world.Host{}
	for i, h := range l.hosts {
		for _, label := range []string{"instance", "depot", "service", "region"} {
			value, _ := h.Label(label)
			l.scopes[world.Scope{Label: label, Value: value}] = append(l.scopes[world.Scope{Label: label, Value: value}], &l.hosts[i])
		}
	}
	for _, d := range l.dashboards {
		l.edited = append(l.edited, d.Edited())
	}
	defer l.client.http.CloseIdleConnections()

	var refreshes, others sync.WaitGroup
	during, stop := context.WithDeadline(ctx, cfg.End())
	defer stop()
	open := l.dashboards
	if l.Incident > 0 {
		rush := l.fleet.Rush()
		open = slices.Concat(open, rush)
		for name, p := range map[string]world.Pokes{record.Poke: world.Poking, record.Ruinous: world.Ruinous} {
			began := l.Start.Add(l.Incident)
			refreshes.Go(func() {
				l.askOneOffs(ctx, &refreshes, oneOffs{name, p.PerSecond, began.Add(p.Opens), began.Add(p.Closes), p.Pace, p.Draw})
			})
		}
		others.Go(func() { l.declareBridge(during, rush) })
	}
	// Shares interleave, so that each machine has every kind of dashboard.
	for i := cfg.Share.Index; i < len(open); i += cfg.Share.Count {
		refreshes.Go(func() { l.keepOpen(ctx, i, open[i], &refreshes) })
	}
	refreshes.Go(func() {
		l.askOneOffs(ctx, &refreshes, oneOffs{record.OneOff, l.OneOffs, l.Start, l.End(), world.Usual, l.drawOneOff})
	})
	if l.Warmup == 0 && l.Share.Index == 0 {
		l.record.Marks = append(l.record.Marks, record.Mark{Name: "every dashboard opens", From: l.Start, To: l.Start.Add(world.Refresh)})
	}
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
func (l *load) keepOpen(ctx context.Context, i int, d world.Dashboard, wg *sync.WaitGroup) {
	opens, closes := l.Start.Add(-l.Warmup), l.End()
	if d.Opens > 0 {
		opens = l.Start.Add(l.Incident + d.Opens)
	}
	if d.Closes > 0 {
		closes = l.Start.Add(min(l.Duration, l.Incident+d.Closes))
	}
	_, phase := math.Modf(float64(i) * math.Phi)
	for due := opens.Add(time.Duration(phase * float64(d.Refresh))); due.Before(closes); due = due.Add(d.Refresh) {
		if due.Before(l.Start) && time.Since(due) > 0 {
			continue // We were started during the warm-up.
		}
		if !pause.For(ctx, time.Until(due)) {
			return
		}
		d, due := d, due
		if l.rolledOut.Load() && i < len(l.edited) {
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
		wg.Go(func() { outcomes[i] = l.ask(ctx, queryOf(p, d.Pace, due), home, l.draw(d.Scope, due)) })
	}
	wg.Wait()

	slowest, spoiled := record.Refresh{Due: due, Scope: d.Scope}, 0.0
	excused := sync.OnceValue(func() bool { return l.cutOff(d.Scope, due) })
	for i := range outcomes {
		o := &outcomes[i]
		o.excused = o.claims.Refused == "incomplete" && excused()
		if seconds := o.seconds(due); seconds > slowest.Seconds {
			slowest.Seconds, slowest.Expr, slowest.Server, slowest.Failure = seconds, o.query.Expr, o.server.url, o.failure()
		}
		if o.failure() != "" && o.claims.Refused != "incomplete" {
			spoiled = 1
		}
		l.count(o, due)
		l.keep(o)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if d.Opens > 0 {
		l.record.Observe(record.Rush, due, slowest.Seconds)
	} else {
		l.record.Refreshed(slowest)
	}
	if d.Undeclared {
		l.record.Observe(record.Undeclared, due, slowest.Seconds)
	}
	l.record.Add(record.Refreshes, due, 1)
	l.record.Add(record.Spoiled, due, spoiled)
	l.record.Observe(record.SentLate, due, sentLate.Seconds())
}

// queryOf aligns a graph to its step and leaves an instant as it is, as Grafana does.
func queryOf(p world.Panel, pace world.Pace, now time.Time) api.Query {
	if p.Instant {
		return api.Query{Expr: p.Expr, End: now.UnixMilli()}
	}
	end := now.Truncate(pace.Step)
	return api.Query{Expr: p.Expr, Start: end.Add(-pace.Range).UnixMilli(), End: end.UnixMilli(), Step: pace.Step.Milliseconds()}
}

// cutOff reports whether the run has troubled so many of a scope's hosts that a refusal is right.
func (l *load) cutOff(scope world.Scope, t time.Time) bool {
	troubled := 0
	for _, h := range l.scopes[scope] {
		if l.fleet.Troubled(*h, l.Schedule, t) {
			troubled++
		}
	}
	return world.UnderCovered(troubled, len(l.scopes[scope]))
}

// declareBridge is what one responder does in the middle of an incident.
func (l *load) declareBridge(ctx context.Context, rush []world.Dashboard) {
	if l.Share.Index > 0 || !pause.For(ctx, time.Until(l.Start.Add(l.Incident+world.BridgeDeclared))) {
		return
	}
	bridge := slices.DeleteFunc(rush, func(d world.Dashboard) bool { return d.Pace != world.Bridge })
	if err := declare(ctx, l.Servers, "bridge", world.Bridge, panelsOf(bridge)); err != nil {
		fmt.Fprintln(l.Progress, "cannot declare the responders' dashboard:", err)
	}
}

// rollOut declares the edited dashboards, and has everybody use them as soon as the cluster says that it is ready.
func (l *load) rollOut(ctx context.Context) {
	if l.Rollout == 0 || !pause.For(ctx, time.Until(l.Start.Add(l.Rollout))) {
		return
	}
	err := declare(ctx, l.Servers, "scale", world.Usual, panelsOf(append(l.edited, l.dashboards...)))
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

// narrate prints a line for each round of refreshes, with the p50 and p99 of what did not fail.
func (l *load) narrate(ctx context.Context) {
	const ticks = int(world.Refresh / record.Tick)
	for pause.For(ctx, world.Refresh) {
		l.mu.Lock()
		r, now := l.record, l.record.TickOf(time.Now())
		last := record.Span{From: now - ticks, To: now}
		line := fmt.Appendf(nil, "%4.0f s:", time.Since(l.Start).Seconds())
		for _, name := range []string{record.Dashboard, record.Rush, record.OneOff} {
			if latency, failed := r.Histogram(name, last).Finite(); !math.IsNaN(failed) {
				line = fmt.Appendf(line, " %s %.0f/%.0f ms, %.1f%% failed;", name, 1000*latency.Quantile(0.5), 1000*latency.Quantile(0.99), 100*failed)
			}
		}
		line = fmt.Appendf(line, " %.0f of %.0f answered, %.0f from summaries; %.1f%% repaired; failed %v\n", r.Sum(record.Answered, last), r.Sum(record.Asked, last),
			r.Sum(record.Summarized, last), 100*r.Sum(record.Repaired, last)/r.Sum(record.Required, last), r.Failures(last))
		l.mu.Unlock()
		l.Progress.Write(line)
	}
}
