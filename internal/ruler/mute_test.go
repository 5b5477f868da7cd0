package ruler

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/notifier"

	"vouch/internal/ruler/alert"
)

// An inbox stands in for Alertmanager.
type inbox struct {
	refusal atomic.Int32 // a status
	names   sync.Map
	empty   atomic.Int32 // posts
}

func (b *inbox) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var alerts []notifier.Alert
	if status := b.refusal.Load(); status != 0 {
		w.WriteHeader(int(status))
	} else if json.NewDecoder(r.Body).Decode(&alerts) == nil {
		if len(alerts) == 0 {
			b.empty.Add(1)
		}
		for _, a := range alerts {
			b.names.Store(a.Name(), true)
		}
	}
}

func (b *inbox) await(t *testing.T, name string) {
	t.Helper()
	eventually(t, name+" is posted", func() bool { _, ok := b.names.Load(name); return ok })
}

// notifyingDesk has an alert that fires, and a function that runs a round after some heartbeats.
func notifyingDesk(t *testing.T, name string, b *inbox) (*desk, func(...alert.Record)) {
	endpoint := httptest.NewServer(b)
	t.Cleanup(endpoint.Close)
	d := newDesk(t, epoch)
	d.cfg.Name, d.opened, d.alerting = name, time.Now(), must(Settings{Alertmanagers: []string{endpoint.URL}}.alertingConfig())
	s := notifyLoop{Ruler: d.Ruler, sender: must(d.startSender())}
	t.Cleanup(s.sender.close)
	d.load("f", "groups: [{name: g, rules: [{alert: Always, expr: vector(1)}]}]")
	d.Advance(15 * time.Second)
	d.catchUp()
	return d, func(heartbeats ...alert.Record) {
		d.Advance(4 * time.Second)
		for _, h := range heartbeats {
			d.record(h)
		}
		d.confirmed.Store(int64(time.Since(d.opened) + time.Hour))
		s.round(t.Context(), time.UnixMilli(d.Now()))
	}
}

func TestAServerThatCannotNotifySaysSoUntilItCan(t *testing.T) {
	t.Parallel()
	var b inbox
	b.refusal.Store(http.StatusForbidden)
	d, round := notifyingDesk(t, "a", &b)
	round(alert.Record{Server: "a"})
	eventually(t, "it is mute", func() bool { return d.mute() != "" })
	heartbeat := alert.Record{Server: "a", Mute: d.mute()}
	b.refusal.Store(0)
	eventually(t, "it has got through", func() bool { round(heartbeat); return d.mute() == "" })
	b.await(t, "Always")
	if got := d.MuteServers(); len(got) != 1 || !strings.Contains(got[0], "403") {
		t.Errorf("the status says %q", got)
	}
}

func TestTheFirstServerThatCanNotifyDoes(t *testing.T) {
	t.Parallel()
	var b inbox
	d, round := notifyingDesk(t, "c", &b)
	cutOff, self := alert.Record{Server: "a", Mute: "no route"}, alert.Record{Server: "c"}
	round(cutOff, alert.Record{Server: "b"}, self)
	if d.standsIn() {
		t.Error("it speaks out of turn")
	}
	round(cutOff, alert.Record{Server: "b", Mute: noAlertmanager}, self)
	b.await(t, "Always")
}

// runNotify runs the notifier of a ruler that has been up for long, and has never reached a majority.
func runNotify(t *testing.T, s Settings) *desk {
	d := newDesk(t, epoch)
	d.rules.Store(nil)
	d.opened, d.alerting = time.Now().Add(-time.Hour), must(s.alertingConfig())
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	wg.Go(func() { d.notify(ctx) })
	t.Cleanup(func() { cancel(); wg.Wait() })
	return d
}

func TestAServerThatStartsWithoutAMajorityPages(t *testing.T) {
	t.Parallel()
	var b inbox
	endpoint := httptest.NewServer(&b)
	t.Cleanup(endpoint.Close)
	runNotify(t, Settings{Alertmanagers: []string{endpoint.URL}})
	b.await(t, "VouchRulesUnknown")
}

func TestNotifyingBeginsWhenTheCAFileComes(t *testing.T) {
	t.Parallel()
	var b inbox
	endpoint, dir := httptest.NewTLSServer(&b), t.TempDir()
	t.Cleanup(endpoint.Close)
	config := fmt.Sprintf("alerting: {alertmanagers: [{scheme: https, tls_config: {ca_file: ca}, static_configs: [{targets: [%q]}]}]}", endpoint.Listener.Addr())
	must(0, os.WriteFile(filepath.Join(dir, "config"), []byte(config), 0o644))
	d := runNotify(t, Settings{ConfigFile: filepath.Join(dir, "config")})
	eventually(t, "it is mute", func() bool { return strings.Contains(d.mute(), "CA") })
	must(0, os.WriteFile(filepath.Join(dir, "ca"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: endpoint.Certificate().Raw}), 0o644))
	b.await(t, "VouchRulesUnknown")
}

func TestAPanicInTheNotifierIsNotHeldUp(t *testing.T) {
	d := newDesk(t, epoch)
	d.outbox = []*alert.Occurrence{nil}
	panicked := make(chan any, 1)
	go func() {
		defer func() { panicked <- recover() }()
		d.notify(t.Context())
	}()
	eventually(t, "the panic has come out", func() bool { return len(panicked) > 0 })
}
