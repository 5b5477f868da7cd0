package plan_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
)

func TestASieveMissesNoSelector(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	pick := func(from ...string) string { return from[rng.IntN(len(from))] }
	var sieve plan.Sieve[int]
	selectors := make([][]*labels.Matcher, 600)
	for i := range selectors {
		for range rng.IntN(4) {
			value := pick("a", "b", "", "a|b", "a|", "(?i)a|b", ".*", "[ab]")
			selectors[i] = append(selectors[i], labels.MustNewMatcher(labels.MatchType(rng.IntN(4)), pick("__name__", "x", "y"), value))
		}
		sieve.Add(selectors[i], i)
	}
	for removed := range selectors {
		series := labels.FromStrings("__name__", pick("a", "b", "A", ""), "x", pick("a", "b", "A", ""), "y", pick("a", "c", "")).WithoutEmpty()
		found := slices.Collect(sieve.Candidates(series.Get))
		for i := removed; i < len(selectors); i++ {
			if engine.Matches(selectors[i], series) && !slices.Contains(found, i) {
				t.Fatalf("%v selects %v, and was not found", selectors[i], series)
			}
		}
		sieve.Remove(selectors[removed], removed)
	}
	if !sieve.Empty() {
		t.Error("something is left when all have been removed")
	}
}

func TestASieveFilesASelectorUnderItsRarestLabel(t *testing.T) {
	var sieve plan.Sieve[int]
	for i := range 1000 {
		sieve.Add([]*labels.Matcher{
			labels.MustNewMatcher(labels.MatchEqual, "__name__", "cpu"),
			labels.MustNewMatcher(labels.MatchEqual, "mode", "idle"),
			labels.MustNewMatcher(labels.MatchRegexp, "depot", fmt.Sprintf("d%d|d%d", i, i+1)),
		}, i)
	}
	series := labels.FromStrings("__name__", "cpu", "mode", "idle", "depot", "d500")
	if found := slices.Collect(sieve.Candidates(series.Get)); len(found) > 5 {
		t.Errorf("two selectors match, and %d are tried", len(found))
	}
}
