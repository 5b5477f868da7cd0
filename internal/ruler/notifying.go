package ruler

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"vouch/internal/clock"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/notify"
)

func (r *Ruler) newNotifier() *notify.Notifier {
	return notify.New(notify.Config{
		Name:        r.cfg.Name,
		ExternalURL: r.cfg.ExternalURL,
		Plain:       r.cfg.Plain,
		Server:      notifierSource{r},
		Registry:    r.cfg.Registry,
		Logger:      r.cfg.Logger,
	})
}

// Reload reads --alerting-config and the rule files again. A mistake in either changes nothing.
func (r *Ruler) Reload(ctx context.Context) error {
	if r.cfg.ConfigFile == "" {
		return r.reloadFiles(ctx)
	}
	alerting, err := r.cfg.alertingConfig()
	if err != nil {
		return Invalid{err}
	}
	content, _ := os.ReadFile(r.cfg.ConfigFile) // It has just been read.
	if len(bytes.TrimSpace(content)) == 0 && len(alerting.AlertingConfig.AlertmanagerConfigs) < r.notifier.Sets() {
		return Invalid{errors.New("--alerting-config is empty, so its Alertmanagers would get no pages; if that is meant, write `alerting: {}` in it")}
	}
	before := r.defaults.Load()
	r.takeDefaults(alerting)
	if len(r.cfg.Files) > 0 {
		err = r.reloadFiles(ctx)
	}
	// A server that cannot reach the log must still be able to page that it cannot.
	if _, mistaken := errors.AsType[Invalid](err); !mistaken {
		r.takeAlerting(alerting)
	} else {
		r.defaults.Store(before)
	}
	return err
}

// Alertmanagers returns the URLs of those that this server notifies.
func (r *Ruler) Alertmanagers() []string { return r.notifier.URLs() }

// MuteServers has a sentence for each live server that cannot notify, unless none is meant to.
func (r *Ruler) MuteServers() (all []string) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if !r.ledger.HasAlertmanager() {
		return nil
	}
	live, _ := r.ledger.Live()
	for _, name := range live {
		if why := r.ledger.Servers[name].Mute; why != "" {
			all = append(all, fmt.Sprintf("%s cannot notify Alertmanager: %s", name, why))
		}
	}
	return all
}

// A notifierSource implements notify.Server.
type notifierSource struct{ r *Ruler }

func (s notifierSource) ReadLedger(read func(*alert.Ledger, int64)) {
	if !s.r.Ready() || s.r.cfg.Clock.Doubt() != nil { // An end that is dated too early would resolve an alert.
		return
	}
	now := s.r.now()
	s.r.mu.RLock()
	defer s.r.mu.RUnlock()
	read(s.r.ledger, now)
}

func (s notifierSource) Unconfirmed() (time.Duration, bool) {
	return s.r.unconfirmed(), s.r.confirmedLately()
}

func (s notifierSource) NeverReady() bool {
	lacksMajority := !s.r.Ready() || errors.Is(s.r.cfg.Clock.Doubt(), clock.ErrUnset)
	return lacksMajority && time.Since(s.r.opened) > millis(alert.UnknownAfter)
}

func (s notifierSource) OwnAlerts() []alert.Alert { return s.r.ownAlerts() }

func (s notifierSource) Asked(e *alert.Occurrence) (expr string, in reading.Kind) {
	rules := s.r.rules.Load()
	if rules == nil || rules.Alerting[e.Rule] == nil {
		return e.Expr, reading.Gone
	}
	each := rules.Alerting[e.Rule]
	return s.r.KnownRecordings().Book().AsDue(e.Expr, each.Group.Offset), s.r.evaluator.FirstReading(each)
}
