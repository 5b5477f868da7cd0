package turns

import (
	"testing"
	"time"
)

func TestTurnsGiveWayToTheShortWorkOfTheirOwnProcess(t *testing.T) {
	for stoodBack, want := range map[time.Duration]int{0: 1, 300 * time.Millisecond: 0, time.Second: -2} {
		q := New(5, 9, func() float64 { return 0 })
		q.noteYield(time.Second, stoodBack)
		if got := q.measure(); got != want {
			t.Errorf("after standing back for %s in a second, the turns change by %d, want %d", stoodBack, got, want)
		}
	}
}
