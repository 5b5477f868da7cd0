package ruler

import (
	"context"
	"slices"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/alert"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/shard"
)

const (
	refusalsEvery = 5 * time.Second
	// refusedFor is how long the alert outlasts a refusal. It is longer than a usual scrape interval.
	refusedFor = 2 * 60_000
)

// ownAlerts returns the built-in alerts that this server raises by itself.
func (r *Ruler) ownAlerts() []alert.Alert {
	all := append(r.clockAlerts(), r.otherRulers.alerts(r.cfg.Engine.Now(), r.cfg.ExternalURL)...)
	if refused := r.refused.Load(); refused != nil {
		all = append(all, *refused)
	}
	if excused := r.excused.Load(); excused != nil {
		all = append(all, *excused...)
	}
	if r.cfg.ServerAlerts != nil {
		all = append(all, r.cfg.ServerAlerts(r.cfg.ExternalURL)...)
	}
	return all
}

// SamplesRefused returns what the alert of that name says, or "" unless it fires.
func (r *Ruler) SamplesRefused() string {
	a := r.refused.Load()
	if a == nil {
		return ""
	}
	return a.Annotations.Get("summary") + " " + a.Annotations.Get("description")
}

func (r *Ruler) watchRefusals(ctx context.Context) {
	for pause.For(ctx, refusalsEvery) {
		if shards, err := r.cfg.Engine.Shards(ctx); err == nil {
			r.noteRefusals(shards, r.now())
			r.noteExcused(shards)
		}
	}
}

// noteRefusals looks in two places. Every server knows who lacks series because of a limit. But only a
// shard's owners know why, or that a sample was refused whose time lies far from the present.
func (r *Ruler) noteRefusals(shards []shard.Reader, now int64) {
	var producers []string
	var last rosterview.Refusal
	for _, s := range shards {
		// A refused sample is missing for a lookback, unless its series has ended or been taken since.
		s.Roster().Absences(s.Position(), now-refusedFor+engine.Lookback.Milliseconds(), func(c *rosterview.Catalog, a *rosterview.Absence) {
			if a.Cause == rosterview.Limited && !a.Open() {
				producers = append(producers, c.ID)
			}
		})
		if one := s.Roster().LastRefusal(); one != nil && one.At > now-refusedFor {
			producers = append(producers, one.Producer)
			if one.At > last.At {
				last = *one
			}
		}
	}
	if producers == nil {
		r.refused.Store(nil)
		return
	}
	slices.Sort(producers)
	a := alert.SamplesRefused(slices.Compact(producers), last, r.cfg.ExternalURL)
	a.ActiveAt = now
	a.FiredAt = now
	if before := r.refused.Load(); before != nil {
		a.ActiveAt = before.ActiveAt
		a.FiredAt = before.FiredAt
	}
	r.refused.Store(&a)
}
