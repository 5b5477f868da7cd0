package absence_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/metric"
	sdk "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/resource"

	"vouch/tools/harness"
	"vouch/tools/testkit"
)

func TestDifferentSourcesAreNeverOneCleanSeries(t *testing.T) {
	t.Parallel()
	trials(t, harness.Up(t, "--gateways", "2"), map[string]func(trial){
		"agents on three hosts":           func(t trial) { agentsOnLocalhost(t, 9101, `{}`, "192.0.2.HOST") },
		"agents behind one address":       func(t trial) { agentsOnLocalhost(t, 9102, `{}`, "") },
		"agents that have replica labels": func(t trial) { agentsOnLocalhost(t, 9103, `{__replica__: hHOST}`, "192.0.2.HOST") },
		"two libraries":                   twoLibraries,
		"two processes":                   twoProcesses,
	})
}

// agentsOnLocalhost starts three agents, each with an exporter of its own. A proxy gives their address, if that is not empty. HOST stands for each agent's number.
func agentsOnLocalhost(t trial, port int, external, address string) {
	name, instance := fmt.Sprint("load", port), fmt.Sprint("localhost:", port)
	for _, host := range []string{"1", "2", "3"} {
		exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, name, 10) }))
		t.Cleanup(exporter.Close)
		gateway, err := url.Parse(t.Push[int(host[0])%2])
		harness.Must(t, err)
		proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(gateway)
			r.Out.Header.Set("X-Forwarded-For", strings.ReplaceAll(address, "HOST", host))
		}})
		t.Cleanup(proxy.Close)
		config := fmt.Sprintf(`
global: {scrape_interval: 2s, external_labels: %s}
scrape_configs: [{job_name: node, static_configs: [{targets: [%q], labels: {instance: %q}}]}]
remote_write: [{url: %s/api/v1/write}]
`, external, exporter.Listener.Addr(), instance, proxy.URL)
		harness.Start(t, harness.Installed(t, "prometheus"), "--enable-feature", "agent", "--storage.agent.path", t.TempDir(),
			"--web.listen-address", testkit.Address(testkit.Ports(t)), "--config.file", harness.File(t, "prometheus.yml", strings.ReplaceAll(config, "HOST", host)))
	}
	t.await("sum("+name+")", "incomplete; "+instance+" conflict")
	t.wantAdvice("sum("+name+")", "its host's name")
}

// wantAdvice has every answer of the next seconds refused, with some text.
func (t trial) wantAdvice(expr, text string) {
	for end := t.now() + 8; t.now() < end; time.Sleep(250 * time.Millisecond) {
		if reply := t.ask(expr, "source=exact"); !strings.Contains(reply.Error, text) {
			t.Fatalf("%s gives %s", expr, reply.JSON)
		}
	}
}

// startLibrary exports a gauge every second, by requests of its own.
func startLibrary(t trial, gateway int, scope, name string, v float64, pid int) {
	exporter, err := otlpmetrichttp.New(t.Context(), otlpmetrichttp.WithEndpointURL(t.Push[gateway]+"/v1/metrics"))
	harness.Must(t, err)
	provider := sdk.NewMeterProvider(sdk.WithReader(sdk.NewPeriodicReader(exporter, sdk.WithInterval(time.Second))),
		sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", name), attribute.String("host.name", name), attribute.Int("process.pid", pid))))
	t.Cleanup(func() { _ = provider.Shutdown(context.Background()) }) // Its last export does not matter.
	_, err = provider.Meter(scope).Float64ObservableGauge(name, metric.WithFloat64Callback(func(_ context.Context, o metric.Float64Observer) error {
		o.Observe(v)
		return nil
	}))
	harness.Must(t, err)
}

func twoLibraries(t trial) {
	startLibrary(t, 0, "a", "queued", 1, 7)
	startLibrary(t, 1, "b", "queued", 20, 7)
	t.await(`sum(queued)`, "21")
	t.until(t.now() + 8)
	t.await(`sum(changes(queued[1h]))`, "0")
}

func twoProcesses(t trial) {
	startLibrary(t, 0, "a", "busy", 1, 7)
	startLibrary(t, 1, "a", "busy", 20, 8)
	t.await(`sum(busy)`, `incomplete; busy conflict {__name__="busy"}`)
	t.wantAdvice(`sum(busy)`, "--otlp-promote with process_pid")
}
