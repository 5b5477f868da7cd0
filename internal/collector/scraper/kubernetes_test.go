package scraper

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/discovery"

	"vouch/internal/roster/rosterview"
	"vouch/tools/testkit"
)

const emptyList = `{"kind": "PartialObjectMetadataList", "apiVersion": "meta.k8s.io/v1", "metadata": {"resourceVersion": "7"}, "items": []}`

// discoverKubernetes runs the library's discovery against an API server that has one reply for one list, and forbids any other.
// asked counts the lists of one object, which are not the library's.
func discoverKubernetes(t *testing.T, settings, list, reply string) (_ watchedSources, asked *atomic.Int64) {
	asked = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		if query.Get("limit") == "1" {
			asked.Add(1)
		}
		w.Header().Set("Content-Type", "application/json")
		if query.Has("watch") || r.URL.Path+query.Get("fieldSelector")+query.Get("labelSelector") != list {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		fmt.Fprint(w, reply)
	}))
	t.Cleanup(server.Close)
	return discoverBy(t, fmt.Sprintf("kubernetes_sd_configs: [{api_server: %q, %s}]", server.URL, settings)), asked
}

func TestTheLastTargetOfAKubernetesSourceEndsIfItGoesDuringARestart(t *testing.T) {
	for settings, list := range map[string]string{
		"role: pod":                           "/api/v1/pods",
		"role: pod, namespaces: {names: [a]}": "/api/v1/namespaces/a/pods",
		"role: pod, selectors: [{role: pod, field: spec.nodeName=n, label: app}, {role: node, label: other}]": "/api/v1/pods" + "spec.nodeName=n" + "app",
		"role: node, namespaces: {names: [a]}": "/api/v1/nodes",
		"role: service":                        "/api/v1/services",
		"role: endpoints":                      "/api/v1/endpoints",
		"role: endpointslice":                  "/apis/discovery.k8s.io/v1/endpointslices",
		"role: ingress":                        "/apis/networking.k8s.io/v1/ingresses",
	} {
		t.Run(settings, func(t *testing.T) {
			t.Parallel()
			sources, _ := discoverKubernetes(t, settings, list, emptyList)
			testkit.Within(20*time.Second)(t, "it has answered", func() bool { return sources.haveAnswered("j", part{}) })
			answered := sources["j"][0]
			withSite(t, func(s *site) {
				s.job.ServiceDiscoveryConfigs = discovery.Configs{answered.Config}
				s.discover("5s", "/").run(5, "x")
				s.stop()
				s.list()
				s.start()
				s.sources()["j"][0].hearAgain(answered.answers)
				time.Sleep(25 * time.Second) // It would page after 30.
				if state := s.cluster.Member("h").State; state != rosterview.Retired {
					s.Errorf("it is %v", state)
				}
			})
		})
	}
}

// hearAgain brings answers that came over a real socket onto a fake clock.
func (a *answers) hearAgain(from *answers) {
	from.mu.Lock()
	defer from.mu.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	for p := range from.heard {
		a.heard[p] = time.Now()
	}
}

func TestOnlyAnEmptyListShowsThatKubernetesHasNoTarget(t *testing.T) {
	for name, c := range map[string]struct{ namespaces, reply string }{
		"a namespace is forbidden": {"a, b", emptyList},
		"the list goes on":         {"a", `{"metadata": {"resourceVersion": "7", "continue": "more"}, "items": []}`},
		"a proxy answers":          {"a", `{"message": "ok"}`},
		"the reply has no body":    {"a", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sources, asked := discoverKubernetes(t, "role: pod, namespaces: {names: ["+c.namespaces+"]}", "/api/v1/namespaces/a/pods", c.reply)
			testkit.Within(time.Minute)(t, "it is asked again", func() bool { return asked.Load() >= 3 })
			if sources.haveAnswered("j", part{}) {
				t.Error("the targets of an earlier run would end")
			}
		})
	}
}
