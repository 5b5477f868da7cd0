package server

import (
	"slices"
	"strings"
	"testing"

	"vouch/internal/log/consensus"
	"vouch/internal/log/placement"
	"vouch/internal/wire/apiv1"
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

func TestAnOutageAdvisesNewServersOnlyOnceItsLogIsRecovered(t *testing.T) {
	f := func(stream consensus.Status, want bool) {
		t.Helper()
		o := judgeOutage(placement.Stream{Owners: []string{"a", "b", "c"}}, stream, func(server string) bool { return server != "a" })
		if strings.Contains(o.String(), "vouch remove") != want {
			t.Errorf("%+v: %s", stream, o)
		}
	}
	f(consensus.Status{Majority: true, Thin: true, Leader: "a"}, true)
	f(consensus.Status{Leader: "a"}, false)
	f(consensus.Status{Thin: true}, false) // No replica is in touch.
}

func TestAServerIsIsolatedOnlyWithoutAMajorityOfThoseThatHaveJoined(t *testing.T) {
	f := func(joined, joining, away string, want bool) {
		t.Helper()
		var in placement.Map
		for name := range strings.SplitSeq(joined+joining, "") {
			in.Members = append(in.Members, placement.Member{Name: name, Joining: strings.Contains(joining, name)})
		}
		s := &server{members: newMembers(Config{Name: "a", Joined: &in})}
		for _, p := range s.members.others() {
			if !strings.Contains(away, p.Name) {
				p.seen.Store(&probeResult{state: apiv1.Ready})
			}
		}
		if got := s.isolated(); got != want {
			t.Errorf("of %q, with %q joining and %q away, a is isolated: %t", joined, joining, away, got)
		}
	}
	f("abc", "", "b", false)
	f("abc", "", "bc", true)
	f("abcd", "", "cd", true)
	f("abc", "x", "bx", false)
	f("abc", "xy", "bc", true)
}
