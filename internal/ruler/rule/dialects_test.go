package rule

import (
	"reflect"
	"strings"
	"testing"
)

// groupsIn leaves out where in its file each rule stood.
func groupsIn(t *testing.T, text string) []Group {
	t.Helper()
	f, err := Parse([]byte(text))
	if err != nil {
		t.Fatalf("%v in\n%s", err, text)
	}
	for i, g := range f.Groups {
		f.Groups[i].Object = ""
		for j := range g.Rules {
			g.Rules[j].Line = 0
		}
	}
	return f.Groups
}

func TestFilesOfMimirAndThanosMeanWhatPrometheussDo(t *testing.T) {
	const rules = "rules: [{alert: A, expr: up == 0}]"
	for theirs, ours := range map[string]string{
		"namespace: n\ngroups: [{name: g, RULES}]":                                                    "groups: [{name: g, RULES}]",
		"groups: [{name: g, partial_response_strategy: warn, RULES}]":                                 "groups: [{name: g, RULES}]",
		"groups: [{name: g, source_tenants: [], align_evaluation_time_on_interval: true, RULES}]":     "groups: [{name: g, RULES}]",
		"groups: [{name: g, evaluation_delay: 1m, RULES}]":                                            "groups: [{name: g, query_offset: 1m, RULES}]",
		"groups: [{name: g, evaluation_delay: 1m, query_offset: 2m, RULES}]":                          "groups: [{name: g, query_offset: 2m, RULES}]",
		"{namespace: a, groups: [{name: g, RULES}]}\n---\n{namespace: b, groups: [{name: g, RULES}]}": "groups: [{name: g, RULES}, {name: b/g, RULES}]",
	} {
		if got, want := groupsIn(t, strings.ReplaceAll(theirs, "RULES", rules)), groupsIn(t, strings.ReplaceAll(ours, "RULES", rules)); !reflect.DeepEqual(got, want) {
			t.Errorf("%s gives %+v", theirs, got)
		}
	}
	if _, err := Parse([]byte("groups:\n- name: g\n  source_tenants: [a]\n")); err == nil || !strings.HasPrefix(err.Error(), "3:3: a rule cannot read other teams") {
		t.Errorf("got %v", err)
	}
}

func TestAFileThatIsWrittenOutLoadsAsItDid(t *testing.T) {
	const text = `groups:
- name: "yes"
  interval: 1m
  query_offset: 30s
  limit: 7
  labels: {site: "1"}
  rules:
  - {record: "a:b", expr: "1", labels: {vouch_retention: 400d}}
  - alert: A
    expr: "  up\n== 0 # why\n"
    for: 5m
    keep_firing_for: 90s
    labels: {flag: "true", empty: "~"}
    annotations: {summary: "{{ $value }}:\n\t'é' \x1b"}
- {name: empty}
`
	f, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	written, err := f.Written()
	if err != nil || !reflect.DeepEqual(groupsIn(t, string(written)), groupsIn(t, text)) {
		t.Errorf("%v:\n%s", err, written)
	}
}
