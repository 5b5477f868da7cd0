package rawstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/promql/window"
)

// coldSoon moves to a cold index any series that has been idle for twenty minutes.
func coldSoon(t testing.TB) {
	after, least := coldAfter, leastCold
	coldAfter, leastCold = hour/3, 1
	t.Cleanup(func() { coldAfter, leastCold = after, least })
}

// forget frees all that is kept only while reads need it.
func (f *fixture) forget() {
	for range idleSweeps + 1 {
		f.db.sweep()
	}
}

// churn gives each hour 128 series of its own.
func (f *fixture) churn(from, to int64) {
	for h := from; h < to; h++ {
		for n := range 128 {
			f.add(point{int(h)*128 + n, h*hour + 1})
		}
		f.save()
		f.compact()
	}
}

func TestEndedSeriesLeaveMemoryAndComeBack(t *testing.T) {
	coldSoon(t)
	f := start(t)
	f.churn(0, 12)
	f.crash()
	f.forget()
	for _, a := range f.db.names.Load().coldIndexes {
		if a.catalog != nil {
			t.Error("an archive stays in memory")
		}
	}
	f.churn(12, 13)
	if n := f.db.Series(); n != 128 {
		t.Errorf("%d series are in memory, want those of the last hour", n)
	} else if f.db.names.Load().coldIndexes[5].catalog != nil {
		t.Error("new series were looked for on disk")
	}
	for round := range int64(2) { // The second time, two cold indexes have it.
		f.forget()
		f.add(point{5, (13 + 2*round) * hour}, point{6, 2 + round})
		if slices.ContainsFunc(f.db.names.Load().coldIndexes, func(c *coldIndex) bool { return c.catalog != nil }) {
			t.Error("a series that came back was looked for on disk")
		}
		f.check()
		f.churn(14+2*round, 15+2*round)
		f.crash()
	}

	f.db.cfg.Retention = 3 * time.Hour
	f.followRetention(time.Now())
	f.db.expire(time.Now().Add(notice))
	before := len(f.db.names.Load().coldIndexes)
	f.save()
	if after := len(f.db.names.Load().coldIndexes); after >= before || len(f.segmentFiles()) != len(f.db.files()) {
		t.Errorf("of %d archives, retention left %d, and %d files", before, after, len(f.segmentFiles()))
	}
	f.add(point{130, 17 * hour}, point{7, 17 * hour})
	found, err := readAll(f.db, f.db.Horizon())
	for p := range f.points {
		if err != nil || p.t >= f.db.Horizon() && !found[p] {
			t.Fatalf("%v is gone: %v", p, err)
		}
	}
}

func TestADamagedColdIndexIsRepairedFromItsOtherCopy(t *testing.T) {
	coldSoon(t)
	f := start(t)
	f.churn(0, 3)
	path := f.db.names.Load().coldIndexes[0].path
	sound, err := os.ReadFile(path)
	f.must(err)
	for _, at := range []int{0, len(sound) / 3, len(sound) * 2 / 3, len(sound) - 1} {
		damaged := bytes.Clone(sound)
		damaged[at] ^= 1
		f.must(os.WriteFile(path, damaged, 0o666))
		f.forget()
		f.check()
		_, err := f.db.Repair(t.Context())
		if now, _ := os.ReadFile(path); err != nil || !bytes.Equal(now, sound) {
			t.Fatalf("byte %d was not repaired: %v", at, err)
		}
	}
	f.must(os.Truncate(path, 10))
	f.forget()
	if _, err := readAll(f.db, math.MinInt64); !errors.Is(err, ErrDamaged) {
		t.Errorf("with neither copy, reading returned %v", err)
	}
}

func TestEndedSeriesLeaveMemoryEarlyUnderPressure(t *testing.T) {
	least := leastCold
	leastCold = 1
	t.Cleanup(func() { leastCold = least })
	f := start(t)
	f.churn(0, 3)
	usual := f.db.Series()
	f.db.cfg.LowMemory = func() bool { return true }
	f.churn(3, 4)
	if low := f.db.Series(); usual != 3*128 || low != 128 {
		t.Errorf("%d series were in memory, and then %d", usual, low)
	}
	f.check()
}

func TestALapsedReferenceNeedsItsLabels(t *testing.T) {
	app := start(t).db.Appender(t.Context())
	if _, err := app.Append(12345, labels.EmptyLabels(), 1, 1); !errors.Is(err, storage.ErrNotFound) || app.Commit() != nil {
		t.Errorf("got %v", err)
	}
}

// BenchmarkOpenAfterChurn starts on 100 days in each of which 10,000 series came and went.
func BenchmarkOpenAfterChurn(b *testing.B) {
	for name, least := range map[string]int{"archived": leastCold, "in memory": math.MaxInt} {
		b.Run(name, func(b *testing.B) {
			defer func(was int) { leastCold = was }(leastCold)
			leastCold = least
			f := &fixture{T: new(testing.T), dir: b.TempDir()}
			f.db, _, _ = Open(configFor(f.dir))
			for day := range 100 {
				app := f.db.Appender(b.Context())
				for i := range 10_000 {
					pod := fmt.Sprintf("worker-%x", uint32(day*100+i/100)*2654435761)
					_, _ = app.Append(0, labels.FromStrings("__name__", fmt.Sprint("metric_", i%100), "instance", fmt.Sprint("host-", i/100), "pod", pod), int64(day)*24*hour, 1)
				}
				err := app.Commit()
				mark, unmarked := f.db.Mark()
				if err = errors.Join(err, unmarked, mark.Save(State{})); err != nil {
					b.Fatal(err)
				}
			}
			var with, without runtime.MemStats
			for b.Loop() {
				_ = f.db.Close()
				f.db, _, _ = Open(configFor(f.dir))
			}
			for _, stats := range []*runtime.MemStats{&with, &without} {
				runtime.GC()
				runtime.ReadMemStats(stats)
				if f.db != nil {
					_, f.db = f.db.Close(), nil
				}
			}
			b.ReportMetric(float64(with.HeapAlloc-without.HeapAlloc)/1e6, "MB")
		})
	}
}

func TestAWindowCoversASeriesFromBeforeItWentCold(t *testing.T) {
	coldSoon(t)
	f := start(t)
	names, refs := shape.Of(labels.FromStrings("__name__", "m", "n", "0")), make([]storage.SeriesRef, 1)
	var want int32
	for h := int64(0); h < 12; h += 2 {
		f.add(point{0, h * hour}, point{0, h + 1}) // The second is late, and lies among those of another reference.
		f.churn(h+1, h+2)
		want += 2
		for step := range int64(2) { // The second is from the window cache.
			var c window.Call
			c.Start(window.Functions["count_over_time"], 13*hour+step*60_000, 13*hour+step*60_000, 60_000, 14*hour)
			c.Recur(0)
			all := &Selection{Names: names, Refs: refs, Through: 14 * hour, Hidden: func(int32) ([]window.Pane, error) { return nil, nil }}
			f.must(f.db.Aggregate(all, []int32{0}, &c.Series, func(_ int32, ok bool) {
				if points, _ := c.Slide(nil, 0); !ok || len(points) != 1 || points[0].F != float64(want) {
					t.Fatalf("after %d hours the count is %v, want %d", h, points, want)
				}
			}))
		}
	}
}

func TestAPeersSnapshotReplacesALostColdIndexOfTheSameName(t *testing.T) {
	coldSoon(t)
	blank := func(path string) error {
		data, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(path, make([]byte, len(data)), 0o666))
	}
	for _, harm := range []func(string) error{os.Remove, blank} {
		f := start(t)
		f.churn(0, 3)
		peer := f.dir
		f.crash() // It goes on from a copy, as one that was filled by that peer.
		f.must(harm(f.db.names.Load().coldIndexes[0].path))
		f.close()

		has, err := Segments(f.dir)
		f.must(err)
		snapshot, err := OpenSnapshot(peer)
		f.must(err)
		var stream bytes.Buffer
		f.must(snapshot.Send(&stream, has...))
		snapshot.Close()
		f.must(Install(f.dir, &stream, has...))
		f.open()
	}
}

// A lender is the only peer, and is as far along as whoever asks.
type lender struct {
	alone
	db *DB
}

func (l lender) Ask(_ context.Context, _ uint64, request []byte, take func([]byte) (bool, error)) error {
	reply, err := l.db.ServeRepair(request, func(labels.Labels) (func(int64) bool, error) { return func(int64) bool { return true }, nil })
	if err == nil {
		_, err = take(reply)
	}
	return err
}

func TestADeletionReachesWhatARepairPutUnderAnotherReference(t *testing.T) {
	coldSoon(t)
	f, peer := start(t), start(t)
	for _, f := range []*fixture{f, peer} {
		f.churn(0, 3)
		f.add(point{3, 3 * hour}) // It comes back.
		f.save()
	}
	f.crash()
	f.db.cfg.Peers = lender{db: peer.db}
	lost := f.db.segments[0]
	f.must(os.Remove(lost.path))
	f.forget()
	f.must(lost.close())
	f.check()
	_, err := f.db.Repair(t.Context())
	f.must(err)

	f.must(f.db.Delete([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "n", "3")}, 0, hour, func([]labels.Labels) {}))
	delete(f.points, point{3, 1})
	f.check()
}

func TestALostColdIndexStopsNoCheckpointOfTheOnlyReplica(t *testing.T) {
	coldSoon(t)
	f := start(t)
	f.db.cfg.Alone = true
	f.churn(0, 3)
	f.must(os.Remove(f.db.names.Load().coldIndexes[0].path))
	f.forget()
	for range 2 {
		if _, err := readAll(f.db, math.MinInt64); !errors.Is(err, ErrDamaged) {
			t.Errorf("reading returned %v", err)
		}
		if _, err := f.db.Repair(t.Context()); err == nil {
			t.Error("it was repaired")
		}
		f.churn(3, 4)
	}
}
