package collector

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"vouch/internal/wire/access"
)

// A host's credentials have no certificate, so its port cannot ask for a read token.
func TestMetricsNeedATokenOnlyWhereOneCanBeShown(t *testing.T) {
	f := func(holder access.Holder, path string, want int) {
		t.Helper()
		dir := t.TempDir()
		if _, err := access.Issue(dir, holder); err != nil {
			t.Fatal(err)
		}
		credentials, err := access.Load(filepath.Join(dir, holder.Folder))
		if err != nil {
			t.Fatal(err)
		}
		w, ok := httptest.NewRecorder(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
		guard(Config{ConfigFile: "prometheus.yml", Port: access.Port{Credentials: credentials}}, ownRoutes(), ok).ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		if w.Code != want {
			t.Errorf("%s of %s: %d, want %d", path, holder.Folder, w.Code, want)
		}
	}
	f(access.ForHost("host-17"), "/metrics", http.StatusOK)
	f(access.ForHost("host-17"), "/debug/pprof/", http.StatusForbidden)
	f(access.ForHost("host-17"), targetsPath, http.StatusOK)
	f(access.ForGateway("edge", "127.0.0.1"), targetsPath, http.StatusUnauthorized)
	f(access.ForGateway("edge", "127.0.0.1"), "/metrics", http.StatusUnauthorized)
}

func TestAnOpenPortOfASecuredCollectorIsOperatedOnlyFromItsMachine(t *testing.T) {
	dir, holder := t.TempDir(), access.ForHost("host-17")
	if _, err := access.Issue(dir, holder); err != nil {
		t.Fatal(err)
	}
	credentials, err := access.Load(filepath.Join(dir, holder.Folder))
	if err != nil {
		t.Fatal(err)
	}
	handler := guard(Config{ConfigFile: "prometheus.yml", Port: access.Port{Credentials: credentials, Open: true}}, ownRoutes(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	f := func(from, path string, want int) {
		t.Helper()
		r, w := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		r.RemoteAddr = from
		handler.ServeHTTP(w, r)
		if w.Code != want {
			t.Errorf("%s from %s: %d, want %d", path, from, w.Code, want)
		}
	}
	f("10.0.0.7:1", "/metrics", http.StatusOK)
	f("10.0.0.7:1", targetsPath, http.StatusForbidden)
	f("10.0.0.7:1", reloadPath, http.StatusForbidden)
	f("[::1]:1", reloadPath, http.StatusOK)
}

func ownRoutes() *http.ServeMux {
	return newStatus(nil, &targets{}).routes(http.NotFoundHandler(), nil)
}
