package inventory

import (
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/storage/rawstore"
	"vouch/internal/wire/apiv1"
)

func TestAStoreThatHasNotSaidWhatItKeepsMayKeepMore(t *testing.T) {
	closed := func(state apiv1.ShardState) *Inventory {
		return &Inventory{Store: "b", Closed: map[int]ClosedReplica{0: {State: state}}}
	}
	for name, c := range map[string]struct {
		other *Inventory
		lacks int64
		after time.Duration
		want  bool
	}{
		"unheard":          {nil, 5, 0, true},
		"unheard for long": {nil, 5, SourceWait, false},
		"loading":          {closed(apiv1.ShardLoading), 5, SourceWait, true},
		"emptied":          {closed(apiv1.ShardFetching), 5, 0, false},
		"nothing dropped":  {nil, 0, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var d Directory
			own := Inventory{Store: "a", Replicas: map[int]ReplicaInfo{0: {Usage: rawstore.Usage{LacksBefore: c.lacks}}}}
			d.Hear(own.Encode())
			time.Sleep(c.after)
			d.Hear(own.Encode())
			if c.other != nil {
				d.Hear(c.other.Encode())
			}
			if d.MayHearOfBetter([]string{"a", "b"}, 0) != c.want {
				t.Errorf("%s: whether it is waited for is not %t", name, c.want)
			}
		})
	}
}
