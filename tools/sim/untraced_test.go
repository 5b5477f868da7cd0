package sim

import (
	"fmt"
	"testing"

	"vouch/tools/testkit"
)

func TestSeedsWhoseFailuresAreNotTraced(t *testing.T) {
	for _, seed := range []uint64{7700410, 7700427} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			_, err := runSeed(t, seed)
			testkit.KnownIssue(t, "some-worlds-and-seeds-fail-untraced", err)
		})
	}
}
