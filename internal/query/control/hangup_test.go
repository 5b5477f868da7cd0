package control

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"vouch/internal/promql/plan"
	"vouch/internal/wire/access"
	"vouch/tools/testkit"
)

func TestAnEditWithoutABasisDoesNotUndoTheNextIfItsHangUpIsNotSeen(t *testing.T) {
	log := openLog(t)
	slow, other := startNode(t, log), startNode(t, log)
	next := []plan.Query{sum(2)}
	giveUp := sync.OnceFunc(func() { must(other.Put(t.Context(), "a", next)) })
	seemsToWait := access.Awaited(t.Context(), func() bool { giveUp(); return true })
	_, err := slow.Put(seemsToWait, "a", []plan.Query{sum(1)})
	var symptom error
	if got := slow.Sets()["a"]; err == nil && !slices.Equal(got, next) {
		symptom = fmt.Errorf("the set is back at %v", got)
	}
	testkit.KnownIssue(t, "a-hang-up-that-is-not-seen", symptom)
}
