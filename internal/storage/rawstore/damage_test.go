package rawstore

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/rawstore/catalog"
)

func flipBit(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[len(data)-180] ^= 4 // Among the samples, just before the two indexes.
	return os.WriteFile(path, data, 0o666)
}

func TestACheckpointWithNoManifestIsSetAside(t *testing.T) {
	for _, harm := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 20) }} {
		f := withEverything(t)
		f.close()
		f.must(harm(filepath.Join(f.dir, manifestFile)))
		if _, _, err := Open(configFor(f.dir)); !errors.Is(err, ErrDamaged) {
			t.Fatalf("Open returned %v, want ErrDamaged", err)
		}
		_, err := os.Stat(filepath.Join(f.dir, damagedDir))
		f.must(err)
		f.saved, f.position = map[point]bool{}, 0
		f.open()
	}
}

// With no other replica, what is damaged is refused for good, and nothing else is.
func TestDamageIsNeverSilent(t *testing.T) {
	harms := map[string]func(path string) error{
		"flipped":   flipBit,
		"cut short": func(path string) error { return os.Truncate(path, 20) },
		"missing":   os.Remove,
	}
	whole := withEverything(t)
	whole.close()
	for i, path := range whole.segmentFiles() {
		for name, harm := range harms {
			t.Run(fmt.Sprint(i, " ", name), func(t *testing.T) {
				f := &fixture{T: t, dir: t.TempDir()}
				f.must(os.CopyFS(f.dir, os.DirFS(whole.dir)))
				f.must(harm(filepath.Join(f.dir, filepath.Base(path))))
				for range 2 { // The second time, it has been written anew.
					db, _, err := Open(configFor(f.dir))
					f.must(err)
					if _, err := readAll(db, math.MinInt64); !errors.Is(err, ErrLost) {
						t.Errorf("reading returned %v, want ErrLost", err)
					}
					if n, err := countAll(db); !errors.Is(err, ErrLost) && n != len(whole.points) {
						t.Errorf("aggregates counted %d samples of %d, with %v", n, len(whole.points), err)
					}
					_, err = readAll(db, 12*hour)
					f.must(err)
					_, err = db.Repair(t.Context())
					f.must(err)
					if waiting, lost := db.Damage(); waiting > 0 || lost == 0 {
						t.Errorf("%d segments wait for repair, and %d spans are lost", waiting, lost)
					}
					mark, err := db.Mark()
					f.must(err)
					f.must(errors.Join(mark.Save(State{}), db.Close()))
				}
			})
		}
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

func TestSnapshotIsInstalledWholeOrNotAtAll(t *testing.T) {
	sender := withEverything(t)
	snapshot, err := OpenSnapshot(sender.dir)
	sender.must(err)
	defer snapshot.Close()
	saved, position := sender.saved, sender.position

	// The sender moves on while the snapshot is open.
	sender.hours(12, 20)
	sender.save()
	var stream bytes.Buffer
	sender.must(snapshot.Send(&stream))

	f := start(t)
	f.add(point{4, 4})
	f.save()
	whole := stream.Bytes()
	flipped := bytes.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	for _, bad := range [][]byte{nil, whole[:40], whole[:len(whole)-1], flipped} {
		f.close()
		if Install(f.dir, bytes.NewReader(bad)) == nil {
			t.Fatalf("installed a bad snapshot of %d bytes", len(bad))
		}
		f.open()
	}

	f.close()
	f.must(Install(f.dir, &stream))
	f.saved, f.position = saved, position
	f.open()
}

func FuzzManifest(f *testing.F) {
	none, _ := catalog.New("instance").Snapshot(0, nil)
	encoded, err := manifest{Position: 1, Files: []file{{ID: 1, Size: 2, CRC: 3}}, data: []byte("state")}.encode(none)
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

func TestEveryFlippedBitAmongAggregatesIsNoticed(t *testing.T) {
	f := start(t)
	f.scrape(0, 20*hour)
	f.save()
	s := f.db.segments[0]
	sound, err := os.ReadFile(s.path)
	f.must(err)
	for at := 0; at < len(sound); at += 1 + at/16 {
		damaged := bytes.Clone(sound)
		damaged[at] ^= 1
		f.must(os.WriteFile(s.path, damaged, 0o666))
		s.damaged.Store(false)
		if n, err := countAll(f.db); err == nil && n != len(f.points) || at < 16 && (err != nil || !s.damaged.Load()) {
			t.Fatalf("with byte %d flipped, %d samples of %d were counted, with %v", at, n, len(f.points), err)
		}
	}
}

func TestWhatWasSetAsideOutlastsTheNextTime(t *testing.T) {
	f := withEverything(t)
	had := len(f.segmentFiles())
	for range 2 {
		f.close()
		f.must(os.Truncate(filepath.Join(f.dir, manifestFile), 20))
		if _, _, err := Open(configFor(f.dir)); !errors.Is(err, ErrDamaged) {
			t.Fatalf("Open returned %v, want ErrDamaged", err)
		}
		f.saved, f.position = map[point]bool{}, 0
		f.open()
	}
	if kept, _ := filepath.Glob(filepath.Join(f.dir, damagedDir, "*", segmentPrefix+"*")); len(kept) != had {
		t.Errorf("%d files of %d are left", len(kept), had)
	}
}

func TestAFileWithLostSamplesIsCleanedOfDeletedOnes(t *testing.T) {
	f := withEverything(t)
	f.close()
	f.must(flipBit(f.segmentFiles()[0]))
	db, _, err := Open(configFor(f.dir))
	f.must(err)
	defer db.Close()
	_, _ = readAll(db, math.MinInt64) // It meets the damage.
	_, err = db.Repair(t.Context())
	f.must(err)
	deleteAndClean := func(last int64) (lost int) {
		f.must(db.Delete([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "n", ".+")}, math.MinInt64, last, func([]labels.Labels) {}))
		for range 2 + len(db.segments) {
			f.must(db.Compact(t.Context()))
		}
		if len(db.tombstones) > 0 {
			t.Error("deleted samples are still on the disk")
		}
		_, lost = db.Damage()
		return lost
	}
	scarred := db.segments[slices.IndexFunc(db.segments, func(s *stored) bool { return len(s.Lost) > 0 })]
	lost := deleteAndClean(scarred.Lost[0].Span.Last - 1)
	if _, err := readAll(db, math.MinInt64); lost == 0 || !errors.Is(err, ErrLost) {
		t.Errorf("%d spans are still lost, and reading returned %v", lost, err)
	}
	if lost := deleteAndClean(math.MaxInt64); lost > 0 {
		t.Errorf("%d spans that were deleted are still refused", lost)
	}
}

func TestAMergeThatMeetsDamageFailsWhateverItReadsNext(t *testing.T) {
	f := start(t)
	for at := range int64(2) {
		f.add(point{1, at + 1})
		f.save()
	}
	inputs := slices.Clone(f.db.segments)
	_, err := inputs[0].load()
	f.must(errors.Join(err, os.Truncate(inputs[0].path, 0)))
	if err := f.db.merge(t.Context(), inputs, nil); len(inputs) != 2 || !errors.Is(err, ErrDamaged) {
		t.Errorf("merging %d segments returned %v", len(inputs), err)
	}
}
