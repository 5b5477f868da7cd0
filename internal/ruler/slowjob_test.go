package ruler

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// A pushed host has a job of 5 s, and dies 25 s before the next scrape of its other job.
func TestASlowJobDelaysNoPageForAQuickOne(t *testing.T) {
	const dies = 275
	isPagedInAMinute := func(t *testing.T, slowInterval int64) bool {
		s := newStory(t, hostDown)
		for second := int64(5); second <= dies; second += 5 {
			s.until(second, 0, "")
			b := batch.Batch{Producer: "h", Kind: batch.Push, Origin: 1}
			b.Samples.Add(labels.FromStrings("__name__", "up", "instance", "h", "job", "quick"), []promql.FPoint{{T: epoch + 1000*second, F: 1}}, nil)
			if second%slowInterval == 0 {
				b.Samples.Add(labels.FromStrings("__name__", "up", "instance", "h", "job", "slow"), []promql.FPoint{{T: epoch + 1000*second - 50, F: 1}}, nil)
			}
			s.Send(&b)
		}
		s.until(dies+60, 0, "")
		return len(s.heard) > 0
	}
	t.Run("5 s", func(t *testing.T) {
		if !isPagedInAMinute(t, 5) {
			t.Error("a dead host has paged nobody")
		}
	})
	t.Run("60 s", func(t *testing.T) {
		testkit.KnownIssue(t, "a-slow-job-delays-a-dead-hosts-page", testkit.SymptomIf(!isPagedInAMinute(t, 60), "nobody is paged within a minute"))
	})
}
