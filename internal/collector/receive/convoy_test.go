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
)

// catchUp has eight senders at one address begin 45 s behind, at a gateway that has just started. Each of their queues has one push
// under way, with 1.4 s of its samples. It returns how far behind the last queue is three minutes later.
func catchUp(t *testing.T, save func(isLate bool)) (worst time.Duration) {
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
			for ; time.Since(began) < 3*time.Minute; at = at.Add(carried) {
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

func TestSendersCatchUpOnAClusterThatCouldNotTakeAllTheirPushesLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := make(chan struct{}, 1)
		cost := map[bool]time.Duration{false: 3 * time.Millisecond, true: 12 * time.Millisecond} // A push is due every 11 ms.
		behind := catchUp(t, func(isLate bool) {
			cores <- struct{}{}
			time.Sleep(cost[isLate])
			<-cores
		})
		if behind > 2*time.Second {
			t.Errorf("a queue is still %s behind", behind)
		}
	})
}

func TestSendersCatchUpTogetherOnAClusterThatIsOnlyFarAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if behind := catchUp(t, func(bool) { time.Sleep(700 * time.Millisecond) }); behind > 2*time.Second {
			t.Errorf("a queue is still %s behind", behind)
		}
	})
}
