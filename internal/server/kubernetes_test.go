package server

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAServerThatHasRunStartsWithoutItsNodesZone(t *testing.T) {
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/v1/nodes/n1" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, `{"kind": "Node", "apiVersion": "v1", "metadata": {"labels": {"topology.kubernetes.io/zone": "north"}}}`)
	}))
	defer api.Close()
	write := func(path, content string) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	kubeconfig := filepath.Join(t.TempDir(), "config")
	write(kubeconfig, "current-context: c\ncontexts: [{name: c, context: {cluster: c}}]\nclusters: [{name: c, cluster: {server: '"+api.URL+"'}}]")
	t.Setenv("KUBECONFIG", kubeconfig)

	cfg, log := Config{Dir: t.TempDir()}, slog.New(slog.DiscardHandler)
	if zone, err := cfg.ZoneOfNode(t.Context(), "n1", log); zone != "north" || err != nil {
		t.Errorf("the zone is %q (%v)", zone, err)
	}
	if _, err := cfg.ZoneOfNode(t.Context(), "n2", log); err == nil {
		t.Error("a new server would start without its zone")
	}
	write(cfg.identityFile(), "{}")
	if zone, err := cfg.ZoneOfNode(t.Context(), "n2", log); zone != "" || err != nil {
		t.Errorf("a server that has run gets %q (%v)", zone, err)
	}
}
