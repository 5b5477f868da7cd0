package e2e_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"vouch/tools/harness"
)

// registry answers Prometheus's own clients as an HTTP discovery service, a Consul agent and a Kubernetes API
// server would, with one target each. Neither of the last two can be installed from Debian.
func registry(t *testing.T, target string) string {
	host, port, _ := net.SplitHostPort(target)
	pod := fmt.Sprintf(`{"kind": "Pod", "apiVersion": "v1", "metadata": {"name": "sorter", "namespace": "depot", "resourceVersion": "1"},
		"spec": {"nodeName": "node-1", "containers": [{"name": "app", "ports": [{"containerPort": %s}]}]}, "status": {"podIP": %q}}`, port, host)
	replies := map[string]string{
		"/targets":                  fmt.Sprintf(`[{"targets": [%q]}]`, target),
		"/v1/agent/self":            `{"Config": {"Datacenter": "north"}}`,
		"/v1/health/service/sorter": fmt.Sprintf(`[{"Node": {"Node": "n", "Address": %q}, "Service": {"Service": "sorter", "Port": %s}}]`, host, port),
		"/api/v1/pods":              `{"kind": "PodList", "apiVersion": "v1", "metadata": {"resourceVersion": "1"}, "items": [` + pod + `]}`,
	}
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("X-Consul-Index", "1")
		w.Header().Set("X-Consul-LastContact", "0")
		switch q := r.URL.Query(); {
		case r.URL.Path == "/api/v1/pods" && q.Get("fieldSelector") != "spec.nodeName=node-1", q.Has("sendInitialEvents"):
			w.WriteHeader(http.StatusBadRequest)
		case q.Has("watch") || q.Has("index"): // Nothing changes.
			<-r.Context().Done()
		default:
			fmt.Fprint(w, replies[r.URL.Path])
		}
	}))
	t.Cleanup(s.Close)
	return s.Listener.Addr().String()
}

func TestEachKindOfDiscoveryFindsItsTarget(t *testing.T) {
	t.Parallel()
	c, target := harness.Up(t, "--nodes", "1"), exporter(t)
	file := harness.File(t, "targets.json", fmt.Sprintf(`[{"targets": [%q]}]`, target))
	startScraping(t, c, fmt.Sprintf(`
global: {scrape_interval: 1s}
scrape_configs:
- {job_name: file, file_sd_configs: [{files: [%q]}]}
- {job_name: http, http_sd_configs: [{url: "http://${REGISTRY}/targets"}]}
- {job_name: consul, consul_sd_configs: [{server: "${REGISTRY}", services: [sorter]}]}
- job_name: kubernetes
  kubernetes_sd_configs: [{role: pod, api_server: "http://${REGISTRY}", selectors: [{role: pod, field: "spec.nodeName=${NODE}"}]}]
  relabel_configs: [{source_labels: [__meta_kubernetes_pod_name], regex: "(.*)", replacement: "${1}", target_label: pod}]
`, file), "--config-var", "NODE=node-1,REGISTRY="+registry(t, target))
	for _, found := range []string{`job="file"`, `job="http"`, `job="consul"`, `job="kubernetes", pod="sorter"`} {
		awaitValue(t, c, 0, 7, "parcels{"+found+"}")
	}
}
