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

// relay scrapes one server of a pair, which gives the newest sample that it has of one series.
func (l *loop) relay(name string, scrapes int, newest func(scrape int) (t int64, f float64)) {
	series := labels.NewBuilder(named(name)).Set("prometheus_replica", l.target.GetValue("instance")).Labels()
	for n := range scrapes {
		a := l.sink.AppenderV2(scrape.ContextWithTarget(l.Context(), l.target))
		at, f := newest(n)
		_, _ = a.Append(0, series, 0, at, f, nil, nil, storage.AOptions{})
		_, _ = a.Append(0, l.named("up"), 0, ago(0), 1, nil, nil, storage.AOptions{})
		if err := a.Commit(); err != nil {
			l.Error(err)
		}
		time.Sleep(l.interval)
	}
}

// relayed returns what is saved of a series that two servers give for twenty scrapes. The first leads.
func relayed(s *site, name string, first, second func(scrape int) (int64, float64)) []promql.FPoint {
	s.sink.ReplicaLabels, s.sink.CutReplica = receive.DefaultReplicaLabels, receive.DefaultReplicaLabels.Cut
	s.twoTargets(2*time.Second, func(a *loop) { a.relay(name, 20, first) }, func(b *loop) { b.relay(name, 20, second) })
	s.expectNamed("host", "")
	return s.cluster.Saved()[named(name).String()].Floats
}

func TestAFederatedPairLeavesAServerThatRepeatsItsLastSamples(t *testing.T) {
	withSite(t, func(s *site) {
		var last int64
		saved := relayed(s, "x@host", func(scrape int) (int64, float64) {
			if scrape < 5 {
				last = ago(time.Second)
			}
			return last, 1
		}, func(int) (int64, float64) { return ago(time.Second), 100 })
		if len(saved) < 18 || saved[4].F != 1 || saved[5].F != 100 {
			t.Errorf("five scrapes of the first should be followed by nearly all the second's: %v", saved)
		}
	})
}

func TestAFederatedHostIsDownOnlyIfBothServersSaySo(t *testing.T) {
	downFrom := func(first int) func(int) (int64, float64) {
		return func(scrape int) (int64, float64) {
			if scrape >= first {
				return ago(time.Second), 0
			}
			return ago(time.Second), 1
		}
	}
	for _, c := range []struct{ first, second, zeros int }{{5, 20, 0}, {20, 5, 0}, {5, 12, 8}, {12, 12, 8}} {
		withSite(t, func(s *site) {
			saved := relayed(s, "up@host", downFrom(c.first), downFrom(c.second))
			down := slices.DeleteFunc(slices.Clone(saved), func(p promql.FPoint) bool { return p.F != 0 })
			if len(saved) < 19 || len(down) > c.zeros || len(down) < c.zeros-1 {
				t.Errorf("%+v: %v", c, saved)
			}
		})
	}
}
