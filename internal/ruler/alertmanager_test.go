package ruler

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/notifier"
)

func TestOurAlertsAreFoundThoughTheyHaveDroppedTheReplicaLabel(t *testing.T) {
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.Equal(r.URL.Query()["filter"], []string{`site="north"`}) {
			fmt.Fprintf(w, `[{"annotations": {%q: "2027-01-05T12:00:00Z"}}]`, watermarkNote)
		}
	}))
	defer endpoint.Close()
	alerting := must(config.Load(fmt.Sprintf(`
global: {external_labels: {site: north, __replica__: a}}
alerting:
  alert_relabel_configs: [{action: labeldrop, regex: __replica__}, {action: keep, source_labels: [severity], regex: page}]
  alertmanagers: [{static_configs: [{targets: [%q]}]}]
`, endpoint.Listener.Addr()), slog.New(slog.DiscardHandler)))
	if newestWatermark(t.Context(), alerting).IsZero() {
		t.Error("none was found")
	}
}

// pagesWhenCutOff reports whether a server that has long been without the log raises VouchRulesUnknown,
// while another is deciding a rule, and has sent its alerts.
func pagesWhenCutOff(t *testing.T, expr string, plain bool) bool {
	rules := "groups: [{name: g, rules: [{alert: A, expr: " + expr + "}]}]"
	deciding, lost := newDesk(t, epoch), newDesk(t, epoch)
	deciding.cfg.Plain = plain
	for _, d := range []*desk{deciding, lost} {
		d.load("f", rules)
		d.Advance(3 * time.Minute)
	}
	deciding.catchUp()
	var held []*notifier.Alert
	for _, e := range activeOccurrences(deciding.ledger, time.UnixMilli(epoch)) {
		held = append(held, (&notifyLoop{Ruler: deciding.Ruler}).notification(e, time.UnixMilli(deciding.Now())))
	}
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { must(0, json.NewEncoder(w).Encode(held)) }))
	defer endpoint.Close()

	lost.opened, lost.alerting = time.Now().Add(-time.Hour), must(Settings{Alertmanagers: []string{endpoint.URL}}.alertingConfig())
	s := notifyLoop{Ruler: lost.Ruler, sender: must(lost.startSender())}
	defer s.sender.close()
	for range 2 * frozenAfter / time.Second {
		s.round(t.Context(), time.UnixMilli(lost.Now()))
		lost.Advance(time.Second)
	}
	return !s.unknownAt.IsZero()
}

func TestAServerThatIsCutOffSeesByAnyAlertThatTheOthersDecide(t *testing.T) {
	for _, plain := range []bool{false, true} {
		if pagesWhenCutOff(t, "vector(1)", plain) {
			t.Errorf("it pages; the notifications are plain: %t", plain)
		}
	}
}
