package receive

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

type awaitingCluster struct {
	clusterFunc
	awaited atomic.Bool
}

func (c *awaitingCluster) HeldUp(s holdup.Sender) { c.awaited.CompareAndSwap(false, s.Awaited) }

func TestAnswersWaitForSendersInLineOnlyAfterTheClustersOwnOutage(t *testing.T) {
	for _, ownOutage := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			down := false
			cluster := &awaitingCluster{clusterFunc: func(encoded [][]byte) ([]batch.Verdict, error) {
				time.Sleep(2 * time.Second)
				if down {
					return nil, errNotReady
				}
				return saveAll(encoded)
			}}
			g := &gateway{T: t, handler: Handler(cluster, defaults), now: time.Now().UnixMilli()}
			allPush := func(at int64, status int) {
				var hosts sync.WaitGroup
				for host := range 4 * backlogTurns {
					hosts.Go(func() { g.write(status, "", sample(at, 1, "__name__", "m", "instance", fmt.Sprint(host))) })
				}
				hosts.Wait()
			}
			allPush(g.now, http.StatusNoContent)
			if down = ownOutage; down {
				allPush(g.now+2000, http.StatusServiceUnavailable)
			}
			time.Sleep(20 * time.Second)
			down = false
			allPush(g.now+2000, http.StatusNoContent)
			if got := cluster.awaited.Load(); got != ownOutage {
				t.Errorf("after an outage of its own (%t), answers are told to wait: %t", ownOutage, got)
			}
		})
	}
}
