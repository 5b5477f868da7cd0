package access

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyAnAgentsPushIsTakenUnderAnyName(t *testing.T) {
	f := func(path, origin string, want int) {
		t.Helper()
		r, w := httptest.NewRequest(http.MethodPost, "http://vouch.service.consul"+path, nil), httptest.NewRecorder()
		r.Header.Set("Origin", origin)
		Port{}.RefuseWebPages(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(w, r)
		if w.Code != want {
			t.Errorf("%s from %q got %d, want %d", path, origin, w.Code, want)
		}
	}
	f("/api/v1/write", "", http.StatusOK)
	f("/v1/metrics", "", http.StatusOK)
	f("/api/v1/write", "http://vouch.service.consul", http.StatusMisdirectedRequest)
	f("/api/v1/query", "", http.StatusMisdirectedRequest)
}
