package query_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// Each host's first scrape may be either replica's. A selector of one spelling would get only some of the hosts.
func TestAPairOfPrometheus2And3ShowsAllHostsInOneSpelling(t *testing.T) {
	var stints []stint
	for h, host := range []string{"a", "b"} {
		for n, bound := range []string{"1", "1.0"} {
			as := batch.Batch{Producer: host, HAReplica: batch.HAReplica(n + 1)}
			stints = append(stints, stint{series: bucketsOf(host, bound), as: as, from: 5000 + int64((n+h)%2)*2000, to: 200_000, every: 5000})
		}
	}
	s := newScene(t).play(arrivals(t, stints))
	s.wantNamed(`sum(rate(h_bucket{le="1"}[1m]))`, 30, true)
	s.wantNamed(`sum(rate(h_bucket{le="1"}[1m]))`, 80, false)
	for at := 18; at < 190; at++ {
		s.want(`sum(h_bucket{le="1"})`, at, "2")
		s.want(`sum(h_bucket)`, at, "6")
		s.wantNamed(`sum(h_bucket)`, at, false)
	}
}

func TestAHostThatOnlyAPrometheus3ScrapesIsNotLeftOutOfABucketInSilence(t *testing.T) {
	s := newScene(t).play(arrivals(t, []stint{
		{series: bucketsOf("a", "1"), as: batch.Batch{Producer: "a", HAReplica: 1}, from: 5000, to: 200_000, every: 5000},
		{series: bucketsOf("a", "1.0"), as: batch.Batch{Producer: "a", HAReplica: 2}, from: 7000, to: 200_000, every: 5000},
		{series: bucketsOf("b", "1"), as: batch.Batch{Producer: "b", HAReplica: 1}, from: 5000, to: 50_000, every: 5000},
		{series: bucketsOf("b", "1.0"), as: batch.Batch{Producer: "b", HAReplica: 2}, from: 7000, to: 200_000, every: 5000},
	}))
	a, err := s.Ask(`sum(h_bucket{le="1"})`, querytest.At(fromStart(180)), querytest.MinCoverage(0))
	if err != nil {
		t.Fatal(err)
	}
	isPartial := a.Value.(promql.Vector)[0].F != 2 && a.Certificate.Producers.AbsentCount == 0
	testkit.KnownIssue(t, "a-mixed-pair-in-trouble-has-part-of-a-bucket", testkit.SymptomIf(isPartial, "a clean %v", a.Value))
}

func bucketsOf(host, bound string) string {
	return fmt.Sprintf("up{instance='%[1]s',job='j'} 1\nh_bucket{instance='%[1]s',job='j',le='%s'} 1\nh_bucket{instance='%[1]s',job='j',le='+Inf'} 2", host, bound)
}
