package alerts_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"vouch/tools/harness"
)

// Taking away a query_offset puts a rule as far behind as an outage would.
func TestEachEpisodeOfOneCatchUpPagesWithItsOwnTimes(t *testing.T) {
	t.Parallel()
	p := startPager(t)
	c := harness.Up(t, "--nodes", "1", "--shards", "1", "--alertmanager", "http://"+p.address)
	first := time.Now().Add(-5 * time.Minute).Unix()
	for _, offset := range []string{"10m", "0s"} {
		harness.Must(t, c.Server(0).PutRules(t.Context(), "r", fmt.Appendf(nil, `
groups:
  - name: g
    interval: 1s
    query_offset: %s
    rules: [{alert: Flaps, expr: '(vector(time() - %d) >= 0) %% 100 < 60 or vector(time() - %[2]d) >= 200'}]`, offset, first)))
	}
	text := func(second int64) string { return time.Unix(first+second, 0).UTC().Format(time.RFC3339) }
	for began, ended := range map[int64]string{0: text(60), 100: text(160), 200: ""} {
		harness.Eventually(t, func() error {
			all := p.all()
			if !slices.ContainsFunc(all, func(p page) bool {
				return p.Status == "firing" && p.StartsAt.Unix() == first+began && p.Annotations["vouch_ended"] == ended
			}) {
				return fmt.Errorf("the episode from %s has not paged: %v", text(began), all)
			}
			return nil
		})
	}
}
