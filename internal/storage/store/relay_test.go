package store

import (
	"slices"
	"testing"
)

func TestAGatewaysRefusalsPauseAbsenceInAShardThatIsRelayedTo(t *testing.T) {
	t.Parallel()
	mirror, owners := mirrorOf(startCluster(t, 4, nil), "host-0")
	refusing := func(n *node) bool {
		w := n.replicaOf("host-0").writer
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.writeQueue.refusing(now())
	}
	eventually(t, "every replica is listening", func() bool { return !slices.ContainsFunc(owners, refusing) })
	eventually(t, "one is refusing", func() bool {
		mirror.store.Load().TurnedAway()
		mirror.save("host-", 1)
		return slices.ContainsFunc(owners, refusing)
	})
}
