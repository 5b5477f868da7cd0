package placement

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func (l Map) leads(name string) bool {
	return slices.ContainsFunc(l.Streams, func(s Stream) bool { return s.Owners[0] == name })
}

func TestASlowMemberLeadsNothingUntilItIsWell(t *testing.T) {
	l := founded(3, 12)
	before := l.Turnover()
	l.SetSlow("m0", "disk", nil)
	if firsts := l.firsts(); l.leads("m0") || firsts["m1"] != 6 || l.Due() > 0 || l.Turnover() <= before {
		t.Fatalf("while it is slow: %+v", l)
	}
	before = l.Turnover()
	l.SetSlow("m0", "", nil)
	if l.spread(leader) > 0 || l.Turnover() <= before {
		t.Fatalf("afterwards: %+v", l)
	}
}

func TestTwoThirdsOfTheMembersGoOnWorking(t *testing.T) {
	l := founded(6, 12)
	for _, name := range []string{"m0", "m1", "m2"} {
		l.SetSlow(name, "link", nil)
	}
	if !l.IsSlow("m0") || !l.IsSlow("m1") || l.IsSlow("m2") {
		t.Fatalf("%+v", l.Members)
	}
	l.SetSlow("m1", "link", []string{"m5"})
	if l.IsSlow("m1") {
		t.Error("it rests on, though another has died")
	}
}

// outlive lets minutes pass without some members, under a limit of 30. Every move takes one.
func (l *Map) outlive(v Vigil, minutes int, room map[string]int, away ...string) {
	for range minutes {
		h := l.allWell().without(away...)
		h.Room = room
		h.Overdue = v.Pass(time.Minute, 30*time.Minute, *l, away)
		l.Advance(h, func(string) bool { return true })
	}
}

func TestADeadMemberIsReplacedInItsZoneAndGetsItsShareBackIfItReturns(t *testing.T) {
	l, v := foundedIn(12, 2, 2, 2), Vigil{}
	l.outlive(v, 29, nil, "m0")
	l.outlive(v, 1, nil)
	l.outlive(v, 29, nil, "m0")
	if l.Due() > 0 || !l.Uses("m0") {
		t.Fatalf("before its time: %+v", l)
	}
	l.outlive(v, 5, nil, "m0")
	if l.Uses("m0") || l.survey(Health{}).load["m1"] != 12 || l.ZoneRisk("z0", l.allWell().without("m0")) != "" {
		t.Fatalf("after it: %+v", l)
	}
	l.outlive(v, 5, nil)
	if err := l.flaw(); err != nil || l.Unsettled(l.allWell()) != "" {
		t.Fatalf("once it is back: %v: %+v", err, l)
	}
}

func TestAWholeZoneIsWaitedFor(t *testing.T) {
	l, v := foundedIn(12, 2, 2, 2, 2), Vigil{}
	l.outlive(v, 600, nil, "m0", "m1")
	l.outlive(v, 29, nil, "m1") // Its servers do not all come back at once.
	if l.Due() > 0 || !l.Uses("m0") || !l.Uses("m1") {
		t.Errorf("%+v", l)
	}
}

func TestAnObserverThatIsCutOffCountsNobodyDead(t *testing.T) {
	if overdue := (Vigil{}).Pass(time.Hour, time.Minute, founded(6, 8), []string{"m0", "m1", "m2"}); overdue != nil {
		t.Error(overdue)
	}
}

func TestADeadMembersReplicasGoOnlyWhereThereIsRoom(t *testing.T) {
	l, v := foundedIn(12, 2, 2, 2), Vigil{}
	h := l.allWell().without("m0")
	h.Room = map[string]int{"m2": 10}
	l.outlive(v, 60, h.Room, "m0")
	if load := l.survey(h).load; load["m0"] != 6 || !strings.Contains(l.Cramped(h), "m1 has no room") {
		t.Fatalf("without room: %v, and %q", load, l.Cramped(h))
	}
	l.outlive(v, 1, map[string]int{"m1": 2}, "m0")
	if load := l.survey(h).load; load["m0"] != 4 {
		t.Fatalf("with room for two: %v", load)
	}
}

func TestEvenSharesWaitForRoom(t *testing.T) {
	l := founded(5, 8)
	room := map[string]int{"m0": 9, "m2": 9, "m4": 9}
	had := l.survey(Health{}).load["m1"]
	l.outlive(Vigil{}, 60, room, "m3")
	if has := l.survey(Health{}).load["m1"]; has > had || l.Uses("m3") {
		t.Fatalf("m1 had %d streams and no room, and has %d: %+v", had, has, l.Streams)
	}
	l = founded(4, 24)
	l.outlive(Vigil{}, 60, nil, "m3")
	l.outlive(Vigil{}, 1, map[string]int{"m3": 1})
	l.outlive(Vigil{}, 60, room)
	h := l.allWell()
	h.Room = room
	if load := l.survey(h).load; load["m3"] != 1 || l.Unsettled(h) != "" || l.Cramped(h) != "" {
		t.Errorf("m3 is back with room for one: %v; %q; %q", load, l.Unsettled(h), l.Cramped(h))
	}
}

func TestTwoOwnersThatAreGivenUpAreReplacedAfterARecovery(t *testing.T) {
	l := foundedIn(8, 2, 2, 2)
	gone := slices.Clone(l.Streams[0].Owners[:2])
	l.outlive(Vigil{}, 60, nil, gone...)
	if slices.ContainsFunc(gone, l.Uses) {
		t.Errorf("%v are still used: %+v", gone, l.Streams)
	}
}

func TestMovesThatCannotEndHoldUpNoDrainAndNoReplacement(t *testing.T) {
	l := founded(6, 24)
	if err := l.Join("small", "small", ""); err != nil {
		t.Fatal(err)
	}
	pass := func(room map[string]int, dead ...string) {
		for range 60 {
			h := l.allWell().without(dead...)
			h.Whole, h.Overdue, h.Room = h.without("small").Whole, dead, room
			l.Advance(h, func(string) bool { return true })
		}
	}
	room := map[string]int{"m1": 9, "m2": 9, "m3": 9, "m4": 9, "m5": 9, "small": 1}
	pass(room)
	pass(room, "m0")
	for _, s := range l.Streams {
		if slices.Contains(s.Group(), "m0") && s.To != "small" {
			t.Errorf("%+v keeps a dead owner", s)
		}
	}
	pass(nil)
	if err := l.Leave("small"); err != nil {
		t.Fatal(err)
	}
	pass(nil)
	if why := l.Unsettled(l.allWell()); why != "" {
		t.Errorf("after the drain, %s: %+v", why, l.Streams)
	}
}
