package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	sdk "go.opentelemetry.io/otel/sdk/metric"

	"vouch/internal/cli/planfile"
	"vouch/tools/harness"
)

// example returns a file of examples/ with a secure cluster's addresses and credentials in it.
func example(t *testing.T, c *harness.Cluster, name string) string {
	text, err := os.ReadFile(filepath.Join("../../examples", name))
	harness.Must(t, err)
	token, err := os.ReadFile(filepath.Join(c.Credentials, "write/token"))
	harness.Must(t, err)
	return strings.NewReplacer(
		"https://push.example.com:9190", c.Push[0], "vouch.example.com:9090", strings.TrimPrefix(c.Query[0], "https://"),
		"/etc/vouch", c.Credentials, "TOKEN", strings.TrimSpace(string(token)), "scrape_interval: 15s", "scrape_interval: 1s",
	).Replace(string(text))
}

func TestTheExamplePrometheusFillsTheExampleDashboard(t *testing.T) {
	t.Parallel()
	prometheus := harness.Installed(t, "prometheus")
	c := harness.Up(t, "--nodes", "1", "--secure")
	harness.Start(t, prometheus, "--web.listen-address", "127.0.0.1:0", "--storage.tsdb.path", t.TempDir(),
		"--config.file", harness.File(t, "prometheus.yml", example(t, c, "prometheus.yml")))

	var dashboard planfile.Found
	harness.Must(t, dashboard.Add([]byte(example(t, c, "grafana/vouch-dashboard.json")), planfile.Options{}))
	if len(dashboard.Queries) < 12 {
		t.Fatalf("the dashboard has %d queries", len(dashboard.Queries))
	}
	succeeds(t, c, []string{"teams", "set", "some", `{team="some"}`, "--credentials", filepath.Join(c.Credentials, "admin")}) // One panel is of teams.
	c.Ask(0, "unplanned", "source", "summary")                                                                                // One panel is of refusals.
	for _, q := range dashboard.Queries {
		harness.Eventually(t, func() error {
			reply, err := c.Ask(0, q.Expr)
			if err == nil && len(reply.Data.Series) == 0 {
				err = fmt.Errorf("%s is empty", q.Expr)
			}
			return err
		})
	}
}

func TestTheExampleEnvironmentPointsOpenTelemetryAtVouch(t *testing.T) {
	c, ctx := harness.Up(t, "--nodes", "1", "--secure"), t.Context()
	for line := range strings.Lines(example(t, c, "otel.env")) {
		if name, value, ok := strings.Cut(strings.TrimSpace(line), "="); ok && name[0] != '#' {
			t.Setenv(name, value)
		}
	}
	exporter, err := otlpmetrichttp.New(ctx)
	harness.Must(t, err)
	provider := sdk.NewMeterProvider(sdk.WithReader(sdk.NewPeriodicReader(exporter)))
	sorted, err := provider.Meter("test").Int64Counter("parcels.sorted")
	harness.Must(t, err)
	sorted.Add(ctx, 42)
	harness.Must(t, provider.Shutdown(ctx))
	awaitValue(t, c, 0, 42, `parcels_sorted_total{job="sorter",instance="belt-1"}`, "min_coverage", "0")
}
