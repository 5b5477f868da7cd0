package rule

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestABadFileIsRefusedWithItsLine(t *testing.T) {
	f := func(rest, want string) {
		t.Helper()
		_, err := Parse([]byte("groups:\n- name: g\n  rules:\n  - alert: Good\n    expr: up\n" + rest))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngot %v, want %q", rest, err, want)
		}
	}
	f("  - alert: A\n    expr: sum(", "7:11: ")
	f("  - alert: A\n    expr: up[5m]", "7:11: ")
	f("  - alert: A\n    exp: up", "line 7")
	f("  - alert: A", "6:5: ")
	f("  - alert: A\n    expr: up\n    labels: {a: '{{ $nobody }}'}", "6:5: ")
	f("  - alert: A\n    expr: up\n    for: soon", "8:10: ")
	f("- name: g\n  rules: []", "6:")
	f("- name: h\n  interval: 10ms\n  rules: []", "6:9: ")

	// One of each of the other ways in which Prometheus refuses a group,
	f("- rules: []", "6:3: ")
	f("- name: h\n  labels:\n    a: b\n    __name__: c", "9:15: ")
	f("- name: h\n  labels: {'': c}", "7:16: ")
	f("- name: h\n  labels:\n    a: !!binary /w==\n  rules: []", "8:1: invalid label value")
	f("- name: h\n  query_offset: -1m", "7:17: ")
	f("- name: h\n  interval: 290y", "at most 10y")
	f("- name: h\n  query_offset: 290y", "at most 10y")
	f("  - {expr: up, alert: "+strings.Repeat("A", maxNameBytes+1)+"}", "6:5: the name")
	f("- name: h\n  limit: few", "line 7")
	f("- name: h\n  name: i", "line 7")
	// a rule,
	f("  - {alert: A, record: a, expr: up}", "6:24: ")
	f("  -\n  - expr: up", "7:5: ")
	f("  - {record: a, expr: up, annotations: {a: b}}", "6:14: ")
	f("  - {record: a, expr: up, for: 1m}", "6:14: ")
	f("  - {record: a, expr: up, keep_firing_for: 1m}", "6:14: ")
	f("  - {record: 'a{}', expr: up}", "6:14: ")
	f("  - {record: !!binary /w==, expr: up}", "6:14: ")
	f("  - {alert: A, expr: up, labels: {__name__: b}}", "6:5: ")
	f("  - {alert: A, expr: up, labels: {a: !!binary /w==}}", "6:5: ")
	f("  - {alert: A, expr: up, annotations: {'': b}}", "6:5: ")
	f("  - {alert: A, expr: up, annotations: {a: '{{'}}", "6:5: ")
	f("  - {alert: A, expr: up, keep_firing_for: [1m]}", "6:43: ")
	// and its YAML.
	const more = "\n  - {alert: B, expr: up}\n  - {alert: C, expr: up}"
	f("  - *nowhere"+more, "6:1: ")
	f("  - {alert: A\x01, expr: up}"+more, "6:1: ")
	f("  - {alert: A\xff, expr: up}"+more, "6:1: ")
	f("  - {alert: !!binary '?', expr: up}"+more, "6:1: ")
	f("  - {alert: !!int A, expr: up}"+more, "6:1: ")
	f("  - {<<: 1}"+more, "6:1: ")
}

func FuzzEveryRefusalHasALine(f *testing.F) {
	f.Add("groups:\n- name: g\n  interval: 1m\n  labels: &l {a: b}\n  rules:\n  - {alert: A, expr: up, for: 1m, labels: *l}\n  - <<: {record: a}\n    expr: up\n")
	f.Add("groups: [a: b: c")
	f.Fuzz(func(t *testing.T, content string) {
		if _, err := Parse([]byte(content)); err != nil && !positioned.MatchString(err.Error()) {
			t.Errorf("%q: %v", content, err)
		}
	})
}

func TestExamplesLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../examples/rules/*.yml")
	for _, path := range append(paths, "../../../examples/tallowmere-rules.yml") {
		content, err := os.ReadFile(path)
		if err == nil {
			_, err = Parse(content)
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestAFileThatItsGroupsLabelsWouldSwellIsRefused(t *testing.T) {
	for rules, want := range map[int]string{3: "<nil>", 100: "repeat more than 16 MiB"} {
		group := "  labels: {a: " + strings.Repeat("x", 100<<10) + "}\n  rules:\n" + strings.Repeat("  - {alert: A, expr: up}\n", rules)
		if _, err := Parse([]byte("groups:\n- name: g\n" + group + "- name: h\n" + group)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("two groups of %d rules give %.200v, want %q", rules, err, want)
		}
	}
}

func TestAFileThatItsAliasesWouldSwellIsRefused(t *testing.T) {
	const start = "groups:\n- name: g\n  rules:\n"
	first := "  - &r {alert: A, expr: up, annotations: &notes {a: &text " + strings.Repeat("x", 100<<10) + "}}\n"
	nested := []byte("  - &r0 {alert: A, expr: up}\n")
	for i := range 100 {
		nested = fmt.Appendf(nested, "  - &r%d {<<: [*r%d, *r%[2]d]}\n", i+1, i)
	}
	f := func(rules, want string) {
		t.Helper()
		if _, err := Parse([]byte(start + rules)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s\ngot %.200v, want %q", rules[max(0, len(rules)-60):], err, want)
		}
	}
	for _, again := range []string{"*r", "{<<: *r, alert: B}", "{alert: B, expr: up, annotations: *notes}", "{alert: B, expr: up, labels: {a: *text}}"} {
		f(first+strings.Repeat("  - "+again+"\n", 3), "<nil>")
		f(first+strings.Repeat("  - "+again+"\n", 200), "the aliases up to here repeat more than 16 MiB")
	}
	f(string(nested), "the aliases up to here")
	f("  - &r {<<: *r}\n", "contains itself")
}
