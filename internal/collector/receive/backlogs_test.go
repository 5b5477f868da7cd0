package receive

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/wire/batch"
)

const scrapeEvery, near = 6 * time.Second, 30 * time.Millisecond

// returning has hosts push once, fall silent, and then all send a scrape at a time until they are as late as they
// were. It returns the most that were part of the way through at once, and the longest that a push took.
func returning(t *testing.T, b *backlogs, hosts int, roundTrip, delay, silence time.Duration) (most int, longest time.Duration) {
	var mu sync.Mutex
	var all sync.WaitGroup
	underWay := 0
	for host := range hosts {
		all.Go(func() {
			time.Sleep(time.Duration(host) * time.Millisecond)
			scraped := time.Now().Add(-delay)
			_, done := b.await(t.Context(), fmt.Sprint(host), time.Now().UnixMilli(), scraped.UnixMilli(), 1)
			done(true)
			time.Sleep(silence)
			for sent := 0; time.Since(scraped) > delay+scrapeEvery && sent < 1000; sent++ {
				scraped = scraped.Add(scrapeEvery)
				began := time.Now()
				_, done := b.await(t.Context(), fmt.Sprint(host), time.Now().UnixMilli(), scraped.UnixMilli(), 1)
				mu.Lock()
				if sent == 0 {
					underWay++
				}
				most, longest = max(most, underWay), max(longest, time.Since(began))
				mu.Unlock()
				time.Sleep(roundTrip)
				done(true)
				time.Sleep(time.Millisecond)
			}
			mu.Lock()
			defer mu.Unlock()
			underWay--
		})
	}
	all.Wait()
	return most, longest
}

func TestHostsThatReturnTogetherCatchUpAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if most, _ := returning(t, &backlogs{maxBytes: 1 << 20}, 900, near, 0, 2*time.Minute); most > 4*backlogTurns {
			t.Errorf("%d hosts were catching up at once", most)
		}
	})
}

func TestAFleetCatchesUpThoughItsUsualPushesNeedMoreThanTheTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		returning(t, &backlogs{maxBytes: 1 << 20}, 600, time.Second, 0, time.Minute)
		if took := time.Since(began) - time.Minute; took > 2*time.Minute {
			t.Errorf("it took %s", took)
		}
	})
}

func TestNoPushWaitsLongOrForBeingAsLateAsUsual(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, longest := returning(t, &backlogs{maxBytes: 1 << 20}, 900, near, 0, 10*time.Minute); longest != longestBacklogWait {
			t.Errorf("after a long outage the longest wait was %s", longest)
		}
		if _, longest := returning(t, &backlogs{maxBytes: 1 << 20}, 300, near, 0, 10*time.Minute); longest == 0 || longest >= longestBacklogWait {
			t.Errorf("in a crowd that the turns suffice for, the longest wait was %s", longest)
		}
		if _, longest := returning(t, &backlogs{maxBytes: 1 << 20}, 300, near, 4*time.Minute, 2*scrapeEvery); longest != 0 {
			t.Errorf("a sender that is always late waited for %s", longest)
		}
		if _, longest := returning(t, &backlogs{}, 300, near, 0, time.Minute); longest > time.Second {
			t.Errorf("with no room to wait in, a push waited for %s", longest)
		}
	})
}

func TestThePrometheusServersOfAFleetCatchUpAsFastAsTheClusterAcknowledges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queues, ack = 700, 600 * time.Millisecond
		g := &gateway{T: t, handler: Handler(clusterFunc(func(encoded [][]byte) ([]batch.Verdict, error) {
			time.Sleep(ack)
			return saveAll(encoded)
		}), defaults)}
		push := scrapeOfEach(3)
		g.write(http.StatusNoContent, "", push...)
		time.Sleep(90 * time.Second)
		began := time.Now()
		var all sync.WaitGroup
		for range queues {
			all.Go(func() { g.write(http.StatusNoContent, "", push...) })
		}
		all.Wait()
		if took := time.Since(began); took > ack {
			t.Errorf("one push from each queue took %s", took)
		}
	})
}

// failing has the cluster fail a push every second, for so long.
func failing(b *backlogs, outage time.Duration) {
	for at := time.Second; at <= outage; at += time.Second {
		time.AfterFunc(at, func() { b.sent(time.Now().UnixMilli(), near, true) })
	}
}

func TestAfterAnOutageAClusterThatKeepsUpIsNotHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := &backlogs{maxBytes: 1 << 20}, time.Now()
		failing(b, time.Minute)
		_, longest := returning(t, b, 900, near, 0, time.Minute)
		if took := time.Since(began) - time.Minute; longest > 10*near || took > 1500*time.Millisecond { // With no line it takes 1.2 s.
			t.Errorf("it took %s, and a push waited for %s", took, longest)
		}
	})
}

func TestAfterAnOutageASlowClusterGetsAFewSendersAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &backlogs{maxBytes: 1 << 20}
		failing(b, time.Minute)
		if most, _ := returning(t, b, 160, clusterPrompt+near, 0, time.Minute); most > 3*backlogTurns {
			t.Errorf("%d hosts were catching up at once", most)
		}
	})
}

func TestOnlyASenderThatWasOnTimeHasTheClusterToBlame(t *testing.T) {
	const began = 1_800_000_000_000
	var b backlogs
	b.sent(began, near, true)
	if !b.causedByCluster(began+20_000, began-5000) || b.causedByCluster(began+20_000, began-60_000) || b.causedByCluster(began+60_000, began) {
		t.Error("a backlog from before the failure, or from long after it, is put down to the cluster, or one from then is not")
	}
}
