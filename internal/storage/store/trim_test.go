package store

import "testing"

func TestTrimPosition(t *testing.T) {
	fresh := func(position uint64) claim { return claim{position, true} }
	stale := func(position uint64) claim { return claim{position, false} }
	f := func(why string, want, grace uint64, claims ...claim) {
		t.Helper()
		if got := trimPosition(claims, grace); got != want {
			t.Errorf("%s: trims to %d, want %d", why, got, want)
		}
	}
	f("alone, one replica is all there is", 50, 0, fresh(50))
	f("alone and reopening", 0, 40, stale(50))
	f("all well: nobody loses what they need", 30, 10, fresh(50), fresh(30), fresh(40))
	f("briefly away", 20, 10, fresh(50), stale(20), fresh(40))
	f("long away", 35, 35, fresh(50), stale(20), fresh(40))
	f("never heard from", 35, 35, fresh(50), claim{}, fresh(40))
	f("grace never passes the second replica", 40, 45, fresh(50), stale(20), fresh(40))
	f("old word is no second replica", 0, 45, fresh(50), stale(60), stale(60))
	f("a wiped store is no second replica", 0, 45, fresh(50), fresh(0), stale(60))
}
