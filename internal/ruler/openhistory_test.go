package ruler

import (
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/query/recording/pinned"
	"vouch/tools/testkit"
)

// The server restarts before the archive has looked at the import, which 0.5 does only when it adds a block.
func TestAnotherJobsImportNamesNoArchivedStepAfterARestart(t *testing.T) {
	t.Parallel()
	isNamed := func(restarts bool) bool {
		d := newDesk(t, epoch+90*archiveMinute)
		d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = 10*time.Minute, keeping(3*time.Hour), func() int64 { return 0 }
		d.loadRetained("rules", "r", `max_over_time(peak[10m])`, "400d")
		d.Push(querytest.Series(t, epoch+9*archiveMinute, time.Minute, `peak{instance="n"} 5x20 stale`)...)
		d.archiveAll()
		d.asInFormat7("r", func(_ *pinning, b *pinned.Block) { b.Origin = pinned.Origin{} })
		d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `other{instance="n"} 1x1`)...)
		if restarts {
			d.Restart()
		}
		d.redoAll()
		return namesMissedHistory(must(d.Ask(`r`, querytest.At(epoch+15*archiveMinute), listingAll)))
	}
	if isNamed(false) {
		t.Fatal("it is named without a restart")
	}
	testkit.KnownIssue(t, "an-upgrade-names-an-archive-for-another-import", testkit.SymptomIf(isNamed(true), "the step names history that it does not read"))
}
