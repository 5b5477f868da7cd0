package rawstore

import (
	"fmt"
	"maps"
	"math"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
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

// followRetention raises the floor as the log would, and gives notice to what lies below.
func (f *fixture) followRetention(now time.Time) {
	if due := f.db.DueFloor(); due > 0 {
		f.db.RaiseFloor(due)
	}
	f.db.expire(now)
}
