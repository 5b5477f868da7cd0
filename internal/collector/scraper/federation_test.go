package scraper

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/collector/receive"
	"vouch/tools/testkit"
)

// A federated is one server of a pair, which scrapes a host at times of its own.
type federated struct {
	name           string
	interval, turn int64
	readsAfter     int64
	isCutOff       bool
}

func (s *site) cutReplicas() {
	s.sink.ReplicaLabels, s.sink.CutReplica = receive.DefaultReplicaLabels, receive.DefaultReplicaLabels.Cut
}

// fetch federates an up, a counter and a gauge that falls, from each of some servers in turn.
func (l *loop) fetch(scrapes int, servers ...federated) {
	for n := range scrapes {
		from := servers[n%len(servers)]
		at := ago(0) - 1 - (ago(0)-1-from.readsAfter-from.turn)%from.interval - from.readsAfter
		a := l.sink.AppenderV2(scrape.ContextWithTarget(l.Context(), l.target))
		add := func(name string, v int64) {
			_, _ = a.Append(0, labels.NewBuilder(named(name)).Set("prometheus_replica", from.name).Labels(), 0, at, float64(v), nil, nil, storage.AOptions{})
		}
		if from.isCutOff {
			add("up@host", 0)
		} else {
			add("up@host", 1)
			add("rises@host", at+from.readsAfter)
			add("falls@host", -at)
		}
		_, _ = a.Append(0, l.named("up"), 0, ago(0), 1, nil, nil, storage.AOptions{})
		if err := a.Commit(); err != nil {
			l.Error(err)
		}
		time.Sleep(l.interval)
	}
}

// expectFederated checks that each series has about so many samples since a time, that none fakes a reset or a failure, and that nobody is named.
func (s *site) expectFederated(since int64, want int) {
	s.Helper()
	s.expectEverNamed("host", "")
	for _, name := range []string{"up@host", "rises@host", "falls@host"} {
		all := slices.DeleteFunc(s.cluster.Saved()[named(name).String()].Floats, func(p promql.FPoint) bool { return p.T <= since })
		if len(all) < want-1 || len(all) > want+1 {
			s.Errorf("%s has %d samples, want %d: %v", name, len(all), want, all)
		}
		if name != "falls@host" && !slices.IsSortedFunc(all, func(a, b promql.FPoint) int { return int(a.F - b.F) }) {
			s.Errorf("%s falls: %v", name, all)
		}
	}
}

func TestAPairThatIsFederatedThroughOneAddressHasEachTurnOnce(t *testing.T) {
	t.Parallel()
	for _, interval := range []int64{5000, 15_000, 30_000} {
		for _, apart := range []int64{300, 2500, 4400} {
			t.Run(fmt.Sprint(interval, apart), func(t *testing.T) {
				withSite(t, func(s *site) {
					s.cutReplicas()
					l := s.discover("5s", "/")
					pair := []federated{{name: "a", interval: interval}, {name: "b", interval: interval, turn: apart * interval / 5000}}
					l.fetch(12, pair...)
					since := ago(0)
					l.fetch(36, pair...)
					s.expectFederated(since, int(180_000/interval))
				})
			})
		}
	}
}

func TestTwoCollectorsThatFederateShowEachTurnOnce(t *testing.T) {
	t.Parallel()
	a := federated{name: "a", interval: 5000}
	for name, c := range map[string]struct {
		first, second federated
		every         string
		want          int
	}{
		"one server":            {a, a, "5s", 24},
		"one server, seldom":    {a, a, "15s", 8},
		"just after":            {a, federated{name: "b", interval: 5000, turn: 300}, "5s", 24},
		"half a turn apart":     {a, federated{name: "b", interval: 5000, turn: 2500}, "5s", 24},
		"just before":           {a, federated{name: "b", interval: 5000, turn: 4400}, "5s", 24},
		"read out of order":     {federated{name: "a", interval: 5000, readsAfter: 4000}, federated{name: "b", interval: 5000, turn: 3500}, "5s", 24},
		"slower than collected": {federated{name: "a", interval: 15_000}, federated{name: "b", interval: 15_000, turn: 7000}, "5s", 8},
		"the second is cut off": {a, federated{name: "b", interval: 5000, turn: 4000, isCutOff: true}, "5s", 24},
	} {
		for _, firstStops := range []bool{false, true} {
			if firstStops && c.second.isCutOff {
				continue
			}
			t.Run(fmt.Sprint(name, firstStops), func(t *testing.T) {
				withSite(t, func(s *site) {
					s.cutReplicas()
					other := newSite(s.T, s.cluster)
					other.cutReplicas()
					first, second := s.discoverAs("c1", c.every, "/"), other.discoverAs("c2", c.every, "/")
					scrapes := func(d time.Duration) int { return int(d / first.interval) }
					since := ago(0) + 60_000
					var wg sync.WaitGroup
					wg.Go(func() {
						first.fetch(scrapes(120*time.Second), c.first)
						if !firstStops {
							first.fetch(scrapes(60*time.Second), c.first)
						}
					})
					time.Sleep(30*time.Second + first.interval/2)
					second.fetch(scrapes(150*time.Second), c.second)
					wg.Wait()
					s.expectFederated(since, c.want)
				})
			})
		}
	}
}

func TestAFederatedServerThatLosesItsHostLeavesNoHole(t *testing.T) {
	t.Parallel()
	for _, turn := range []int64{300, 1500, 2600, 4400} {
		for _, apart := range []time.Duration{200 * time.Millisecond, 2 * time.Second, 4500 * time.Millisecond} {
			t.Run(fmt.Sprint(turn, apart), func(t *testing.T) {
				withSite(t, func(s *site) {
					s.cutReplicas()
					since := ago(0)
					s.twoTargets(apart, func(a *loop) {
						a.fetch(8, federated{name: "a", interval: 5000})
						a.fetch(8, federated{name: "a", interval: 5000, isCutOff: true})
					}, func(b *loop) { b.fetch(16, federated{name: "b", interval: 5000, turn: turn}) })
					s.expectEverNamed("host", "")
					for _, p := range s.cluster.Saved()[named("rises@host").String()].Floats {
						if p.T > since+10_000 {
							t.Errorf("a hole of %d ms", p.T-since)
						}
						since = p.T
					}
				})
			})
		}
	}
}

func TestAPairThatIsFederatedAtRandomHasEachTurnOnce(t *testing.T) {
	t.Parallel()
	for _, interval := range []int64{5000, 10_000, 15_000} {
		for _, apart := range []int64{300, 2500, 4400} {
			t.Run(fmt.Sprint(interval, apart), func(t *testing.T) {
				withSite(t, func(s *site) {
					s.cutReplicas()
					l, random := s.discover("5s", "/"), rand.New(rand.NewPCG(uint64(interval), uint64(apart)))
					pair := []federated{{name: "a", interval: interval}, {name: "b", interval: interval, turn: apart * interval / 5000}}
					fetch := func(scrapes int) {
						for range scrapes {
							l.fetch(1, pair[random.IntN(2)])
						}
					}
					fetch(12)
					since := ago(0)
					fetch(60)
					s.expectFederated(since, int(300_000/interval))
				})
			})
		}
	}
}

func TestAPairThatIsFederatedInTurnAndTwiceAsOftenHasEachTurnOnce(t *testing.T) {
	t.Parallel()
	withSite(t, func(s *site) {
		s.cutReplicas()
		s.discover("5s", "/").fetch(24, federated{name: "a", interval: 10_000}, federated{name: "b", interval: 10_000, turn: 5000})
		var symptom error
		if got := len(s.cluster.Saved()[named("rises@host").String()].Floats); got > 13 {
			symptom = fmt.Errorf("%d samples for 12", got)
		}
		testkit.KnownIssue(s, "one-address-for-a-federated-pair", symptom)
	})
}

func TestAPairThatIsFederatedInTurnHasEachTurnThoughOneServerIsCutOff(t *testing.T) {
	t.Parallel()
	withSite(t, func(s *site) {
		s.cutReplicas()
		l := s.discover("5s", "/")
		for range 12 {
			l.fetchPage(1, federated{name: "a", interval: 5000}, func(int64) map[string]float64 { return map[string]float64{"up@host": 1, "x@host": 1} })
			l.fetchPage(1, federated{name: "b", interval: 5000, turn: 2000}, func(int64) map[string]float64 { return map[string]float64{"up@host": 0} })
		}
		got := len(s.cluster.Saved()[named("x@host").String()].Floats)
		testkit.KnownIssue(s, "one-address-for-a-federated-pair", testkit.SymptomIf(got < 23 && s.cluster.Named("host") == "", "%d clean samples for 24", got))
	})
}
