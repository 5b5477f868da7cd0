package receive

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestANewTargetOfAKnownJobIsNotMissedBeforeItsSecondScrape(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		scrape := func(at time.Duration, job, instance string) {
			g.write(http.StatusNoContent, "", sample(g.now+at.Milliseconds(), 1, "__name__", "up", "instance", instance, "job", job))
		}
		g.play(65*time.Second, func(at time.Duration) {
			if at%(30*time.Second) == 0 {
				scrape(at, "web", "old")
			} else if at == 40*time.Second {
				scrape(at, "web", "new")
				scrape(at, "db", "first")
			}
		})
		if known, unknown := g.cluster.Named("new"), g.cluster.Named("first"); known != "" || unknown != "absent" {
			t.Errorf("the known job's is %q, and the other's %q", known, unknown)
		}
	})
}
