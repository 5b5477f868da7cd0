package ruler

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/notifier"

	"vouch/internal/clock"
	"vouch/internal/ruler/alert"
	"vouch/internal/sched/pause"
)

// now is the cluster's time, in Unix milliseconds.
func (r *Ruler) now() int64 { return r.cfg.Clock.Now().UnixMilli() }

// clockAlerts returns what this server has to say about clocks. Not to have heard from the others
// yet is no fault of any clock.
func (r *Ruler) clockAlerts() (all []alert.Alert) {
	for _, f := range r.cfg.Clock.Faults() {
		all = append(all, alert.ClockWrong(f, r.cfg.ExternalURL))
	}
	if doubt := r.cfg.Clock.Doubt(); doubt != nil && !errors.Is(doubt, clock.ErrUnset) {
		all = append(all, alert.TimeUnknown(r.cfg.Name, doubt, r.cfg.ExternalURL))
	}
	for i := range all {
		all[i].ActiveAt, all[i].FiredAt = r.now(), r.now()
	}
	return all
}

// reportOwn runs on every server, and goes past the log, since each may see something else.
// Its alerts bear no times, which may be just what is wrong. Alertmanager dates them by its own
// clock, and ends them when they have not been repeated for its resolve_timeout.
func (r *Ruler) reportOwn(ctx context.Context, s *sender) {
	sentAt := map[string]time.Time{}
	for pause.For(ctx, time.Second) {
		previous := sentAt
		sentAt = map[string]time.Time{}
		for _, a := range r.ownAlerts() {
			if sentAt[a.Key()] = previous[a.Key()]; time.Since(sentAt[a.Key()]) > resendEvery {
				s.Send(&notifier.Alert{Labels: a.Labels, Annotations: a.Annotations, GeneratorURL: r.cfg.ExternalURL + "/api/v1/alerts"})
				sentAt[a.Key()] = time.Now()
			}
		}
	}
}
