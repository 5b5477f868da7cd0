package receive

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// exportOf is a request in JSON with the metrics of one resource.
func exportOf(metrics ...string) []byte {
	return fmt.Appendf(nil, `{"resourceMetrics": [{"resource": {"attributes": [%s, %s]}, "scopeMetrics": [{"metrics": [%s]}]}]}`,
		attributeOf("service.instance.id", "a"), attributeOf("zone", "z"), strings.Join(metrics, ", "))
}

func attributeOf(key, value string) string {
	return fmt.Sprintf(`{"key": %q, "value": {"stringValue": %q}}`, key, value)
}

func gaugeOf(name string, points ...string) string {
	return fmt.Sprintf(`{"name": %q, "gauge": {"dataPoints": [%s]}}`, name, strings.Join(points, ", "))
}

func pointOf(t int64, key, rest string) string {
	return fmt.Sprintf(`{"timeUnixNano": "%d", "attributes": [%s]%s}`, t*1e6, attributeOf(key, "v"), rest)
}

func (g *gateway) export(status int, text string, body []byte) {
	g.Helper()
	g.post("/v1/metrics", body, status, text, "Content-Type", "application/json")
}

func TestABadOTLPPointIsNamedAndCostsNoOther(t *testing.T) {
	const one, info = `, "asDouble": 1`, `{__name__="target_info", instance="a", zone="z"} 1`
	for key, value := range map[string]string{"": one, "日本": one, "__": one, "no_value": ""} {
		g := newGateway(t)
		g.export(http.StatusOK, `metric \"x\"`, exportOf(gaugeOf("x", pointOf(g.now, key, value), pointOf(g.now, "good", one))))
		g.expect(info, `{__name__="x", good="v", instance="a"} 1`)
	}
	g := newGateway(t)
	g.export(http.StatusOK, `metric \"h\"`, exportOf(fmt.Sprintf(`{"name": "h", "exponentialHistogram": {"aggregationTemporality": 2, "dataPoints": [%s, %s]}}`,
		pointOf(g.now, "bad", `, "scale": -5`), pointOf(g.now, "good", `, "exemplars": [{}]`))))
	g.expect(`{__name__="h", good="v", instance="a"} h0`, info)
}

func TestASeriesThatTheGatewayRefusesIsNamedAndDoesNotEnd(t *testing.T) {
	for name, refused := range map[string]func(t int64) string{
		"no value": func(t int64) string { return gaugeOf("y", pointOf(t, "k", "")) },
		"delta": func(t int64) string {
			return fmt.Sprintf(`{"name": "y", "sum": {"aggregationTemporality": 1, "dataPoints": [%s]}}`, pointOf(t, "k", `, "asDouble": 1`))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			for round := range 20 {
				now := time.Now().UnixMilli()
				point := pointOf(now, "k", `, "asDouble": 1`)
				if round < 5 {
					g.export(http.StatusOK, "", exportOf(gaugeOf("x", point), gaugeOf("y", point)))
				} else {
					g.export(http.StatusOK, `\"y\"`, exportOf(gaugeOf("x", point), refused(now)))
				}
				time.Sleep(2 * time.Second)
			}
			if g.cluster.Named("a") == "" {
				t.Errorf("with %s, the producer is not named", name)
			}
		})
	}
}

func TestAnOTLPPointFarFromTheOthersCostsOnlyItself(t *testing.T) {
	const one = `, "asDouble": 1`
	g := newGateway(t)
	g.export(http.StatusOK, "1970", exportOf(gaugeOf("x", pointOf(0, "k", one), pointOf(g.now-3600_000, "k", one), pointOf(g.now, "k", one), pointOf(5*g.now/2, "k", one))))
	g.expect(`{__name__="target_info", instance="a", zone="z"} 1 1`, `{__name__="x", instance="a", k="v"} 1 1`)
}

func TestASecondExportInOneBodyIsNotDroppedInSilence(t *testing.T) {
	g := newGateway(t)
	export := string(exportOf(gaugeOf("x", pointOf(g.now, "k", `, "asDouble": 1`))))
	for _, first := range []string{export, "{}", "null"} {
		g.export(http.StatusBadRequest, "nothing was taken", []byte(first+"\n"+export))
	}
	g.expect()
	g.export(http.StatusOK, "", []byte(export+"\n"))
}

func TestAPushThatWaitsGoesBeforeSmallerOnesThatComeLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &decoders{}
		_, large := d.join(100_000)
		for range 10 {
			time.Sleep(100 * time.Millisecond)
			d.join(300)
			d.release(newPush())
		}
		if len(large) == 0 {
			t.Error("it has had no turn in a second")
		}
	})
}

func TestAnOTLPPointThatSwellsInTranslationIsRefused(t *testing.T) {
	f := func(status int, text string, swell func(pmetric.ResourceMetrics, pmetric.ExponentialHistogramDataPoint)) {
		t.Helper()
		g, all := newGateway(t), pmetric.NewMetrics()
		resource := all.ResourceMetrics().AppendEmpty()
		m := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
		m.SetName("h")
		m.SetEmptyExponentialHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		point := m.ExponentialHistogram().DataPoints().AppendEmpty()
		point.SetTimestamp(pcommon.Timestamp(g.now * 1e6))
		swell(resource, point)
		body, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
		g.post("/v1/metrics", body, status, text, "Content-Type", protobuf)
	}
	escapes := func(in pcommon.Map) { in.PutEmptySlice("a").AppendEmpty().SetStr(strings.Repeat("\x01", 3<<20)) }
	f(http.StatusBadRequest, "its attributes take more", func(_ pmetric.ResourceMetrics, p pmetric.ExponentialHistogramDataPoint) { escapes(p.Attributes()) })
	f(http.StatusBadRequest, "its attributes take more", func(r pmetric.ResourceMetrics, _ pmetric.ExponentialHistogramDataPoint) {
		escapes(r.Resource().Attributes())
	})
	f(http.StatusOK, "", func(_ pmetric.ResourceMetrics, p pmetric.ExponentialHistogramDataPoint) {
		e := p.Exemplars().AppendEmpty()
		e.SetIntValue(1)
		escapes(e.FilteredAttributes())
	})
	f(http.StatusBadRequest, "more than 1048576 buckets", func(_ pmetric.ResourceMetrics, p pmetric.ExponentialHistogramDataPoint) {
		p.Positive().BucketCounts().FromRaw(make([]uint64, maxHistogramBytes+1))
	})
}

func TestJavaScriptsNumbersCostNoOtherPoint(t *testing.T) {
	g := newGateway(t)
	g.export(http.StatusOK, "no value", exportOf(gaugeOf("x", pointOf(g.now, "nan", `, "asDouble": null`), pointOf(g.now, "large", `, "asInt": 1e+21`))))
	g.expect(`{__name__="target_info", instance="a", zone="z"} 1`, `{__name__="x", instance="a", large="v"} 1e+21`)
}

func TestTheLabelsOfAnExportsBucketsMayOutgrowItsBody(t *testing.T) {
	g := newGateway(t)
	const buckets = 4000
	bounds := make([]string, buckets)
	for i := range bounds {
		bounds[i] = fmt.Sprint(i)
	}
	point := pointOf(g.now, strings.Repeat("k", 10_000), fmt.Sprintf(`, "explicitBounds": [%s], "bucketCounts": [0%s]`, strings.Join(bounds, ","), strings.Repeat(",0", buckets)))
	g.export(http.StatusOK, "{}", exportOf(fmt.Sprintf(`{"name": "h", "histogram": {"aggregationTemporality": 2, "dataPoints": [%s]}}`, point)))
}

func TestAPushThatIsSavedInPartIsNotForbidden(t *testing.T) {
	for saved, want := range []int{http.StatusForbidden, http.StatusBadRequest} {
		r := result{refusals: refusals{reasons: []string{"another host's"}, forbidden: true}, saved: counts{floats: saved}}
		if got, _ := errors.AsType[statusError](r.err()); got.status != want {
			t.Errorf("with %d samples saved, the status is %d", saved, got.status)
		}
	}
}

func TestANullSumIsNoZeroAndANullBoundIsInfinite(t *testing.T) {
	g := newGateway(t)
	g.export(http.StatusOK, "{}", exportOf(
		`{"name": "s", "summary": {"dataPoints": [`+pointOf(g.now, "k", `, "count": 2, "sum": null`)+`]}}`,
		`{"name": "h", "histogram": {"aggregationTemporality": 2, "dataPoints": [`+
			pointOf(g.now, "k", `, "count": 3, "explicitBounds": [null, 5, null], "bucketCounts": [0, 1, 2, 0]`)+`]}}`))
	g.expectValues(`{__name__="s_sum", instance="a", k="v"}`, "[NaN]")
	for bound, want := range map[string]string{"-Inf": "[0]", "5": "[1]", "+Inf": "[3]"} {
		g.expectValues(`{__name__="h_bucket", instance="a", k="v", le="`+bound+`"}`, want)
	}
}
