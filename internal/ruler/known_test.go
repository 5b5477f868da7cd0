package ruler

import (
	"fmt"
	"slices"
	"testing"

	"vouch/tools/testkit"
)

// differs returns nil if two lists are the same.
func differs[T comparable](got []T, want ...T) error {
	if slices.Equal(got, want) {
		return nil
	}
	return fmt.Errorf("got %v, want %v", got, want)
}

func TestAHostThatDiesAsAnotherOfItsKindIsAddedPages(t *testing.T) {
	t.Parallel()
	pods := []pod{{name: "dead", runs: span{-1000, 0}}, {name: "added", runs: span{-60, 1000}}}
	_, told := watchPods(t, pods, 120, hostDown)
	testkit.KnownIssue(t, "a-newcomer-hides-a-death", differs(told, "firing Down dead at 45"))
}

func TestAPushedTargetThatDiesPagesHalfAMinuteAfterItsScrapeWasDue(t *testing.T) {
	s := newStory(t, hostDown)
	s.until(240, 60, hostUp)
	s.until(240+60+45, 0, "")
	testkit.KnownIssue(t, "dead-pushed-targets-page-late", differs([]int{len(s.heard)}, 1))
}
