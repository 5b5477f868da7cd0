package receive

import (
	"testing"
	"time"
)

type alwaysPressed struct{ Cluster }

func (alwaysPressed) IsPressed() bool { return true }

func TestABackfillDoesNotKeepAnswersWaitingForItsAddress(t *testing.T) {
	r := &receiver{cluster: alwaysPressed{newGateway(t).cluster}}
	r.convoys.cluster = r.cluster
	for age, want := range map[time.Duration]bool{time.Minute: true, 12 * time.Hour: false} {
		at := time.Now().Add(-age).UnixMilli()
		out := &outgoing{oldest: at, newest: at}
		out.batches = []pending{{pieceKey: pieceKey{producer: "a"}}, {pieceKey: pieceKey{producer: "b"}}}
		if r.isHeldBack(t.Context(), out, time.Second) != want {
			t.Errorf("a push that is %s old is awaited: %t", age, !want)
		}
	}
}
