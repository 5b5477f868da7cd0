package e2e_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

func TestQueriesGoHomeAndOutliveIt(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--home-queries")
	sample := harness.Sample{Labels: labels.FromStrings("__name__", "parcels", "instance", "a"), T: time.Now().Add(-time.Minute).UnixMilli(), V: 1}
	harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], sample) })
	askMany := func() {
		for i := range 30 {
			awaitValue(t, c, 0, float64(i), fmt.Sprint("sum(parcels) * ", i), "min_coverage", "0")
		}
	}
	harness.Eventually(t, func() error {
		askMany()
		page, _ := harness.Do(t.Context(), "GET", c.Query[1]+"/metrics", nil)
		return lacks(page.Text, "vouch_answer_seconds_count")
	})
	c.Kill("server-1")
	askMany()
}
