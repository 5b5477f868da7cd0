package receive

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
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

type throttlingCluster struct {
	clusterFunc
	served, held atomic.Uint32
}

func (c *throttlingCluster) Serves(origin, _ uint32) { c.served.Store(origin) }
func (c *throttlingCluster) LetGo(uint32) bool       { return false }
func (c *throttlingCluster) HeldUp(s holdup.Sender)  { c.held.Store(s.Origin) }

func (*throttlingCluster) Teams(context.Context, map[string]float64) ([]apiv1.Team, error) {
	team := apiv1.Team{Name: "a", Selector: `{team="a"}`}
	team.MaxSamples = 1
	return []apiv1.Team{team}, nil
}

func TestTheClusterHearsOfASenderWhoseTeamIsOverItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &throttlingCluster{clusterFunc: saveAll}
		open := Handler(cluster, defaults)
		g := &gateway{T: t, now: time.Now().UnixMilli(), handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			open.ServeHTTP(w, access.WithGrant(r, access.Grant{Role: access.TeamWrite, Producer: "a"}))
		})}
		var burst []prompb.TimeSeries
		for i := range 100 {
			burst = append(burst, sample(g.now, 1, "__name__", "m", "instance", "h", "part", fmt.Sprint(i), "team", "a"))
		}
		g.write(http.StatusNoContent, "", burst...)
		if cluster.held.Load() != 0 || cluster.served.Load() == 0 {
			t.Error("a sender whose push was saved is held up, or is not known")
		}
		g.write(http.StatusServiceUnavailable, "--max-samples", burst[0])
		if cluster.held.Load() != cluster.served.Load() {
			t.Error("the refused sender is not held up")
		}
	})
}
