package query_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

// cleanUnless returns the symptom of an answer that names nobody, and is not the true value.
func (s *scene) cleanUnless(expr string, at int, truth float64) error {
	a, err := s.Ask(expr, querytest.At(fromStart(at)))
	if err != nil || a.Certificate.Producers.AbsentCount > 0 {
		return nil
	}
	if v := a.Value.(promql.Vector); len(v) == 1 && v[0].F == truth {
		return nil
	}
	return fmt.Errorf("%s for %d is a clean %q, want %v", expr, at, a.Value, truth)
}

// namedInVain returns the symptom of an answer that names somebody, for a scene that lacks nothing.
func (s *scene) namedInVain(expr string, at int) error {
	a, err := s.Ask(expr, querytest.At(fromStart(at)), querytest.MinCoverage(0))
	if err != nil {
		s.t.Fatal(err)
	}
	if named := a.Certificate.Producers.Absent; len(named) > 0 {
		return fmt.Errorf("%s for %d names %s as %s", expr, at, named[0].ID, named[0].State)
	}
	return nil
}

const scrapeOfA = "up{instance='a',job='j'} 1\nx{instance='a',job='j'} 1"

func TestAScrapedSeriesWithTheSendersLabelIsCountedOrNamed(t *testing.T) {
	s := newScene(t)
	s.senders["collector"] = &sender{series: scrapeOfA + "\nx{instance='a',job='j',__sender__='b'} 10", every: 5, scrapes: true, stream: 1}
	s.until(100)
	s.wantNamed(`sum(x)`, 90, true)
	s.wantNamed(`sum(up)`, 90, false)
}

func TestADatedSeriesThatGainsItsSiblingsLabelCountsOnce(t *testing.T) {
	s := newScene(t)
	for at := 60; at <= 360; at += 60 {
		s.until(at)
		s.pushScraped("a", at, "up{instance='a',job='j'} 1")
		s.pushDated("a", unevenly(at-at%7), "x{instance='a',job='j',pod='p'} 1\nx{instance='a',job='j',pod='p',container='c'} 1")
	}
	s.until(364)
	s.pushDated("a", unevenly(362), "x{instance='a',job='j',pod='p',container='d'} 1")
	s.until(368)
	if err := s.cleanUnless(`count(x)`, 368, 2); err != nil {
		t.Error(err)
	}
}

func TestAHealthyKubeletWhoseClockIsTwentySecondsBehindNamesNobody(t *testing.T) {
	for _, behind := range []int{0, 20} {
		t.Run(fmt.Sprint(behind), func(t *testing.T) {
			s := newScene(t)
			const every = 30
			var symptom error
			for turn := 1; turn <= 30; turn++ {
				s.until(turn * every)
				s.pushDated("a", unevenly(turn*every-behind-turn*7%19), "x{instance='a',job='j'} 1")
				s.pushScraped("a", turn*every, "up{instance='a',job='j'} 1")
				for at := turn * every; turn > 20 && at < (turn+1)*every; at += 4 {
					s.until(at)
					symptom = cmp.Or(symptom, s.namedInVain(`sum(count_over_time(x[5m]))`, at))
				}
			}
			if behind > 0 {
				testkit.KnownIssue(t, "a-pushed-target-with-its-own-timestamps-is-named", symptom)
			} else if symptom != nil {
				t.Error(symptom)
			}
		})
	}
}
