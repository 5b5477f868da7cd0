package load

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// warmUp declares the recurring queries, and waits until they are answered for the whole fleet.
func (l *Load) warmUp(ctx context.Context) error {
	err := await(ctx, func() error {
		if e := l.declare(ctx, 0, "recurring", workload.Declared); !e.OK() {
			return failure(e)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return await(ctx, func() error { return l.settled(ctx, time.Time{}) })
}

// AwaitRecovery demands of a cluster that is still under load what is demanded of it after the run, and reports whether that was met.
func (l *Load) AwaitRecovery(ctx context.Context) bool {
	return l.awaitRecovery(ctx, func() error { return nil })
}

func (l *Load) awaitRecovery(ctx context.Context, besides func() error) bool {
	since := time.Now()
	err := await(ctx, func() error {
		if err := besides(); err != nil {
			return err
		}
		return l.settled(ctx, since)
	})
	if err != nil {
		l.record.Note(record.Unsettled, "", "under load: "+err.Error())
		return false
	}
	l.record.Note(record.Recovered, "", time.Since(since).Round(100*time.Millisecond).String())
	return true
}

// settled is nil if every server is ready and answers every declared query from summaries, complete up
// to since, with nobody absent whose clock is right.
func (l *Load) settled(ctx context.Context, since time.Time) error {
	for server, address := range l.Servers() {
		if e := l.Get(ctx, address+"/-/ready"); !e.OK() {
			return failure(e)
		}
		for _, q := range workload.Declared {
			e := l.send(ctx, l.question(record.Other, q, time.Now(), "source", "summary"), server, queryTimeout)
			c := e.Reply().Certificate
			if !e.OK() || c == nil {
				return failure(e)
			}
			if record.Millis(c.Watermark) < since.UnixMilli() {
				return fmt.Errorf("%s: the watermark of %s stays at %.0f", address, q.Expr, c.Watermark)
			}
			if q == workload.ReadBack && c.Producers.Required+c.Producers.AbsentCount < len(l.fleet) {
				return fmt.Errorf("%s knows only %d producers", address, c.Producers.Required+c.Producers.AbsentCount)
			}
			for _, absent := range c.Producers.Absent {
				if absent.State != record.Gap && absent.State != record.Failing && slices.ContainsFunc(l.fleet, func(p workload.Producer) bool { return p.ID == absent.ID && p.Skew == 0 }) {
					return fmt.Errorf("%s: %s stays absent", address, absent.ID)
				}
			}
		}
	}
	return nil
}

// audit reads from every server all raw samples, each declared query from both sources, and the plan.
func (l *Load) audit(ctx context.Context, end time.Time) {
	whole := l.whole(end)
	for server := range l.Servers() {
		l.dump(ctx, record.Dump, server, end)
		bySender := workload.Query{Expr: fmt.Sprintf(`{job="host",__sender__!=""}[%ds]`, int(whole.Seconds()))}
		l.askOne(ctx, l.question(record.BySender, bySender, end, "min_coverage", "0"), server, patience)
		for _, q := range workload.Declared {
			l.askOne(ctx, l.question(record.Audit, q, end), server, patience)
			q.Step, q.Range = 5*time.Second, whole
			l.askOne(ctx, l.question(record.Audit, q, end, "source", "exact"), server, patience)
		}
		l.auditSet(ctx, server)
	}
}

// AuditRestored reads all raw samples and the plan from the servers of a cluster that began with a backup of this one.
func (l *Load) AuditRestored(ctx context.Context, servers []string) {
	other := New(servers, nil, l.fleet, l.record)
	other.questions.Store(-other.questions.Load())
	now := time.Now()
	for server := range servers {
		// Nothing after the watermark is shown, and that stands still until the producers have been declared absent.
		_ = await(ctx, func() error { // If it never moves, the dump lacks samples.
			e := other.send(ctx, other.question(record.Other, workload.ReadBack, time.Now(), "min_coverage", "0"), server, queryTimeout)
			if c := e.Reply().Certificate; c == nil || record.Millis(c.Watermark) < now.UnixMilli() {
				return failure(e)
			}
			return nil
		})
		other.dump(ctx, record.Restored, server, now)
		other.auditSet(ctx, server)
	}
}

// whole is a range that reaches from end to before the first sample.
func (l *Load) whole(end time.Time) time.Duration {
	return time.Duration(end.UnixMilli()-l.pushers[0].Origin)*time.Millisecond + History
}

func (l *Load) dump(ctx context.Context, class string, server int, end time.Time) {
	all := workload.Query{Expr: fmt.Sprintf(`{job=~"host|push"}[%ds]`, int(l.whole(end).Seconds()))}
	// A selector without a name also waits for the rules, since it may select ALERTS. If that never ends, the checker finds samples missing.
	_ = await(ctx, func() error {
		e := l.send(ctx, l.question(record.Other, all, end, "min_coverage", "0"), server, patience)
		if c := e.Reply().Certificate; e.OK() && c != nil && record.Millis(c.Watermark) < end.UnixMilli() {
			return fmt.Errorf("the watermark is %.3f", c.Watermark)
		}
		return nil
	})
	l.askOne(ctx, l.question(class, all, end, "min_coverage", "0"), server, patience)
}

func (l *Load) auditSet(ctx context.Context, server int) {
	e := l.Get(ctx, l.set(server, "recurring"))
	var set struct{ Queries []any }
	_ = json.Unmarshal([]byte(e.Body), &set) // An unreadable set is an empty one.
	want := float64(len(workload.Declared))
	l.record.Add(record.Probe{Exchange: e, Kind: "the declared set", Required: true, Got: float64(len(set.Queries)), Min: want, Max: want})
}
