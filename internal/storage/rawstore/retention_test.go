package rawstore

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/clock"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/tools/testkit"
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

func TestHistoryThatCameBesideLiveSamplesGoesWithTheRetention(t *testing.T) {
	f := start(t)
	f.add(point{0, 100 * hour})
	f.hours(1, 4)
	f.add(point{0, 100*hour + 1})
	f.hours(94, 96)
	f.db.SetRetention(10*time.Hour, 0)
	f.followRetention(time.Now())
	f.must(f.db.trim(t.Context(), time.Now().Add(notice)))
	f.db.expire(time.Now().Add(notice))
	maps.DeleteFunc(f.points, func(p point, _ bool) bool { return p.t < 90*hour })
	if found, err := readAll(f.db, math.MinInt64); err != nil || !maps.Equal(found, f.points) {
		t.Errorf("%d samples are left, want %d: %v", len(found), len(f.points), err)
	}
	if i := slices.IndexFunc(f.db.segments, func(s *stored) bool { return s.Span.First < 90*hour }); i >= 0 {
		t.Errorf("the times %v still take room", f.db.segments[i].Span)
	}
}

func TestWhatIsWhollyDeletedLeavesANearlyFullDisk(t *testing.T) {
	f := start(t)
	f.hours(1, 4)
	f.save()
	had, cut := f.db.keptBytes(), 3*hour+hour/2
	usual := spareRoom
	spareRoom = 1 << 62
	defer func() { spareRoom = usual }()
	for _, span := range []bundle.Span{{First: 0, Last: hour + hour/2}, {First: hour + hour/2 + 1, Last: cut}} {
		f.db.Bury(span)
	}
	maps.DeleteFunc(f.points, func(p point, _ bool) bool { return p.t <= cut })
	f.scrape(hour+1, 2*hour) // These come after the deletion.
	f.spill()
	err := f.db.Compact(t.Context())
	if !errors.Is(err, errNoRoom) {
		f.must(err)
	}
	testkit.KnownIssue(t, "freeing-can-still-need-room", err) // Half of the last hour is deleted.
	f.save()
	if files := f.segmentFiles(); len(files) != 2 || f.db.keptBytes() >= had {
		t.Errorf("%d bytes of %d are left, in %q", f.db.keptBytes(), had, files)
	}
	f.crash()
	f.check()
}
