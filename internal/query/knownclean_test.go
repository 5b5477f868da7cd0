package query_test

import (
	"fmt"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// knownToBeClean is for an answer that should name somebody, and because of an open bug does not.
func (s *scene) knownToBeClean(entry, expr string, at int) {
	s.t.Helper()
	var symptom error
	if a, err := s.Ask(expr, querytest.At(fromStart(at)), querytest.MinCoverage(0)); err == nil && a.Certificate.Producers.AbsentCount == 0 {
		symptom = fmt.Errorf("%s is a clean %v", expr, a.Value)
	}
	testkit.KnownIssue(s.t, entry, symptom)
}

func TestATargetIsNamedBetweenItsTwoSenders(t *testing.T) {
	const scrape = "up{instance='a',job='j'} 1\nx{instance='a',job='j'} 1"
	s := sendAll(t, arrivals(t, []stint{
		{series: scrape, from: 10_000, to: 100_000, every: 10_000, as: batch.Batch{HAReplica: 1}},
		{series: "up{instance='a',job='j'} stale\nx{instance='a',job='j'} stale", from: 110_000, to: 110_000, every: 1, as: batch.Batch{HAReplica: 1}},
		{series: scrape, from: 127_000, to: 200_000, every: 10_000, as: batch.Batch{HAReplica: 2}},
	}))
	s.want(`sum(x)`, 120, "0 series")
	s.knownToBeClean("a-target-between-two-senders", `sum(x)`, 120)
}

func TestAnExportThatAShutdownCancelsIsNamed(t *testing.T) {
	exports := stint{series: "x{instance='a'} 1", from: 10_000, to: 100_000, every: 10_000, as: batch.Batch{Stream: 1}, lost: turn(100_000)}
	last := stint{series: exports.series, from: 100_400, to: 100_400, every: 1, as: exports.as}
	s := sendAll(t, arrivals(t, []stint{exports, last}))
	s.until(105)
	s.knownToBeClean("a-cancelled-export-is-clean", `sum(count_over_time(x[30s]))`, 102)
}
