package rawstore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

const hour = int64(time.Hour / time.Millisecond)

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
	return Config{Dir: dir, Logger: slog.New(slog.DiscardHandler)}
}

func start(t *testing.T) *fixture {
	f := &fixture{T: t, dir: t.TempDir(), saved: map[point]bool{}}
	f.open()
	t.Cleanup(f.close)
	return f
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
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
		f.points[p] = true
	}
	f.must(app.Commit())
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

func (f *fixture) checkpointFile(pattern string) string {
	f.Helper()
	matches, _ := filepath.Glob(filepath.Join(f.dir, checkpointPrefix+"*", pattern))
	var largest string
	var size int64
	for _, m := range matches {
		if info, err := os.Stat(m); err == nil && info.Size() > size {
			largest, size = m, info.Size()
		}
	}
	if largest == "" {
		f.Fatalf("the checkpoint has no file like %s", pattern)
	}
	return largest
}

// withEverything returns a saved DB that has blocks, both logs and a checkpoint of the WAL.
func withEverything(t *testing.T) *fixture {
	f := start(t)
	for h := int64(0); h < 12; h += 2 {
		f.scrape(h*hour, (h+2)*hour)
		f.must(f.db.Compact(t.Context()))
	}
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

func TestOutOfOrderSamplesSurviveWithoutTheirChunks(t *testing.T) {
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
	before := f.db.tsdb.Blocks()[0].Dir()
	for h := int64(12); h < 24; h += 2 {
		f.scrape(h*hour, (h+2)*hour)
		f.must(f.db.Compact(t.Context()))
	}
	if _, err := os.Stat(before); err == nil {
		t.Fatal("compaction replaced none of the checkpoint's files: the test proves nothing")
	}
	f.check()
	f.crash()
}

func TestRetentionDropsOldBlocks(t *testing.T) {
	f := start(t)
	f.close()
	cfg := configFor(f.dir)
	cfg.Retention = 4 * time.Hour
	var err error
	f.db, _, err = Open(cfg)
	f.must(err)
	f.scrape(0, 12*hour)
	f.must(f.db.Compact(t.Context()))
	// The newest block ends at ten hours, and the rest is in memory.
	maps.DeleteFunc(f.points, func(p point, _ bool) bool { return p.t < 6*hour })
	f.check()
}

// Appends in and out of order, compactions beside them, checkpoints and crashes, in any sequence.
func FuzzNothingSavedIsLost(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		f := start(t)
		clock := 10 * hour
		ingest := func() {
			for range 40 {
				clock += rng.Int64N(hour / 20)
				series := int(clock/(3*hour)) + rng.IntN(4) // Series come and go.
				f.add(point{series, clock}, point{rng.IntN(series + 1), clock - rng.Int64N(8*hour)})
			}
		}
		for range 40 {
			switch rng.IntN(6) {
			case 0:
				ingest()
			case 1, 2:
				var wg sync.WaitGroup
				var err error
				wg.Go(func() { err = f.db.Compact(t.Context()) })
				ingest()
				wg.Wait()
				f.must(err)
			case 3, 4:
				save := f.mark()
				ingest()
				save()
			case 5:
				f.crash()
			}
			f.check()
		}
	})
}

func flipBit(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[min(len(data)/2, 100)] ^= 4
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
	for _, pattern := range []string{"manifest", "wal+0*", "wal+checkpoint*", "wbl+*", "*+index", "*+chunks+*", "*+meta.json"} {
		for name, harm := range harms {
			t.Run(pattern+" "+name, func(t *testing.T) {
				f := &fixture{T: t, dir: t.TempDir()}
				f.must(os.CopyFS(f.dir, os.DirFS(whole.dir)))
				f.must(harm(f.checkpointFile(pattern)))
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

func TestDamageFromBeforeTheChecksumIsNoticed(t *testing.T) {
	for _, log := range []string{walDir, wblDir} {
		t.Run(log, func(t *testing.T) {
			f := start(t)
			f.scrape(hour, 2*hour)
			f.scrape(0, hour)
			f.must(flipBit(filepath.Join(f.dir, liveDir, log, "00000000")))
			f.save()
			f.close()
			if _, _, err := Open(configFor(f.dir)); !errors.Is(err, ErrDamaged) {
				t.Fatalf("Open returned %v, want ErrDamaged", err)
			}
		})
	}
}

func TestImageIsInstalledWholeOrNotAtAll(t *testing.T) {
	sender := withEverything(t)
	image, err := OpenImage(sender.dir)
	sender.must(err)
	defer image.Close()
	saved, position := sender.saved, sender.position

	// The sender moves on while the image is open.
	sender.scrape(12*hour, 16*hour)
	sender.must(sender.db.Compact(t.Context()))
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

func TestImageCannotNameFilesOutsideItsFolder(t *testing.T) {
	manifest, err := encodeManifest([]file{{Path: "../escaped"}}, State{Position: 1})
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := decodeManifest(manifest); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v, want ErrDamaged", err)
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
	f.must(os.RemoveAll(filepath.Join(f.dir, liveDir, wblDir)))
	if mark.Save(State{Position: 99}) == nil {
		t.Fatal("saved a TSDB that has lost a log")
	}
	if _, err := f.db.Mark(); err == nil || errors.Is(err, ErrBusy) {
		t.Fatalf("Mark after a failed Save returned %v", err)
	}
	f.crash()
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
