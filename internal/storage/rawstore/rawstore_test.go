package rawstore

import (
	"context"
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/storage/rawstore/bundle"
)

func TestOpenFindsExactlyWhatWasMarked(t *testing.T) {
	f := start(t)
	f.scrape(0, hour)
	save := f.mark()
	f.scrape(hour, 2*hour)
	f.add(point{7, hour}, point{0, 5})
	save()
	f.crash()

	// The new series takes the reference that series 7 had, and must not inherit its samples.
	f.add(point{9, 2 * hour})
	f.save()
	f.close()
	f.open()
}

func TestOutOfOrderSamplesSurvive(t *testing.T) {
	f := start(t)
	f.scrape(30*hour, 31*hour)
	for offset := range int64(3) {
		f.scrape(offset, 3*hour) // Several chunks a series, and a part of one.
		f.save()
		f.crash()
	}
}

func TestAddingASampleAgainChangesNothing(t *testing.T) {
	f := withEverything(t)
	f.scrape(0, 12*hour)
	f.check()
	f.save()
	f.crash()
}

func TestCheckpointOutlivesCompaction(t *testing.T) {
	f := withEverything(t)
	before := f.db.segments[len(f.db.segments)-1]
	f.hours(12, 24)
	if slices.Contains(f.db.segments, before) {
		t.Fatal("compaction replaced none of the checkpoint's files: the test proves nothing")
	}
	f.check()
	f.crash()
}

func TestMergesKeepSegmentsFewAndLeaveNoFiles(t *testing.T) {
	f := start(t)
	for at := int64(0); at < 10*hour; at += hour / 30 {
		f.scrape(at, at+hour/30)
		f.spill()
		f.compact()
		if len(f.db.segments) > 16 {
			t.Fatalf("%d segments after %d minutes", len(f.db.segments), at/60_000)
		}
	}
	f.save()
	if files := f.segmentFiles(); len(files) != len(f.db.segments) {
		t.Errorf("%d files for %d segments", len(files), len(f.db.segments))
	}
	f.check()
}

func TestRetention(t *testing.T) {
	limits := map[string]struct {
		set     func(cfg *Config, hourly int64)
		horizon int64 // in hours
	}{
		"by time":             {func(cfg *Config, _ int64) { cfg.Retention = 4 * time.Hour }, 7},
		"by size":             {func(cfg *Config, hourly int64) { cfg.RetentionBytes = hourly*5 + hourly/2 }, 7},
		"spares recent hours": {func(cfg *Config, _ int64) { cfg.RetentionBytes = 1 }, 9},
	}
	for name, limit := range limits {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			old := labels.FromStrings("__name__", "m", "n", "9")
			f.add(point{9, 0})
			ref := f.db.names.Load().live.Find(old)
			f.hours(0, 2)
			if f.db.Horizon() != math.MinInt64 {
				t.Fatalf("the horizon is %d before anything was dropped", f.db.Horizon())
			}
			limit.set(&f.db.cfg, f.db.segments[1].Size)
			f.hours(2, 12)
			want := limit.horizon*hour - 60_000 + 1
			f.check()
			if f.db.Horizon() != want {
				t.Errorf("the horizon is %d before the samples go, want %d", f.db.Horizon(), want)
			}
			f.followRetention(time.Now())
			f.db.expire(time.Now().Add(notice))
			maps.DeleteFunc(f.points, func(p point, _ bool) bool { return p.t < want })
			f.check()
			f.save()
			if f.db.Series() != 3 || len(f.segmentFiles()) != int(12-limit.horizon) {
				t.Errorf("%d series and %d files remain", f.db.Series(), len(f.segmentFiles()))
			}

			// A series that was dropped comes back, by a reference that is no longer good.
			app, back := f.db.Appender(t.Context()), point{9, 12 * hour}
			_, err := app.Append(ref, old, back.t, back.value())
			f.must(errors.Join(err, app.Commit()))
			f.points[back] = true
			f.save()
			f.crash()
			if f.db.Horizon() != want {
				t.Errorf("the horizon is %d, want %d", f.db.Horizon(), want)
			}
		})
	}
}

func TestMarkDoesNotWait(t *testing.T) {
	f := start(t)
	save := f.mark()
	if _, err := f.db.Mark(); !errors.Is(err, ErrBusy) {
		t.Errorf("a second Mark returned %v, want ErrBusy", err)
	}
	save()
}

func TestFailedSaveKeepsTheOldCheckpointAndAllowsNoOther(t *testing.T) {
	f := withEverything(t)
	f.scrape(12*hour, 13*hour)
	mark, err := f.db.Mark()
	f.must(err)
	obstacle := filepath.Join(f.dir, draftPrefix+manifestFile)
	f.must(os.Mkdir(obstacle, 0o777))
	if mark.Save(State{Position: 99}) == nil {
		t.Fatal("saved without writing a manifest")
	}
	f.must(os.Remove(obstacle))
	f.hours(13, 20)
	if _, err := f.db.Mark(); err == nil || errors.Is(err, ErrBusy) {
		t.Fatalf("Mark after a failed Save returned %v", err)
	}
	f.crash()
}

func TestHistoryTakesBoundedMemoryEvenIfTheDiskFails(t *testing.T) {
	f := start(t)
	var batch []point
	next := func() []point {
		batch = batch[:0]
		for i := range 5000 {
			batch = append(batch, point{0, int64(len(f.points) + i)})
		}
		return batch
	}
	for len(f.segmentFiles()) == 0 { // Nobody calls Compact.
		f.add(next()...)
		if len(f.points) > leastHeadBytes/4 {
			t.Fatal("the head was never written out")
		}
	}
	f.db.cfg.Dir = filepath.Join(f.dir, "no such folder")
	for held := 0; f.try(next()...) == nil; held += len(batch) {
		if held > leastHeadBytes/4 {
			t.Fatal("commits go on though nothing can be written")
		}
	}
	f.check()
	f.db.cfg.Dir = f.dir
	f.add(batch...)
	f.save()
	f.crash()
}

func TestALongQueryHoldsLittleAtATime(t *testing.T) {
	const series, each = 16, readAheadBytes / 16 / 8
	f := start(t)
	for n := range series {
		app, l := f.db.Appender(t.Context()), labels.FromStrings("__name__", "m", "n", strconv.Itoa(n))
		var ref storage.SeriesRef
		for at := range int64(each) {
			ref, _ = app.Append(ref, l, at, float64(n))
		}
		f.must(app.Commit())
	}
	f.spill()
	q, err := f.db.Querier(0, each)
	f.must(err)
	defer q.Close()
	found := 0
	for set := q.Select(t.Context(), false, nil); set.Next(); {
		it, name := set.At().Iterator(nil), set.At().Labels().Get("n")
		if bytes := q.(*querier).readBuffer.Bytes(); bytes > readAheadBytes {
			t.Fatalf("%d bytes are read ahead", bytes)
		}
		for ; it.Next() != chunkenc.ValNone; found++ {
			if _, v := it.At(); strconv.Itoa(int(v)) != name {
				t.Fatalf("series %s has a sample of %v", name, v)
			}
		}
	}
	if found != series*each {
		t.Errorf("found %d samples, want %d", found, series*each)
	}
}

func TestReadersSeeEveryCommittedSample(t *testing.T) {
	f := start(t)
	var committed atomic.Int64
	var wg sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer wg.Wait()
	defer stop()
	wg.Go(func() {
		for ctx.Err() == nil {
			if err := errors.Join(f.db.spillOver(t.Context(), 0), f.db.Compact(t.Context())); err != nil {
				t.Error(err)
			}
			runtime.Gosched()
		}
	})
	for range 2 {
		wg.Go(func() {
			for ctx.Err() == nil && !t.Failed() {
				want := committed.Load()
				found, err := dump(f.db, bundle.Span{First: 0, Last: want})
				if got := int64(len(slices.Concat(slices.Collect(maps.Values(found))...))); err != nil || got != want {
					t.Errorf("read %d of %d samples: %v", got, want, err)
				}
			}
		})
	}
	for at := int64(1); at <= 3000; at++ {
		f.add(point{int(at % 200), at})
		committed.Store(at)
		if at%50 == 0 {
			f.save()
		}
	}
}

func TestCloseWaitsForQueries(t *testing.T) {
	f := withEverything(t)
	q, err := f.db.Querier(math.MinInt64, math.MaxInt64)
	f.must(err)
	db, closed := f.db, make(chan error, 1)
	f.db = nil
	go func() { closed <- db.Close() }()
	for {
		late, err := db.Querier(0, 1)
		if errors.Is(err, ErrClosed) {
			break
		}
		f.must(err)
		f.must(late.Close())
	}
	f.checkWith(q)
	if len(closed) > 0 {
		t.Error("Close returned while a query was open")
	}
	f.must(q.Close())
	f.must(<-closed)
}

// The log takes samples up to its leader's time, so one machine's clock could date one years ahead.
func TestASampleFromTheFutureAgesNoOther(t *testing.T) {
	f, now := start(t), time.Now().UnixMilli()
	f.db.cfg.Retention = 4 * time.Hour
	f.scrape(now-hour, now)
	f.spill()
	f.add(point{0, now + 1000*hour})
	f.compact()
	f.followRetention(time.Now())
	f.db.expire(time.Now().Add(notice))
	f.check()
}

// horizonAfterImport fills the room with hours 100 to 106, and then imports hours 0 to 4. It returns the horizon in hours.
func horizonAfterImport(t *testing.T, whileScraping bool) int64 {
	f := start(t)
	f.hours(100, 101)
	f.db.cfg.RetentionBytes = f.db.segments[0].Size * 13 / 2
	f.hours(101, 106)
	for h := range int64(4) {
		if whileScraping {
			f.add(point{0, 106*hour + h})
		}
		f.hours(h, h+1)
	}
	f.db.expire(time.Now().Add(notice))
	f.must(f.db.trim(t.Context(), time.Now().Add(notice)))
	found, err := readAll(f.db, f.db.Horizon())
	f.must(err)
	maps.DeleteFunc(f.points, func(p point, _ bool) bool { return p.t < f.db.Horizon() })
	if !maps.Equal(found, f.points) {
		t.Errorf("%d samples are left after the horizon, want %d", len(found), len(f.points))
	}
	if all, _ := readAll(f.db, math.MinInt64); len(all) != len(found) {
		t.Errorf("%d samples from before the horizon still take room", len(all)-len(found))
	}
	return (f.db.Horizon() + 60_000) / hour
}

func TestTheLimitOnSizeDropsImportedHistoryBeforeNewerSamples(t *testing.T) {
	if horizon := horizonAfterImport(t, false); horizon != 4 {
		t.Errorf("samples are whole from hour %d", horizon)
	}
}

func TestAnImportBesideLiveSamplesPushesNoNewerOnesOut(t *testing.T) {
	if horizon := horizonAfterImport(t, true); horizon < 1 || horizon > 100 {
		t.Errorf("samples are whole from hour %d", horizon)
	}
}
