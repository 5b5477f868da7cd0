package ruler

import (
	"context"
	"errors"
	"time"

	"vouch/internal/promql/partial"
	"vouch/internal/query"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/recorder"
	"vouch/internal/ruler/rule"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/refusal"
)

const (
	healthEvery = time.Second
	// healthRest keeps the rules that nobody reads to a twentieth of one core, however many there are.
	healthRest = 20

	// keptFor is how long a server keeps a rule current after a client last read it there, in milliseconds.
	keptFor   = 15 * 60_000
	keepEvery = 250 * time.Millisecond
)

// Health is how a recording rule fared when this server last evaluated it.
type Health struct {
	Known bool
	Error string
	Took  time.Duration
}

// Health reports on a recording rule.
func (r *Ruler) Health(written *rule.Rule) Health {
	if rules := r.rules.Load(); rules != nil && rules.IsOverruled(written) {
		return Health{Known: true, Error: "it is in the shadow, and a live rule records that name in its place; give it another name"}
	}
	each := r.KnownRecordings().Book().Find(written.Definition())
	if each == nil {
		return Health{}
	}
	found, _ := r.health.Load(each)
	h, _ := found.(Health)
	if why, failing := r.unarchived.Load(each.Term); failing && h.Error == "" {
		h.Known = true
		h.Error = why.(string)
	}
	return h
}

func (r *Ruler) awaitRecording(ctx context.Context) bool {
	return r.await(ctx, func(l *alert.Ledger) bool { return len(l.Rules().Recording) > 0 }) == nil
}

// checkRecordings evaluates each rule's newest step now and then. That shows whether it fails, and leaves the history that it reads in tiles.
func (r *Ruler) checkRecordings(ctx context.Context) {
	for r.awaitRecording(ctx) && pause.For(ctx, healthEvery) {
		book := r.KnownRecordings().Book()
		for _, each := range book.Rules {
			if _, known := r.health.Load(each); !known && ctx.Err() == nil { // A new rule's history may take half a core.
				pause.For(ctx, min(r.checkRecording(ctx, each), healthEvery))
			}
		}
		for _, each := range book.Rules {
			if r.KnownRecordings().Book() != book || ctx.Err() != nil {
				break
			} else if isNeglected(each, r.cfg.Engine.Now()) {
				pause.For(ctx, healthRest*min(r.checkRecording(ctx, each), healthEvery))
			}
		}
		for key := range r.health.Range {
			if each := key.(*rulebook.Rule); r.KnownRecordings().Book().Find(each.Definition) != each {
				r.health.Delete(key)
			}
		}
	}
}

func isRead(each *rulebook.Rule, now int64) bool { return now-each.ReadAt.Load() < keptFor }

func isNeglected(each *rulebook.Rule, now int64) bool {
	return !isRead(each, now) && each.Kept.Load() < partial.Floor(now-each.Delay(), each.Interval)-each.Interval
}

// keepRecordings evaluates each step of the rules that clients read here as soon as it is complete.
func (r *Ruler) keepRecordings(ctx context.Context) {
	for r.awaitRecording(ctx) && pause.For(ctx, keepEvery) {
		ctx := lease.AskedAt(ctx, time.Now()) // One echo of the other servers does for the whole round.
		now := r.cfg.Engine.Now()
		shards, err := r.cfg.Engine.ShardsAtHand(ctx)
		for _, each := range r.KnownRecordings().Book().Rules {
			if err == nil && ctx.Err() == nil && isRead(each, now) && r.hasNewStep(each, shards, now) {
				r.checkRecording(ctx, each)
			}
		}
	}
}

func (r *Ruler) hasNewStep(each *rulebook.Rule, shards []shard.Reader, now int64) bool {
	next := each.Kept.Load() + each.Interval
	if next+each.Delay() > now {
		return false
	}
	watch, err := r.cfg.Engine.WatchRule(each)
	return err == nil && watch.Complete(shards, next)
}

// checkRecording evaluates a rule's newest step, and returns how long that took.
func (r *Ruler) checkRecording(ctx context.Context, each *rulebook.Rule) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, evalTimeout)
	defer cancel()
	began := time.Now()
	step, err := recorder.Advance(ctx, r.cfg.Engine, each, r.cfg.Options)
	h := Health{Known: true, Took: time.Since(began)}
	if refused, ok := errors.AsType[*refusal.Error](err); query.Failed(err) || ok && refused.Final {
		h.Error = err.Error()
	} else if err != nil {
		return h.Took // That says nothing of the rule.
	}
	each.Kept.Store(step)
	r.health.Store(each, h)
	return h.Took
}
