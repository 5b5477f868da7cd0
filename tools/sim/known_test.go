package sim

import (
	"testing"

	"vouch/tools/testkit"
)

func TestAPusherWhoseClockIsBackForOneScrapeIsNotNamed(t *testing.T) {
	_, err := runSeed(t, 9900058)
	testkit.KnownIssue(t, "one-early-sample-is-named", err)
}
