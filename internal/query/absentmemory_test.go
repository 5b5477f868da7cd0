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
