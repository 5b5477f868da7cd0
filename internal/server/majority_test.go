package server

import (
	"slices"
	"testing"

	"vouch/internal/log/consensus"
	"vouch/internal/log/placement"
)

func TestAnOutageInMidMoveNamesTheServerThatIsBeingLeft(t *testing.T) {
	moving := placement.Stream{Owners: []string{"a", "b", "new"}, From: "old", To: "new"}
	for name, c := range map[string]struct {
		stream        consensus.Status
		away, missing []string
	}{
		"it is dead":                          {consensus.Status{Majority: true}, []string{"old"}, nil},
		"so is the new one":                   {consensus.Status{Majority: true}, []string{"new", "old"}, nil},
		"it is dead, and an owner rebooted":   {consensus.Status{Rebooted: []string{"b"}}, []string{"old"}, []string{"old"}},
		"it is dead, and so is an owner":      {consensus.Status{}, []string{"b", "old"}, []string{"b", "old"}},
		"it is emptied, and an owner is dead": {consensus.Status{Emptied: []string{"old"}}, []string{"b"}, []string{"b", "old"}},
	} {
		o := judgeOutage(moving, c.stream, func(server string) bool { return slices.Contains(c.away, server) })
		if (o.Needed == 1) != (c.missing != nil) || o.Needed > 0 && !slices.Equal(o.Missing, c.missing) {
			t.Errorf("%s: %+v", name, o)
		}
	}
}
