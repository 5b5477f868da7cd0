package server

import (
	"fmt"
	"testing"

	"vouch/internal/log/placement"
	"vouch/internal/wire/apiv1"
)

func TestAServerThatHasJustStoppedMakesItUnsafeToStopAnother(t *testing.T) {
	for _, size := range []int{3, 5} { // Of five, the majority is safe, and only the shard is not.
		var in placement.Map
		for i := range size {
			in.Members = append(in.Members, placement.Member{Name: fmt.Sprint(i)})
		}
		s := &server{members: newMembers(Config{Name: "2", Joined: &in})}
		s.checkup.Store(new(checkup))
		for _, p := range s.members.others() {
			p.seen.Store(&probeResult{state: apiv1.Ready})
		}
		in.Streams = []placement.Stream{{Name: "shard-0", Owners: []string{"0", "1", "2"}}}
		risk := func(name string) string {
			asTheLogHasIt := placement.Health{Up: in.Names(), Whole: map[string][]string{"shard-0": {"0", "1", "2"}}}
			stateMachines{server: s}.Amend(&asTheLogHasIt)
			return in.Risk(name, asTheLogHasIt)
		}
		before := risk("1")
		s.members.peer("0").seen.Store(unreachable())
		if before != "" || risk("1") == "" || risk("0") != "" {
			t.Errorf("of %d servers, the risk of stopping 1 was %q and is %q, and that of stopping 0 is %q", size, before, risk("1"), risk("0"))
		}
	}
}
