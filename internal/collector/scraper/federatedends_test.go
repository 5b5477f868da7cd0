package scraper

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/wire/batch"
)

// fetchPage federates what a server has found at its last turn.
func (l *loop) fetchPage(scrapes int, from federated, page func(at int64) map[string]float64) {
	for range scrapes {
		at := ago(0) - 1 - (ago(0)-1-from.turn)%from.interval
		a := l.sink.AppenderV2(scrape.ContextWithTarget(l.Context(), l.target))
		found := page(at)
		for name, v := range found {
			_, _ = a.Append(0, labels.NewBuilder(named(name)).Set("prometheus_replica", from.name).Labels(), 0, at, v, nil, nil, storage.AOptions{})
		}
		_, _ = a.Append(0, l.named("up"), 0, ago(0), 1, nil, nil, storage.AOptions{})
		_, _ = a.Append(0, l.named("scrape_samples_post_metric_relabeling"), 0, ago(0), float64(len(found)), nil, nil, storage.AOptions{})
		if err := a.Commit(); err != nil {
			l.Error(err)
		}
		time.Sleep(l.interval)
	}
}

const endingSeries = 5

// endingFrom is a page whose series end one by one, within a turn.
func endingFrom(first int64) func(int64) map[string]float64 {
	return func(at int64) map[string]float64 {
		page := map[string]float64{"up@host": 1, "stays@host": 1}
		for n := range int64(endingSeries) {
			if at < first+n*1000 {
				page[fmt.Sprintf("ends%d@host", n)] = 1
			}
		}
		return page
	}
}

func (s *site) expectOnlyEnded() {
	s.Helper()
	s.expectEverNamed("host", "")
	s.expectGone("stays@host", false)
	for n := range endingSeries {
		s.expectGone(fmt.Sprintf("ends%d@host", n), s.job.TrackTimestampsStaleness)
	}
}

func eachPhase(t *testing.T, run func(s *site, turn int64, apart time.Duration)) {
	for _, tracks := range []bool{false, true} {
		for _, turn := range []int64{300, 2600, 4400} {
			for _, apart := range []time.Duration{200 * time.Millisecond, 2 * time.Second, 4700 * time.Millisecond} {
				t.Run(fmt.Sprint(tracks, turn, apart), func(t *testing.T) {
					withSite(t, func(s *site) {
						s.cutReplicas()
						s.job.TrackTimestampsStaleness = tracks
						run(s, turn, apart)
					})
				})
			}
		}
	}
}

func TestASeriesOfAFederatedPairEnds(t *testing.T) {
	t.Parallel()
	eachPhase(t, func(s *site, turn int64, apart time.Duration) {
		page := endingFrom(ago(0) + 30_000)
		s.twoTargets(apart, func(a *loop) { a.fetchPage(16, federated{name: "a", interval: 5000, turn: 1000}, page) },
			func(b *loop) { b.fetchPage(16, federated{name: "b", interval: 5000, turn: turn}, page) })
		s.expectOnlyEnded()
	})
}

// federateTwice has two collectors federate one server.
func (s *site) federateTwice(turn int64, apart time.Duration, page func(int64) map[string]float64) {
	other := newSite(s.T, s.cluster)
	other.cutReplicas()
	other.job.TrackTimestampsStaleness = s.job.TrackTimestampsStaleness
	first, second := s.discoverAs("c1", "5s", "/"), other.discoverAs("c2", "5s", "/")
	from := federated{name: "a", interval: 5000, turn: turn}
	var wg sync.WaitGroup
	wg.Go(func() { first.fetchPage(16, from, page) })
	time.Sleep(apart)
	second.fetchPage(16, from, page)
	wg.Wait()
}

func TestASeriesThatTwoCollectorsFederateEnds(t *testing.T) {
	t.Parallel()
	eachPhase(t, func(s *site, turn int64, apart time.Duration) {
		s.federateTwice(turn, apart, endingFrom(ago(0)+30_000))
		s.expectOnlyEnded()
	})
}

func TestAHostThatTwoCollectorsFederateEndsAfterItsFailure(t *testing.T) {
	t.Parallel()
	eachPhase(t, func(s *site, turn int64, apart time.Duration) {
		since := ago(0)
		s.federateTwice(turn, apart, func(at int64) map[string]float64 {
			switch {
			case at < since+30_000:
				return map[string]float64{"up@stays": 1, "up@host": 1, "x@host": 1}
			case at < since+45_000:
				return map[string]float64{"up@stays": 1, "up@host": 0}
			}
			return map[string]float64{"up@stays": 1}
		})
		s.expectNamed("host", "")
		s.expectGone("up@host", s.job.TrackTimestampsStaleness)
		s.expectGone("x@host", s.job.TrackTimestampsStaleness)
	})
}

// pushPage sends a server's pages as they are scraped, with a stale marker for each series that has gone.
func (s *site) pushPage(scrapes int, turn int64, page func(int64) map[string]float64) {
	var before map[string]float64
	for range scrapes {
		at := ago(0) - 1 - (ago(0)-1-turn)%5000
		b, found := batch.Batch{Producer: "host", Kind: batch.Push}, page(at)
		for _, name := range slices.Sorted(maps.Keys(found)) {
			b.Samples.Add(named(name), []promql.FPoint{{T: at, F: found[name]}}, nil)
		}
		for _, name := range slices.Sorted(maps.Keys(before)) {
			if _, goesOn := found[name]; !goesOn {
				b.Samples.Add(named(name), []promql.FPoint{{T: at, F: math.Float64frombits(value.StaleNaN)}}, nil)
			}
		}
		if _, err := s.cluster.Send(s.Context(), [][]byte{b.AppendTo(nil)}); err != nil {
			s.Error(err)
		}
		before = found
		time.Sleep(5 * time.Second)
	}
}

func TestAPushedMarkerEndsASeriesThatIsFederatedToo(t *testing.T) {
	t.Parallel()
	eachPhase(t, func(s *site, turn int64, apart time.Duration) {
		page, l := endingFrom(ago(0)+30_000), s.discover("5s", "/")
		var wg sync.WaitGroup
		wg.Go(func() { s.pushPage(16, turn, page) })
		time.Sleep(apart)
		l.fetchPage(16, federated{name: "a", interval: 5000, turn: turn}, page)
		wg.Wait()
		s.expectNamed("host", "")
		s.expectGone("stays@host", false)
		for n := range endingSeries {
			s.expectGone(fmt.Sprintf("ends%d@host", n), true)
		}
	})
}

func TestAnOutageThatBothFederatedServersSawIsSaved(t *testing.T) {
	t.Parallel()
	for _, collectors := range []string{"one", "one each", "two of both"} {
		t.Run(collectors, func(t *testing.T) {
			eachPhase(t, func(s *site, turn int64, apart time.Duration) {
				since := ago(0)
				page := func(at int64) map[string]float64 {
					if at >= since+30_000 && at < since+35_000 {
						return map[string]float64{"up@host": 0}
					}
					return map[string]float64{"up@host": 1}
				}
				first := int64(1000)
				if s.job.TrackTimestampsStaleness { // In half the cases its samples are read almost a turn late.
					first = 1900
				}
				a := func(l *loop) { l.fetchPage(16, federated{name: "a", interval: 5000, turn: first}, page) }
				b := func(l *loop) { l.fetchPage(16, federated{name: "b", interval: 5000, turn: turn}, page) }
				if collectors == "one" {
					s.twoTargets(apart, a, b)
				} else {
					other := newSite(s.T, s.cluster)
					other.cutReplicas()
					var wg sync.WaitGroup
					if collectors == "one each" {
						wg.Go(func() { a(s.discoverAs("c1", "5s", "/")) })
						time.Sleep(apart)
						b(other.discoverAs("c2", "5s", "/"))
					} else {
						wg.Go(func() { s.twoTargets(apart, a, b) })
						time.Sleep(1300 * time.Millisecond)
						other.twoTargets(apart, b, a)
					}
					wg.Wait()
				}
				saved := slices.DeleteFunc(s.cluster.Saved()[named("up@host").String()].Floats, func(p promql.FPoint) bool { return p.T <= since })
				if !slices.ContainsFunc(saved, func(p promql.FPoint) bool { return p.F == 0 }) || len(saved) < 14 || len(saved) > 17 {
					s.Errorf("want about 16 samples, with a 0: %v", saved)
				}
			})
		})
	}
}
