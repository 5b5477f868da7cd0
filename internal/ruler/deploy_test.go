package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// badDeploy is what ten pods push in some second, of which one is replaced every 5 s from a start on. Half of the new ones' requests are slow.
func badDeploy(second, start int64) string {
	var text strings.Builder
	send := func(name string, quick, all int64) {
		fmt.Fprintf(&text, "up{instance=%q} 1\nseconds_bucket{instance=%[1]q,le='0.1'} %d\n", name, quick)
		fmt.Fprintf(&text, "seconds_bucket{instance=%q,le='10'} %d\nseconds_bucket{instance=%[1]q,le='+Inf'} %[2]d\n", name, all)
	}
	for i := range int64(10) {
		if (second-start-i*3/2)%15 != 0 {
			continue
		}
		replaced := start + 5*i
		if second <= replaced {
			send(fmt.Sprint("old", i), 10*second, 10*second)
		}
		if second > replaced-15 {
			send(fmt.Sprint("new", i), 5*second, 10*second)
		}
	}
	return text.String()
}

// When the page comes depends on where the deploy falls between two steps, and not on the second reading.
func TestABadDeployPagesAsSoonAsOnOneReading(t *testing.T) {
	t.Parallel()
	const slow = `expr: 'histogram_quantile(0.9, sum by (le) (rate(seconds_bucket[1m]))) > 1'`
	for start := int64(150); start < 165; start++ {
		t.Run(fmt.Sprint(start), func(t *testing.T) {
			t.Parallel()
			s := &story{desk: newDesk(t, epoch)}
			s.load("rules", "groups: [{name: g, rules: [{alert: Two, "+slow+"}, {alert: One, "+slow+", annotations: {vouch_when_partial: fire}}]}]")
			for s.second < start+70 {
				s.until(s.second+1, 1, badDeploy(s.second+1, start))
			}
			slices.Sort(s.heard)
			if len(s.heard) != 2 || s.heard[1] != strings.Replace(s.heard[0], "One", "Two", 1) {
				t.Errorf("told %q", s.heard)
			}
		})
	}
}
