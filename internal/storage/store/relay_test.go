package store

import (
	"slices"
	"testing"
	"time"

	"vouch/internal/wire/batch"
)

func TestAGatewaysRefusalsPauseAbsenceInAShardThatIsRelayedTo(t *testing.T) {
	t.Parallel()
	mirror, owners := mirrorOf(startCluster(t, 4, nil), "host-0")
	refusing := func(n *node) bool {
		return n.replicaOf("host-0").writer.IsRefusing()
	}
	eventually(t, "every replica is listening", func() bool { return !slices.ContainsFunc(owners, refusing) })
	eventually(t, "one is refusing", func() bool {
		mirror.store.Load().TurnedAway()
		mirror.save("host-", 1)
		return slices.ContainsFunc(owners, refusing)
	})
}

func TestAStoreWithTooManyRelaysUnderWayIsBusy(t *testing.T) {
	t.Parallel()
	mirror, _ := mirrorOf(startCluster(t, 4, nil), "host-0")
	s := mirror.store.Load()
	gets := func(want batch.Outcome) func() bool {
		return func() bool {
			verdicts, err := s.Submit(t.Context(), [][]byte{sample{"host-0", time.Now().UnixMilli()}.encode()})
			return err == nil && verdicts[0].Outcome == want
		}
	}
	s.relays.Add(maxRelays)
	eventually(t, "it is busy", gets(batch.Busy))
	s.relays.Add(-1)
	eventually(t, "it relays again", gets(batch.Saved))
}
