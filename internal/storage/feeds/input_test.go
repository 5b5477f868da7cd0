package feeds

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
)

func TestAMatchThatSkipsASeriesEndsAsAnOverrun(t *testing.T) {
	var names []labels.Labels
	for _, id := range "abcdefghijklmnopqrstuvwxyz" {
		names = append(names, labels.FromStrings("__name__", "x", "id", string(id)))
	}
	list := &seriesList{names: shape.Of(names...)}
	in := Input{selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "id", ".*[a-z]")}}}
	for took := 45 * time.Millisecond; took < 51*time.Millisecond; took += 10 * time.Microsecond {
		paused := func() time.Duration { return 100 * time.Microsecond } // Its first look at the clock adds that.
		timer := matchTimer{stopwatch: paused, leeway: 1, took: took}
		if found := in.match(nil, list, &timer); len(found) < len(names) && !timer.overrun() {
			t.Fatalf("after %v, %d of %d series pass for all", took, len(found), len(names))
		}
	}
}
