package backup

import (
	"fmt"
	"slices"
	"testing"

	"vouch/tools/testkit"
)

func TestTheLastBackupFromBeforeALossStaysThoughAnOlderLossExpires(t *testing.T) {
	s := newSite(t)
	s.take(1, 101, 2)
	s.take(1, 102, 3)
	var symptom error
	if got := s.contents(); !slices.Contains(got, "[101 2]: 101 2") {
		symptom = fmt.Errorf("only %q is left", got)
	}
	testkit.KnownIssue(t, "pruning-goes-by-counts", symptom)
}
