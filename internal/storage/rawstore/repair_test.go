package rawstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/rawstore/bundle"
)

// readAll returns the points from a time on, and fails if one comes twice or with another value.
func readAll(db *DB, from int64) (map[point]bool, error) {
	q, err := db.Querier(from, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	found, set := map[point]bool{}, q.Select(context.Background(), false, nil)
	for set.Next() {
		n, _ := strconv.Atoi(set.At().Labels().Get("n"))
		it := set.At().Iterator(nil)
		s := engine.AppendSamples(promql.Series{}, it)
		if it.Err() != nil {
			return nil, it.Err()
		}
		for _, h := range s.Histograms {
			s.Floats = append(s.Floats, promql.FPoint{T: h.T, F: h.H.Sum})
		}
		for _, f := range s.Floats {
			p := point{n, f.T}
			if found[p] || f.F != p.value() {
				return nil, fmt.Errorf("%v is %v, or there twice", p, f.F)
			}
			found[p] = true
		}
	}
	return found, set.Err()
}

// countAll counts the samples by their aggregates.
func countAll(db *DB) (int, error) {
	expr, _ := engine.Parse("sum(count_over_time(m[2d]))")
	v, _, err := engine.Eval(context.Background(), expr, engine.Grid{Start: 24 * hour, End: 24 * hour}, engine.Input{Raw: db})
	if err != nil {
		return 0, err
	}
	return int(v.(promql.Vector)[0].F), nil
}

// A replicaSet applies one log to three DBs, each at its own pace and with its own files.
type replicaSet struct {
	*testing.T
	log      [][]point
	came     map[point]uint64 // at which position
	replicas []*testReplica
}

type testReplica struct {
	set      *replicaSet
	dir      string
	db       *DB
	position uint64
}

func (r *testReplica) must(err error) {
	if err != nil {
		r.set.Helper()
		r.set.Fatal(err)
	}
}

func (r *testReplica) Position() uint64 { return r.position }

func (r *testReplica) Through(labels.Labels, uint64) (int64, error) { return math.MaxInt64, nil }

func (r *testReplica) Ask(_ context.Context, position uint64, request []byte, take func([]byte) (bool, error)) error {
	for _, peer := range r.set.replicas {
		if peer == r {
			continue
		}
		for peer.position < position {
			peer.apply()
		}
		reply, err := peer.db.ServeRepair(request, func(l labels.Labels) (func(int64) bool, error) {
			n, _ := strconv.Atoi(l.Get("n"))
			return func(t int64) bool { return r.set.came[point{n, t}] <= position }, nil
		})
		r.must(err)
		if enough, err := take(reply); enough || err != nil {
			return err
		}
	}
	return nil
}

func (r *testReplica) open() {
	cfg := configFor(r.dir)
	cfg.Peers = r
	db, state, err := Open(cfg)
	r.must(err)
	r.db, r.position = db, state.Position
}

func (r *testReplica) apply() {
	app := r.db.Appender(context.Background())
	for _, p := range r.set.log[r.position] {
		var err error
		l := labels.FromStrings("__name__", "m", "instance", strconv.Itoa(p.series/4), "n", strconv.Itoa(p.series))
		if p.series%7 == 0 {
			_, err = app.AppendHistogram(0, l, p.t, nil, &histogram.FloatHistogram{Sum: p.value(), Count: 1, ZeroCount: 1})
		} else {
			_, err = app.Append(0, l, p.t, p.value())
		}
		r.must(err)
	}
	r.must(app.Commit())
	r.position++
}

func (r *testReplica) save() {
	mark, err := r.db.Mark()
	r.must(err)
	r.must(mark.Save(State{Position: r.position}))
}

// check wants just the samples of the replica's own position: none that is missing, and none that a peer had early.
func (r *testReplica) check(when string) {
	r.set.Helper()
	counted, uncounted := countAll(r.db)
	found, err := readAll(r.db, math.MinInt64)
	err = errors.Join(err, uncounted)
	want := 0
	for p, position := range r.set.came {
		if position <= r.position && !found[p] {
			err = cmp.Or(err, fmt.Errorf("%v is missing", p))
		} else if position <= r.position {
			want++
		}
	}
	if err != nil || len(found) != want || counted != want {
		r.set.Fatalf("%s: %d samples, counted as %d, want %d: %v", when, len(found), counted, want, err)
	}
}

func newReplicaSet(t *testing.T, rng *rand.Rand) *replicaSet {
	const records, series = 40, 48
	s := &replicaSet{T: t, log: make([][]point, records), came: map[point]uint64{}}
	for i := range records - 8 {
		for _, n := range rng.Perm(series) {
			p, at := point{n, int64(i) * 60_000}, i
			if rng.IntN(5) == 0 { // It comes late.
				at += rng.IntN(records - i)
			}
			s.log[at], s.came[p] = append(s.log[at], p), uint64(at+1)
		}
	}
	for range 3 {
		r := &testReplica{set: s, dir: t.TempDir()}
		r.open()
		t.Cleanup(func() { r.must(r.db.Close()) })
		for end := uint64(records - 1 - rng.IntN(8)); r.position < end; {
			r.apply()
			if rng.IntN(6) == 0 {
				r.save()
				r.must(r.db.Compact(t.Context()))
			}
		}
		r.save()
		r.apply()
		s.replicas = append(s.replicas, r)
	}
	return s
}

// lostSpans returns the points that a replica cannot read by itself.
func (r *testReplica) lostSpans() map[point]bool {
	lostSpans := map[point]bool{}
	for _, id := range r.db.names.Load().live.Bundles() {
		var readBuffer bundle.ReadBuffer
		readBuffer.Start(id)
		for slot := range bundle.Size {
			readBuffer.Want(slot, bundle.Always)
		}
		for _, s := range r.db.segments {
			if index, err := s.load(); err != nil {
				readBuffer.Miss(readBuffer.Wanted, s.Span)
			} else {
				r.must(index.Read(&readBuffer))
			}
		}
		for _, h := range readBuffer.LostSpans {
			l, _ := r.db.names.Load().live.Labels(h.Ref)
			n, err := strconv.Atoi(l.Get("n"))
			for t := h.Span.First; t <= h.Span.Last && err == nil; t += 60_000 {
				lostSpans[point{n, t}] = true
			}
		}
	}
	return lostSpans
}

// harm flips a bit anywhere in most files, and now and then loses a segment.
func (r *testReplica) harm(rng *rand.Rand) {
	paths, err := listSegments(r.dir)
	r.must(err)
	if rng.IntN(8) == 0 {
		r.must(os.Remove(paths[0]))
		paths = paths[1:]
	}
	for _, path := range append(paths, filepath.Join(r.dir, manifestFile)) {
		data, err := os.ReadFile(path)
		r.must(err)
		if rng.IntN(4) > 0 {
			data[rng.IntN(len(data))] ^= 1 << rng.IntN(8)
		}
		r.must(os.WriteFile(path, data, 0o666))
	}
}

func FuzzDamageOnEveryReplicaLosesNothing(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		set := newReplicaSet(t, rng)
		var everywhere map[point]bool
		for i, r := range set.replicas {
			r.harm(rng)
			if rng.IntN(2) == 0 {
				r.must(r.db.Close())
				r.open()
			}
			lostSpans := r.lostSpans()
			maps.DeleteFunc(lostSpans, func(p point, _ bool) bool { return i > 0 && !everywhere[p] })
			everywhere = lostSpans
		}
		if len(everywhere) > 0 {
			if _, err := readAll(set.replicas[0].db, math.MinInt64); !errors.Is(err, ErrLost) {
				t.Fatalf("with the same samples damaged on all three, reading returned %v", err)
			}
			return
		}
		for _, r := range set.replicas {
			if rng.IntN(2) == 0 {
				r.check("damaged")
			}
			for range r.db.segments {
				r.must(r.db.Scrub(t.Context(), func(int) {}))
			}
			_, err := r.db.Repair(t.Context())
			r.must(err)
			r.save()
		}
		for _, r := range set.replicas {
			r.must(r.db.Close())
			r.open()
			r.db.cfg.Peers = alone{}
			r.check("repaired, and alone")
			snapshot, err := OpenSnapshot(r.dir)
			r.must(err)
			r.must(snapshot.Send(io.Discard)) // It checks every byte.
			snapshot.Close()
		}
	})
}

func TestDamageToWhatThePeersHaveExpiredIsNoLoss(t *testing.T) {
	const horizon = 20 * 60_000
	s := newReplicaSet(t, rand.New(rand.NewPCG(1, 0)))
	r := s.replicas[0]
	s.replicas[1].db.RaiseFloor(horizon)
	s.replicas[2].db.RaiseFloor(horizon / 2)
	r.must(r.db.Close())
	paths, err := listSegments(r.dir)
	r.must(err)
	for _, path := range paths {
		r.must(os.Remove(path))
	}
	r.open()
	_, err = readAll(r.db, math.MinInt64) // It meets the damage.
	r.must(err)
	_, err = r.db.Repair(t.Context())
	r.must(err)
	if _, lost := r.db.Damage(); lost > 0 || r.db.Horizon() != horizon/2 {
		t.Errorf("%d spans are lost, and the horizon is %d", lost, r.db.Horizon())
	}
	maps.DeleteFunc(s.came, func(p point, _ uint64) bool { return p.t < horizon/2 })
	r.check("after the repair")
}

// withHistoryBelowTheHorizon has the retention drop all samples, and then brings them again.
func withHistoryBelowTheHorizon(t *testing.T) *replicaSet {
	s := newReplicaSet(t, rand.New(rand.NewPCG(1, 0)))
	for _, r := range s.replicas {
		r.db.RaiseFloor(24 * hour)
		r.db.LowerFloor(0)
		for r.position = 0; r.position < uint64(len(s.log)); {
			r.apply()
		}
		r.save()
	}
	return s
}

func (r *testReplica) loseSegmentsAndRepair() (lost int) {
	r.must(r.db.Close())
	paths, err := listSegments(r.dir)
	r.must(err)
	for _, path := range paths {
		r.must(os.Truncate(path, 10))
	}
	r.open()
	_, _ = readAll(r.db, math.MinInt64) // It meets the damage.
	_, err = r.db.Repair(r.set.Context())
	r.must(err)
	_, lost = r.db.Damage()
	return lost
}

func TestHistoryBelowTheHorizonIsRepairedOrCountedAsLost(t *testing.T) {
	s := withHistoryBelowTheHorizon(t)
	r := s.replicas[0]
	if lost := r.loseSegmentsAndRepair(); lost > 0 {
		t.Errorf("beside whole peers, %d spans are lost", lost)
	}
	s.replicas = s.replicas[:1]
	r.check("repaired, and alone")
	if r.loseSegmentsAndRepair() == 0 {
		t.Error("the last copy has gone, and nothing counts as lost")
	}
}

func TestAReplicaStillLacksWhatItAloneDroppedOnceTheFloorIsLowered(t *testing.T) {
	f := withEverything(t)
	f.db.RaiseFloor(1)
	f.db.SetRetention(0, 1)
	f.db.expire(time.Now())
	due := f.db.DueWholeFrom()
	f.db.RaiseWholeFrom(due)
	f.db.expire(time.Now().Add(notice))
	f.db.LowerFloor(0)
	f.save()
	f.close()
	db, _, err := Open(configFor(f.dir))
	f.must(err)
	defer db.Close()
	if got := db.Usage(); due <= 1 || got != (Usage{LacksBefore: due}) || db.WholeFrom() != due {
		t.Errorf("having dropped all before %d, its usage is %+v, and all are whole from %d", due, got, db.WholeFrom())
	}
}

func TestTheLimitOnSizeDropsNothingUntilTheLogAllows(t *testing.T) {
	f := withEverything(t)
	f.db.cfg.Peers = &testReplica{}
	f.db.SetRetention(0, 1)
	f.db.expire(time.Now())
	f.db.expire(time.Now().Add(notice))
	f.check()
	due := f.db.DueWholeFrom()
	f.db.RaiseWholeFrom(due)
	f.db.expire(time.Now().Add(notice))
	if got := f.db.Usage(); due == 0 || got != (Usage{Dropped: due, LacksBefore: due, Full: true}) {
		t.Errorf("once it may drop all before %d, its usage is %+v", due, got)
	}
}

func TestTimeThatEveryReplicaHasLostIsNotedOnce(t *testing.T) {
	set := newReplicaSet(t, rand.New(rand.NewPCG(1, 0)))
	for _, r := range set.replicas {
		r.must(r.db.Close())
		paths, err := listSegments(r.dir)
		r.must(err)
		for _, path := range paths {
			r.must(os.Truncate(path, 10))
		}
		r.open()
	}
	for _, r := range set.replicas {
		before := r.lostSpans()
		_, err := r.db.Repair(t.Context())
		r.must(err)
		for _, s := range r.db.segments {
			for i, lost := range s.Lost {
				repeats := func(other bundle.LostSpan) bool { return other.Ref == lost.Ref && other.Span.Overlaps(lost.Span) }
				if slices.ContainsFunc(s.Lost[:i], repeats) {
					t.Fatalf("one file has %d lost spans, and %v more than once", len(s.Lost), lost)
				}
				l, _ := r.db.names.Load().live.Labels(lost.Ref)
				maps.DeleteFunc(before, func(p point, _ bool) bool { return strconv.Itoa(p.series) == l.Get("n") && lost.Span.Has(p.t) })
			}
		}
		if _, err := readAll(r.db, math.MinInt64); !errors.Is(err, ErrLost) || len(before) > 0 {
			t.Errorf("%d lost samples are no longer noted, and reading returned %v", len(before), err)
		}
	}
}
