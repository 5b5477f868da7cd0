package shardlog

import (
	"errors"
	"testing"

	"vouch/internal/wire/access"
)

func TestNothingIsAppendedTooLateOrForACallerWhoHasGone(t *testing.T) {
	t.Parallel()
	ctx := testContext(t)
	gone := access.Awaited(ctx, func() bool { return false })
	for _, l := range openAll(t, testConfigs(t, 3, "s")) {
		first, err := l.Append(ctx, "s", []byte("first"))
		must(t, err)
		if _, err := l.Append(gone, "s", []byte("abandoned")); !errors.Is(err, access.ErrAbandoned) {
			t.Errorf("for a caller who has gone, the error is %v", err)
		}
		if err := l.AppendBy(ctx, "s", first, []byte("late")); !errors.Is(err, ErrConflict) {
			t.Errorf("for a position that is taken, the error is %v", err)
		}
		must(t, l.AppendBy(ctx, "s", first+1, []byte("in time")))
	}
}
