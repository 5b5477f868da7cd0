package receive

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"vouch/internal/wire/access"
)

func resourceOf(attributes string, scopes ...string) []byte {
	return fmt.Appendf(nil, `{"resourceMetrics": [{"resource": {"attributes": [%s]}, "scopeMetrics": [%s]}]}`, attributes, strings.Join(scopes, ", "))
}

func scopeOf(name string, metrics ...string) string {
	return fmt.Sprintf(`{"scope": {"name": %q}, "metrics": [%s]}`, name, strings.Join(metrics, ", "))
}

func (g *gateway) expectValues(series, want string) {
	g.Helper()
	var got []float64
	for _, p := range g.cluster.Saved()[series].Floats {
		got = append(got, p.F)
	}
	if fmt.Sprint(got) != want {
		g.Errorf("%s has %v, want %s; saved: %v", series, got, want, g.cluster.Saved())
	}
}

func TestTheOperatorsPairIsOneSeries(t *testing.T) {
	g := newGateway(t)
	for _, replica := range []string{"prometheus-k8s-0", "prometheus-k8s-1"} {
		g.write(http.StatusNoContent, "", sample(g.now, 10, "__name__", "load", "instance", "a", "prometheus_replica", replica))
	}
	g.expectValues(`{__name__="load", instance="a"}`, "[10]")
}

type olderCluster struct{ Cluster }

func (olderCluster) Founded() int { return 0 }

func TestAResourceWithoutAnInstanceGetsOneOnlyInNewClustersOrIfAsked(t *testing.T) {
	host, pod := attributeOf("host.name", "h"), attributeOf("k8s.pod.name", "p")
	f := func(older bool, settings Settings, attributes, want string) {
		t.Helper()
		g := newGateway(t)
		g.handler = Handler(g.cluster, settings)
		if older {
			g.handler = Handler(olderCluster{g.cluster}, settings)
		}
		g.export(http.StatusOK, "", resourceOf(attributes, scopeOf("", gaugeOf("x", pointOf(g.now, "k", `, "asInt": 1`)))))
		g.expectValues(`{__name__="x", `+want+`k="v"}`, "[1]")
	}
	f(false, defaults, host, `instance="h", `)
	f(false, defaults, host+","+pod, `instance="p", `)
	f(false, defaults, host+","+attributeOf("service.instance.id", "i"), `instance="i", `)
	f(false, Settings{InstanceFrom: []string{}}, host, ``)
	f(true, defaults, host, ``)
	f(true, Settings{InstanceFrom: DefaultInstanceFrom}, host, `instance="h", `)
	f(true, Settings{Promoted: []string{"host.name"}}, host, `host_name="h", `)
	f(true, Settings{Promoted: []string{"host_name"}}, host, `host_name="h", `)
}

func TestScopesAreToldApartOnlyWhereTheyWouldShareASeries(t *testing.T) {
	g := newGateway(t)
	gauge := func(at int64, key string, v int) string {
		return gaugeOf("x", pointOf(at, key, fmt.Sprintf(`, "asInt": %d`, v)))
	}
	g.export(http.StatusOK, "", resourceOf("", scopeOf("a", gauge(g.now, "k", 1)), scopeOf("b", gauge(g.now, "k", 2), gauge(g.now, "own", 3))))
	g.expect(`{__name__="x", k="v", otel_scope_name="b"} 2`, `{__name__="x", k="v"} 1`, `{__name__="x", own="v"} 3`)
}

func TestScopesInSeparateRequestsNeverShareASeries(t *testing.T) {
	const plain, a1, a2 = `{__name__="x", k="v"} `, `"name": "a", "version": "1"`, `"name": "a", "version": "2"`
	const b1, b2, second = `"name": "b", "version": "1"`, `"name": "b", "version": "2"`, `{__name__="x", k="v", otel_scope_name="b", `
	type export struct {
		scope string
		at    int64
	}
	for name, c := range map[string]struct {
		exports []export
		want    []string
	}{
		"two names":                {[]export{{a1, 1}, {`"name": "b"`, 2}, {a1, 3}, {`"name": "b"`, 4}}, []string{`{__name__="x", k="v", otel_scope_name="b"} 2 4`, plain + "1 3"}},
		"one has no name":          {[]export{{a1, 1}, {``, 2}}, []string{`{__name__="x", k="v", otel_scope_id="0"} 2`, plain + "1"}},
		"two versions at one time": {[]export{{a1, 1}, {a2, 1}, {a2, 2}, {a1, 2}}, []string{`{__name__="x", k="v", otel_scope_name="a", otel_scope_version="2"} 1 2`, plain + "1 2"}},
		"a rollback":               {[]export{{a1, 1}, {a2, 2}, {a2, 3}, {a1, 4}, {a1, 5}}, []string{plain + "1 2 3 4 5"}},
		"a second library's upgrade and rollback": {[]export{{a1, 1}, {b1, 1}, {b2, 2}, {b2, 3}, {b1, 4}}, []string{second + `otel_scope_version="1"} 1 2 3 4`, plain + "1"}},
		"two versions of a second library at one time": {[]export{{a1, 1}, {b1, 1}, {b2, 1}, {b2, 2}, {b1, 2}},
			[]string{second + `otel_scope_version="1"} 1 2`, second + `otel_scope_version="2"} 1 2`, plain + "1"}},
		"two versions of a second library by turns": {[]export{{a1, 1}, {b1, 1}, {b2, 2}, {b1, 3}, {b2, 4}, {b1, 5}},
			[]string{second + `otel_scope_name_="b", otel_scope_version="1", otel_scope_version_="1"} 3 5`, second + `otel_scope_version="1"} 1 2 4`, plain + "1"}},
		"an upgrade, and a late replay": {[]export{{a1, 1}, {a2, 2}, {a1, 1}, {a2, 3}}, []string{plain + "1 2 3"}},
	} {
		for _, gateways := range []string{"one gateway", "a gateway for each"} {
			t.Run(name+", "+gateways, func(t *testing.T) {
				g := newGateway(t)
				for _, e := range c.exports {
					if gateways != "one gateway" {
						g.handler = Handler(g.cluster, defaults)
					}
					gauge := gaugeOf("x", pointOf(g.now+e.at, "k", fmt.Sprintf(`, "asInt": %d`, e.at)))
					g.export(http.StatusOK, "{}", resourceOf("", fmt.Sprintf(`{"scope": {%s}, "metrics": [%s]}`, e.scope, gauge)))
				}
				g.expect(c.want...)
			})
		}
	}
}

func TestOnlyARecentStartOfACounterIsAZero(t *testing.T) {
	f := func(monotonic bool, age int64, want string) {
		t.Helper()
		g := newGateway(t)
		point := pointOf(g.now, "k", fmt.Sprintf(`, "asInt": 7, "startTimeUnixNano": "%d"`, (g.now-age)*1e6))
		for range 2 {
			g.export(http.StatusOK, "{}", exportOf(fmt.Sprintf(`{"name": "x_total", "sum": {"aggregationTemporality": 2, "isMonotonic": %t, "dataPoints": [%s]}}`, monotonic, point)))
		}
		g.expectValues(`{__name__="x_total", instance="a", k="v"}`, want)
	}
	f(true, 1000, "[0 7]")
	f(true, 300_000, "[0 7]")
	f(true, 999, "[7]")
	f(true, 300_001, "[7]")
	f(false, 5000, "[7]")
}

func TestAnExponentialHistogramKeepsItsZeroThresholdAndItsStart(t *testing.T) {
	g := newGateway(t)
	point := pointOf(g.now, "k", fmt.Sprintf(`, "zeroThreshold": 0.01, "zeroCount": 9, "count": 9, "startTimeUnixNano": "%d"`, (g.now-5000)*1e6))
	g.export(http.StatusOK, "{}", exportOf(`{"name": "h", "exponentialHistogram": {"aggregationTemporality": 2, "dataPoints": [`+point+`]}}`))
	saved := g.cluster.Saved()[`{__name__="h", instance="a", k="v"}`].Histograms
	if len(saved) != 2 || saved[0].H.Count != 0 || saved[1].H.ZeroThreshold != 0.01 {
		t.Errorf("saved: %v", g.cluster.Saved())
	}
}

func TestAnExportThatIsSavedInPartCountsItsRejectedPoints(t *testing.T) {
	g := newGateway(t)
	point := pointOf(g.now, "k", `, "asInt": 1`)
	metrics, err := (&pmetric.JSONUnmarshaler{}).UnmarshalMetrics(exportOf(gaugeOf("x", point),
		`{"name": "y", "sum": {"aggregationTemporality": 1, "dataPoints": [`+point+","+point+`]}}`))
	if err != nil {
		t.Fatal(err)
	}
	body, _ := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	req, w := httptest.NewRequest(http.MethodPost, OTLPPath, bytes.NewReader(body)), httptest.NewRecorder()
	req.Header.Set("Content-Type", protobufType)
	g.handler.ServeHTTP(w, req)
	reply := pmetricotlp.NewExportResponse()
	if err := reply.UnmarshalProto(w.Body.Bytes()); err != nil || w.Code != http.StatusOK {
		t.Fatalf("got %d %q: %v", w.Code, w.Body, err)
	}
	if p := reply.PartialSuccess(); p.RejectedDataPoints() != 2 || !strings.Contains(p.ErrorMessage(), "delta") {
		t.Errorf("%d points were rejected: %s", p.RejectedDataPoints(), p.ErrorMessage())
	}
	g.export(http.StatusBadRequest, `{"message":"nothing was taken`, []byte("{"))
}

func TestSendersKeepTheirSamplesWhileATokenIsExpired(t *testing.T) {
	for _, path := range []string{RemoteWritePath, OTLPPath} {
		w := httptest.NewRecorder()
		Refuse(w, httptest.NewRequest(http.MethodPost, path, nil), http.StatusUnauthorized, fmt.Errorf("token 1 %w", access.ErrExpired))
		if w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), "token 1 expired") {
			t.Errorf("%s: got %d %q", path, w.Code, w.Body)
		}
	}
}

func TestAStartZeroGivesWayToAPointOfTheSameExport(t *testing.T) {
	g := newGateway(t)
	start := g.now - 15_000
	point := func(at int64, key string) string {
		return pointOf(at, key, fmt.Sprintf(`, "asInt": 7, "startTimeUnixNano": "%d"`, start*1e6))
	}
	points := strings.Join([]string{point(g.now, "k"), point(g.now, "other"), point(start, "k")}, ",")
	g.export(http.StatusOK, "{}", exportOf(`{"name": "x_total", "sum": {"aggregationTemporality": 2, "isMonotonic": true, "dataPoints": [`+points+`]}}`))
	g.expectValues(`{__name__="x_total", instance="a", k="v"}`, "[7 7]")
	g.expectValues(`{__name__="x_total", instance="a", other="v"}`, "[0 7]")
}
