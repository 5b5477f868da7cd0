package sim

import (
	"testing"

	"vouch/tools/testkit"
)

func TestAnOutageJustAfterAReloadIsNamedFromItsFirstScrape(t *testing.T) {
	_, err := runFleet(t, 11700244, true)
	testkit.KnownIssue(t, "an-outage-just-after-a-reload", err)
}
