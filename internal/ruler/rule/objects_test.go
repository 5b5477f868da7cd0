package rule

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestPrometheusRuleObjectsAreRuleFiles(t *testing.T) {
	object := func(name, expr string) string {
		return fmt.Sprintf(`{"apiVersion": "monitoring.coreos.com/v1", "kind": "PrometheusRule", "metadata": {"name": %q, "namespace": "ns"}, `+
			`"spec": {"groups": [{"name": "g", "partial_response_strategy": "warn", "rules": [{"alert": "A", "expr": %s}]}]}}`, name, expr)
	}
	for text, want := range map[string]string{
		"\ufeffkind: PrometheusRule\r\nspec:\r\n  groups:\r\n  - name: g\r\n    rules:\r\n    - record: r\r\n      expr: up\r\n": "g up@6;",
		object("a", `"up"`) + "\n---\n" + object("b", "1") + "\n---\ngroups: [{name: h, rules: [{record: r, expr: x}]}]":         "g up@1;ns/b/g 1@3;h x@5;",
		`{"kind": "List", "items": [` + object("a", "1") + "," + object("b", "2") + "]}":                                         "g 1@1;ns/b/g 2@1;",
		object("a", `"up{"`):                             "could not parse expression",
		object("a", "1") + "\n---\nkind: ServiceMonitor": "3:1: this is a ServiceMonitor",
		"kind: PrometheusRule\ngroups: []":               "has no spec",
	} {
		file, err := Parse([]byte(text))
		var got strings.Builder
		for _, g := range file.Groups {
			fmt.Fprintf(&got, "%s %s@%d;", g.Name, g.Rules[0].Expr, g.Rules[0].Line)
		}
		if err == nil && got.String() != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngives %s, %v", text, &got, err)
		}
	}
}

// The oracle is the same group as a plain file, which Prometheus's loader reads by itself.
func FuzzAnyDocumentLoadsAsItDoesAlone(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		oneOf := func(options ...string) string { return options[rng.IntN(len(options))] }
		indented := func(text, by string) string { return by + strings.ReplaceAll(text, "\n", "\n"+by) }
		block := func(words ...string) string {
			var text strings.Builder
			text.WriteString(oneOf("|2", "|2-", "|2+", ">2", ">2-") + oneOf("", " # why"))
			for _, word := range words {
				text.WriteString(oneOf("", "", "\n") + "\n  " + oneOf("", "", "  ", "\t") + word + oneOf("", " "))
			}
			return text.String()
		}
		for range 100 {
			plain := "groups:\n- name: g\n  rules:\n  # about it\n  - alert: A\n" + indented("expr: "+block("sum(x)", ">", "1")+"\nannotations:\n"+
				indented("text: "+block("Look at:", "- this", "# that", `"é"`), "  "), "    ") + "\n    for: 1m\n"
			want, err := Parse([]byte(plain))
			if err != nil {
				t.Fatalf("%s\n%v", plain, err)
			}
			for _, wrapped := range []string{"kind: PrometheusRule\nspec:\n" + indented(plain, "  "), "groups: []\n---\n" + plain} {
				got, err := Parse([]byte(wrapped))
				if err != nil {
					t.Fatalf("seed %d:\n%s\n%v", seed, wrapped, err)
				}
				if a, b := got.Groups[0].Rules[0], want.Groups[0].Rules[0]; a.Expr != b.Expr || a.Annotations.String() != b.Annotations.String() {
					t.Fatalf("seed %d:\n%s\ngives %q %s, want %q %s", seed, wrapped, a.Expr, a.Annotations, b.Expr, b.Annotations)
				}
			}
		}
	})
}
