package scraper

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/scrape"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/collector/receive"
	"vouch/tools/testkit"
)

func bucket(bound string) labels.Labels {
	return labels.NewBuilder(named("h_bucket@host")).Set("le", bound).Labels()
}

// federateBucket scrapes a server that is a Prometheus 2 until some scrape. Then it repeats its last sample of the old spelling, for a lookback.
func (l *loop) federateBucket(upgraded, scrapes int) {
	var last int64
	for n := range scrapes {
		a := l.sink.AppenderV2(scrape.ContextWithTarget(l.Context(), l.target))
		give := func(bound string, at int64) {
			series := labels.NewBuilder(bucket(bound)).Set("prometheus_replica", l.target.GetValue("instance")).Labels()
			_, _ = a.Append(0, series, 0, at, float64(at), nil, nil, storage.AOptions{})
		}
		if n < upgraded {
			last = ago(time.Second)
		}
		if last > ago(0)-lookback {
			give("1", last)
		}
		if n >= upgraded {
			give("1.0", ago(time.Second))
		}
		_, _ = a.Append(0, l.named("up"), 0, ago(0), 1, nil, nil, storage.AOptions{})
		if err := a.Commit(); err != nil {
			l.Error(err)
		}
		time.Sleep(l.interval)
	}
}

func TestAFederatedPairOfPrometheus2And3HasEachBucketOnce(t *testing.T) {
	const scrapes = 160
	for _, c := range []struct {
		first, second int
		atLast        string
	}{{0, scrapes, "1"}, {scrapes, 0, "1"}, {5, scrapes, "1"}, {scrapes, 5, "1"}, {5, 10, "1.0"}, {10, 5, "1.0"}, {0, 0, "1.0"}} {
		withSite(t, func(s *site) {
			s.sink.ReplicaLabels, s.sink.CutReplica = receive.DefaultReplicaLabels, receive.DefaultReplicaLabels.Cut
			s.twoTargets(2*time.Second, func(a *loop) { a.federateBucket(c.first, scrapes) }, func(b *loop) { b.federateBucket(c.second, scrapes) })
			s.expectNamed("host", "")
			values := 0
			for _, bound := range []string{"1", "1.0"} {
				goesOn := false
				for _, p := range s.cluster.Saved()[bucket(bound).String()].Floats {
					if goesOn = !value.IsStaleNaN(p.F); goesOn {
						values++
					}
				}
				if goesOn != (bound == c.atLast) {
					t.Errorf("%+v: le=%q goes on: %v", c, bound, goesOn)
				}
			}
			if values < scrapes-1 || values > scrapes+1 {
				t.Errorf("%+v: %d scrapes have left %d values", c, scrapes, values)
			}
		})
	}
}

func TestABucketThatThePrometheus3GivesFirstIsNotRespelt(t *testing.T) {
	const scrapes = 10
	withSite(t, func(s *site) {
		s.cutReplicas()
		s.twoTargets(2*time.Second, func(a *loop) { a.federateBucket(0, scrapes) }, func(b *loop) { b.federateBucket(scrapes, scrapes) })
		other := s.cluster.Saved()[bucket("1.0").String()].Floats
		testkit.KnownIssue(s, "a-mixed-federated-pair-pages-as-it-settles", testkit.SymptomIf(len(other) != 0, "the other spelling has %v", other))
	})
}
