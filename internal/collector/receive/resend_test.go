package receive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/collector/pushtest"
	"vouch/internal/collector/uplink"
	"vouch/internal/wire/batch"
)

func scrapeOfEach(hosts int) (all []prompb.TimeSeries) {
	for host := range hosts {
		all = append(all, sample(time.Now().UnixMilli(), 1, "__name__", "x", "instance", fmt.Sprint(host)))
	}
	return all
}

func TestShardsThatHaveRoomDoNotApplyAPushAgainForThoseThatHaveNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts, pushes = 100, 50
		random := rand.New(rand.NewPCG(1, 0))
		applied := 0
		handler := Handler(clusterFunc(func(encoded [][]byte) (verdicts []batch.Verdict, _ error) {
			var ofShard [8]batch.Outcome
			for shard := range ofShard {
				ofShard[shard] = []batch.Outcome{batch.Busy, batch.Unknown, batch.Saved}[min(random.IntN(8), 2)]
			}
			if random.IntN(20) == 0 {
				return nil, uplink.ErrOverloaded
			}
			for _, e := range encoded {
				outcome := ofShard[batch.ShardOf(string(batch.ProducerIn(e)), len(ofShard))]
				verdicts = append(verdicts, batch.Verdict{Outcome: outcome})
				if outcome == batch.Saved {
					applied++
				}
			}
			return verdicts, nil
		}), defaults)
		for acknowledged := 0; acknowledged < pushes; {
			r, w := httptest.NewRequest(http.MethodPost, RemoteWritePath, bytes.NewReader(pushtest.AsRemoteWrite2(scrapeOfEach(hosts)))), httptest.NewRecorder()
			r.Header.Set("Content-Type", version2Type)
			handler.ServeHTTP(w, r)
			if w.Code == http.StatusServiceUnavailable {
				continue
			}
			if written := w.Header().Get("X-Prometheus-Remote-Write-Samples-Written"); w.Code != http.StatusNoContent || written != fmt.Sprint(hosts) {
				t.Fatalf("got %d, with %s samples written", w.Code, written)
			}
			acknowledged++
		}
		if applied != hosts*pushes {
			t.Errorf("%d batches were applied for %d", applied, hosts*pushes)
		}
	})
}

func TestAPushOfWhichAPartIsNeverTakenIsRefusedBeforeItsSenderGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{T: t, handler: Handler(clusterFunc(func(encoded [][]byte) ([]batch.Verdict, error) {
			verdicts, _ := saveAll(encoded)
			verdicts[len(verdicts)-1].Outcome = batch.Unknown
			return verdicts, nil
		}), defaults)}
		began := time.Now()
		g.write(http.StatusServiceUnavailable, `producer "2"`, scrapeOfEach(3)...)
		if took := time.Since(began); took > 15*time.Second {
			t.Errorf("it took %s", took)
		}

		late := scrapeOfEach(2)
		late[1].Labels[1].Value = "0:9100" // Only one host's pushes wait in line.
		time.Sleep(time.Minute)
		var senders sync.WaitGroup
		for range 10 * backlogTurns {
			senders.Go(func() { g.write(http.StatusServiceUnavailable, "", late...) })
		}
		began = time.Now()
		senders.Wait()
		if took := time.Since(began); took >= 30*time.Second {
			t.Errorf("the last of a backlog took %s", took)
		}
	})
}
