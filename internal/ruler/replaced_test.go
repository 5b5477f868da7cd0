package ruler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
)

// One target falls silent a minute after another has started.
func TestWhoPagesThoughAnotherHasJustStarted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		old, added     string
		scraped, pages bool
	}{
		"a host with a collector":       {`job="node"`, `job="node"`, true, false},
		"and one of another job":        {`job="db"`, `job="web"`, true, true},
		"a pod whose node has died":     {`job="shop",pod="a"`, `job="shop",pod="b"`, true, false},
		"a pod of a new release":        {`pod="a",image_tag="1",helm_sh_chart="s-1"`, `pod="b",image_tag="2",helm_sh_chart="s-2"`, false, false},
		"a pod that moves":              {`pod="a",zone="1"`, `pod="b",zone="2"`, false, false},
		"a host, and one in a new zone": {`job="node",zone="1"`, `job="node",zone="2"`, false, true},
	} {
		for _, id := range []string{"a", "d"} { // One shard is seen through a mirror.
			t.Run(name+" "+id, func(t *testing.T) {
				t.Parallel()
				d := newDesk(t, epoch)
				d.load("f", `groups: [{name: g, rules: [{alert: Down, expr: up == 0}, {alert: Dead, expr: vouch_producer_absent}]}]`)
				send := map[bool]func(...promql.Series){false: d.Push, true: d.Collect}[c.scraped]
				for second := 5; second <= 420; second += 5 {
					d.Advance(5 * time.Second)
					if second <= 300 {
						send(querytest.Series(t, d.Now(), 0, fmt.Sprintf(`up{instance=%q,%s} 1`, id, c.old))...)
					}
					if second >= 240 {
						send(querytest.Series(t, d.Now(), 0, fmt.Sprintf(`up{instance="added",%s} 1`, c.added))...)
					}
					d.catchUp()
				}
				slices.Sort(d.told)
				wantTold(t, d.told, map[bool][]string{true: {"firing Dead " + id, "firing Down " + id}}[c.pages]...)
			})
		}
	}
}
