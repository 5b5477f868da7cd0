package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/sched/pause"
)

const (
	// PlanSet is the plan's set that the ruler keeps to itself.
	PlanSet = "vouch-rules"

	// Summaries reach back this far, so that rechecking a rule that has moved here reads no raw samples.
	alertingHistory = alert.RecheckFor*time.Millisecond + time.Minute

	upkeepEvery = time.Second
)

// upkeep keeps the plan in step with the rules, and the stream short. That is the notifying server's job. With
// only recording rules there is no notifying server, and every server does it.
func (r *Ruler) upkeep(ctx context.Context) {
	// A planBasis is all that PlanSet follows from. Learned queries change the plan every second, and are no part of it.
	type planBasis struct {
		rules      *rule.Set
		book, sets uint64
	}
	var declared planBasis
	due := func(l *alert.Ledger) bool {
		return len(l.Files) > 0 || l.Rules() != declared.rules || r.snapshotIsDue()
	}
	for r.await(ctx, due) == nil && pause.For(ctx, upkeepEvery) {
		rules := r.rules.Load()
		if !r.cfg.Control.Ready() || len(rules.Alerting) > 0 && !r.notifying() {
			continue
		}
		round, cancel := context.WithTimeout(ctx, editTimeout)
		err := cmp.Or(r.followTeams(round), r.compact(round))
		if basis := (planBasis{rules, r.KnownRecordings().Book().ID, r.cfg.Control.SetsEdited()}); err == nil && basis != declared {
			if err = r.declare(round); err == nil {
				declared = basis
			}
		}
		cancel()
		if err != nil && ctx.Err() == nil {
			r.cfg.Logger.Warn("cannot bring the rules' files or their plan up to date; retrying; if this lasts, see `vouch status`", "err", err)
		}
	}
}

// PlanRecorded plans at once what the declared sets need of recording rules. It returns a version that has that, or 0 if there are none.
func (r *Ruler) PlanRecorded(ctx context.Context) (version uint64, _ error) {
	if _, err := r.write(ctx, alert.Record{}); err != nil {
		return 0, fmt.Errorf("the set is saved, but this server cannot tell which names are recorded; send it again: %w", err)
	}
	if rules := r.rules.Load(); rules == nil {
		return 0, errNotReady
	} else if len(rules.Rules) == len(rules.Alerting) {
		return 0, nil
	}
	err := r.declare(ctx)
	return r.cfg.Control.Plan().Version, err
}

// declare makes PlanSet what the rules need.
func (r *Ruler) declare(ctx context.Context) (err error) {
	sets := r.cfg.Control.Sets()
	switch queries := planned(r.rules.Load(), r.KnownRecordings().Book(), sets); {
	case slices.Equal(queries, sets[PlanSet]):
	case len(queries) == 0:
		_, err = r.cfg.Control.Delete(ctx, PlanSet)
	default:
		_, err = r.cfg.Control.PutParsed(ctx, PlanSet, queries)
	}
	if err != nil {
		return fmt.Errorf("the rules are saved, but not planned yet: %w", err)
	}
	return nil
}

// planned returns what the rules need summaries of, and what the queries of other sets that read rules do.
// The planner knows nothing of recording rules, so that a plan depends on the control stream alone.
func planned(rules *rule.Set, book *rulebook.Book, sets map[string][]plan.Query) (queries []plan.Query) {
	seen := make(map[plan.Query]bool, len(rules.Rules))
	add := func(q plan.Query) {
		q = q.Bounded() // An earlier release may have saved any interval.
		if !seen[q] {
			queries = append(queries, q)
			seen[q] = true
		}
	}
	for _, r := range rules.Rules {
		if r.Records {
			continue
		}
		expr, shift := r.Shifted(book)
		for _, need := range book.Needs(expr) {
			if need.Interval == 0 {
				add(plan.Query{Expr: need.Expr, Step: millis(r.SummaryStep(shift)), Range: alertingHistory + min(millis(r.Group.Offset+shift), plan.MaxSpan), Urgent: true})
			}
		}
	}
	for _, r := range book.Rules {
		for _, need := range r.Needs() {
			add(plan.Query{Expr: need.Expr, Step: millis(need.Interval), Range: query.RuleHistory, Urgent: true})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(sets)) {
		for i := 0; i < len(sets[name]) && name != PlanSet; i++ {
			for _, q := range neededBy(sets[name][i], book) {
				add(q)
			}
		}
	}
	return queries
}

// neededBy returns what a declared query needs beyond its own text and the rules' last hour.
func neededBy(declared plan.Query, book *rulebook.Book) (all []plan.Query) {
	for _, need := range book.Needs(declared.Expr) {
		q := declared
		q.Expr = need.Expr
		if need.Interval != 0 && q.Step.Milliseconds()%need.Interval != 0 {
			q.Step = millis(need.Interval)
		}
		if need.Expr != declared.Expr && (need.Interval == 0 || q.Range > query.RuleHistory) {
			all = append(all, q)
		}
	}
	return all
}

// compact takes a snapshot when one is due, and trims the stream behind it. Several servers may do
// so at once: a trim spares every snapshot newer than its own.
func (r *Ruler) compact(ctx context.Context) error {
	r.mu.RLock()
	due := r.snapshotIsDue()
	r.mu.RUnlock()
	if !due {
		return nil
	}
	position, err := r.snapshot(ctx)
	if errors.Is(err, statelog.ErrTooLarge) { // Trying again at once would only take the memory again.
		r.mu.Lock()
		r.backlog = 0
		r.mu.Unlock()
	}
	if err != nil || !pause.For(ctx, statelog.TrimDelay) {
		return err
	}
	return r.cfg.Log.Trim(ctx, Stream, position+1)
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }
