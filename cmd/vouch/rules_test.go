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

func TestAnOlderServerIsNotSentSeveralRuleFilesOneByOne(t *testing.T) {
	var puts atomic.Int32
	mux := http.NewServeMux()
	succeed := func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, `{"status": "success", "data": {}}`) }
	mux.HandleFunc("GET /api/v1/rules", succeed)
	mux.HandleFunc("GET /api/v1/rules/files", succeed)
	mux.HandleFunc("PUT /api/v1/rules/files/{name}", func(w http.ResponseWriter, r *http.Request) {
		puts.Add(1)
		succeed(w, r)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	apply := func(names ...string) error {
		args := []string{"rules", "apply", "--server", server.URL}
		for _, name := range names {
			path := filepath.Join(t.TempDir(), name)
			if err := os.WriteFile(path, []byte("groups: []"), 0o644); err != nil {
				t.Fatal(err)
			}
			args = append(args, path)
		}
		cmd := rootCommand()
		cmd.SetArgs(args)
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		return cmd.ExecuteContext(t.Context())
	}
	if err := apply("a.yml", "b.yml"); puts.Load() != 0 || err == nil || !strings.Contains(err.Error(), "upgraded server") {
		t.Errorf("%d of two files were sent, and the error is %v", puts.Load(), err)
	}
	if err := apply("a.yml"); puts.Load() != 1 || err != nil {
		t.Errorf("one file was sent %d times, and the error is %v", puts.Load(), err)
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
