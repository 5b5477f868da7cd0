package control

import (
	"slices"
	"sync"
	"testing"

	"vouch/internal/promql/plan"
	"vouch/internal/wire/access"
)

func TestAnEditWithoutABasisTakesEffectLateIfItsHangUpIsNotSeen(t *testing.T) {
	log := openLog(t)
	slow, other := startNode(t, log), startNode(t, log)
	next := []plan.Query{sum(2)}
	giveUp := sync.OnceFunc(func() { must(other.Put(t.Context(), "a", next)) })
	seemsToWait := access.Awaited(t.Context(), func() bool { giveUp(); return true })
	late := []plan.Query{sum(1)}
	_, err := slow.Put(seemsToWait, "a", late)
	if got := slow.Sets()["a"]; err != nil || !slices.Equal(got, late) {
		t.Errorf("the set is %v (%v), but the server cannot tell this client from one that still waits", got, err)
	}
}
