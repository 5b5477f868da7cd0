package store

import (
	"context"
	"fmt"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/feeds"
	"vouch/internal/storage/store/logrecord"
)

const (
	disputesEvery  = time.Second
	disputeTimeout = 10 * time.Second
)

// A Report raises the alarm on a summary that was wrong.
type Report func(ctx context.Context, expr, cut, detail string) error

// SettleDisputes puts in the log what this server's audits of collectors have found, until ctx ends.
// Only so do the other replicas and the results caches drop what they have from such a collector.
func (s *Store) SettleDisputes(ctx context.Context, report Report) {
	for pause.For(ctx, disputesEvery) {
		for _, t := range s.handles {
			if core := t.local(); core != nil {
				for _, d := range core.Summaries().Disputes() {
					s.settle(ctx, t.stream, d, report)
				}
			}
		}
	}
}

// settle need not insist, since a dispute lasts until its record has been applied.
func (s *Store) settle(ctx context.Context, stream string, d feeds.Dispute, report Report) {
	ctx, cancel := context.WithTimeout(ctx, disputeTimeout)
	defer cancel()
	r := logrecord.Record{Flags: logrecord.IsDistrust | logrecord.FromMirror, Time: s.cfg.Clock.Now().UnixMilli(), Distrusted: d.Producer}
	if _, err := s.cfg.Log.Append(ctx, stream, r.AppendHeader(nil)); err != nil {
		return
	}
	detail := fmt.Sprintf("The collector of %q sent a partial for %s that its samples do not give. The servers have computed its past steps again, "+
		"and do without its partials for a day.", d.Producer, time.UnixMilli(d.Step).UTC().Format(time.RFC3339))
	err := report(ctx, d.Expr, "", detail)
	s.cfg.Logger.Error("a collector's partial is not what its samples give, so the servers compute its steps; see VouchSummaryWrong in the runbook",
		"producer", d.Producer, "query", d.Expr, "alerted", err == nil)
}
