package rawstore

import (
	"testing"
	"time"
)

func TestANoticeRunsOutThoughAFullDiskKeepsReopeningTheDB(t *testing.T) {
	f := withEverything(t)
	usual := spareRoom
	spareRoom = 1 << 62
	defer func() { spareRoom = usual }()
	had := len(f.db.segments)
	f.close()

	cfg := configFor(f.dir)
	cfg.Notices = new(Notices)
	cfg.RetentionBytes = 1
	began := time.Now()
	for passed := time.Duration(0); passed <= notice; passed += notice / 4 {
		db, _, err := Open(cfg)
		f.must(err)
		db.expire(began.Add(passed))
		if freed := len(db.segments) < had; freed != (passed == notice) {
			t.Errorf("after %s, %d of %d segments are left", passed, len(db.segments), had)
		}
		f.must(db.Close())
	}
}

func TestALaterHorizonGetsAWholeNoticeOfItsOwn(t *testing.T) {
	var n Notices
	began := time.Now()
	f := func(horizon int64, at, want time.Duration) {
		t.Helper()
		if got := n.give(horizon, began.Add(at)).Sub(began); got != want {
			t.Errorf("asked at %s, the notice for %d ends at %s, want %s", at, horizon, got, want)
		}
	}
	f(100, 0, notice)
	f(200, time.Second, time.Second+notice)
	f(100, 2*time.Second, notice)
	f(101, 2*time.Second, time.Second+notice)
	f(201, time.Hour, time.Hour+notice)
}
