package rawstore

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/clock"
)

func TestALeapOfTheClockDeletesNothing(t *testing.T) {
	const day = 24 * time.Hour
	skew, running := day, time.Duration(0)
	c := clock.NewServer("a", func() (wall, monotonic time.Duration) { return skew + running, running })
	f := start(t)
	f.db.cfg.Clock = c
	f.db.SetRetention(2*day, 0)
	run := func(d time.Duration) {
		c.Steer(1)
		running += d
		c.Steer(1)
		f.add(point{0, c.Now().UnixMilli()})
		f.spill()
		f.followRetention(c.Now())
		f.db.expire(c.Now().Add(notice))
	}
	run(time.Minute)
	first := f.db.segments[0]
	skew += 30 * day
	run(day) // By then the jump is followed.
	f.check()
	if f.db.Horizon() <= first.Span.Last {
		t.Error("answers would not warn of the retention")
	}
	run(2 * day)
	if f.db.segments[0] == first {
		t.Error("the samples outlast the retention")
	}
}

func TestTheRetentionFreesAFullDiskWithoutACheckpoint(t *testing.T) {
	f := withEverything(t)
	usual := spareRoom
	spareRoom = 1 << 62
	defer func() { spareRoom = usual }()
	files := func() int {
		return len(slices.DeleteFunc(f.segmentFiles(), func(path string) bool { return strings.HasSuffix(path, freedSuffix) }))
	}
	had := files()
	f.db.SetRetention(0, 1)
	f.db.expire(time.Now())
	f.db.expire(time.Now().Add(notice))
	if left := files(); left == had || left != len(f.db.segments) {
		t.Fatalf("of %d files, %d are left, and %d are needed", had, left, len(f.db.segments))
	}

	horizon := f.db.Horizon()
	want, err := readAll(f.db, math.MinInt64)
	f.must(err)
	f.close() // It stops before the next checkpoint, and then once more.
	for range 2 {
		db, _, err := Open(configFor(f.dir))
		f.must(err)
		if found, err := readAll(db, math.MinInt64); err != nil || len(found) != len(want) || db.Horizon() != horizon {
			t.Errorf("it gives %d samples of %d, with a horizon of %d for %d: %v", len(found), len(want), db.Horizon(), horizon, err)
		}
		f.must(db.Close())
	}
}
