package rawstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/rawstore/bundle"
	"vouch/internal/rawstore/catalog"
)

// A point is a series and a time. Every third series holds histograms.
type point struct {
	series int
	t      int64
}

func (p point) value() float64 { return float64(p.t%1000 + int64(p.series)) }

// A fixture is a DB beside the set of points that it should hold.
type fixture struct {
	*testing.T
	dir      string
	db       *DB
	points   map[point]bool
	saved    map[point]bool
	position uint64
}

func configFor(dir string) Config {
	return Config{Dir: dir, ProducerLabel: "instance"}
}

func start(t *testing.T) *fixture {
	f := &fixture{T: t, dir: t.TempDir(), saved: map[point]bool{}}
	f.open()
	t.Cleanup(f.close)
	return f
}

func (f *fixture) must(err error) {
	if err != nil {
		f.Helper()
		f.Fatal(err)
	}
}

// open expects to find just what was saved.
func (f *fixture) open() {
	f.Helper()
	db, state, err := Open(configFor(f.dir))
	f.must(err)
	f.db, f.points = db, maps.Clone(f.saved)
	if state.Position != f.position || f.position > 0 && string(state.Data) != fmt.Sprint("state\n", f.position) {
		f.Fatalf("opened at %d with state %q, want position %d", state.Position, state.Data, f.position)
	}
	f.check()
}

func (f *fixture) close() {
	if f.db != nil {
		f.must(f.db.Close())
		f.db = nil
	}
}

// crash carries on from a copy of the folder as a killed process would leave it.
func (f *fixture) crash() {
	f.Helper()
	dir := f.TempDir()
	f.must(os.CopyFS(dir, os.DirFS(f.dir)))
	f.close()
	f.dir = dir
	f.open()
}

func (f *fixture) add(points ...point) {
	f.Helper()
	f.must(f.try(points...))
}

func (f *fixture) try(points ...point) error {
	app := f.db.Appender(f.Context())
	for _, p := range points {
		var err error
		l := labels.FromStrings("__name__", "m", "n", strconv.Itoa(p.series))
		if p.series%3 == 2 {
			_, err = app.AppendHistogram(0, l, p.t, nil, &histogram.FloatHistogram{Sum: p.value(), Count: 1, ZeroCount: 1})
		} else {
			_, err = app.Append(0, l, p.t, p.value())
		}
		f.must(err)
	}
	if err := app.Commit(); err != nil {
		return err
	}
	for _, p := range points {
		f.points[p] = true
	}
	return nil
}

// scrape adds three series at each minute of [from, to).
func (f *fixture) scrape(from, to int64) {
	f.Helper()
	for t := from; t < to; t += 60_000 {
		f.add(point{0, t}, point{1, t}, point{2, t})
	}
}

// mark returns the function that saves what has been added so far.
func (f *fixture) mark() (save func()) {
	f.Helper()
	mark, err := f.db.Mark()
	f.must(err)
	points := maps.Clone(f.points)
	return func() {
		f.position++
		f.must(mark.Save(State{Position: f.position, Data: fmt.Append(nil, "state\n", f.position)}))
		f.saved = points
	}
}

func (f *fixture) save() { f.mark()() }

func (f *fixture) check() {
	f.Helper()
	q, err := f.db.Querier(math.MinInt64, math.MaxInt64)
	f.must(err)
	defer q.Close()
	f.checkWith(q)
}

func (f *fixture) checkWith(q storage.Querier) {
	f.Helper()
	found := 0
	set := q.Select(f.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "m"))
	for set.Next() {
		series, _ := strconv.Atoi(set.At().Labels().Get("n"))
		it := set.At().Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			var value float64
			if kind == chunkenc.ValFloat {
				_, value = it.At()
			} else {
				_, h := it.AtFloatHistogram(nil)
				value = h.Sum
			}
			if p := (point{series, it.AtT()}); !f.points[p] || value != p.value() {
				f.Fatalf("found %v = %v, which was not added or not saved", p, value)
			}
			found++
		}
		f.must(it.Err())
	}
	f.must(set.Err())
	if found != len(f.points) {
		f.Fatalf("found %d samples, want %d", found, len(f.points))
	}
}

func (f *fixture) segmentFiles() []string {
	paths, err := listSegments(f.dir)
	f.must(err)
	return paths
}

func (f *fixture) compact() {
	f.Helper()
	f.must(f.db.Compact(f.Context()))
}

// spill makes a segment of the head, as if it were full.
func (f *fixture) spill() {
	f.Helper()
	f.must(f.db.spillOver(f.Context(), 0))
}

// hours adds a segment for each hour of [from, to), and merges as it goes.
func (f *fixture) hours(from, to int64) {
	f.Helper()
	for h := from; h < to; h++ {
		f.scrape(h*hour, (h+1)*hour)
		f.spill()
		f.compact()
	}
}

// withEverything returns a saved DB that has merged segments, small ones and late samples.
func withEverything(t *testing.T) *fixture {
	f := start(t)
	f.hours(0, 12)
	f.scrape(1, 2*hour)
	f.save()
	return f
}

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
		if f.compact(); len(f.db.segments) > 16 {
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
			ref := f.db.catalog.Load().Find(old)
			f.hours(0, 2)
			if f.db.Horizon() != math.MinInt64 {
				t.Fatalf("the horizon is %d before anything was dropped", f.db.Horizon())
			}
			limit.set(&f.db.cfg, f.db.segments[1].Size)
			f.hours(2, 12)
			want := limit.horizon*hour - 60_000 + 1
			if f.check(); f.db.Horizon() != want {
				t.Errorf("the horizon is %d before the samples go, want %d", f.db.Horizon(), want)
			}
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
			if f.crash(); f.db.Horizon() != want {
				t.Errorf("the horizon is %d, want %d", f.db.Horizon(), want)
			}
		})
	}
}

func flipBit(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[len(data)/2] ^= 4
	return os.WriteFile(path, data, 0o666)
}

func TestDamageIsNeverSilent(t *testing.T) {
	harms := map[string]func(path string) error{
		"flipped":   flipBit,
		"cut short": func(path string) error { return os.Truncate(path, 20) },
		"missing":   os.Remove,
	}
	whole := withEverything(t)
	whole.close()
	for i, path := range append(whole.segmentFiles(), manifestFile) {
		for name, harm := range harms {
			t.Run(fmt.Sprint(i, " ", name), func(t *testing.T) {
				f := &fixture{T: t, dir: t.TempDir()}
				f.must(os.CopyFS(f.dir, os.DirFS(whole.dir)))
				f.must(harm(filepath.Join(f.dir, filepath.Base(path))))
				if _, _, err := Open(configFor(f.dir)); !errors.Is(err, ErrDamaged) {
					t.Fatalf("Open returned %v, want ErrDamaged", err)
				}
				_, err := os.Stat(filepath.Join(f.dir, damagedDir))
				f.must(err)
				f.open() // Empty, and at position zero.
				f.close()
			})
		}
	}
}

func TestDamageBeforeTheCheckpointIsNoticed(t *testing.T) {
	f := start(t)
	f.hours(0, 1)
	f.must(flipBit(f.segmentFiles()[0]))
	f.save()
	f.close()
	if _, _, err := Open(configFor(f.dir)); !errors.Is(err, ErrDamaged) {
		t.Fatalf("Open returned %v, want ErrDamaged", err)
	}
}

func TestDamageWhileOpenFailsTheQueryAndTheNextCheckpoint(t *testing.T) {
	f := withEverything(t)
	f.must(flipBit(f.db.segments[0].open.Name()))
	q, err := f.db.Querier(math.MinInt64, math.MaxInt64)
	f.must(err)
	defer q.Close()
	set := q.Select(t.Context(), false, nil)
	if !set.Next() {
		t.Fatal("no series")
	}
	if it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone || !errors.Is(it.Err(), ErrDamaged) {
		t.Errorf("reading returned %v, want ErrDamaged and no samples", it.Err())
	}
	if _, err := f.db.Mark(); !errors.Is(err, ErrDamaged) {
		t.Errorf("Mark returned %v, want ErrDamaged", err)
	}
}

func TestAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	for name, contents := range map[string][]byte{"checkpoint-7": nil, manifestFile: seal([]byte("vouch checkpoint 99\n..."))} {
		dir := t.TempDir()
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, contents, 0o666); err != nil {
			t.Fatal(err)
		}
		if _, _, err := Open(configFor(dir)); !errors.Is(err, ErrVersion) {
			t.Errorf("with %s, Open returned %v, want ErrVersion", name, err)
		}
		if _, err := os.Stat(path); err != nil {
			t.Error(err)
		}
	}
}

func TestImageIsInstalledWholeOrNotAtAll(t *testing.T) {
	sender := withEverything(t)
	image, err := OpenImage(sender.dir)
	sender.must(err)
	defer image.Close()
	saved, position := sender.saved, sender.position

	// The sender moves on while the image is open.
	sender.hours(12, 20)
	sender.save()
	var stream bytes.Buffer
	sender.must(image.Send(&stream))

	f := start(t)
	f.add(point{4, 4})
	f.save()
	whole := stream.Bytes()
	flipped := bytes.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	for _, bad := range [][]byte{nil, whole[:40], whole[:len(whole)-1], flipped} {
		f.close()
		if Install(f.dir, bytes.NewReader(bad)) == nil {
			t.Fatalf("installed a bad image of %d bytes", len(bad))
		}
		f.open()
	}

	f.close()
	f.must(Install(f.dir, &stream))
	f.saved, f.position = saved, position
	f.open()
}

func FuzzManifest(f *testing.F) {
	none, _ := catalog.New("instance").Snapshot(0)
	encoded, err := manifest{Position: 1, Files: []file{{1, 2, 3}}, data: []byte("state")}.encode(none)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encoded[:len(encoded)-4])
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := decodeManifest(seal(body)); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrVersion) {
			t.Fatal(err)
		}
	})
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
	obstacle := filepath.Join(f.dir, draftFile)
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
		if f.add(next()...); len(f.points) > leastHeadBytes/4 {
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
		if bytes := q.(*querier).reading.Bytes(); bytes > readAheadBytes {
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
		if committed.Store(at); at%50 == 0 {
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
	f.db.expire(time.Now().Add(notice))
	f.check()
}
