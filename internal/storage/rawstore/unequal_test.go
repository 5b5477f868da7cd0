package rawstore

import (
	"fmt"
	"math"
	"testing"
	"time"

	"vouch/tools/testkit"
)

func TestReplicasServeTheSameSamplesOnceOneHasDroppedSomeForItsSize(t *testing.T) {
	full, roomy := withEverything(t), withEverything(t)
	full.db.cfg.Peers, roomy.db.cfg.Peers = &testReplica{}, &testReplica{}
	full.db.SetRetention(0, 1)
	full.db.expire(time.Now())
	full.db.expire(time.Now().Add(notice))
	due := full.db.DueWholeFrom()
	served := func(f *fixture) int {
		f.db.RaiseWholeFrom(due)
		f.db.expire(time.Now().Add(notice))
		found, err := readAll(f.db, math.MinInt64)
		f.must(err)
		return len(found)
	}
	var symptom error
	if few, many := served(full), served(roomy); few != many {
		symptom = fmt.Errorf("one serves %d samples, and the other %d", few, many)
	}
	testkit.KnownIssue(t, "replicas-differ-at-the-edges", symptom)
}
