// Package helm_test checks the part of the chart that decides which rules a cluster has.
package helm_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"text/template"

	"go.yaml.in/yaml/v3"
)

type dict = map[string]any

// renderRules returns the files of the rules' ConfigMap, given the user's values and the files that are installed.
// Helm is no dependency of ours, so the few functions of it that this document calls are played here.
func renderRules(t *testing.T, values string, installed dict) (dict, error) {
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
		"lookup":  func(...string) dict { return dict{"data": installed} },
		"fail":    func(why string) (string, error) { return "", errors.New(why) },
		"kindIs":  func(kind string, v any) bool { return reflect.ValueOf(v).Kind().String() == kind },
		"ternary": func(yes, no any, which bool) any { return map[bool]any{true: yes, false: no}[which] },
		"default": func(fallback, v any) any { return cmp.Or(v, fallback) },
		"toYaml":  func(v any) (string, error) { b, err := yaml.Marshal(v); return strings.TrimSpace(string(b)), err },
		"toJson":  func(v any) (string, error) { b, err := json.Marshal(v); return string(b), err },
		"set":     func(d dict, key string, v any) dict { d[key] = v; return d },
		"omit":    func(d dict, key string) dict { d = maps.Clone(d); delete(d, key); return d },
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
	if err := chart.Execute(&text, dict{"Values": merged, "Release": dict{"Name": "vouch", "Namespace": "default"}}); err != nil {
		return nil, err
	}
	var configMap struct{ Data dict }
	must(yaml.Unmarshal([]byte(text.String()), &configMap))
	return configMap.Data, nil
}

func TestAnUpgradeRemovesRulesOnlyWhenAskedTo(t *testing.T) {
	none := dict{"vouch-empty.yml": "groups: []"}
	some := dict{"vouch-empty.yml": "groups: []", "a.yml": "groups: []"}
	for _, c := range []struct {
		name, values    string
		installed, want dict
	}{
		{"a first install without rules", "", nil, none},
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
