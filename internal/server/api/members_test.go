package api

import (
	"fmt"
	"testing"

	"vouch/internal/log/placement"
	"vouch/internal/wire/apiv1"
)

func TestAServerThatHasJustStoppedMakesItUnsafeToStopAnother(t *testing.T) {
	for _, size := range []int{3, 5} { // Of five, the majority is safe, and only the shard is not.
		in, servers := placement.Map{}, []apiv1.ServerStatus{}
		for i := range size {
			in.Members, servers = append(in.Members, placement.Member{Name: fmt.Sprint(i)}), append(servers, apiv1.ServerStatus{Name: fmt.Sprint(i), State: apiv1.Ready})
		}
		in.Streams = []placement.Stream{{Name: "shard-0", Owners: []string{"0", "1", "2"}}}
		risk := func(name string) string {
			asTheLogHasIt := placement.Health{Up: in.Names(), Whole: map[string][]string{"shard-0": {"0", "1", "2"}}}
			return in.Risk(name, lessUnreachable(asTheLogHasIt, servers))
		}
		before := risk("1")
		servers[0].State = apiv1.Unreachable
		if before != "" || risk("1") == "" || risk("0") != "" {
			t.Errorf("of %d servers, the risk of stopping 1 was %q and is %q, and that of stopping 0 is %q", size, before, risk("1"), risk("0"))
		}
	}
}
