package absence_test

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/metric"
	sdk "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/metric/metricdata"
	"go.opentelemetry.io/otel/sdk/resource"

	"vouch/tools/harness"
)

// A finishing exporter lets an export run on while its pod shuts down. The SDK would cancel it, and a pod that
// loses a sample is not the healthy one that these tests are about.
type finishing struct{ sdk.Exporter }

func (e finishing) Export(ctx context.Context, metrics *metricdata.ResourceMetrics) error {
	return e.Exporter.Export(context.WithoutCancel(ctx), metrics)
}

// startSDK starts a pod that exports gauges by the OpenTelemetry SDK. read gives the value of one, and the
// values of its label "part". The pod shuts down as an application does, with a last export out of turn.
func startSDK(t testing.TB, url, job, id string, every time.Duration, names []string, read func(name string) (float64, []string)) (stop func()) {
	exporter, err := otlpmetrichttp.New(t.Context(), otlpmetrichttp.WithEndpointURL(url+"/v1/metrics"))
	harness.Must(t, err)
	provider := sdk.NewMeterProvider(sdk.WithReader(sdk.NewPeriodicReader(finishing{exporter}, sdk.WithInterval(every))),
		sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", job), attribute.String("service.instance.id", id))))
	for _, name := range names {
		_, err := provider.Meter("test").Float64ObservableGauge(name, metric.WithFloat64Callback(func(_ context.Context, o metric.Float64Observer) error {
			v, parts := read(name)
			for _, part := range parts {
				o.Observe(v, metric.WithAttributes(attribute.String("part", part)))
			}
			return nil
		}))
		harness.Must(t, err)
	}
	stop = func() { _ = provider.Shutdown(context.Background()) } // The second time is an error.
	t.Cleanup(stop)
	return stop
}

func leftOut(t trial) {
	var part atomic.Int64
	stop := startSDK(t, t.Push[0], "lo", "lo", time.Second, []string{"lo"}, func(string) (float64, []string) {
		return 1, []string{strconv.FormatInt(part.Load(), 10)}
	})
	t.await(`sum(count_over_time(lo[3s]))`, "3")
	t.until(t.now() + 16) // A learned instant query is answered at the last step of its grid, which must have a sample.
	part.Add(1)
	for end := t.now() + 15; t.now() < end; t.until(t.now() + 1) {
		t.want(`max(lo)`, "1", strict)
	}
	t.want(`count(count_over_time(lo[1h]))`, "2", strict)
	stop() // Whether it then counts against coverage depends on how early its last export comes.
	t.await(`max(lo)`, "1; lo absent", loose)
}
