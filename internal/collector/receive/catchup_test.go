package receive

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// catchUp has eight senders at one address begin 45 s behind, at a gateway that has just started. Each of their queues has one push
// under way, with 1.4 s of its samples. It returns how far behind the last queue is after a time.
func catchUp(t *testing.T, within time.Duration, save func(isLate bool)) (worst time.Duration) {
	const senders, queues, carried = 8, 16, 1400 * time.Millisecond
	g := &gateway{T: t, handler: Handler(clusterFunc(func(encoded [][]byte) ([]batch.Verdict, error) {
		save(time.Since(time.UnixMilli(batch.SpanOf(encoded[0]).To)) > backlogAfter)
		return saveAll(encoded)
	}), defaults)}
	began := time.Now()
	var mu sync.Mutex
	var all sync.WaitGroup
	for queue := range senders * queues {
		all.Go(func() {
			at := began.Add(-45 * time.Second)
			for ; time.Since(began) < within; at = at.Add(carried) {
				time.Sleep(time.Until(at))
				var push []prompb.TimeSeries
				for host := range 2 {
					names := []prompb.Label{{Name: "__name__", Value: fmt.Sprint("x", queue)}, {Name: "instance", Value: fmt.Sprintf("h%d-%d", queue%senders, host)}}
					push = append(push, prompb.TimeSeries{Labels: names, Samples: []prompb.Sample{{Timestamp: at.UnixMilli()}}})
				}
				g.write(http.StatusNoContent, "", push...)
			}
			mu.Lock()
			defer mu.Unlock()
			worst = max(worst, time.Since(at))
		})
	}
	all.Wait()
	return worst
}

// shortOfCores saves one push at a time, of which one is due every 11 ms. For a while at first, each takes a further 3 s.
func shortOfCores(slowFor time.Duration) (save func(isLate bool)) {
	cores, began := make(chan struct{}, 1), time.Now()
	cost := map[bool]time.Duration{false: 3 * time.Millisecond, true: 12 * time.Millisecond}
	return func(isLate bool) {
		if time.Since(began) < slowFor {
			time.Sleep(3 * time.Second)
		}
		cores <- struct{}{}
		time.Sleep(cost[isLate])
		<-cores
	}
}

func TestSendersCatchUpTogetherOnAClusterThatIsOnlyFarAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if behind := catchUp(t, 3*time.Minute, func(bool) { time.Sleep(700 * time.Millisecond) }); behind > 2*time.Second {
			t.Errorf("a queue is still %s behind", behind)
		}
	})
}

func TestSendersCatchUpWithinTwoMinutesThoughCoresAreShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var symptom error
		if behind := catchUp(t, 2*time.Minute, shortOfCores(6*time.Second)); behind > 2*time.Second {
			symptom = fmt.Errorf("a queue is still %s behind", behind)
		}
		testkit.KnownIssue(t, "a-backlog-sustains-itself", symptom)
	})
}
