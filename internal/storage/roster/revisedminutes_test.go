package roster

import "testing"

func TestAnOldImportIsNotMergedIntoTheRevisionsOfTheLastDay(t *testing.T) {
	const minute, day = 60_000, 24 * 60
	var r Roster
	r.noteRevisedMinute(-365 * day * minute)
	for r.position = 1; r.position <= 30*day; r.position++ {
		r.clock = int64(r.position) * minute
		r.noteRevisedMinute(r.clock - minute)
	}
	next := uint64(0)
	for _, m := range r.minutes {
		if m.first != next || m.from > (int64(m.first)-1)*minute {
			t.Fatalf("%+v does not cover the revisions from position %d on", m, next)
		}
		if m.last > 29*day && m.from < 28*day*minute {
			t.Errorf("whoever last looked a day ago is told of %+v", m)
		}
		next = m.last + 1
	}
	if next != r.position || len(r.minutes) != maxRevisedMinutes {
		t.Errorf("%d minutes reach to position %d", len(r.minutes), next)
	}
}
