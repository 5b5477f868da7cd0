package e2e_test

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	promapi "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/metric"
	sdk "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/resource"

	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

func promClient(t *testing.T, url string) promv1.API {
	client, err := promapi.NewClient(promapi.Config{Address: url})
	harness.Must(t, err)
	return promv1.NewAPI(client)
}

func TestNodeExporterIsScrapedAndReadBack(t *testing.T) {
	t.Parallel()
	exporter, promtool := harness.Installed(t, "prometheus-node-exporter"), harness.Installed(t, "promtool")
	c, ctx := harness.Up(t, "--gateways", "0"), t.Context()
	const cpus = `count(node_cpu_seconds_total{mode="idle"})`
	_, err := c.Server(0).PutSet(ctx, "node", apiv1.Set{Queries: []apiv1.Declared{{Expr: cpus}}})
	harness.Must(t, err)

	target := testkit.Address(testkit.Ports(t))
	harness.Start(t, exporter, "--web.listen-address", target, "--collector.disable-defaults", "--collector.cpu", "--collector.meminfo")
	harness.Start(t, harness.Vouch(), "collector", "--servers", c.Query[1], "--dir", t.TempDir(), "--config", harness.File(t, "prometheus.yml", fmt.Sprintf(`
global: {scrape_interval: 1s}
scrape_configs:
  - job_name: node
    static_configs: [{targets: [%q]}]
`, target)))

	var want int
	harness.Eventually(t, func() error {
		page, err := harness.Do(ctx, "GET", "http://"+target+"/metrics", nil)
		want = len(idleCPU.FindAllString(page.Text, -1))
		return err
	})
	awaitValue(t, c, 2, float64(want), cpus, "source", "summary")

	for _, args := range [][]string{
		{"instant", c.Query[0], cpus},
		{"range", "--step=1s", c.Query[0], cpus},
	} {
		harness.Eventually(t, func() error { // At first, no step may lie between the first scrape and this server's watermark.
			output, err := harness.Run(t, append([]string{promtool, "query"}, args...)...)
			return errors.Join(err, lacks(output, "{} =>", fmt.Sprintf("%d @[", want)))
		})
	}
	output, _ := harness.Run(t, promtool, "query", "labels", c.Query[1], "mode")
	harness.Must(t, lacks(output, "idle", "user"))
	output, _ = harness.Run(t, promtool, "query", "series", "--match=up", c.Query[2])
	harness.Must(t, lacks(output, fmt.Sprintf(`instance=%q`, target), `job="node"`))

	described, err := promClient(t, c.Query[0]).Metadata(ctx, "node_cpu_seconds_total", "")
	if all := described["node_cpu_seconds_total"]; err != nil || len(described) != 1 || len(all) != 1 || all[0].Type != "counter" || all[0].Help == "" {
		t.Errorf("metadata = %v, %v", described, err)
	}
}

var idleCPU = regexp.MustCompile(`(?m)^node_cpu_seconds_total\{.*mode="idle"`)

func TestPrometheusWritesAndBothAnswerAlike(t *testing.T) {
	t.Parallel()
	prometheus := harness.Installed(t, "prometheus")
	c, ctx := harness.Up(t), t.Context()
	address := testkit.Address(testkit.Ports(t))
	harness.Start(t, prometheus, "--web.listen-address", address, "--storage.tsdb.path", t.TempDir(), "--config.file", harness.File(t, "prometheus.yml", fmt.Sprintf(`
global: {scrape_interval: 1s}
scrape_configs:
  - job_name: prometheus
    static_configs: [{targets: [%q]}]
remote_write:
  - url: %s/api/v1/write
    queue_config: {batch_send_deadline: 200ms}
`, address, c.Push[0])))
	awaitValue(t, c, 0, 1, `count_over_time(up{job="prometheus"}[1m]) >= bool 10`)

	reply, err := c.Ask(0, "up")
	harness.Must(t, err)
	end := time.Unix(int64(reply.Certificate.Watermark)-2, 0)
	span := promv1.Range{Start: end.Add(-5 * time.Second), End: end, Step: time.Second}
	for _, expr := range []string{"up", "max by (quantile) (go_gc_duration_seconds)", "sum(prometheus_http_requests_total)", "count by (__name__) ({job='prometheus'})"} {
		want, _, _, err := promClient(t, "http://"+address).QueryRange(ctx, expr, span)
		harness.Must(t, err)
		got, _, _, err := promClient(t, c.Query[1]).QueryRange(ctx, expr, span)
		harness.Must(t, err)
		if len(want.(model.Matrix)) == 0 || got.String() != want.String() {
			t.Errorf("%s is\n%.2000s\nand Prometheus says\n%.2000s", expr, got, want)
		}
	}
}

func TestOpenTelemetryPushesAndClientGolangReads(t *testing.T) {
	t.Parallel()
	c, ctx := harness.Up(t), t.Context()
	exporter, err := otlpmetrichttp.New(ctx, otlpmetrichttp.WithEndpointURL(c.Push[0]+"/v1/metrics"), otlpmetrichttp.WithCompression(otlpmetrichttp.GzipCompression))
	harness.Must(t, err)
	provider := sdk.NewMeterProvider(
		sdk.WithReader(sdk.NewPeriodicReader(exporter, sdk.WithInterval(time.Second))),
		sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", "sorter"), attribute.String("service.instance.id", "belt-1"))),
		sdk.WithView(sdk.NewView(sdk.Instrument{Name: "parcel.weight"}, sdk.Stream{Aggregation: sdk.AggregationBase2ExponentialHistogram{MaxSize: 160, MaxScale: 4}})),
	)
	defer provider.Shutdown(ctx)
	sorted, err := provider.Meter("test").Int64Counter("parcels.sorted")
	harness.Must(t, err)
	weight, err := provider.Meter("test").Float64Histogram("parcel.weight")
	harness.Must(t, err)
	sorted.Add(ctx, 40, metric.WithAttributes(attribute.String("lane", "east")))
	sorted.Add(ctx, 2, metric.WithAttributes(attribute.String("lane", "west")))
	weight.Record(ctx, 1.5)
	weight.Record(ctx, 6)
	harness.Must(t, provider.ForceFlush(ctx))
	flushed := model.Now().Add(time.Millisecond)

	// An instant query moves back to its server's watermark, which may still lie before the samples. Asking often
	// has the query learned, and its watermark is then held back to a step, so it is the next step that must be complete.
	const step = 15_000
	next := (flushed/step + 1) * step
	harness.Eventually(t, func() error {
		reply, err := c.Ask(2, "parcel_weight")
		if err == nil && reply.Certificate.Watermark*1000 < float64(next) {
			err = fmt.Errorf("the watermark is still before %v: %s", next, reply.JSON)
		}
		return err
	})
	awaitValue(t, c, 0, 42, `sum(parcels_sorted_total{job="sorter",instance="belt-1"})`)
	prom := promClient(t, c.Query[2])
	for _, at := range []time.Time{flushed.Time(), {}} { // Later pushes repeat the first, and would hide its loss.
		value, _, _, err := prom.Query(ctx, "parcel_weight", at)
		if v, _ := value.(model.Vector); err != nil || len(v) != 1 || v[0].Histogram == nil || v[0].Histogram.Count != 2 || v[0].Histogram.Sum != 7.5 {
			t.Errorf("parcel_weight at %v = %v, %v", at, value, err)
		}
		value, _, _, err = prom.Query(ctx, "sum(parcels_sorted_total)", at)
		if v, _ := value.(model.Vector); err != nil || len(v) != 1 || v[0].Value != 42 {
			t.Errorf("parcels sorted at %v = %v, %v", at, value, err)
		}
	}
	lanes, _, _, err := prom.LabelValues(ctx, "lane", []string{"parcels_sorted_total"}, time.Time{}, time.Time{})
	if err != nil || !slices.Equal(lanes, model.LabelValues{"east", "west"}) {
		t.Errorf("lanes = %v, %v", lanes, err)
	}
	if info, err := prom.Buildinfo(ctx); err != nil || !strings.HasPrefix(info.Version, "3.") {
		t.Errorf("build info = %v, %v", info, err)
	}
	if rules, err := prom.Alerts(ctx); err != nil || len(rules.Alerts) != 0 {
		t.Errorf("alerts = %v, %v", rules, err)
	}
}
