package ruler

import (
	"fmt"
	"testing"

	"vouch/internal/query/querytest"
)

// A host falls silent just after another was added. Its collector stops in order, or does not.
func TestAHostWhoseCollectorSaidNoGoodbyePagesBesideANewcomer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		labels string
		dies   bool
		away   int64 // the cluster is, for 10 s from then
		want   []string
	}{
		"a rollout":                           {},
		"a death":                             {dies: true, want: []string{"firing Down old"}},
		"a goodbye that is lost in an outage": {dies: true, away: 120},
		"a death before an outage":            {dies: true, away: 135, want: []string{"firing Down old"}},
		"a pod's end":                         {labels: `,pod="p"`, dies: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, hostDown)
			collect := func(host string, running bool) {
				s.CollectAs(running, querytest.Series(t, s.Now(), 0, fmt.Sprintf(`up{instance=%q,job="j"%s} 1`, host, c.labels))...)
			}
			for second := int64(5); second <= 250; second += 5 {
				s.until(second, 0, "")
				if second <= 120 {
					collect("old", second < 120 || c.dies)
				}
				if second >= 80 {
					collect("new", true)
				}
				if second == c.away {
					s.Jump(s.Now() + 10_000)
				}
				if second == 125 {
					s.Checkpoint()
					s.Restart()
				}
			}
			wantTold(t, s.told, c.want...)
		})
	}
}
