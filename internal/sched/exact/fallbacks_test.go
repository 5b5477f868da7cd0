package exact

import (
	"strconv"
	"testing"
	"time"
)

func TestTrackerListsOnlyWhatStillRecurs(t *testing.T) {
	var tracker FallbackTracker
	at := func(seconds int) time.Time { return time.Unix(int64(1000+seconds), 0) }
	note := func(expr string, times ...int) {
		for _, s := range times {
			tracker.Note(expr, "reason at "+strconv.Itoa(s), at(s), at(s+1))
		}
	}
	note("once", 100)
	note("in one refresh", 100, 100, 100, 100)
	note("planned since", 0, 15, 30)
	note("panel", 40, 70, 100)
	want := Fallback{Expr: "panel", Reason: "reason at 100", Runs: 3, Seconds: 3, First: at(40), Last: at(101)}
	if got := tracker.Recurring(at(120)); len(got) != 1 || got[0] != want {
		t.Errorf("got %+v, want only %+v", got, want)
	}
}

func TestTrackerKeepsWhatRecursThroughAFlood(t *testing.T) {
	var tracker FallbackTracker
	now, runs := time.Unix(1000, 0), 0
	for i := range 20 * generationSize {
		now = now.Add(10 * time.Millisecond)
		tracker.Note(strconv.Itoa(i), "", now, now)
		if i%(generationSize/2-1) == 0 {
			tracker.Note("panel", "", now, now)
			runs++
		}
	}
	if got := tracker.Recurring(now); len(got) != 1 || got[0].Runs != runs {
		t.Errorf("got %+v, want the panel's %d runs", got, runs)
	}
	if n := len(tracker.young) + len(tracker.old); n > 2*generationSize {
		t.Errorf("it holds %d queries", n)
	}
}
