package uplink

import (
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/wire/holdup"
)

func TestASenderIsLetGoOnlyWhileTheServersHearEveryGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			replies []string
			ago     time.Duration
			want    bool
		}{
			{nil, 0, false},
			{[]string{holdup.AllHeard}, time.Second, true},
			{[]string{holdup.AllHeard}, 3 * time.Second, false},
			{[]string{"", holdup.AllHeard}, time.Second, false},
		} {
			u := new(Uplink)
			u.Serves(1, 7)
			for _, reply := range c.replies {
				u.hearOfGateways([]byte(reply))
			}
			time.Sleep(c.ago)
			if u.LetGo(1) != c.want || u.served.List() != holdup.ListOf(holdup.Sender{Origin: 1, StuckAt: 7, Roams: c.want, Left: c.want}) {
				t.Errorf("%s after the replies %q, it is not so that it lets go: %t", c.ago, c.replies, c.want)
			}
		}
	})
}
