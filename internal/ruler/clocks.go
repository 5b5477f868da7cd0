package ruler

import (
	"errors"

	"vouch/internal/clock"
	"vouch/internal/ruler/alert"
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
