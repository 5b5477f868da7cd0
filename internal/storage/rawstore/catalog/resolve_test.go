package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	labelset "vouch/internal/promql/shape"
)

// The catalog and the lists each have some of the series, so their common labels are now the same and now not.
func TestAListIsResolvedAsEachOfItsSeriesIsFound(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	c, pool := New("instance"), new(labelset.Pool)
	for host := range 300 {
		set := labelset.NewSet(pool)
		var wanted []int32
		for i := range 1 + rng.IntN(6) {
			job := []string{"node", "other", ""}[max(0, rng.IntN(12)-9)]
			b := labels.NewBuilder(labels.FromStrings("__name__", fmt.Sprint("m", i/2), "instance", fmt.Sprint(host), "n", fmt.Sprint(i)))
			l := b.Set("job", job).Labels()
			if rng.IntN(5) > 0 {
				c.Add(l)
			}
			if rng.IntN(5) > 0 {
				wanted = append(wanted, set.Add(l))
			}
		}
		refs := make([]storage.SeriesRef, set.Len())
		c.Resolve(refs, set.List, wanted)
		for i, l := range set.All() {
			if refs[i] != c.Find(l) {
				t.Fatalf("%s is resolved to %d, and found as %d", l, refs[i], c.Find(l))
			}
		}
	}
}
