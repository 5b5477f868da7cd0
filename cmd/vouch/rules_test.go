package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

func TestNoRuleFileIsAppliedUnaskedIfTheLoadedOnesCannotBeListed(t *testing.T) {
	var changed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		changed.CompareAndSwap(false, r.Method != http.MethodGet)
		http.Error(w, "no", http.StatusBadRequest)
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "alerts.yml")
	if err := os.WriteFile(path, []byte("groups: [{name: g, rules: [{record: r, expr: x}]}]"), 0o644); err != nil {
		t.Fatal(err)
	}
	apply := func(flags ...string) error {
		cmd := rootCommand()
		cmd.SetArgs(append([]string{"rules", "apply", path, "--server", server.URL}, flags...))
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		return cmd.ExecuteContext(t.Context())
	}
	if err := apply(); changed.Load() || err == nil || !strings.Contains(err.Error(), "cannot see which rules") {
		t.Errorf("whether the file was sent is %t, and the error is %v", changed.Load(), err)
	}
	err := apply("--replace")
	if !changed.Load() {
		t.Errorf("it was not sent with --replace, and the error is %v", err)
	}
}
