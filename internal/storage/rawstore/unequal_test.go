package rawstore

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"vouch/tools/testkit"
)

func TestDamageToWhatOnlyOneReplicaHadRoomForIsALoss(t *testing.T) {
	s := newReplicaSet(t, rand.New(rand.NewPCG(1, 0)))
	for i, r := range s.replicas {
		r.db.RaiseWholeFrom(24 * hour)
		r.db.RaiseHorizon(24 * hour)
		if i > 0 {
			r.db.thinned = 24 * hour
		}
		r.save()
	}
	if s.replicas[0].loseSegmentsAndRepair() == 0 {
		t.Error("the last copy has gone, and nothing counts as lost")
	}
	if lost := s.replicas[1].loseSegmentsAndRepair(); lost > 0 {
		t.Errorf("a replica counts %d spans as lost that it has dropped", lost)
	}
}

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
