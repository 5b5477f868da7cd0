package ruler

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"vouch/internal/promql/engine"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/notify"
)

func TestAlertsAreReadAtTheTimeAskedFor(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("f", "groups: [{name: g, rules: [{alert: Always, expr: vector(1)}]}]")
	d.Advance(15 * time.Second)
	d.catchUp()
	d.AdvanceWithoutTick()
	if m := engine.ToMatrix(must(d.Ask("ALERTS", engine.Grid{Start: d.Now(), End: d.Now()})).Value); len(m) != 1 || m[0].Floats[0].T != d.Now() {
		t.Errorf("at %d it gives %v", d.Now(), m)
	}
}

// A stoppedServer is a desk's server at one moment.
type stoppedServer struct {
	notifierSource
	ledger *alert.Ledger
	now    int64
}

func (s stoppedServer) ReadLedger(read func(*alert.Ledger, int64)) { read(s.ledger, s.now) }
func (stoppedServer) Unconfirmed() (time.Duration, bool)           { return 0, true }
func (stoppedServer) NeverReady() bool                             { return false }
func (stoppedServer) OwnAlerts() []alert.Alert                     { return nil }

// firstPost returns what a server posts as it begins to notify. It has only the ledger.
func (d *desk) firstPost() (alerts []notifier.Alert) {
	posted := make(chan []notifier.Alert, 100)
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost { // It keeps no list.
			return
		}
		var alerts []notifier.Alert
		must(0, json.NewDecoder(r.Body).Decode(&alerts))
		posted <- alerts
	}))
	defer endpoint.Close()
	d.record(alert.Record{Server: "a"})
	n := notify.New(notify.Config{Name: "a", Server: stoppedServer{notifierSource{d.Ruler}, d.Ledger(), d.Now()}, Logger: quiet})
	n.Configure(must(Settings{Alertmanagers: []string{endpoint.URL}}.alertingConfig()))
	ctx, stop := context.WithCancel(d.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { n.Run(ctx) })
	return slices.DeleteFunc(<-posted, func(a notifier.Alert) bool { return a.Name() == "Always" })
}

func (d *desk) annotationsSent(name string) labels.Labels {
	alerts := d.firstPost()
	return alerts[slices.IndexFunc(alerts, func(a notifier.Alert) bool { return a.Name() == name })].Annotations
}

func TestAReloadTakesTheNewAlertmanagersAndExternalLabels(t *testing.T) {
	d := newDesk(t, epoch)
	d.cfg.ConfigFile = filepath.Join(t.TempDir(), "prometheus.yml")
	reload := func(text string) (heartbeat alert.Record, err error) {
		must(0, os.WriteFile(d.cfg.ConfigFile, []byte(text), 0o644))
		err = d.Reload(t.Context())
		d.notifier.Report(&heartbeat)
		return heartbeat, err
	}
	if h, err := reload("global: {external_labels: {site: north}}\nalerting: {alertmanagers: [{static_configs: [{targets: [nobody]}]}]}"); err != nil || !h.Notifies {
		t.Fatalf("the heartbeat is %+v after %v", h, err)
	}
	for _, mistake := range []string{"alerting: {alertmanager: []}", "", "\n"} {
		if h, err := reload(mistake); !errors.As(err, new(Invalid)) || !h.Notifies {
			t.Errorf("%q gives %v, and the heartbeat %+v", mistake, err, h)
		}
	}
	d.load("f", `groups: [{name: g, rules: [{alert: A, expr: vector(1), annotations: {site: "{{ $externalLabels.site }}"}}]}]`)
	d.Advance(time.Minute)
	d.catchUp()
	if _, s := d.named("A"); s.Alerts[0].Annotations.Get("site") != "north" {
		t.Errorf("the annotations are %s", s.Alerts[0].Annotations)
	}
}

// briefly loads a rule that is true for its first steps, and one that makes sure that there is something to post.
func (d *desk) briefly(interval string, seconds int64) {
	d.load("f", fmt.Sprintf("groups: [{name: g, interval: %s, rules: [{alert: Brief, expr: vector(time()) <= %d}, {alert: Always, expr: vector(1)}]}]", interval, epoch/1000+seconds))
}

func TestTheNextServerSendsAResolutionThatAlertmanagerMayLack(t *testing.T) {
	for name, c := range map[string]struct {
		untilCommitted, untilTakeover time.Duration
		sent                          bool
	}{
		"it ended early in an outage":           {20 * time.Minute, 0, true},
		"rules stood still while it was resent": {2 * time.Hour, 0, true},
		"it ended just before an outage":        {time.Minute, 20 * time.Minute, true},
		"Alertmanager has let it lapse":         {time.Minute, 61 * time.Minute, false},
	} {
		d := newDesk(t, epoch)
		d.briefly("1m", 60)
		for _, wait := range []time.Duration{time.Minute, c.untilCommitted, c.untilTakeover} {
			d.Advance(wait)
			d.catchUp()
		}
		if alerts := d.firstPost(); c.sent != (len(alerts) == 1 && alerts[0].ResolvedAt(time.UnixMilli(d.Now()))) {
			t.Errorf("%s: it posts %v", name, alerts)
		}
	}
}

func TestAnAlertThatIsOverBeforeItIsRaisedIsSentAsFiringHoweverShortTheDelay(t *testing.T) {
	d := newDesk(t, epoch)
	d.briefly("2s", 8)
	d.Advance(12 * time.Second)
	d.catchUp()
	if alerts := d.firstPost(); len(alerts) != 1 || alerts[0].EndsAt.UnixMilli() != d.Now()+8000 {
		t.Errorf("an alert of 8 s is posted as %v", alerts)
	}
}

// It fires from 2 s to 10 s, and its end is decided at 11 s.
func TestAnAlertResolvesAtOnceUnlessItWasRaisedLaterThanItWasEnded(t *testing.T) {
	for raised, endsAt := range map[time.Duration]int64{3 * time.Second: 10_000, 4 * time.Second: 10_000, 7 * time.Second: 15_000} {
		d := newDesk(t, epoch)
		d.briefly("2s", 8)
		for _, wait := range []time.Duration{raised, 11*time.Second - raised} {
			d.Advance(wait)
			d.catchUp()
		}
		if alerts := d.firstPost(); len(alerts) != 1 || alerts[0].EndsAt.UnixMilli() != epoch+endsAt {
			t.Errorf("raised after %v, it is posted as %v", raised, alerts)
		}
	}
}

// The alert may have fired again since the backup, and Alertmanager would take the old end for that episode's. Or it may never have got that end.
func TestAResolutionFromBeforeARestoreIsSentOnlyOnceItsRuleHasCaughtUp(t *testing.T) {
	for name, c := range map[string]struct {
		seconds  int64
		caughtUp bool
		sent     int
	}{
		"the backup has the end":      {60, false, 0},
		"and the alert is still over": {60, true, 1},
		"it ends after the lost time": {240, true, 1},
	} {
		d := newDesk(t, epoch)
		d.briefly("1m", c.seconds)
		d.record(alert.Record{Members: []string{"a"}})
		for minute := range 6 {
			if minute == 2 {
				d.breaks = []uint64{d.ledger.Position}
			}
			d.Advance(time.Minute)
			d.record(alert.Record{})
			if minute == 2 && !c.caughtUp {
				break
			}
			d.catchUp()
		}
		if alerts := d.firstPost(); len(d.ledger.Ended) != 1 || len(alerts) != c.sent {
			t.Errorf("%s: %d alerts have ended, and it posts %v", name, len(d.ledger.Ended), alerts)
		}
	}
}
