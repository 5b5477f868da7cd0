package e2e_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"vouch/tools/harness"
)

func TestExemplarsComeInByEveryRouteAndOutOfEveryServer(t *testing.T) {
	t.Parallel()
	c, now := harness.Up(t, "--nodes", "4", "--shards", "4"), time.Now()
	posts := func(url string, body []byte, headers ...string) {
		t.Helper()
		harness.Eventually(t, func() error {
			reply, err := harness.Do(t.Context(), "POST", url, body, headers...)
			if err != nil {
				return err
			}
			return lacks(reply.Status, "20")
		})
	}
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/openmetrics-text; version=1.0.0")
		fmt.Fprint(w, "# TYPE scraped counter\nscraped_total 7 # {trace_id=\"a\"} 1.5\n# EOF\n")
	}))
	defer target.Close()
	collector := startScraping(t, c, jobs("shop", target.Listener.Addr().String()))

	series := []prompb.Label{{Name: "__name__", Value: "written"}, {Name: "instance", Value: "w"}}
	write, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{ // Prometheus sends them apart from the samples.
		{Labels: series, Samples: []prompb.Sample{{Timestamp: now.UnixMilli(), Value: 1}}},
		{Labels: series, Exemplars: []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: "b"}}, Timestamp: now.UnixMilli(), Value: 2.5}}},
	}}).Marshal()
	harness.Must(t, err)
	for range 2 {
		posts(c.Push[0]+"/api/v1/write", snappy.Encode(nil, write), "Content-Encoding", "snappy")
	}

	metrics := pmetric.NewMetrics()
	resource := metrics.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.instance.id", "o")
	metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName("exported")
	metric.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	point := metric.Sum().DataPoints().AppendEmpty()
	point.SetTimestamp(pcommon.NewTimestampFromTime(now))
	point.SetIntValue(1)
	e := point.Exemplars().AppendEmpty()
	e.SetTimestamp(point.Timestamp())
	e.SetDoubleValue(3.5)
	e.SetTraceID(pcommon.TraceID{15: 0xc})
	export, err := new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
	harness.Must(t, err)
	posts(c.Push[0]+"/v1/metrics", export, "Content-Type", "application/x-protobuf")

	everyServerHas := func(want ...string) {
		t.Helper()
		for _, server := range append(c.Query, c.Push[0]) {
			harness.Eventually(t, func() error {
				found, err := promClient(t, server).QueryExemplars(t.Context(), `rate(scraped_total[1m]) + written or {instance="o"}`, now.Add(-time.Hour), now.Add(time.Hour))
				var got []string
				for _, s := range found {
					for _, e := range s.Exemplars {
						got = append(got, fmt.Sprintf("%s %s %v", s.SeriesLabels["__name__"], e.Labels["trace_id"], e.Value))
					}
				}
				if !slices.Equal(got, want) {
					return fmt.Errorf("%s has %q, %v", server, got, err)
				}
				return nil
			})
		}
	}
	const exported, scraped = "exported 0000000000000000000000000000000c 3.5", "scraped_total a 1.5"
	awaitValue(t, c, 0, 1, `count_over_time(scraped_total[1h]) > bool 3`) // The target shows the same one each time.
	everyServerHas(exported, scraped, "written b 2.5")

	t.Log("They go with their series, and the rest outlast a crash and a clean restart.")
	collector.Stop(syscall.SIGINT)
	posts(c.Query[0]+"/api/v1/admin/tsdb/delete_series?match[]=written", nil)
	everyServerHas(exported, scraped)
	c.Crash()
	c.Resume()
	everyServerHas(exported, scraped)
	c.Up.Stop(syscall.SIGINT)
	c.Resume()
	everyServerHas(exported, scraped)
}
