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
			inner, outer := every[0]*1000, every[1]*1000
			var pushes []arrival
			for at := outer; at <= 1500_000; at += outer {
				dated := at/inner*inner - 700
				push := arrivals(t, []stint{{series: scrapeOfA, from: dated, to: dated, every: 1}})[0]
				push.at = at + 1000
				pushes = append(pushes, push)
			}
			s := newScene(t).play(pushes)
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
