package corpus

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"vouch/tools/scale/world"
)

func TestQueriesKeepTheirShapes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "queries.jsonl")
	if err := os.WriteFile(path, []byte(`{"kind": "panel", "expr": "histogram_quantile(0.9, sum by (le, job, verb) (rate(rpc_bucket{job=\"a\",verb!=\"x\"}[1d])))"}
{"kind": "panel", "expr": "free_bytes{instance=\"a\"} / 2", "instant": true}
{"kind": "panel", "expr": "absent(up)"}
{"kind": "panel", "expr": "a * on (job) b"}
{"kind": "alert", "expr": "count(free_bytes) > 0"}
{"kind": "alert", "expr": "free_bytes != 0"}
`), 0o644); err != nil {
		t.Fatal(err)
	}
	got, err := Read(path)
	want := world.Shapes{
		Aggregates: []string{`histogram_quantile(0.9, sum by (le, region, method) (rate(http_request_seconds_bucket{$,method!="GET"}[1h])))`},
		OfAHost:    []string{`now: app_4{$} / 2`},
		Alerts:     []string{`count(app_4{$}) > 1616`},
	}
	if err == nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %q and %v, want %q and an error for too few", got, err, want)
	}
}
