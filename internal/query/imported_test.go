package query_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// importEnded brings in a series that ended a minute after a time, and waits until the roster has forgotten it.
func importEnded(t *testing.T, r *querytest.Rig, at int64, v float64, pairs ...string) {
	l := labels.FromStrings(append(pairs, "__name__", "load")...)
	b := batch.Batch{Producer: l.Get(querytest.Label), Kind: batch.Push, Imported: true}
	b.Samples.Add(l, []promql.FPoint{{T: at - 60_000, F: v}, {T: at, F: v}, {T: at + 60_000, F: math.Float64frombits(value.StaleNaN)}}, nil)
	if verdict := r.Send(&b); verdict.Outcome != batch.Saved || verdict.Refused > 0 {
		t.Fatalf("the import was not taken: %+v", verdict)
	}
	r.Advance(2 * time.Minute)
}

func TestSummariesAndCachesFollowAnImportOfSeriesThatAreForgottenAtOnce(t *testing.T) {
	const minute, then = 60_000, querytest.Epoch
	for name, c := range map[string]struct {
		expr   string
		second []string
		want   int
	}{
		"another host":              {`sum(load)`, []string{"instance", "other"}, 107},
		"another series of a host":  {`sum(load)`, []string{"instance", hostName(1), "disk", "b"}, 107},
		"a host that no list names": {`sum(load{instance=~` + hostList(0, 40) + `})`, []string{"instance", "stray"}, 7},
	} {
		for _, shards := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " in ", shards), func(t *testing.T) {
				t.Parallel()
				r := querytest.New(t, shards, then+25*60*minute)
				r.Limits.MaxLabelBytes = 600 // That leaves no room for witnesses, so the series are forgotten.
				importEnded(t, r, then, 7, "instance", hostName(1))
				r.Declare(plan.Query{Expr: `sum(load)`, Step: 5 * time.Minute, Range: 25*time.Hour + 30*time.Minute},
					plan.Query{Expr: `sum(load{instance=~".+"})`, Step: 5 * time.Minute, Range: 25*time.Hour + 30*time.Minute})
				expect := func(want int) certificate.Source {
					t.Helper()
					a, err := r.Ask(c.expr, engine.Grid{Start: then, End: then + 5*minute, Step: 5 * minute}, func(r *query.Request) { r.Encode = []byte{} })
					if err != nil || !bytes.Contains(a.Data, fmt.Appendf(nil, `"%d"]`, want)) {
						t.Fatalf("from %s it is %s, %v; want %d", a.Certificate.Source, a.Data, err, want)
					}
					return a.Certificate.Source
				}
				if source := expect(7); source != certificate.Summary {
					t.Fatalf("it is answered from %s", source)
				}
				importEnded(t, r, then, 100, c.second...)
				expect(c.want)
			})
		}
	}
}
