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
	for at := 18; at < 190; at++ {
		s.want(`sum(h_bucket)`, at, "6")
		s.wantNamed(`sum(h_bucket)`, at, false)
	}
	sum, clean := s.valueAt(`sum(h_bucket{le="1"})`, 180)
	testkit.KnownIssue(t, "a-pair-of-2-and-3-has-part-of-a-bucket", testkit.SymptomIf(clean && sum != 2, "a clean %v", sum))
}

func TestASpellingDoesNotHideWhatOnlyThePrometheus3Has(t *testing.T) {
	const more = "\nh_bucket{instance='a',job='j',le='%s'} 1\nh_bucket{instance='a',job='j',le='%s'} 1"
	two := bucketsOf("a", "1") + fmt.Sprintf(more, "2", "5")
	three := bucketsOf("a", "1.0") + fmt.Sprintf(more, "2.0", "5.0") + "\nqueue{instance='a',job='j'} 7"
	s := newScene(t).play(arrivals(t, []stint{
		{series: two, as: batch.Batch{Producer: "a", HAReplica: 1}, from: 5000, to: 200_000, every: 5000},
		{series: three, as: batch.Batch{Producer: "a", HAReplica: 2}, from: 7000, to: 200_000, every: 5000},
	}))
	s.want(`sum(queue)`, 180, "7")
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
	testkit.KnownIssue(t, "a-pair-of-2-and-3-has-part-of-a-bucket", testkit.SymptomIf(isPartial, "a clean %v", a.Value))
}

func bucketsOf(host, bound string) string {
	return fmt.Sprintf("up{instance='%[1]s',job='j'} 1\nh_bucket{instance='%[1]s',job='j',le='%s'} 1\nh_bucket{instance='%[1]s',job='j',le='+Inf'} 2", host, bound)
}
