package rawstore

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/wire/refusal"
)

// failReads has every read of some files fail with EIO, as those of a process's unmapped memory do. No DB may have them open.
func failReads(t *testing.T, paths ...string) (mend func()) {
	t.Helper()
	away := t.TempDir()
	for _, path := range paths {
		if err := errors.Join(os.Rename(path, filepath.Join(away, filepath.Base(path))), os.Symlink("/proc/self/mem", path)); err != nil {
			t.Fatal(err)
		}
	}
	return func() {
		for _, path := range paths {
			if err := errors.Join(os.Remove(path), os.Rename(filepath.Join(away, filepath.Base(path)), path)); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestAReadErrorThatPassesLosesNothing(t *testing.T) {
	f := withEverything(t)
	f.close()
	mend := failReads(t, f.segmentFiles()...)
	db, _, err := Open(configFor(f.dir))
	f.must(err)
	if _, err := readAll(db, math.MinInt64); !errors.Is(err, ErrDamaged) || errors.Is(err, ErrLost) {
		t.Errorf("reading returned %v, want ErrDamaged", err)
	}
	if n, err := db.Repair(t.Context()); n > 0 || err == nil {
		t.Fatalf("%d segments were written anew without their samples", n)
	}
	f.must(db.Close())
	mend()
	f.open()
}

func TestNothingIsGivenUpWhileAnotherReplicaCannotRead(t *testing.T) {
	set := newReplicaSet(t, rand.New(rand.NewPCG(1, 0)))
	var mends []func()
	for i, r := range set.replicas {
		r.must(r.db.Close())
		paths, err := listSegments(r.dir)
		r.must(err)
		if i > 0 {
			mends = append(mends, failReads(t, paths...))
		} else {
			r.must(os.Remove(paths[0]))
		}
		r.open()
	}
	first := set.replicas[0]
	if _, err := readAll(first.db, math.MinInt64); errors.Is(err, ErrLost) {
		t.Errorf("reading returned %v", err)
	}
	if n, _ := first.db.Repair(t.Context()); n > 0 {
		t.Fatal("a segment was written anew without its samples")
	}
	for i, r := range set.replicas[1:] {
		r.must(r.db.Close())
		mends[i]()
		r.open()
	}
	_, err := first.db.Repair(t.Context())
	first.must(err)
	first.db.cfg.Peers = alone{}
	first.check("repaired, and alone")
}

func TestAManifestThatCannotBeReadIsLeftAlone(t *testing.T) {
	f := withEverything(t)
	f.close()
	mend := failReads(t, filepath.Join(f.dir, manifestFile))
	if _, _, err := Open(configFor(f.dir)); err == nil {
		t.Fatal("it opened without its manifest")
	}
	if has, err := Segments(f.dir); has != nil || err != nil {
		t.Errorf("a peer's checkpoint could not replace it: %v, %v", has, err)
	}
	mend()
	f.open()
}

func TestAFailedReadForSummariesIsARefusal(t *testing.T) {
	f := withEverything(t)
	q, err := f.db.Querier(math.MinInt64, math.MaxInt64)
	f.must(err)
	set := q.Select(t.Context(), true, nil)
	set.Next()
	names := shape.Of(set.At().Labels())
	f.must(q.Close())
	f.close()
	failReads(t, f.segmentFiles()...)
	db, _, err := Open(configFor(f.dir))
	f.must(err)
	defer db.Close()
	err = db.Read(make([]promql.Series, 1), names, make([]storage.SeriesRef, 1), []int64{0}, math.MaxInt64)
	if refused, ok := errors.AsType[*refusal.Error](err); !ok || refused.Reason != refusal.Unavailable {
		t.Errorf("it fails with %v, which would count against the expression", err)
	}
}
