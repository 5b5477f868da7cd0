package history

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"

	"vouch/internal/roster/moved"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/rawstore/bundle"
)

const someDay moved.Date = 20_000 * moved.DayLength

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A sample is a histogram if its metric is h.
type sample struct {
	metric string
	at     int64
	value  float64
}

func cargoOf(t *testing.T, b *Bucket, samples []sample) Cargo {
	db, _, err := rawstore.Open(rawstore.Config{Dir: t.TempDir(), ProducerLabel: "instance"})
	must(t, err)
	t.Cleanup(func() { db.Close() })
	to := db.Appender(t.Context())
	for _, s := range samples {
		name, at := labels.FromStrings("__name__", s.metric, "instance", "a"), int64(someDay)+s.at
		if s.metric == "h" {
			_, err = to.AppendHistogram(0, name, at, nil, tsdbutil.GenerateTestFloatHistogram(int64(s.value)))
		} else {
			_, err = to.Append(0, name, at, s.value)
		}
		must(t, err)
	}
	must(t, to.Commit())
	return Cargo{Reading: Reading{Bucket: b, Owner: Owner{ProducerLabel: "instance", Shards: 1}, Shown: bundle.Always},
		Move: &moved.Move{Date: someDay}, Disk: db, Pace: func() error { return nil }}
}

func TestASecondReplicaFindsAnyDifference(t *testing.T) {
	b := New(Config{Location: t.TempDir(), CacheBytes: 1 << 20})
	own := []sample{{"b", 0, 0}, {"b", moved.DayLength - 1, math.NaN()}, {"h", 5, 1}, {"x", 7, 1}}
	object, err := cargoOf(t, b, own).Upload(t.Context(), "a.day")
	must(t, err)
	check := func(samples []sample) error {
		c := cargoOf(t, b, samples)
		c.Move.Uploaded = &object
		return c.Check(t.Context())
	}
	must(t, check(append(own, sample{"b", moved.DayLength, 1}, sample{"c", -1, 1})))
	with := func(i int, s sample) []sample { return slices.Replace(slices.Clone(own), i, i+1, s) }
	for name, samples := range map[string][]sample{
		"the other zero":    with(0, sample{"b", 0, math.Copysign(0, -1)}),
		"another NaN":       with(1, sample{"b", moved.DayLength - 1, math.Float64frombits(0x7ff8000000000123)}),
		"another histogram": with(2, sample{"h", 5, 2}),
		"another time":      with(3, sample{"x", 8, 1}),
		"another name":      with(3, sample{"y", 7, 1}),
		"one more sample":   append(own, sample{"x", 9, 1}),
		"a first series":    append(own, sample{"a", 9, 1}),
		"a last series":     append(own, sample{"z", 9, 1}),
		"one sample less":   own[1:],
		"one series less":   own[:3],
		"nothing":           nil,
	} {
		if err := check(samples); !errors.Is(err, ErrDiffers) {
			t.Errorf("a replica with %s gets %v", name, err)
		}
	}
	path := filepath.Join(b.Location(), object.Name)
	sound, err := os.ReadFile(path)
	must(t, err)
	for at := len(magic); at < int(object.Contents.At+object.Contents.Bytes); at += 7 { // The cache has the sound object all along.
		flipped := slices.Clone(sound)
		flipped[at] ^= 1
		must(t, os.WriteFile(path, flipped, 0o666))
		if err := check(own); !errors.Is(err, ErrDamaged) {
			t.Errorf("with byte %d flipped, the check gives %v", at, err)
		}
	}
}

// A sweeping has a bucket with two histories of one shard: the first, and a trial restore.
type sweeping struct {
	*Bucket
	t   *testing.T
	now time.Time
}

var first, trial = Lineage{"c", "first"}, Lineage{"c", "trial"}

func (s *sweeping) put(name string) string {
	at, err := s.place(s.t.Context())
	must(s.t, errors.Join(err, at.Put(name, func(w io.Writer) error { _, err := w.Write([]byte("{")); return err })))
	return name
}

func (s *sweeping) object(l Lineage, begun uint64) string {
	return s.put(l.NameOf(0, &moved.Move{Date: someDay, Begun: begun}))
}

func (s *sweeping) list(l Lineage, server string, list List) {
	list.Shards, list.Written, list.Grace = max(1, list.Shards), s.now, max(time.Hour, list.Grace)
	must(s.t, s.SaveList(s.t.Context(), l, server, list))
}

// after lets some time pass, sweeps, and returns the objects that are left.
func (s *sweeping) after(d, leapt time.Duration, current ...*moved.Days) (left []string, failure error) {
	s.now = s.now.Add(d)
	_, failure = s.Sweep(s.t.Context(), first, current, s.now, leapt)
	at, err := s.place(s.t.Context())
	must(s.t, err)
	files, err := at.At("c/days").List()
	must(s.t, err)
	for name := range maps.Keys(files) {
		left = append(left, "c/days/"+name)
	}
	return left, failure
}

func TestASweepDeletesOnlyWhatNobodyNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(s *sweeping, object string)
		begun   uint64
		stays   bool
		fails   bool
	}{
		"in no list":               {func(*sweeping, string) {}, 5, false, false},
		"begun after the list":     {func(*sweeping, string) {}, 11, true, false},
		"moving":                   {func(s *sweeping, _ string) { s.list(first, "b", List{Position: 12, Moving: 5}) }, 5, true, false},
		"listed":                   {func(s *sweeping, o string) { s.list(first, "b", List{Position: 12, Objects: []string{o}}) }, 5, true, false},
		"listed by one that left":  {func(s *sweeping, o string) { s.list(first, "b", List{Position: 8, Objects: []string{o}}) }, 5, false, false},
		"listed by a trial":        {func(s *sweeping, o string) { s.list(trial, "a", List{Position: 1, Objects: []string{o}}) }, 5, true, false},
		"within a trial's grace":   {func(s *sweeping, _ string) { s.list(trial, "a", List{Grace: 1000 * time.Hour}) }, 5, true, false},
		"a trial has half a list":  {func(s *sweeping, _ string) { s.list(trial, "a", List{Shards: 2}) }, 5, true, true},
		"a trial's list is broken": {func(s *sweeping, _ string) { s.put("c/lists/trial/shard-0-a.json") }, 5, true, true},
		"there are no lists":       {func(s *sweeping, _ string) { os.RemoveAll(filepath.Join(s.Location(), "c/lists")) }, 5, true, true},
	} {
		s := &sweeping{New(Config{Location: t.TempDir()}), t, time.UnixMilli(int64(someDay))}
		s.list(first, "a", List{Position: 10})
		object, foreign := s.object(first, c.begun), s.put("c/days/notes.txt")
		c.prepare(s, object)
		for i, d := range []time.Duration{0, 59 * time.Minute, 2 * time.Hour, 2 * time.Hour} {
			left, err := s.after(d, 0)
			isUndecided := i == 2 && !c.stays // A server's last list lapses only now.
			if has := slices.Contains(left, object); has != (c.stays || i < 2) && !isUndecided {
				t.Errorf("%s: after sweep %d, the objects are %v", name, i, left)
			} else if (err != nil) != c.fails || !slices.Contains(left, foreign) {
				t.Errorf("%s: sweep %d gives %v, and leaves %v", name, i, err, left)
			}
		}
	}
}

func TestAGraceBeginsAgainAndOutlastsALeap(t *testing.T) {
	s := &sweeping{New(Config{Location: t.TempDir()}), t, time.UnixMilli(int64(someDay))}
	s.list(first, "a", List{Position: 10})
	listing := (*moved.Days)(nil).With(moved.Day{Date: someDay, Object: moved.Object{Name: s.object(first, 5)}})
	var counts []int
	note := func(left []string, err error) {
		must(t, err)
		counts = append(counts, len(left))
	}
	note(s.after(0, 0))
	note(s.after(2*time.Hour, 0, listing))
	note(s.after(time.Minute, 0))
	note(s.after(100*time.Hour, 100*time.Hour))
	note(s.after(time.Hour, 0))
	if fmt.Sprint(counts) != "[1 1 1 1 0]" {
		t.Errorf("the sweeps leave %v objects", counts)
	}
}
