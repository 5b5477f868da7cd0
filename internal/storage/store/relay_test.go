package store

import (
	"slices"
	"testing"
)

func TestAGatewaysRefusalsDeafenAShardThatIsRelayedTo(t *testing.T) {
	t.Parallel()
	mirror, holders := mirrorOf(startCluster(t, 4, nil), "host-0")
	deaf := func(n *node) bool {
		w := n.replicaOf("host-0").writer
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.lineup.deaf(now())
	}
	eventually(t, "every copy is listening", func() bool { return !slices.ContainsFunc(holders, deaf) })
	eventually(t, "one is deaf", func() bool {
		mirror.store.Load().TurnedAway()
		mirror.save("host-", 1)
		return slices.ContainsFunc(holders, deaf)
	})
}
