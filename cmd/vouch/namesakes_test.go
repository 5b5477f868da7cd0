package main

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"vouch/internal/wire/apiv1"
)

// applyOver applies files in a cluster that has the loaded ones, and returns the names that they were sent under, or the error.
// Each is written as path=rules, with a letter for each rule, and they are set apart by spaces.
func applyOver(t *testing.T, loaded, applied string, flags ...string) string {
	var groups []apiv1.RuleGroup
	for file := range strings.FieldsSeq(loaded) {
		name, rules, _ := strings.Cut(file, "=")
		g := apiv1.RuleGroup{File: name}
		for _, letter := range rules {
			g.Rules = append(g.Rules, apiv1.Rule{Name: string(letter)})
		}
		groups = append(groups, g)
	}
	sent := map[string]string{} // names, under keys that sort as the paths do
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var change apiv1.RuleChange
		if r.Method == http.MethodPut {
			sent[string(body)] = strings.TrimPrefix(r.URL.Path, "/api/v1/rules/files/")
		} else if json.Unmarshal(body, &change) == nil {
			for _, f := range change.Files {
				sent[string(f.Content)+f.Name] = f.Name
			}
		} else if loaded == "unknown" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		json.NewEncoder(w).Encode(map[string]any{"data": map[string]any{"groups": groups}})
	}))
	defer server.Close()

	t.Chdir(t.TempDir())
	args := append([]string{"rules", "apply", "--server", server.URL}, flags...)
	for file := range strings.FieldsSeq(applied) {
		path, rules, _ := strings.Cut(file, "=")
		var content strings.Builder
		content.WriteString("# " + path + "\ngroups:\n- name: g\n  rules:\n")
		for _, letter := range rules {
			content.WriteString("  - {alert: " + string(letter) + ", expr: x}\n")
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(path, []byte(content.String()), 0o644); err != nil {
			t.Fatal(err)
		}
		args = append(args, path)
	}
	cmd := rootCommand()
	cmd.SetArgs(args)
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	if err := cmd.ExecuteContext(t.Context()); err != nil && len(sent) == 0 {
		return "refused: " + err.Error()
	}
	var names []string
	for _, content := range slices.Sorted(maps.Keys(sent)) {
		names = append(names, sent[content])
	}
	return strings.Join(names, " ")
}

func TestARuleFileFromAnotherCheckoutIsNotLoadedBesideItsLastVersion(t *testing.T) {
	f := func(loaded, applied, want string, flags ...string) {
		t.Helper()
		got := applyOver(t, loaded, applied, flags...)
		if why, refused := strings.CutPrefix(want, "refused: "); got != want && !(refused && strings.HasPrefix(got, "refused: ") && strings.Contains(got, why)) {
			t.Errorf("%s over %s: got %q, want %q", applied, loaded, got, want)
		}
	}
	f("", "a/r.yml=A b/r.yml=B", "a/r.yml b/r.yml")
	f("/1/a/r.yml=A /1/b/r.yml=B", "2/a/r.yml=A 2/b/r.yml=B", "/1/a/r.yml /1/b/r.yml")
	f("/1/a/r.yml=A /1/b/r.yml=A", "2/b/r.yml=A", "/1/b/r.yml")
	f("/1/a/r.yml=A /1/b/r.yml=A", "2/a/r.yml=A 2/b/r.yml=A 2/c/r.yml=A", "/1/a/r.yml /1/b/r.yml 2/c/r.yml")
	f("a/x/r.yml=A b/x/r.yml=A", "2/a/x/r.yml=A 2/b/x/r.yml=A", "a/x/r.yml b/x/r.yml")
	f("/1/a/r.yml=A /1/b/r.yml=B", "2/a/r.yml=C", "refused: cannot tell")
	f("/1/a/r.yml=A /1/b/r.yml=B", "2/c/r.yml=C", "r.yml")

	// One of the namesakes is known by its base name.
	f("/1/a/r.yml=A r.yml=A", "2/a/r.yml=A 2/b/r.yml=A", "/1/a/r.yml r.yml")
	f("/1/a/r.yml=A r.yml=A", "2/b/r.yml=A", "r.yml")
	f("/1/a/r.yml=A r.yml=B", "2/a/r.yml=A", "/1/a/r.yml")
	f("a/x/r.yml=A r.yml=B", "b/x/r.yml=B", "r.yml")
	f("a/x/r.yml=A r.yml=A", "a/x/r.yml=A b/x/r.yml=A", "a/x/r.yml r.yml")
	f("a/x/r.yml=A r.yml=A", "a/x/r.yml=A", "a/x/r.yml")
	f("a/x/r.yml=A r.yml=A", "b/x/r.yml=A", "refused: cannot tell")
	f("a/x/r.yml=A r.yml=B", "b/x/r.yml=C", "refused: cannot tell", "--replace")

	// The folders do not tell which file it follows.
	f("a-1/r.yml=A b-1/r.yml=B", "a-2/r.yml=A b-2/r.yml=B", "refused: a-1/r.yml", "--replace")
	f("1/a/r.yml=A 2/a/r.yml=A", "3/a/r.yml=A", "refused: 1/a/r.yml")
	f("a/x/r.yml=A b/x/r.yml=A", "c/x/r.yml=A", "refused: a/x/r.yml")
	f("a/x/r.yml=A b/x/r.yml=A", "a/x/r.yml=A b/x/r.yml=A c/x/r.yml=A", "a/x/r.yml b/x/r.yml c/x/r.yml")
	f("unknown", "a/r.yml=A b/r.yml=B", "refused: cannot see", "--replace")

	// Patterns that overlap give one file twice.
	f("r.yml=A", "a/r.yml=A ./a/r.yml=A b/r.yml=B", "r.yml b/r.yml")
}

func TestARuleFileWhoseRulesAreMostlyNewIsNotNamedByAGuess(t *testing.T) {
	f := func(loaded, applied, want string, flags ...string) {
		t.Helper()
		if got := applyOver(t, loaded, applied, flags...); got != want && !(want == "refused" && strings.Contains(got, "cannot tell")) {
			t.Errorf("%s over %s: got %q, want %q", applied, loaded, got, want)
		}
	}
	// Many teams have a folder of one name.
	f("a/rules/r.yml=A b/r.yml=B", "c/rules/r.yml=C", "refused", "--replace")
	f("rules/r.yml=A b/r.yml=B", "c/rules/r.yml=C b/r.yml=B", "refused", "--replace")
	f("a/rules/r.yml=A b/r.yml=B", "a/rules/r.yml=C", "a/rules/r.yml", "--replace")
	f("a/rules/r.yml=A b/r.yml=B", "a/rules/r.yml=A c/rules/r.yml=C", "a/rules/r.yml c/rules/r.yml")

	// The first team's file was applied alone at first.
	f("r.yml=ABX b/r.yml=Z", "a/r.yml=CDX b/r.yml=Z", "refused")
	f("r.yml=A b/r.yml=Z", "a/r.yml=C b/r.yml=Z", "refused", "--replace")
	f("r.yml=A", "a/r.yml=C b/r.yml=Z", "refused")
	f("r.yml=A b/r.yml=Z", "r.yml=C", "r.yml", "--replace")
	f("r.yml=A b/r.yml=Z", "a/r.yml=A c/r.yml=C", "r.yml c/r.yml")
	f("r.yml=A b/r.yml=Z c/r.yml=C", "b/r.yml=Z c/r.yml=C", "b/r.yml c/r.yml")
}
