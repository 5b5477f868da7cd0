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
