package access

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestOnlyAnAllowedOriginReadsAndNoneChangesAnything(t *testing.T) {
	var port Port
	for _, wrong := range []string{"", "*", "https://*.example.com", "dash.example.com", "https://dash.example.com/app", "null", "https://u@dash.example.com"} {
		if port.AllowOrigin(wrong) == nil {
			t.Errorf("%q is taken for an origin", wrong)
		}
	}
	if err := port.AllowOrigin("https://Dash.example.com:443/"); err != nil {
		t.Fatal(err)
	}
	handler := port.RefuseWebPages(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	f := func(origin, route string, allowed bool) {
		t.Helper()
		method, path, _ := strings.Cut(route, " ")
		for sent, want := range map[string]int{method: http.StatusOK, http.MethodOptions: http.StatusNoContent} {
			r, w := httptest.NewRequest(sent, "http://127.0.0.1"+path, nil), httptest.NewRecorder()
			r.Header = http.Header{"Origin": {origin}, "Sec-Fetch-Site": {"cross-site"}, "Access-Control-Request-Method": {method}}
			handler.ServeHTTP(w, r)
			if !allowed {
				want = http.StatusForbidden
			}
			if shared := w.Header().Get("Access-Control-Allow-Origin"); w.Code != want || (shared == origin) != allowed {
				t.Errorf("%s for %s from %s: %d, shared with %q", sent, route, origin, w.Code, shared)
			}
		}
	}
	const ours = "https://dash.example.com"
	for _, read := range []string{"GET /api/v1/query", "POST /api/v1/query_range", "POST /api/v1/label/job/values"} {
		f(ours, read, true)
		f("http://dash.example.com", read, false)
		f(ours+".example.org", read, false)
	}
	for _, other := range []string{"POST /api/v1/write", "PUT /api/v1/teams/a", "POST /api/v1/label/../recover", "POST /-/reload", "GET /debug/pprof/"} {
		f(ours, other, false)
	}
}
