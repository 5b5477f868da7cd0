package rule

import (
	"fmt"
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
