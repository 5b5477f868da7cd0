package planfile

import (
	"fmt"
	"testing"
)

func TestAReferenceIsWrittenAsGrafanaWritesIt(t *testing.T) {
	f := func(variable, expr, want string) {
		t.Helper()
		file := fmt.Sprintf(`{"__inputs": [{"name": "VAR_V", "type": "constant", "value": "shared"}],
			"templating": {"list": [{"name": "v", %s}]}, "panels": [{"datasource": {"type": "prometheus", "uid": "p"}, "targets": [{"expr": %q}]}]}`, variable, expr)
		expect(t, lines(t, file, Options{}), "20s/6h "+want)
	}
	const two = `"multi": true, "current": {"text": ["A", "B"], "value": ["a.1", "b"]}`
	for format, want := range map[string]string{
		"pipe": "a.1|b", "regex": `(a\.1|b)`, "csv": "a.1,b", "raw": "a.1,b", "join:;": "a.1;b", "text": "A + B", "glob": "{a.1,b}", "unheard": "{a.1,b}",
		"json": `["a.1","b"]`, "doublequote": `"a.1","b"`, "singlequote": "'a.1','b'", "sqlstring": "'a.1','b'", "distributed": "a.1,v=b",
		"lucene": `("a.1" OR "b")`, "html": "a.1, b", "percentencode": "%7Ba.1%2Cb%7D", "uriencode": "%7Ba.1,b%7D", "queryparam": "var-v=a.1&var-v=b",
	} {
		f(two, "x{l=~`${v:"+format+"}`}", "x{l=~`"+want+"`}")
	}
	f(two, `x{l=~"[[v:pipe]]",m=~"$v"}`, `x{l=~"a.1|b",m=~"(a\\.1|b)"}`)
	f(`"multi": true, "current": {"value": ["job", "pod"]}`, `sum by (${v:csv}) (x)`, `sum by (job,pod) (x)`)
	f(`"includeAll": true, "allValue": "a.+", "current": {"value": "$__all"}`, `x{l=~"${v:regex}",m="${v:text}"}`, `x{l=~"a.+",m="All"}`)
	f(`"current": {"value": "C:\\new"}`, `x{l="$v"}`, `x{l="C:\\new"}`)
	f(`"type": "textbox", "query": "a=\"b\""`, `x{$v}`, `x{a="b"}`)

	f(`"type": "custom", "includeAll": true, "query": "North : n, s\\,w", "current": {"value": ["$__all"]}, "options": []`, `x{l=~"$v"}`, `x{l=~"(n|s,w)"}`)
	f(`"type": "interval", "query": "5m,1h"`, `rate(x[$v])`, `rate(x[5m])`)
	f(`"type": "interval", "auto_count": 3, "current": {"value": "$__auto"}`, `rate(x[$v])`, `rate(x[2h])`)
	f(`"type": "interval", "auto_count": "500", "auto_min": "2m", "current": {"value": "$__auto_interval_v"}`, `rate(x[$v])`, `rate(x[2m])`)
	f(`"type": "constant", "query": "new", "current": {"value": "old"}`, `x{l="$v"}`, `x{l="new"}`)
	f(`"type": "constant", "query": "${VAR_V}"`, `x{l="$v"}`, `x{l="shared"}`)

	const filters = `"type": "adhoc", "filters": [{"key": "a", "operator": "=", "value": "1"}, {"key": "b", "operator": "!=|", "value": "2", "values": ["2", "3"]}]`
	f(filters, `x{a="1"} / rate(y[1m])`, `x{a="1",b!~"2|3"} / rate(y{a="1",b!~"2|3"}[1m])`)
	f(filters+`, "datasource": {"type": "prometheus", "uid": "other"}`, `x > 0`, `x > 0`)
}

func TestEachCopyOfARepeatedPanelIsPlanned(t *testing.T) {
	const host = `{"name": "h", "type": "custom", "query": "a.1,b", "includeAll": true, "allValue": ".+", "current": {"value": "$__all"}}`
	const x, y = `"targets": [{"expr": "x{h=~\"$h\"}"}]`, `{"targets": [{"expr": "y{h=~\"$h\"}"}]}`
	classic := func(panels string) string { return `{"templating": {"list": [` + host + `]}, ` + panels + `}` }
	element := func(metric string) string {
		return `{"spec": {"data": {"spec": {"queries": [{"spec": {"query": {"spec": {"expr": "` + metric + `{h=~\"$h\"}"}}}}]}}}}`
	}
	version2 := func(layout string) string {
		return `{"variables": [{"kind": "CustomVariable", "spec": ` + host + `}], "elements": {"x": ` + element("x") + `, "y": ` + element("y") + `}, "layout": {"spec": ` + layout + `}}`
	}
	for _, file := range []string{
		classic(`"panels": [{"repeat": "h", ` + x + `}, {"repeatPanelId": 1, "repeat": null, ` + x + `}, ` + y + `]`),
		classic(`"panels": [{"type": "row", "repeat": "h"}, {` + x + `}, {"type": "row"}, ` + y + `]`),
		classic(`"panels": [{"type": "row", "repeat": "h", "panels": [{` + x + `}]}, {"type": "row", "panels": [` + y + `]}]`),
		classic(`"rows": [{"repeat": "h", "panels": [{` + x + `}]}, {"panels": [` + y + `]}]`),
		classic(`"__elements": {"u": {"model": {"repeat": "h", ` + x + `}}}, "panels": [{"libraryPanel": {"uid": "u"}}, ` + y + `]`),
		version2(`{"items": [{"spec": {"repeat": {"value": "h"}, "element": {"name": "x"}}}]}`),
		version2(`{"tabs": [{"spec": {"repeat": {"value": "h"}, "layout": {"spec": {"rows": [{"spec": {"layout": {"spec": {"items": [{"spec": {"element": {"name": "x"}}}]}}}}]}}}}]}`),
	} {
		expect(t, lines(t, file, Options{}), `20s/6h x{h=~"a\\.1"}`, `20s/6h x{h=~"b"}`, `20s/6h y{h=~".+"}`)
	}

	const unsaved = `{"templating": {"list": [{"name": "h", "includeAll": true}]}, "panels": [{"title": "P", "repeat": "h", ` + x + `}]}`
	expect(t, lines(t, unsaved, Options{}), `panel "P": $h has no saved value`)
	expect(t, lines(t, unsaved, Options{Variables: map[string][]string{"h": {"a", "b"}}}), `20s/6h x{h=~"a"}`, `20s/6h x{h=~"b"}`)
}
