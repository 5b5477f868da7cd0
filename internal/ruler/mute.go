package ruler

import (
	"fmt"
	"slices"
	"time"
)

// The first live server notifies. A server that cannot is mute, and says so in its heartbeats. Then the next
// one notifies too, and so on. A mute server keeps trying, which is how it learns that the way is open again.
// Alertmanager takes the same alert from several servers for one.

const (
	// muteFor is how long a failure counts if nothing is tried after it.
	muteFor        = time.Minute
	noAlertmanager = "it was started without --alertmanager"
)

type deliveryFailure struct {
	err error
	at  time.Time
}

// mute says why some Alertmanager does not hear from this server, or is "".
func (r *Ruler) mute() (why string) {
	if !r.notifies() {
		return noAlertmanager
	}
	if r.cfg.Clock.Doubt() != nil {
		return "it does not know the time"
	}
	for _, v := range r.undelivered.Range {
		if f := v.(deliveryFailure); time.Since(f.at) < muteFor {
			why = max(why, f.err.Error())
		}
	}
	return why
}

// standsIn reports whether all the live servers before this one are mute, by a ledger that is known to be current.
func (r *Ruler) standsIn() bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	live, _ := r.ledger.Live()
	place := slices.Index(live, r.cfg.Name)
	return r.confirmedLately() && place > 0 && !slices.ContainsFunc(live[:place], func(name string) bool { return r.ledger.Servers[name].Mute == "" })
}

// MuteServers has a sentence for each live server that cannot notify, unless none is meant to.
func (r *Ruler) MuteServers() (all []string) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	live, _ := r.ledger.Live()
	if !slices.ContainsFunc(live, func(name string) bool { return r.ledger.Servers[name].Mute != noAlertmanager }) {
		return nil
	}
	for _, name := range live {
		if why := r.ledger.Servers[name].Mute; why != "" {
			all = append(all, fmt.Sprintf("%s cannot notify Alertmanager: %s", name, why))
		}
	}
	return all
}
