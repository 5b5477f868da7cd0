package api

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/query"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/access"
)

func TestOnlyWhatHasPassedTheGuardIsForwardedAsAMember(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, server := t.TempDir(), access.ForServer("a", "127.0.0.1")
	_, err := access.Issue(dir, server)
	must(err)
	load := func(h access.Holder) *access.Credentials {
		c, err := access.Load(filepath.Join(dir, h.Folder))
		must(err)
		return c
	}
	node, port := &starting{}, access.Port{Credentials: load(server)}
	a := New(Config{Node: node, Defaults: query.Defaults(), Timeout: 30 * time.Second, Registry: prometheus.NewRegistry(), Port: port})
	arrivals := make(chan bool, 10)
	self := &httptest.Server{Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		arrivals <- true
		a.ServeHTTP(w, r)
	})}}
	self.Listener, err = port.Listen("127.0.0.1:0")
	must(err)
	node.peer = dispatch.Peer{URL: "https://" + self.Listener.Addr().String(), Alive: t.Context()}
	self.Start()
	defer self.Close()

	f := func(role access.Role, status, arrived int) {
		t.Helper()
		req, err := http.NewRequest("PUT", node.peer.URL+"/api/v1/plan/sets/x", strings.NewReader("{}"))
		must(err)
		resp, err := load(access.ForRole(role)).Client().Do(req)
		must(err)
		resp.Body.Close()
		if resp.StatusCode != status || len(arrivals) != arrived {
			t.Errorf("%s: %s, and %d requests have arrived", role, resp.Status, len(arrivals))
		}
	}
	f(access.Read, http.StatusForbidden, 1)
	f(access.Admin, http.StatusServiceUnavailable, 3) // The second hop is let in, and is still starting.
}
