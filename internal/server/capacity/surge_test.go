package capacity

import (
	"testing"
	"time"
)

func TestABacklogsMemoryIsNotTakenForSeries(t *testing.T) {
	var s surge
	began := time.Unix(1_800_000_000, 0)
	for _, c := range []struct {
		second, pressing, added int64
		isBacklog               bool
		want                    int64
	}{
		{0, 10, 0, true, 0}, {30, 300, 0, true, 0}, // A server that starts has no calm to go by.
		{60, 300, 0, false, 0}, {90, 300, 10, false, 0},
		{100, 660, 10, true, 360 - 10*dearestSeries}, // The heap may not have shown those yet.
		{200, 660, 100, false, 0},                    // So many series can explain it all.
		{300, 900, 100, false, 200},
		{401, 900, 100, false, 0},                                                   // It has stayed.
		{500, 2000, 100, true, 1100 - 90*dearestSeries}, {2300, 2000, 100, true, 0}, // So has this, though the backlog never ends.
	} {
		if got := s.observe(c.pressing, c.added, c.isBacklog, began.Add(time.Duration(c.second)*time.Second)); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
