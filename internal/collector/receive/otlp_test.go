package receive

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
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
		g.export(http.StatusBadRequest, `metric "x"`, exportOf(gaugeOf("x", pointOf(g.now, key, value), pointOf(g.now, "good", one))))
		g.expect(info, `{__name__="x", good="v", instance="a"} 1`)
	}
	g := newGateway(t)
	g.export(http.StatusBadRequest, `metric "h"`, exportOf(fmt.Sprintf(`{"name": "h", "exponentialHistogram": {"aggregationTemporality": 2, "dataPoints": [%s, %s]}}`,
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
					g.export(http.StatusBadRequest, `"y"`, exportOf(gaugeOf("x", point), refused(now)))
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
	g.export(http.StatusBadRequest, "1970", exportOf(gaugeOf("x", pointOf(0, "k", one), pointOf(g.now-3600_000, "k", one), pointOf(g.now, "k", one), pointOf(5*g.now/2, "k", one))))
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
			d.release(newPush(DefaultReplicaLabel))
		}
		if len(large) == 0 {
			t.Error("it has had no turn in a second")
		}
	})
}
