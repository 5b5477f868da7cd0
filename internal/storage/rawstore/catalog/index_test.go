package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/rawstore/bundle"
)

func TestIndexesFollowProducersThatComeAndChange(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(1, 0)), New("host")
	var all []labels.Labels
	for i := range 600 {
		host := rng.IntN(1 + i/5)
		depot := []string{"a", "b", ""}[(host+rng.IntN(10)/9)%3]
		l := labels.NewBuilder(labels.FromStrings("host", fmt.Sprint(host), "n", fmt.Sprint(i))).Set("depot", depot).Labels()
		c.Note([]bundle.Sample{{Ref: c.Add(l)}})
		all = append(all, l)
		m := labels.MustNewMatcher(labels.MatchEqual, "depot", depot)
		want := slices.DeleteFunc(slices.Clone(all), func(l labels.Labels) bool { return l.Get("depot") != depot })
		if got, err := c.Select(t.Context(), bundle.Always, []*labels.Matcher{m}); err != nil || len(got) != len(want) {
			t.Fatalf("after %s, %s selects %d series (%v), want %d", l, m, len(got), err, len(want))
		}
	}
}
