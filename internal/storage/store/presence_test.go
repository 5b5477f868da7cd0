package store

import (
	"strings"
	"testing"
	"time"
)

func TestSilenceCountsWhileAnyOwnerCanHear(t *testing.T) {
	t.Parallel()
	f := func(isolated, refusing string, wantAbsent bool) {
		t.Run("isolated="+isolated+",refusing="+refusing, func(t *testing.T) {
			t.Parallel()
			nodes := startCluster(t, 3, func(c *Config) {
				c.Isolated = func() bool { return strings.Contains(isolated, c.Name) }
				c.Limits.Overdue = 2 * time.Second
			})
			last := time.Now().UnixMilli()
			for at := last - 3000; at <= last; at += 1000 {
				eventually(t, "a sample is saved", func() bool { return nodes[2].offer(sample{"host", at}) })
			}
			view := nodes[2].replicaOf("host").core.Load().Roster()
			eventually(t, "the host is absent, or long overdue", func() bool {
				for _, n := range nodes {
					if strings.Contains(refusing, n.cfg.Name) {
						n.replicaOf("host").writer.Refuse()
					}
				}
				return view.Time() > last+6000 && (!wantAbsent || !view.IsLive("host"))
			})
			if view.IsLive("host") == wantAbsent {
				t.Error("the host is absent, though no owner could have heard it")
			}
		})
	}
	f("a", "", true)
	f("a", "b", true)
	f("abc", "", false)
}
