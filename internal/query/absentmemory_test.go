package query_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

func TestWhatNewSelectorsKeepOfAbsentHostsIsCounted(t *testing.T) {
	const hosts, queries = 600, 20
	r := querytest.New(t, 1, epoch)
	for round := range 10 {
		var text strings.Builder
		for h := range hosts / (1 + round/5) {
			fmt.Fprintf(&text, "load{instance='h%d'} 1\n", h)
		}
		r.Push(querytest.Series(t, r.Now(), 0, text.String())...)
		r.Advance(15 * time.Second)
	}
	ask := func(n int) {
		a, err := r.Ask(fmt.Sprintf(`sum by (instance) (load{cpu!="%d"})`, n), engine.Grid{Start: epoch, End: epoch + 8*step, Step: step})
		if err != nil || a.Certificate.Producers.AbsentCount != hosts/2 {
			t.Fatal(a.Certificate.Producers.AbsentCount, err)
		}
	}
	ask(queries)
	kept, counted := -testkit.LiveHeap(), -r.Engine.CacheBytes()
	for n := range queries {
		ask(n)
	}
	kept, counted = kept+testkit.LiveHeap(), counted+r.Engine.CacheBytes()
	runtime.KeepAlive(r)
	if kept > 2*counted {
		t.Errorf("a query keeps %d bytes, and counts for %d", kept/queries, counted/queries)
	}
}

// Half the hosts lack two series, of which the selectors take one. So each keeps a copy of each of those absentees.
func TestWhatSelectorsKeepOfPartlyAbsentHostsIsCounted(t *testing.T) {
	const hosts, queries = 600, 20
	r := querytest.New(t, 1, epoch)
	push := func(round int) {
		var text strings.Builder
		for h := range hosts {
			for i, name := range []string{"lasting", "load", "other"} {
				if h%2 == 0 || round < []int{99, 5, 7}[i] {
					fmt.Fprintf(&text, "%s{instance='h%d'} 1\n", name, h)
				}
			}
		}
		r.Push(querytest.Series(t, r.Now(), 0, text.String())...)
		r.Advance(15 * time.Second)
	}
	ask := func(n, absent int) {
		a, err := r.Ask(fmt.Sprintf(`sum(load{cpu!="%d"})`, n), querytest.At(r.Now()-step), querytest.MinCoverage(0))
		if err != nil || a.Certificate.Producers.AbsentCount != absent {
			t.Fatal(a.Certificate.Producers.AbsentCount, err)
		}
	}
	for round := range 11 {
		push(round)
		for n := 0; round == 3 && n <= queries; n++ { // The queries are counted first while nobody is absent.
			ask(n, 0)
		}
	}
	ask(queries, hosts/2)
	kept, counted := -testkit.LiveHeap(), -r.Engine.CacheBytes()
	for n := range queries {
		ask(n, hosts/2)
	}
	kept, counted = kept+testkit.LiveHeap(), counted+r.Engine.CacheBytes()
	runtime.KeepAlive(r)
	if kept > counted*3/2 {
		t.Errorf("a query keeps %d bytes more, and counts for %d", kept/queries, counted/queries)
	}
}
