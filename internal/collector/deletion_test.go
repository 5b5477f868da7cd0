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
		"POST recover":                           true,
		"DELETE servers/a":                       true,
		"POST series":                            false,
		"PUT plan/sets/a":                        false,
	} {
		method, path, _ := strings.Cut(request, " ")
		for _, allowed := range []bool{false, true} {
			passed := false
			servers := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { passed = true })
			withAPI(Config{AllowDeletion: allowed}, servers, nil).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(method, "/api/v1/"+path, nil))
			if passed != (allowed || !deletes) {
				t.Errorf("%s, with deletion allowed: %t, was passed on: %t", request, allowed, passed)
			}
		}
	}
}
