package guard

import (
	"cmp"
	"testing"
)

func TestWhoMayJoinWithoutABarrier(t *testing.T) {
	const never, atOnce, whenTired = "never", "at once", "when tired"
	f := func(want string, members int, formed bool, own condition, peers ...condition) {
		t.Helper()
		v := view{self: report{Members: make([]string, members), Formed: formed, Disk: own}}
		for _, disk := range peers {
			v.peers = append(v.peers, report{Disk: disk})
		}
		got := never
		if v.mayJoin(false) {
			got = atOnce
		} else if v.mayJoin(true) {
			got = whenTired
		}
		if got != want {
			t.Errorf("%s among %v of %d: joins %s, want %s", own, peers, members, got, want)
		}
	}
	// First boot.
	f(atOnce, 3, false, empty, empty, empty)
	f(atOnce, 3, false, empty, sound, empty)
	f(never, 3, false, empty, empty)
	// All are restarting.
	f(atOnce, 3, true, sound, sound, empty)
	for _, bad := range []condition{empty, old, damaged, copied, cut} {
		f(never, 3, true, bad, sound, sound)
		f(never, 3, true, bad, sound)
	}
	// Some are missing.
	f(whenTired, 3, true, sound, sound)
	f(never, 3, true, sound, empty)
	f(never, 3, true, sound)
	f(whenTired, 5, true, sound, sound, sound)
	f(never, 5, true, sound, sound)
	// The cluster was moved.
	f(atOnce, 3, true, copied, copied, copied)
	f(atOnce, 3, true, copied, sound, copied)
	f(never, 3, true, copied, copied)
	f(never, 3, true, copied, sound, empty)
	f(never, 3, true, copied, copied, old)
	// Two members.
	f(atOnce, 2, true, empty, sound)
	f(never, 2, true, empty, damaged)
	f(never, 2, true, sound)
}

func TestMembersWithHolesRebuildOneAtATime(t *testing.T) {
	f := func(want bool, peers ...report) {
		t.Helper()
		v := view{self: report{Name: "b", Members: []string{"a", "b", "c"}, Holed: true}, peers: peers}
		if got := v.mayRebuild(); got != want {
			t.Errorf("among %+v: %t, want %t", peers, got, want)
		}
	}
	whole := func(name string) report { return report{Name: name, Running: true} }
	holed := func(name string) report { return report{Name: name, Running: true, Holed: true} }
	f(true, whole("a"), whole("c"))
	f(true, whole("a"), holed("c"))
	f(false, holed("a"), whole("c"))
	f(false, holed("a"), holed("c"))
	f(false, whole("a"), report{Name: "c"})
	f(false, whole("a"))
}

func TestAMemberIsJudgedInEachOfItsGroups(t *testing.T) {
	// a holds one stream with b and c, and another with d and e. f and g hold none of its streams.
	among := func(own condition, peers map[string]condition) view {
		v := view{
			self:   report{Name: "a", Members: []string{"a", "b", "c", "d", "e", "f", "g"}, Formed: true, Disk: own},
			groups: [][]string{{"a", "b", "c"}, {"a", "d", "e"}},
		}
		for _, name := range v.self.Members[1:] {
			if disk := cmp.Or(peers[name], sound); disk != "away" {
				v.peers = append(v.peers, report{Name: name, Disk: disk, Running: true})
			}
		}
		return v
	}
	f := func(want bool, own condition, peers map[string]condition) {
		t.Helper()
		if got := among(own, peers).mayJoin(true); got != want {
			t.Errorf("%s among %v: joins %t, want %t", own, peers, got, want)
		}
	}
	f(true, sound, map[string]condition{"b": "away", "d": "away"})
	f(false, sound, map[string]condition{"b": "away", "d": "away", "f": empty, "g": empty})
	f(false, copied, nil) // A barrier can pass.
	f(false, copied, map[string]condition{"f": copied})
	f(false, copied, map[string]condition{"b": "away"})
	f(true, copied, map[string]condition{"b": copied})
	f(true, copied, map[string]condition{"b": copied, "f": "away"})
	f(false, copied, map[string]condition{"b": copied, "f": "away", "g": "away"}) // The metadata's group cannot spare it.
	f(false, copied, map[string]condition{"b": copied, "c": "away"})
	f(false, copied, map[string]condition{"b": copied, "d": "away"}) // Only d may know what a has forgotten.

	v := among(sound, nil)
	v.peers[0].Holed, v.peers[1].Holed = true, true
	if v.hasWholePeer() {
		t.Error("a member would be rebuilt from two with holes, because others have none")
	}
}
