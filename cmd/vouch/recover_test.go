package main

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/log/consensus"
	"vouch/internal/wire/apiv1"
)

func TestARecoveryIsGivenAgainOnlyIfItHasStalledAndGivesUpNothingMore(t *testing.T) {
	for name, c := range map[string]struct {
		away    time.Duration // for which the survivor is
		kept    uint64        // by the plan once it is back, or 0 if it had heard
		repeats int
		fails   bool
	}{
		"it had heard":       {away: 20 * time.Second},
		"it had not":         {away: 20 * time.Second, kept: 7, repeats: 1},
		"it has lost more":   {kept: 6, fails: true},
		"it does not return": {away: time.Hour, fails: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			back, repeats := time.Now().Add(c.away), 0
			err := seeThrough(t.Context(), func(_ context.Context, r apiv1.Recovery) ([]apiv1.Loss, error) {
				switch {
				case time.Now().Before(back):
					return nil, errors.New("a recovery has to hear from a")
				case c.kept == 0 || repeats > 0:
					return nil, consensus.ErrNothingLost
				case r.Confirm:
					repeats++
				}
				return []apiv1.Loss{{Stream: "x", Survivor: "a", Kept: c.kept}}, nil
			}, apiv1.Recovery{Without: []string{"c"}, Confirm: true}, []apiv1.Loss{{Stream: "x", Survivor: "a", Kept: 7}})
			if repeats != c.repeats || (err != nil) != c.fails {
				t.Errorf("%s: %d repeats, %v", name, repeats, err)
			}
		})
	}
}
