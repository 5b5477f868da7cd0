package receive

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

// catchUp has eight senders at one address begin about 45 s behind, at a gateway that has just started. Each of their queues has one push
// under way, with 1.4 s of its samples. Each takes some time to reach the gateway. It returns how far behind each is in the end.
func catchUp(t *testing.T, within time.Duration, takes func(sender int) time.Duration, cluster Cluster) (behind [8]time.Duration) {
	const queues, carried = 16, 1400 * time.Millisecond
	g := &gateway{T: t, handler: Handler(cluster, defaults)}
	began := time.Now()
	var mu sync.Mutex
	var all sync.WaitGroup
	for queue := range len(behind) * queues {
		sender := queue % len(behind)
		all.Go(func() {
			at := began.Add(-45*time.Second - time.Duration(queue%5)*carried)
			for ; time.Since(began) < within; at = at.Add(carried) {
				time.Sleep(time.Until(at))
				time.Sleep(takes(sender))
				push := piecesOf(sender, queue, at)
				push[0].Samples[0].Timestamp -= carried.Milliseconds() - 1
				g.write(http.StatusNoContent, "", push...)
			}
			mu.Lock()
			defer mu.Unlock()
			behind[sender] = max(behind[sender], time.Since(at))
		})
	}
	all.Wait()
	return behind
}

func noTime(int) time.Duration { return 0 }

// piecesOf is a push with one queue's share of two hosts' scrapes.
func piecesOf(sender, queue int, at time.Time) (push []prompb.TimeSeries) {
	for host := range 2 {
		names := []prompb.Label{{Name: "__name__", Value: fmt.Sprint("x", queue)}, {Name: "instance", Value: fmt.Sprintf("h%d-%d", sender, host)}}
		push = append(push, prompb.TimeSeries{Labels: names, Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: float64(queue)}}})
	}
	return push
}

// A pressedCluster always says that late samples wait for its cores.
type pressedCluster struct {
	clusterFunc
	awaited atomic.Bool // it has been told to wait for a sender
}

func (*pressedCluster) IsPressed() bool { return true }

func (c *pressedCluster) HeldUp(s holdup.Sender) {
	if s.Awaited {
		c.awaited.Store(true)
	}
}

// shortOfCores saves one request at a time. A push is due every 11 ms, and takes 3. Each late scrape in a request takes 4.5 more.
// For the first 6 s, each request takes a further 3 s.
func shortOfCores() *pressedCluster {
	cores, began := make(chan struct{}, 1), time.Now()
	return &pressedCluster{clusterFunc: func(encoded [][]byte) ([]batch.Verdict, error) {
		if time.Since(began) < 6*time.Second {
			time.Sleep(3 * time.Second)
		}
		late := map[string]bool{}
		for _, e := range encoded {
			if at := batch.SpanOf(e).To; time.Since(time.UnixMilli(at)) > backlogAfter {
				late[fmt.Sprint(string(batch.ProducerIn(e)), " ", at)] = true
			}
		}
		cores <- struct{}{}
		time.Sleep(time.Duration(len(encoded)+3*len(late)) * 1500 * time.Microsecond)
		<-cores
		return saveAll(encoded)
	}}
}

func TestSendersCatchUpTogetherOnAClusterThatIsOnlyFarAway(t *testing.T) {
	farAway := clusterFunc(func(encoded [][]byte) ([]batch.Verdict, error) {
		time.Sleep(700 * time.Millisecond)
		return saveAll(encoded)
	})
	for _, cluster := range []Cluster{farAway, &pressedCluster{clusterFunc: farAway}} {
		synctest.Test(t, func(t *testing.T) {
			if behind := catchUp(t, 3*time.Minute, noTime, cluster); slices.Max(behind[:]) > 2*time.Second {
				t.Errorf("with a %T, the senders are still %v behind", cluster, behind)
			}
		})
	}
}

func TestSendersCatchUpThoughABusyGatewayScattersTheirQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := &pressedCluster{clusterFunc: func(encoded [][]byte) ([]batch.Verdict, error) {
			time.Sleep(500 * time.Millisecond)
			return saveAll(encoded)
		}}
		scattered := func(int) time.Duration { return time.Duration(rand.ExpFloat64() * float64(200*time.Millisecond)) }
		if behind := catchUp(t, 150*time.Second, scattered, slow); slices.Max(behind[:]) > 10*time.Second {
			t.Errorf("the senders are still %v behind", behind)
		}
	})
}

func TestSendersCatchUpWithinTwoMinutesThoughCoresAreShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := shortOfCores()
		if behind := catchUp(t, 2*time.Minute, noTime, cluster); slices.Max(behind[:]) > 2*time.Second {
			t.Errorf("the senders are still %v behind", behind)
		}
		if !cluster.awaited.Load() {
			t.Error("the cluster has held the senders back, and answers were not told to wait for them")
		}
	})
}

func TestASenderThatCannotCatchUpHoldsBackNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		firstIsSlow := func(sender int) time.Duration { return map[int]time.Duration{0: 2 * time.Second}[sender] }
		if behind := catchUp(t, 2*time.Minute, firstIsSlow, shortOfCores()); slices.Max(behind[1:]) > 2*time.Second {
			t.Errorf("the senders are still %v behind", behind)
		}
	})
}

func TestEachPushOfAConvoyGetsItsOwnVerdicts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		g := &gateway{T: t, handler: Handler(&pressedCluster{clusterFunc: func(encoded [][]byte) ([]batch.Verdict, error) {
			requests.Add(1)
			time.Sleep(time.Second)
			verdicts, _ := saveAll(encoded)
			for i, e := range encoded {
				var b batch.Batch
				if b.Decode(e) != nil || int(b.Samples.Floats[0])%3 == 0 {
					verdicts[i] = batch.Verdict{Outcome: batch.Invalid, Detail: fmt.Sprint("queue ", b.Samples.Floats)}
				}
			}
			return verdicts, nil
		}}, defaults)}
		var all sync.WaitGroup
		for queue := range 16 {
			all.Go(func() {
				push := piecesOf(0, queue, time.Now().Add(-time.Minute-time.Duration(queue%2)*time.Second))
				if queue%3 == 0 {
					g.write(http.StatusBadRequest, fmt.Sprintf("queue [%d]", queue), push...)
				} else {
					g.write(http.StatusNoContent, "", push...)
				}
			})
		}
		all.Wait()
		if requests.Load() > 3 {
			t.Errorf("16 pushes took %d requests", requests.Load())
		}
	})
}
