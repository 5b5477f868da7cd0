package e2e_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

func TestThePlansBudgetIsAFlagAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1", "--plan-producer-series", "1")
	for _, lane := range []string{"east", "west"} {
		harness.Must(t, harness.Write(t.Context(), c.Push[0], harness.Sample{
			Labels: labels.FromStrings("__name__", "x", "instance", "a", "lane", lane), T: time.Now().UnixMilli(),
		}))
	}
	succeeds(t, c, []string{"plan", "explain", "sum(x)"}, "has 2 series for it, and the budget is 1")
	c.Up.Stop(syscall.SIGTERM)
	c.Resume()
	succeeds(t, c, []string{"plan", "explain", "sum(x)"}, "has 2 series for it, and the budget is 1")
}
