package store

import (
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"vouch/internal/storage/rawstore"
	"vouch/internal/wire/format"
)

// A falteringLink fails the next few requests for one peer's copy of a shard.
type falteringLink struct {
	peer     string
	failures atomic.Int32
}

func (l *falteringLink) RoundTrip(req *http.Request) (*http.Response, error) {
	isCopy := strings.HasSuffix(req.URL.Path, "/backup") || strings.HasSuffix(req.URL.Path, "/snapshot")
	if isCopy && "http://"+req.URL.Host == l.peer && l.failures.Add(-1) >= 0 {
		return nil, os.ErrDeadlineExceeded
	}
	return http.DefaultTransport.RoundTrip(req)
}

func TestACopyWaitsForTheReplicaThatKeepsMostButNotForEver(t *testing.T) {
	unequalReplicas(t, 1, func(t *testing.T, random *rand.Rand, nodes []*node) {
		best, least := nodes[0], nodes[2]
		link := &falteringLink{peer: best.cfg.Peers()[best.cfg.Name]}
		least.cfg.Client = &http.Client{Transport: link}
		pushes, _ := eras(random, 3)
		for dropped, n := range nodes {
			n.giveHistory(pushes, dropped, format.Current)
			n.start()
		}
		eventually(t, "all replicas are whole", func() bool { return len(least.store.Load().Replicas(0)) == len(nodes) })
		before := least.store.Load().Status()
		backupLacks := func() bool {
			snapshot := httptest.NewRecorder()
			eventually(t, "a backup is taken", func() bool { return least.store.Load().Backup(t.Context(), Streams(1)[0], snapshot, 0) == nil })
			lacks, _, err := rawstore.SnapshotShortfall(snapshot.Body)
			must(t, err)
			return lacks.LacksBefore != 0
		}

		link.failures.Store(2)
		if backupLacks() {
			t.Error("a backup came from a lesser replica")
		}
		link.failures.Store(math.MaxInt32)
		if !backupLacks() {
			t.Error("a backup from a lesser replica does not say what it lacks")
		}

		// With frequent checkpoints, two could trim the log before the third had started, and so refill it too soon.
		for _, n := range nodes {
			eventually(t, "it has taken a checkpoint", func() bool {
				snapshot, err := n.replicaOf("h").freshSnapshot(t.Context())
				if err == nil {
					snapshot.Close()
				}
				return err == nil
			})
		}
		least.awaitTrimmed(before)
		least.stop()
		must(t, os.RemoveAll(least.cfg.Dir))
		link.failures.Store(2)
		least.start()
		eventually(t, "it is refilled", least.replicaOf("h").serving)
		if least.replicaOf("h").db.Load().Usage().LacksBefore != 0 {
			t.Error("a refill came from a lesser replica")
		}
	})
}
