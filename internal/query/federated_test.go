package query_test

import (
	"fmt"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

func TestAPusherThatFederatesAQuickerScraperIsOneHealthySender(t *testing.T) {
	for _, every := range [][2]int64{{10, 15}, {20, 30}, {15, 20}} {
		t.Run(fmt.Sprint(every), func(t *testing.T) {
			s := newScene(t).play(federatedPushes(t, every[0]*1000, every[1]*1000))
			var symptom error
			for at := 600; at < 1400 && symptom == nil; at += 7 {
				if a, err := s.Ask(`sum(x)`, querytest.At(fromStart(at)), querytest.MinCoverage(0)); err != nil {
					t.Fatal(err)
				} else if len(a.Warnings) > 0 {
					symptom = fmt.Errorf("at %d s: %s", at, a.Warnings[0])
				}
			}
			testkit.KnownIssue(t, "a-federation-at-another-interval-is-a-conflict", symptom)
		})
	}
}

// federatedPushes are those of a sender that reads, at one interval, a Prometheus that scrapes at another.
func federatedPushes(t *testing.T, inner, outer int64) []arrival {
	var pushes []arrival
	for at := outer; at <= 1500_000; at += outer {
		dated := at/inner*inner - 700
		push := arrivals(t, []stint{{series: scrapeOfA, from: dated, to: dated, every: 1}})[0]
		push.at = at + 1000
		pushes = append(pushes, push)
	}
	return pushes
}

// To let the one pass would let the other count twice in clean answers.
func TestAPusherThatFederatesAQuickerScraperSendsWhatTwoScrapersDo(t *testing.T) {
	two := arrivals(t, []stint{{series: scrapeOfA, from: 9300, to: 1500_000, every: 30_000}, {series: scrapeOfA, from: 29_300, to: 1500_000, every: 30_000}})
	delays := [2]int64{6700, 1700}
	for i := range two {
		two[i].at += delays[i%2]
	}
	alikeWorlds(t, two, federatedPushes(t, 10_000, 15_000)).wantNamed(`sum(count_over_time(x[1m]))`, 1000, true)
}
