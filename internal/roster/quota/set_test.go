package quota

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

var ours = labels.FromStrings("team", "a")

func listWithRoom(room int) List {
	return Encode(Basis{}, []Quota{{Kind: Team, Selector: `{team="a"}`, Room: room, Why: "full"}})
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
	before.Hear(Encode(Basis{}, []Quota{{Kind: Memory, Selector: `{team="a"}`, Why: "full"}}), 0)
	if err := s.Restore(before.Checkpoint()); err != nil {
		t.Fatal(err)
	}
	s.Hear(Encode(Basis{}, nil), 1000) // from another owner
	s.Hear("", 60_000)
	if roomOf(&s, 60_000) > 0 {
		t.Error("it has lapsed")
	}
	s.Hear(Encode(Basis{}, nil), 61_000)
	if roomOf(&s, 61_000) < 10 {
		t.Error("it is still in force")
	}
}

func TestAServerThatHasMissedAChangeOfPolicyDoesNotUndoIt(t *testing.T) {
	for _, kind := range []Kind{Drop, Team} {
		var s Set
		for i, step := range []struct {
			why             string
			basis           Basis
			listed, inForce bool
		}{
			{"it is set", Basis{10, 10}, true, true},
			{"a server has yet to see that", Basis{0, 9}, false, true},
			{"it is undone", Basis{20, 20}, false, false},
			{"a server thaws", Basis{10, 19}, true, false},
			{"a recovery has lost the undoing", Basis{10, 30}, true, true},
		} {
			var quotas []Quota
			if step.listed {
				quotas = []Quota{{Kind: kind, Selector: `{team="a"}`}}
			}
			s.Hear(Encode(step.basis, quotas), int64(i)*60_000)
			saved := s.Checkpoint()
			s = Set{}
			if s.Restore(saved) != nil || (s.Find(kind, ours) != nil) != step.inForce {
				t.Errorf("kind %d, %+v: the set is %s", kind, step, saved)
			}
		}
	}
}

func TestTheQuotasOfFormat6LapseAsTheyDid(t *testing.T) {
	var s Set
	if err := s.Restore([]byte(`[{"Kind":2,"Selector":"{team=\"a\"}","Heard":1000,"Refilled":1000}]`)); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		list  List
		now   int64
		drops bool
	}{{"null", 5000, true}, {"null", 6000, false}, {`[{"Kind":2,"Selector":"x"}]`, 7000, true}} {
		s.Hear(step.list, step.now)
		if s.HasDrops() != step.drops {
			t.Errorf("%+v does not hold", step)
		}
	}
}
