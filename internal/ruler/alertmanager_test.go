package ruler

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/config"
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
