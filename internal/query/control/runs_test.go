package control

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"vouch/internal/promql/plan"
)

func TestAnAbridgedEditLeadsToTheSameState(t *testing.T) {
	rng, whole, abridged := rand.New(rand.NewPCG(1, 0)), newState(), newState()
	var queries []plan.Query
	for position := range uint64(500) {
		queries = slices.Clone(queries)
		for range rng.IntN(4) { // Some are there twice.
			queries = slices.Insert(queries, rng.IntN(len(queries)+1), plan.Query{Expr: fmt.Sprint("x", rng.IntN(60))})
		}
		if len(queries) > 40 {
			from := rng.IntN(30)
			queries = slices.Concat(queries[from+rng.IntN(10):], queries[:from])
		}
		e := edit{Set: "s", Queries: queries, Basis: position}
		whole.apply(position+1, 0, record{Edit: new(e)})
		e.abridge(abridged.Sets["s"])
		abridged.apply(position+1, 0, record{Edit: &e})
		if !slices.Equal(abridged.Sets["s"].Queries, queries) || !maps.Equal(abridged.owners, whole.owners) || abridged.Version != whole.Version {
			t.Fatalf("at %d, %+v has led to %v and not to %v, or to other owners", position, e, abridged.Sets["s"].Queries, queries)
		}
	}
}

func TestAnEditHasOnlyWhatIsNew(t *testing.T) {
	var old []plan.Query
	for i := range 1000 {
		old = append(old, plan.Query{Expr: fmt.Sprint("x", i)})
	}
	e := edit{Queries: slices.Concat(old[:300], []plan.Query{{Expr: "new"}}, old[301:])}
	e.abridge(set{Queries: old})
	if len(e.Queries) != 1 || len(e.Kept) != 2 {
		t.Errorf("it has %d queries and %d runs", len(e.Queries), len(e.Kept))
	}
}
