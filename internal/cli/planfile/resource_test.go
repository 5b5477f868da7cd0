package planfile

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestEveryFormOfExportGivesTheSameQuery(t *testing.T) {
	const model = `{"interval": "1m", "targets": [{"expr": "up{job=\"$job\"}"}]}`
	const settings = `"time": {"from": "now-1h"}, "templating": {"list": [{"name": "job", "type": "constant", "query": "a"}]}`
	const shared = settings + `, "panels": [{"panels": [{"libraryPanel": {"uid": "u", "name": "Shared"}}]}]`
	const version2 = `{"timeSettings": {"from": "now-1h"}, "variables": [{"kind": "ConstantVariable", "spec": {"name": "job", "query": "a"}},
		{"kind": "QueryVariable", "spec": {"name": "other", "query": {"kind": "DataQuery"}}}],
		"elements": {"p": {"kind": "Panel", "spec": {"data": {"spec": {"queryOptions": {"interval": "1m"}, "queries": [
			{"spec": {"query": {"kind": "DataQuery", "group": "prometheus", "spec": {"expr": "up{job=\"$job\"}"}}}},
			{"spec": {"query": {"kind": "loki", "spec": {"expr": "{job=\"logs\"}"}}}},
			{"spec": {"hidden": true, "query": {"kind": "prometheus", "spec": {"expr": "hidden"}}}}]}}}}}}`
	for _, text := range []string{
		`{"kind": "Dashboard", "spec": {` + settings + `, "panels": [` + model + `]}}`,
		`{"kind": "Dashboard", "spec": ` + version2 + `}`,
		"\ufeffkind: Dashboard\r\nspec: " + strings.Join(strings.Fields(version2), " "),
		version2,
		`{` + shared + `, "__elements": {"u": {"model": ` + model + `}}}`,
		`{` + shared + `, "__elements": [{"uid": "u", "model": ` + model + `}]}`,
	} {
		var f Found
		if err := f.Add([]byte(text), Options{}); err != nil || len(f.Queries) != 1 || f.Skipped != nil {
			t.Errorf("%.60s gives %+v, %v", text, f, err)
		} else if q := f.Queries[0]; fmt.Sprintln(q.Expr, time.Duration(q.Step), time.Duration(q.Range)) != "up{job=\"a\"} 1m0s 1h0m0s\n" {
			t.Errorf("%.60s gives %+v", text, q)
		}
	}
	var f Found
	if err := f.Add([]byte(`{`+shared+`}`), Options{}); err != nil || !strings.Contains(fmt.Sprint(f.Skipped), `"Shared" is not in the file`) {
		t.Errorf("a library panel that is missing gives %q, %v", f.Skipped, err)
	}
}
