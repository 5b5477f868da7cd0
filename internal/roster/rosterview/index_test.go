package rosterview_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
	"vouch/internal/roster/rosterview"
)

func TestTheIndexLeavesOutNobodyWhoMatches(t *testing.T) {
	rng, r, narrowed := rand.New(rand.NewPCG(1, 0)), roster.New("instance"), 0
	for range 3000 {
		churn(r, rng)
		matchers := randomMatchers(rng)
		found := r.View().Candidates(rosterview.NewSelector(matchers))
		for _, p := range r.Producers() {
			if slices.ContainsFunc(p.Labels.All(), func(l labels.Labels) bool { return engine.Matches(matchers, l) }) && !slices.Contains(found, int32(p.Index)) {
				t.Fatalf("%v leaves out %s, which has %v", matchers, p.ID, p.Labels.All())
			}
		}
		narrowed += len(r.Producers()) - len(found)
	}
	if narrowed == 0 {
		t.Error("the index never left anybody out")
	}
}

// anyMatchers returns some of every type, about the labels of a rostertest.Fleet.
func anyMatchers(rng *rand.Rand) (matchers []*labels.Matcher) {
	for _, name := range []string{"__name__", "instance", "depot", "code", "unknown"} {
		value := func() string {
			values := map[string][]string{"__name__": {"up", "x", "y", "z"}, "instance": {"h1", "h6", "h72"}, "depot": {"d0", "d1"}, "code": {"1", "7", "201", "500"}}[name]
			return append(values, "", "none")[rng.IntN(len(values)+2)]
		}
		switch kind := labels.MatchType(rng.IntN(10)); kind {
		case labels.MatchEqual, labels.MatchNotEqual:
			matchers = append(matchers, labels.MustNewMatcher(kind, name, value()))
		case labels.MatchRegexp, labels.MatchNotRegexp:
			matchers = append(matchers, labels.MustNewMatcher(kind, name, fmt.Sprint(value(), "|", value(), []string{"", "", ".*"}[rng.IntN(3)])))
		}
	}
	return matchers
}

// The hosts fill several blocks of the index, and some have refused series. Half the scopes are new, and half follow the changes.
func TestAScopeHasTheProducersThatALookAtEachFinds(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	fleet, mirror := rostertest.New(rng, 1, 130), rosterview.NewMirror("instance")
	r := fleet.Rosters[0]
	var queries [16][]rosterview.Selector
	var scopes [len(queries)][2]*rosterview.Scope
	members, onlyUnlisted := 0, 0
	for step := range 120 {
		fleet.Step(60)
		follow(t, mirror, r)
		for i := range queries {
			if step == 0 || i%2 == 0 {
				queries[i] = []rosterview.Selector{rosterview.NewSelector(anyMatchers(rng)), rosterview.NewSelector(anyMatchers(rng))}[:1+i/12]
				scopes[i] = [2]*rosterview.Scope{rosterview.NewScope(queries[i]), rosterview.NewScope(queries[i])}
			}
			for n, view := range []*rosterview.View{r.View(), mirror.Roster()} {
				got, want := view.MembersOf(scopes[i][n]), view.NaiveMembers(queries[i])
				if !slices.Equal(got[0], want[0]) || !slices.Equal(got[1], want[1]) {
					t.Fatalf("%v at step %d has %v, want %v", queries[i], step, got, want)
				}
				members, onlyUnlisted = members+len(want[0]), onlyUnlisted+len(want[1])
			}
		}
	}
	if members == 0 || onlyUnlisted == 0 {
		t.Errorf("there were %d members, and %d by unlisted series alone", members, onlyUnlisted)
	}
}
