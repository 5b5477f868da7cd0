package sim

import (
	"fmt"
	"testing"

	"vouch/tools/testkit"
)

func TestSeedsInWhichTooMuchIsNamedOrWithheld(t *testing.T) {
	for _, seed := range []uint64{91000592, 92000842, 92001540} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := runSeed(t, seed)
			testkit.KnownIssue(t, "seeds-that-name-too-much", err)
		})
	}
	for _, seed := range []uint64{9302010, 9304319, 9401418, 9403629, 9403835, 9403935} {
		t.Run(fmt.Sprint("untidy ", seed), func(t *testing.T) {
			t.Parallel()
			_, err := runFleet(t, seed, true)
			testkit.KnownIssue(t, "seeds-that-name-too-much", err)
		})
	}
}
