package quota

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

var ours = labels.FromStrings("team", "a")

func listWithRoom(room int) List {
	return Encode([]Quota{{Kind: Team, Selector: `{team="a"}`, Room: room, Why: "full"}})
}

// roomOf uses the room up, or ten places of it.
func roomOf(s *Set, now int64) (room int) {
	for room < 10 && s.Take(ours, now) == "" {
		room++
	}
	return room
}

func TestRoomIsNotOfferedAgainByAServerThatHasYetToCountIt(t *testing.T) {
	var s Set
	for _, step := range []struct {
		now           int64
		offered, want int
	}{{0, 3, 3}, {1000, 3, 0}, {2000, 0, 0}, {3000, 2, 2}, {4000, 2, 0}} {
		s.Hear(listWithRoom(step.offered), step.now)
		if got := roomOf(&s, step.now); got != step.want {
			t.Errorf("%+v: got %d", step, got)
		}
	}
	if why := s.Take(labels.FromStrings("team", "b"), 4000); why != "" {
		t.Errorf("another team is told %q", why)
	}
}

func TestAQuotaLapsesOnlyByLaterLists(t *testing.T) {
	var before, s Set
	before.Hear(listWithRoom(0), 0)
	if err := s.Restore(before.Checkpoint()); err != nil {
		t.Fatal(err)
	}
	s.Hear(Encode(nil), 1000) // from another owner
	s.Hear("", 60_000)
	if roomOf(&s, 60_000) > 0 {
		t.Error("it has lapsed")
	}
	s.Hear(Encode(nil), 61_000)
	if roomOf(&s, 61_000) < 10 {
		t.Error("it is still in force")
	}
}
