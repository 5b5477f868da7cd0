package receive

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/wire/batch"
)

func TestAConvoyWaitsForTheLastThoughItsVerdictsTakeEightSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		g := &gateway{T: t, handler: Handler(&pressedCluster{clusterFunc: func(encoded [][]byte) ([]batch.Verdict, error) {
			requests.Add(1)
			time.Sleep(8 * time.Second)
			return saveAll(encoded)
		}}, defaults)}
		scraped := time.Now().Add(-time.Minute)
		var all sync.WaitGroup
		for queue := range 16 {
			all.Go(func() { g.write(http.StatusNoContent, "", piecesOf(0, queue, scraped)...) })
			time.Sleep(500 * time.Millisecond)
		}
		all.Wait()
		if requests.Load() != 2 {
			t.Errorf("a push and the 15 that came while it was under way took %d requests", requests.Load())
		}
	})
}
