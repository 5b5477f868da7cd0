package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestStatusCallsNothingWholeThatAnyServerHasLost(t *testing.T) {
	f := func(peer, want string) {
		t.Helper()
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			data := "{}"
			switch r.URL.Path {
			case "/api/v1/status/cluster":
				data = `{"self": "a", "placement": {"settled": true}}`
			case "/api/v1/status/servers":
				data = fmt.Sprintf(`[{"error": "no reply"}, {"data": %s}, {"data": %[1]s}]`, peer)
			}
			fmt.Fprintf(w, `{"status": "success", "data": %s}`, data)
		}))
		defer server.Close()
		var out strings.Builder
		cmd := rootCommand()
		cmd.SetArgs([]string{"status", "--server", server.URL})
		cmd.SetOut(&out)
		if err := cmd.Execute(); err != nil || strings.Count(out.String(), want) != 1 || strings.Contains(out.String(), "is whole") == strings.Contains(out.String(), "lost") {
			t.Errorf("with %s, it says %v:\n%s", peer, err, &out)
		}
	}
	f(`{"store": {"shards": [{"shard": 3}]}}`, "every replica is whole")
	f(`{"store": {"shards": [{"shard": 3, "lost": 2}]}}`, "shard 3 has lost samples")
	f(`{"self": "d", "archive_files_missing": 1}`, "d has lost files")
}
