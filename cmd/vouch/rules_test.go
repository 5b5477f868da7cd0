package main

import (
	"fmt"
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
		if r.URL.Path == "/api/v1/rules/basis" {
			fmt.Fprint(w, "{}")
			return
		}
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

func TestARuleFileThatIsNotThereIsNotCalledDeleted(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"status": "success", "data": {"files": [{"name": "alerts.yml"}]}}`)
	}))
	defer server.Close()
	for name, there := range map[string]bool{"alerts.yml": true, "alerts.yaml": false} {
		var out strings.Builder
		cmd := rootCommand()
		cmd.SetArgs([]string{"rules", "delete", name, "--server", server.URL})
		cmd.SetOut(&out)
		cmd.SetErr(io.Discard)
		if err := cmd.ExecuteContext(t.Context()); (err == nil) != there || strings.Contains(out.String(), "Deleted") != there {
			t.Errorf("for %s it says %q, and the error is %v", name, out.String(), err)
		}
	}
}
