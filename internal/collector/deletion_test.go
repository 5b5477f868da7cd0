package collector

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAnOpenGatewayPassesOnNoDeletionUnlessAllowed(t *testing.T) {
	for request, deletes := range map[string]bool{
		"POST admin/tsdb/delete_series":          true,
		"PUT admin/tsdb/delete_series":           true,
		"POST label/../admin/tsdb/delete_series": true,
		"POST %61dmin/tsdb/delete_series":        true,
		"POST admin/days/2026-03-14/give-up":     true,
		"POST recover":                           true,
		"DELETE servers/a":                       true,
		"POST series":                            false,
		"PUT plan/sets/a":                        false,
	} {
		method, path, _ := strings.Cut(request, " ")
		for _, allowed := range []bool{false, true} {
			passed := false
			servers := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { passed = true })
			withAPI(Config{AllowChanges: true, AllowDeletion: allowed}, servers, nil).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(method, "/api/v1/"+path, nil))
			if passed != (allowed || !deletes) {
				t.Errorf("%s, with deletion allowed: %t, was passed on: %t", request, allowed, passed)
			}
		}
	}
}

func TestAnOpenGatewayPassesOnOnlyReadsUnlessAllowed(t *testing.T) {
	for request, reads := range map[string]bool{
		"GET rules/files":               true,
		"OPTIONS query":                 true,
		"POST query":                    true,
		"POST label/job/values":         true,
		"POST rules/diff":               true,
		"POST rules/files":              false,
		"POST label/../rules/files":     false,
		"POST producers/retire":         false,
		"PUT drops":                     false,
		"PUT plan/sets/..%2f..%2fquery": false,
		"DELETE teams/a":                false,
	} {
		method, path, _ := strings.Cut(request, " ")
		for i, cfg := range []Config{{}, {AllowChanges: true}, {AllowDeletion: true}} {
			passed := false
			servers := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { passed = true })
			withAPI(cfg, servers, nil).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(method, "/api/v1/"+path, nil))
			if passed != (reads || i > 0) {
				t.Errorf("%s, with configuration %d, was passed on: %t", request, i, passed)
			}
		}
	}
}
