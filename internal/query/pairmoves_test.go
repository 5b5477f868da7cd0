package query_test

import (
	"fmt"
	"testing"

	"vouch/internal/wire/batch"
)

// A collector begins to scrape, both replicas are stopped, and then one series takes the place of another.
func TestSeriesMayChangeOnceACollectorHasTakenOverFromAPair(t *testing.T) {
	const scrape = "up{instance='a',job='j'} 1\nx{instance='a',job='j'} 1\nbuild{instance='a',job='j',v='%d'} 1"
	for _, stops := range []int64{65_000, 68_000, 100_000} {
		t.Run(fmt.Sprint(stops), func(t *testing.T) {
			s := newScene(t)
			for _, push := range arrivals(t, []stint{
				{series: fmt.Sprintf(scrape, 1), as: batch.Batch{HAReplica: 1}, from: 1000, to: stops, every: 5000},
				{series: fmt.Sprintf(scrape, 1), as: batch.Batch{HAReplica: 2}, from: 3000, to: stops, every: 5000},
			}) {
				s.until(int(push.at / 1000))
				s.deliver(push)
				if push.at > 50_000 && len(s.senders) == 0 {
					s.senders["collector"] = &sender{series: fmt.Sprintf(scrape, 1), every: 5, scrapes: true, stream: 1}
				}
			}
			s.until(140)
			s.senders["collector"].series = fmt.Sprintf(scrape, 2) + "\nbuild{instance='a',job='j',v='1'} stale"
			s.until(146)
			s.senders["collector"].series = fmt.Sprintf(scrape, 2)
			for _, now := range []int{190, 1200} {
				s.until(now)
				for at := 40; at < 180; at += 2 {
					s.wantNamed(`sum(build)`, at, false)
					s.want(`sum(build)`, at, "1")
				}
			}
		})
	}
}
