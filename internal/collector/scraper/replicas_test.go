package scraper

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/collector/receive"
)

// federate scrapes one server of a pair. It has a counter of seconds, which it reads some time after the timestamp that it gives it.
func (l *loop) federate(scrapes int, readsAfter int64) {
	series := labels.NewBuilder(named("x@host")).Set("prometheus_replica", l.target.GetValue("instance")).Labels()
	for range scrapes {
		a := l.sink.AppenderV2(scrape.ContextWithTarget(l.Context(), l.target))
		at := ago(time.Second)
		_, _ = a.Append(0, series, 0, at, float64(at+readsAfter), nil, nil, storage.AOptions{})
		_, _ = a.Append(0, l.named("up"), 0, ago(0), 1, nil, nil, storage.AOptions{})
		if err := a.Commit(); err != nil {
			l.Error(err)
		}
		time.Sleep(l.interval)
	}
}

func TestAFederatedPairCountsOnceAndOutlastsOneOfItsServers(t *testing.T) {
	withSite(t, func(s *site) {
		s.sink.ReplicaLabels, s.sink.CutReplica = receive.DefaultReplicaLabels, receive.DefaultReplicaLabels.Cut
		saved := func() []promql.FPoint { return s.cluster.Saved()[named("x@host").String()].Floats }
		s.twoTargets(2*time.Second, func(a *loop) {
			a.federate(10, 9000)
			s.expectEverNamed("host", "")
			if len(saved()) != 10 {
				t.Errorf("ten scrapes of each have left %v", s.cluster.Saved())
			}
			a.fail(10)
			s.expectNamed("host", "")
			a.federate(10, 9000)
		}, func(b *loop) { b.federate(30, 0) })
		s.expectNamed("host", "")
		rises := slices.IsSortedFunc(saved(), func(a, b promql.FPoint) int { return int(a.F - b.F) })
		if !rises || len(saved()) != 29 {
			t.Errorf("the counter has %d samples, want 29 that rise: %v", len(saved()), saved())
		}
	})
}
