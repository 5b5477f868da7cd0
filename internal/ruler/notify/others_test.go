package notify

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/config"

	"vouch/internal/ruler/alert"
)

func TestOurAlertsAreFoundThoughTheyHaveDroppedTheReplicaLabel(t *testing.T) {
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.Equal(r.URL.Query()["filter"], []string{`site="north"`}) {
			fmt.Fprintf(w, `[{"annotations": {%q: "2027-01-05T12:00:00Z"}}]`, watermarkNote)
		}
	}))
	defer endpoint.Close()
	n := New(Config{})
	n.Configure(must(config.Load(fmt.Sprintf(`
global: {external_labels: {site: north, __replica__: a}}
alerting:
  alert_relabel_configs: [{action: labeldrop, regex: __replica__}, {action: keep, source_labels: [severity], regex: page}]
  alertmanagers: [{static_configs: [{targets: [%q]}]}]
`, endpoint.Listener.Addr()), quiet)))
	if n.newestWatermark(t.Context()).IsZero() {
		t.Error("none was found")
	}
}

func TestAServerThatIsCutOffSeesByAnyAlertThatTheOthersDecide(t *testing.T) {
	for _, options := range [][]func(*Config){nil, {plain}} {
		inWorld(t, func(w *world) {
			w.start("a", options...)
			w.start("b", options...).cutOff()
			w.firing = during(1)
			w.until(400)
			w.expect("am", "VouchRulesUnknown", "")
		})
	}
}

// Whether the other server is well or dead, b has the same ledger, and Alertmanager has heard nothing. So b pages in both worlds.
func TestAServerThatIsCutOffCannotTellQuietPeersFromDeadOnes(t *testing.T) {
	for _, dead := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.start("a")
			w.start("b").cutOff()
			if dead {
				w.kill("a")
				w.stalled = true
			}
			w.until(120)
			if am := w.am("am"); len(am.heard)+am.empty > 0 {
				t.Fatalf("Alertmanager could tell: %+v", am)
			}
			w.until(200)
			w.expect("am", "VouchRulesUnknown", "fires 121")
		})
	}
}

func TestAServerThatStartsWithoutAMajorityPages(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.start("a")
		w.change(func() { a.unready = true })
		w.until(130)
		if heard := w.heard("am", "VouchRulesUnknown"); len(heard) == 0 || !heard[0].EndsAt.IsZero() {
			t.Errorf("it sends %+v", heard)
		}
	})
}

// A server without a majority has only an alert of its own to post. And one Alertmanager must not hold up another.
func TestAPostThatHasNotWaitedIsDeliveredThoughAnotherHasHung(t *testing.T) {
	inWorld(t, func(w *world) {
		a, hung := w.start("a"), w.am("hung")
		w.change(func() { a.unready, hung.way.opensAt = true, w.began.Add(180*time.Second) })
		a.Configure(must(config.Load("alerting: {alertmanagers: [{static_configs: [{targets: [hung, am]}]}]}", quiet)))
		w.until(200)
		w.expect("am", "VouchRulesUnknown", "fires 125") // It has first asked both about the other servers.
		w.expect("hung", "VouchRulesUnknown", "fires 180")
	})
}

func TestAPanicInTheNotifierIsNotHeldUp(t *testing.T) {
	if os.Getenv("VOUCH_TEST_PANIC") != "" {
		inWorld(t, func(w *world) {
			w.start("a")
			w.change(func() { w.ledger.Ended = []*alert.Occurrence{nil} })
			time.Sleep(time.Second)
			os.Exit(0)
		})
	}
	self := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	self.Env = append(os.Environ(), "VOUCH_TEST_PANIC=1")
	if out, err := self.CombinedOutput(); err == nil || !bytes.Contains(out, []byte("nil pointer")) {
		t.Errorf("the process ends with %v: %s", err, out)
	}
}

// A thawedServer finds that its clock has moved on.
type thawedServer struct {
	Server
	frozenFor atomic.Int64
}

func (s *thawedServer) ReadLedger(read func(*alert.Ledger, int64)) {
	s.Server.ReadLedger(func(l *alert.Ledger, now int64) { read(l, now+s.frozenFor.Load()) })
}

func (s *thawedServer) Unconfirmed() (time.Duration, bool) {
	behind, current := s.Server.Unconfirmed()
	return behind + time.Duration(s.frozenFor.Load())*time.Millisecond, current && s.frozenFor.Load() == 0
}

func TestAThawedServerIsNotUnknownUnlessItStaysCutOff(t *testing.T) {
	inWorld(t, func(w *world) {
		var thawed thawedServer
		b := w.start("b", func(c *Config) { thawed.Server, c.Server = c.Server, &thawed })
		w.until(100)
		b.cutOff()
		thawed.frozenFor.Store(180_000)
		w.until(130)
		w.expect("am", "VouchRulesUnknown", "")
		w.until(132)
		if len(w.heard("am", "VouchRulesUnknown")) == 0 {
			t.Error("it is cut off, and does not say so")
		}
	})
}
