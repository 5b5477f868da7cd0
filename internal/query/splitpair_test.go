package query_test

import (
	"fmt"
	"testing"

	"vouch/internal/wire/batch"
)

func TestAHistogramsBucketsAndCountAreOfOneReplica(t *testing.T) {
	bucket := func(at int64) string { return fmt.Sprint("\nh_bucket{instance='a',job='j',le='+Inf'} ", at) }
	whole := func(at int64) string { return fmt.Sprint(bucket(at), "\nh_count{instance='a',job='j'} ", at) }
	failover := func(t *testing.T, last func(int64) string) error {
		leader := cutReplica{first: 15_000, cut: 76_000, back: 999_000, series: func(at int64) string {
			if at == 75_000 {
				return last(at)
			}
			return whole(at)
		}}
		s := newScene(t).playBetween(scrapesOfPair(t, leader, cutReplica{first: 19_000, series: whole}), 0, 180)
		for at := 60; at < 110; at++ {
			if ratio, clean := s.valueAt(`sum(h_bucket) / sum(h_count)`, at); clean && ratio != 1 {
				return fmt.Errorf("at %d, the ratio of equal series is a clean %v", at, ratio)
			}
		}
		return nil
	}
	t.Run("after a whole scrape", func(t *testing.T) {
		if err := failover(t, whole); err != nil {
			t.Error(err)
		}
	})
	t.Run("before the count", func(t *testing.T) {
		if err := failover(t, bucket); err != nil {
			t.Error(err)
		}
	})
}

// pairOfTwoQueues scrapes two buckets every 10 s for five minutes, and the target fails at 60 s.
// Each replica sends each bucket after a delay of its own.
func pairOfTwoQueues(t *testing.T, apart int64, delays [2][2]int64) *scene {
	var all []arrival
	bounds := []string{"1", "+Inf"}
	for n := range delays {
		for turn := int64(10_000); turn <= 300_000; turn += 10_000 {
			at, up, value := turn+int64(n)*apart, "1", fmt.Sprint(turn)
			if turn == 60_000 {
				up, value = "0", "stale"
			}
			for queue, text := range []string{upOfA + up + "\n", ""} {
				text += fmt.Sprintf("h_bucket{instance='a',job='j',le='%s'} %s", bounds[queue], value)
				push := arrivals(t, []stint{{series: text, from: at, to: at, every: 1, as: batch.Batch{HAReplica: batch.HAReplica(n + 1)}}})[0]
				push.at += delays[n][queue]
				all = append(all, push)
			}
		}
	}
	return sendAll(t, asTheyArrive(all))
}

func TestAHealthyPairsHistogramIsCleanLongAfterAFailedScrape(t *testing.T) {
	delays := [2][2]int64{{1500, 1500}, {100, 4400}}
	t.Run("5 s apart", func(t *testing.T) { pairOfTwoQueues(t, 5000, delays).wantNamed(`sum(h_bucket)`, 275, false) })
	t.Run("0.3 s apart", func(t *testing.T) { pairOfTwoQueues(t, 300, delays).wantNamed(`sum(h_bucket)`, 275, false) })
}
