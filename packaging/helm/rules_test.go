// Package helm_test checks the chart.
package helm_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/adler32"
	"maps"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"text/template"

	"go.yaml.in/yaml/v3"
)

type dict = map[string]any

// None of these is a default, which a chart could have by mistake.
const release, namespace, rulesName = "metrics", "watching", release + "-rules"

// lookupIn plays Helm's lookup in a cluster whose only object is the rules' ConfigMap, or that has none if its files are nil.
// A missing object is an empty map and no error, so a chart that asks for the wrong one sees a first install.
func lookupIn(files dict) func(apiVersion, kind, space, name string) (dict, error) {
	return func(apiVersion, kind, space, name string) (dict, error) {
		if apiVersion != "v1" || kind != "ConfigMap" || name == "" {
			return nil, fmt.Errorf("only one v1 ConfigMap can be looked up here, not %s %s %q", apiVersion, kind, name)
		} else if files == nil || space != namespace || name != rulesName {
			return dict{}, nil
		} else if len(files) == 0 { // Kubernetes leaves empty data out.
			return dict{"kind": kind}, nil
		}
		return dict{"kind": kind, "data": files}, nil
	}
}

// orDefault takes an empty map for no value, as Helm's default does.
func orDefault(fallback, v any) any {
	if d, isMap := v.(dict); v == nil || isMap && len(d) == 0 {
		return fallback
	}
	return v
}

// renderRules returns the files of the rules' first ConfigMap, given the user's values and the files that are installed in it.
func renderRules(t *testing.T, values string, installed dict) (dict, error) {
	t.Helper()
	all, err := renderConfigMaps(t, values, installed)
	if err == nil && (len(all) != 1 || all[rulesName] == nil) {
		t.Fatalf("the chart installs %q, and not %q", slices.Collect(maps.Keys(all)), rulesName)
	}
	return all[rulesName], err
}

// renderConfigMaps returns the files of each, by its name.
// Helm is no dependency of ours, so the few functions of it that these documents call are played here.
func renderConfigMaps(t *testing.T, values string, installed dict) (map[string]dict, error) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	defaults, err := os.ReadFile("vouch/values.yaml")
	must(err)
	var merged dict
	must(yaml.Unmarshal(defaults, &merged))
	must(yaml.Unmarshal([]byte(values), &merged))
	source, err := os.ReadFile("vouch/templates/servers.yaml")
	must(err)
	_, document, _ := strings.Cut(string(source), "kind: ConfigMap\n")
	document, _, _ = strings.Cut(document, "{{- range $set")

	chart, err := template.New("").Funcs(template.FuncMap{
		"lookup":     lookupIn(installed),
		"fail":       func(why string) (string, error) { return "", errors.New(why) },
		"kindIs":     func(kind string, v any) bool { return reflect.ValueOf(v).Kind().String() == kind },
		"ternary":    func(yes, no any, which bool) any { return map[bool]any{true: yes, false: no}[which] },
		"default":    orDefault,
		"toYaml":     func(v any) (string, error) { b, err := yaml.Marshal(v); return strings.TrimSpace(string(b)), err },
		"toJson":     func(v any) (string, error) { b, err := json.Marshal(v); return string(b), err },
		"set":        func(d dict, key string, v any) dict { d[key] = v; return d },
		"omit":       func(d dict, key string) dict { d = maps.Clone(d); delete(d, key); return d },
		"hasKey":     func(d dict, key string) bool { return d[key] != nil },
		"add":        func(a, b int) int { return a + b },
		"sub":        func(a, b int) int { return a - b },
		"mod":        func(a, b int) int { return a % b },
		"atoi":       strconv.Atoi,
		"sha256sum":  func(s string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(s))) },
		"adler32sum": func(s string) string { return fmt.Sprint(adler32.Checksum([]byte(s))) },
		"dict": func(pairs ...any) dict {
			d := dict{}
			for pair := range slices.Chunk(pairs, 2) {
				d[pair[0].(string)] = pair[1]
			}
			return d
		},
	}).Parse(`{{ $labels := "{}" }}` + document)
	must(err)
	var text strings.Builder
	if err := chart.Option("missingkey=zero").Execute(&text, dict{"Values": merged, "Release": dict{"Name": release, "Namespace": namespace}}); err != nil {
		return nil, err
	}
	all := map[string]dict{}
	for document := range strings.SplitSeq(text.String(), "\n---\n") {
		var configMap struct {
			Metadata struct{ Name string }
			Data     dict
		}
		must(yaml.Unmarshal([]byte(document), &configMap))
		all[configMap.Metadata.Name] = configMap.Data
	}
	return all, nil
}

func TestManyRulesFillSeveralConfigMapsAndNoFileMoves(t *testing.T) {
	values, homes := "rules:\n", map[string]string{}
	var installed dict
	for _, files := range []int{5, 11, 16} {
		for i := len(homes); i < files; i++ {
			values += fmt.Sprintf("  team-%d.yml: %s\n", i, strings.Repeat("x", 100_000))
		}
		all, err := renderConfigMaps(t, values, installed)
		if err != nil {
			t.Fatal(err)
		}
		installed = all[rulesName]
		found := 0
		for home, data := range all {
			size := 0
			for name, text := range data {
				size += len(text.(string))
				if !strings.HasPrefix(name, "team-") {
					continue
				}
				if was, known := homes[name]; known && was != home {
					t.Errorf("%s has moved from %s to %s", name, was, home)
				}
				homes[name] = home
				found++
			}
			if size > 1<<20 {
				t.Errorf("%s has %d bytes", home, size)
			}
		}
		if found != files {
			t.Fatalf("%d files of %d are installed", found, files)
		}
	}
	if _, err := renderRules(t, "", installed); err == nil {
		t.Error("an upgrade may forget them all")
	}
}

func TestAnUpgradeRemovesRulesOnlyWhenAskedTo(t *testing.T) {
	none := dict{"vouch-empty.yml": "groups: []"}
	some := dict{"vouch-empty.yml": "groups: []", "a.yml": "groups: []"}
	for _, c := range []struct {
		name, values    string
		installed, want dict
	}{
		{"a first install without rules", "", nil, none},
		{"a first install with rules", `rules: {a.yml: "groups: []"}`, nil, some},
		{"an upgrade of a release whose files were deleted by hand", "", dict{}, none},
		{"an upgrade of a release without rules", "", none, none},
		{"a file as a string", `rules: {a.yml: "groups: []"}`, none, some},
		{"a file as YAML", `rules: {a.yml: {groups: []}}`, none, some},
		{"a removal", "rules: {}", some, none},
	} {
		if got, err := renderRules(t, c.values, c.installed); err != nil || !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s gives %v (%v), want %v", c.name, got, err, c.want)
		}
	}
	if got, err := renderRules(t, "", some); err == nil || !strings.Contains(err.Error(), "would remove every rule") {
		t.Errorf("an upgrade that forgets its rules gives %v (%v)", got, err)
	}
}
