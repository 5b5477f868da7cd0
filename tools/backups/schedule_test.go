package backups_test

import (
	"strings"
	"testing"

	"vouch/tools/harness"
)

func TestAScheduleOutlastsTheServerThatItWasGiven(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "1", "--gateways", "0")
	schedule := harness.Start(t, harness.Vouch(), "--server", c.Server(0).URL, "backup", t.TempDir(), "--keep", "2", "--every", "1s")
	awaitMore := func(backups int) {
		t.Helper()
		want := strings.Repeat("(?s)is whole.*", strings.Count(schedule.Output(), "is whole")+backups)
		harness.Eventually(t, func() error { return has(schedule.Output(), want) })
	}
	awaitMore(1)
	c.Kill("server-0")
	awaitMore(2) // One may have begun already.
}
