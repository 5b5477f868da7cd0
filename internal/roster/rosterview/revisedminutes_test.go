package rosterview

import "testing"

func TestAnOldImportIsNotMergedIntoTheRevisionsOfTheLastDay(t *testing.T) {
	const minute, day = 60_000, 24 * 60
	position := uint64(1)
	minutes := NoteRevisedMinute(nil, 0, 0, -365*day*minute)
	for ; position <= 30*day; position++ {
		clock := int64(position) * minute
		minutes = NoteRevisedMinute(minutes, position, clock, clock-minute)
	}
	next := uint64(0)
	for _, m := range minutes {
		if m.first != next || m.from > (int64(m.first)-1)*minute {
			t.Fatalf("%+v does not cover the revisions from position %d on", m, next)
		}
		if m.last > 29*day && m.from < 28*day*minute {
			t.Errorf("whoever last looked a day ago is told of %+v", m)
		}
		next = m.last + 1
	}
	if next != position || len(minutes) != maxRevisedMinutes {
		t.Errorf("%d minutes reach to position %d", len(minutes), next)
	}
}
