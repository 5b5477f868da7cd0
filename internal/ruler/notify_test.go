package ruler

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"vouch/internal/promql/engine"
	"vouch/internal/ruler/alert"
)

func TestTheNotifyingServerRetriesAndReportsUnknownRules(t *testing.T) {
	var down atomic.Bool
	posted := make(chan notifier.Alert, 100)
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var alerts []notifier.Alert
		must(0, json.NewDecoder(r.Body).Decode(&alerts))
		if down.Swap(false) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		for _, a := range alerts {
			posted <- a
		}
	}))
	defer endpoint.Close()
	d := newDesk(t, epoch)
	d.cfg.Name, d.opened, d.alerting = "b", time.Now(), must(Settings{Alertmanagers: []string{endpoint.URL}}.alertingConfig())
	s := notifyLoop{Ruler: d.Ruler, sender: must(d.startSender())}
	defer s.sender.close()
	round := func(after time.Duration, live ...string) {
		d.Advance(after)
		for _, name := range live {
			d.record(alert.Record{Server: name})
		}
		d.confirmed.Store(int64(time.Since(d.opened) + time.Hour)) // However slow this machine is.
		s.round(t.Context(), time.UnixMilli(d.Now()))
	}
	expect := func(name string, resolved bool) {
		t.Helper()
		eventually(t, name+" is posted", func() bool { return len(posted) > 0 })
		if a := <-posted; a.Name() != name || a.ResolvedAt(time.UnixMilli(d.Now())) != resolved {
			t.Fatalf("got %+v, want %s", a, name)
		}
	}
	d.load("f", "groups: [{name: g, rules: [{alert: Always, expr: vector(1)}]}]")
	d.Advance(15 * time.Second)
	d.catchUp()
	round(0, "a", "b")
	if !s.resentAt.IsZero() {
		t.Error("it speaks out of turn")
	}

	down.Store(true)
	round(4*time.Second, "b") // It takes over.
	eventually(t, "the post has failed", s.sender.failed.Load)
	round(4*time.Second, "b")
	expect("Always", false)

	round(3*time.Minute, "b")
	expect("VouchRulesUnknown", false)
	expect("Always", false)
	d.catchUp()
	round(time.Second, "b")
	expect("VouchRulesUnknown", true)
}

// Alertmanager never brings the end of a firing alert forward, unless it is told of one that is past.
func TestAnAlertThatWasMadeToLastIsResolvedWhenItsTimeIsUp(t *testing.T) {
	for name, c := range map[string]struct {
		behind    time.Duration
		takesOver bool
	}{
		"in time for a resend": {behind: 3 * time.Minute},
		"too old for a resend": {behind: resendEnded - time.Second},
		"by another server":    {behind: resendEnded - time.Second, takesOver: true},
	} {
		t.Run(name, func(t *testing.T) {
			var resolved atomic.Bool
			d := newDesk(t, epoch)
			ended := &alert.Occurrence{EndedAt: epoch - c.behind.Milliseconds(), Alert: alert.Alert{
				Instance: alert.Instance{Labels: labels.FromStrings("alertname", "Late")}, FiredAt: epoch - c.behind.Milliseconds() - 40_000, RaisedAt: epoch}}
			endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				var alerts []notifier.Alert
				must(0, json.NewDecoder(r.Body).Decode(&alerts))
				resolved.Store(alerts[len(alerts)-1].EndsAt.UnixMilli() == ended.EndedAt)
			}))
			defer endpoint.Close()
			d.opened, d.alerting = time.Now(), must(Settings{Alertmanagers: []string{endpoint.URL}}.alertingConfig())
			d.ledger.Ended = []*alert.Occurrence{ended}
			s := notifyLoop{Ruler: d.Ruler, sender: must(d.startSender())}
			defer s.sender.close()
			for _, second := range []int64{0, 31, 41} {
				if second == 41 || !c.takesOver {
					s.round(t.Context(), time.UnixMilli(epoch+second*1000))
				}
				if second < 40 && !c.takesOver && !s.busy(d.ledger) {
					t.Error("with no rule left, the loop would rest before that")
				}
			}
			eventually(t, "it is resolved", resolved.Load)
		})
	}
}

func TestPlainNotificationsAreAsPrometheusSendsThem(t *testing.T) {
	posted := make(chan []notifier.Alert, 100)
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []notifier.Alert
		must(0, json.NewDecoder(r.Body).Decode(&alerts))
		posted <- alerts
	}))
	defer endpoint.Close()
	d := newDesk(t, epoch)
	d.cfg.Name, d.cfg.Plain, d.opened, d.alerting = "a", true, time.Now(), must(Settings{Alertmanagers: []string{endpoint.URL}}.alertingConfig())
	s := notifyLoop{Ruler: d.Ruler, sender: must(d.startSender()), plainSentAt: map[string]time.Time{}}
	defer s.sender.close()
	d.load("f", "groups: [{name: g, rules: [{alert: Always, expr: vector(1), annotations: {a: b}}]}]")
	for round := range 9 {
		d.Advance(15 * time.Second)
		d.catchUp()
		d.record(alert.Record{Server: "a"})
		d.confirmed.Store(int64(time.Since(d.opened) + time.Hour))
		s.round(t.Context(), time.UnixMilli(d.Now()))
		if round%4 != 0 { // Anything sent in between would come first, with an earlier end.
			continue
		}
		if a := (<-posted)[0]; a.Annotations.String() != `{a="b"}` || a.EndsAt.UnixMilli() != d.Now()+4*60_000 {
			t.Fatalf("round %d: got %+v", round, a)
		}
	}
}

func TestAThawedServerIsNotUnknownUnlessItStaysCutOff(t *testing.T) {
	d := newDesk(t, epoch)
	d.cfg.Name, d.opened, d.alerting = "b", time.Now().Add(-time.Hour), must(Settings{}.alertingConfig())
	s := notifyLoop{Ruler: d.Ruler, sender: must(d.startSender())}
	defer s.sender.close()
	d.load("f", "groups: [{name: g, rules: [{alert: Always, expr: vector(1)}]}]")
	d.confirmed.Store(1) // A hour ago.
	s.round(t.Context(), time.UnixMilli(d.Now()))

	d.Advance(3 * time.Minute)
	for awake := time.Duration(0); awake <= frozenAfter; awake += time.Second {
		s.round(t.Context(), time.UnixMilli(d.Now()))
		if s.longUnknown != nil {
			t.Fatalf("%s after waking, it believes %v", awake, s.longUnknown)
		}
		d.Advance(time.Second)
	}
	s.round(t.Context(), time.UnixMilli(d.Now()))
	if s.unknownAt.IsZero() {
		t.Error("it is cut off, and does not say so")
	}
}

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

func TestAnAlertIsNotResolvedWhileAnotherRuleFiresIt(t *testing.T) {
	posted := make(chan []notifier.Alert, 100)
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []notifier.Alert
		must(0, json.NewDecoder(r.Body).Decode(&alerts))
		posted <- alerts
	}))
	defer endpoint.Close()
	d := newDesk(t, epoch)
	d.cfg.Name, d.opened, d.alerting = "a", time.Now(), must(Settings{Alertmanagers: []string{endpoint.URL}}.alertingConfig())
	s := notifyLoop{Ruler: d.Ruler, sender: must(d.startSender())}
	defer s.sender.close()
	expect := func(when string, resolved bool) {
		t.Helper()
		d.Advance(time.Second)
		d.confirmed.Store(int64(time.Since(d.opened) + time.Hour))
		s.round(t.Context(), time.UnixMilli(d.Now()))
		if alerts := <-posted; len(alerts) != 1 || alerts[0].ResolvedAt(time.UnixMilli(d.Now())) != resolved {
			t.Fatalf("%s, it posts %+v", when, alerts)
		}
	}
	for _, file := range []string{"old", "new"} {
		d.load(file, "groups: [{name: g, rules: [{alert: Always, expr: vector(1)}]}]")
	}
	d.Advance(15 * time.Second)
	d.catchUp()
	d.record(alert.Record{Server: "a"})
	expect("with both rules", false)
	for _, file := range []string{"old", "new"} {
		d.load(file, "groups: []")
		d.outbox = append(d.outbox, d.ledger.Ended...) // The desk has emptied it.
		expect("without the "+file+" rule", file == "new")
	}
}

// firstPost returns what a server posts as it begins to notify. It has been told of nothing that the ledger did before.
func (d *desk) firstPost() (alerts []notifier.Alert) {
	posted := make(chan []notifier.Alert, 100)
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []notifier.Alert
		must(0, json.NewDecoder(r.Body).Decode(&alerts))
		posted <- alerts
	}))
	defer endpoint.Close()
	d.cfg.Name, d.opened, d.alerting = "a", time.Now(), must(Settings{Alertmanagers: []string{endpoint.URL}}.alertingConfig())
	s := notifyLoop{Ruler: d.Ruler, sender: must(d.startSender())}
	defer s.sender.close()
	d.record(alert.Record{Server: "a"})
	d.confirmed.Store(int64(time.Since(d.opened) + time.Hour)) // However slow this machine is.
	s.round(d.t.Context(), time.UnixMilli(d.Now()))
	return slices.DeleteFunc(<-posted, func(a notifier.Alert) bool { return a.Name() == "Always" })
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

func TestAnAlertThatWasRaisedALittleLateResolvesAtOnce(t *testing.T) {
	d := newDesk(t, epoch)
	d.briefly("2s", 8)
	for _, wait := range []time.Duration{7 * time.Second, 4 * time.Second} {
		d.Advance(wait)
		d.catchUp()
	}
	if alerts := d.firstPost(); len(alerts) != 1 || alerts[0].EndsAt.UnixMilli() != epoch+10_000 {
		t.Errorf("it is posted as %v", alerts)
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
