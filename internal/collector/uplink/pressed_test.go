package uplink

import (
	"sync"
	"testing"
	"time"
)

func TestServersCountAsPressedFromOneSlowReplyToTheNext(t *testing.T) {
	run(t, func(t *testing.T, u *Uplink, n *network, _ string) {
		const slowest = 8 * time.Second
		n.set(condition{delay: slowest, busy: true, pressed: true}, "a", "b", "c")
		mustSave(t, u, 1)
		var next sync.WaitGroup
		next.Go(func() { mustSave(t, u, 1) })
		time.Sleep(slowest - time.Millisecond)
		if !u.IsPressed() {
			t.Error("their word lapses before the next can come")
		}
		next.Wait()
		time.Sleep(2 * slowest)
		if u.IsPressed() {
			t.Error("their word does not lapse")
		}
	})
}
