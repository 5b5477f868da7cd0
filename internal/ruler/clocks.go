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
	sentAt, others := map[string]time.Time{}, notifyLoop{Ruler: r}
	for pause.For(ctx, time.Second) {
		previous, alerts := sentAt, r.ownAlerts()
		sentAt = map[string]time.Time{}
		if r.neverReady() && !others.othersDecide(ctx, time.Now()) { // The cluster's clock stands still until it is set.
			alerts = append(alerts, alert.Unready(r.cfg.Name, r.cfg.ExternalURL))
		}
		for _, a := range alerts {
			if sentAt[a.Key()] = previous[a.Key()]; time.Since(sentAt[a.Key()]) > resendEvery {
				s.Send(&notifier.Alert{Labels: a.Labels, Annotations: a.Annotations, GeneratorURL: r.cfg.ExternalURL + "/api/v1/alerts"})
				sentAt[a.Key()] = time.Now()
			}
		}
	}
}

// neverReady reports whether the server has long lacked the rules or the time, for both of which it needs
// a majority. Its notifyLoop waits for them, and so cannot say that rules are unknown.
func (r *Ruler) neverReady() bool {
	return time.Since(r.opened) > millis(alert.UnknownAfter) && (!r.Ready() || errors.Is(r.cfg.Clock.Doubt(), clock.ErrUnset))
}
