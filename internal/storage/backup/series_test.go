package backup

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/storage/backup/place"
)

// A site takes backups of one shard, a minute apart.
type site struct {
	*testing.T
	Series
	dir     string
	history string
	now     time.Time
	sent    []uint64 // the segments of the last backup that it did not already have
}

func newSite(t *testing.T) *site {
	s := &site{T: t, dir: t.TempDir(), history: "a/1", now: time.Unix(1.8e9, 0)}
	var err error
	s.Series, err = OpenSeries(t.Context(), s.dir)
	s.must(err)
	return s
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) begin() (*Writer, error) {
	s.now = s.now.Add(time.Minute)
	return s.Begin(s.history, s.now)
}

// finish writes a piece that reads "[1 2]: 1 2" for the segments 1 and 2.
func (s *site) finish(w *Writer, segments ...uint64) (*Backup, error) {
	s.sent = nil
	piece, err := w.Add("shard-0", func(p *PieceWriter) (uint64, error) {
		_, err := fmt.Fprint(p, segments, ":")
		for _, id := range segments {
			err = errors.Join(err, p.Segment(id, func(w io.Writer) error {
				s.sent = append(s.sent, id)
				_, err := fmt.Fprint(w, " ", id)
				return err
			}))
		}
		return 1, err
	})
	if err != nil {
		return nil, err
	}
	return w.Finish(Manifest{History: s.history, Pieces: []Piece{piece}})
}

func (s *site) try(keep int, segments ...uint64) error {
	w, err := s.begin()
	if err != nil {
		return err
	}
	b, err := s.finish(w, segments...)
	if err != nil {
		return err
	}
	return s.Prune(b, keep, s.now, s.losses)
}

// losses takes a segment from 100 on to have lost something.
func (s *site) losses(b *Backup) (Losses, error) {
	lost := Losses{}
	for _, segment := range b.Pieces[0].Segments {
		if segment.ID >= 100 {
			lost[fmt.Sprint(segment.ID)] = []Span{{}}
		}
	}
	return lost, nil
}

func (s *site) take(keep int, segments ...uint64) {
	s.Helper()
	s.must(s.try(keep, segments...))
}

// contents reads every backup that has a manifest, the newest first.
func (s *site) contents() (all []string) {
	files, err := s.at.List()
	s.must(err)
	for _, name := range finished(files) {
		var text []byte
		b, err := Open(s.Context(), filepath.Join(s.dir, name))
		if err == nil {
			err = b.Read(b.Pieces[0], func(r io.Reader) (err error) { text, err = io.ReadAll(r); return err })
		}
		if err != nil {
			text = []byte(err.Error())
		}
		all = append(all, string(text))
	}
	return all
}

func (s *site) segmentFiles() []string {
	paths, err := filepath.Glob(filepath.Join(s.dir, segmentsDir, "*"))
	s.must(err)
	return paths
}

func (s *site) want(segmentFiles int, contents ...string) {
	s.Helper()
	if got, files := s.contents(), s.segmentFiles(); !slices.Equal(got, contents) || len(files) != segmentFiles {
		s.Fatalf("it holds %q in %d segments, want %q in %d", got, len(files), contents, segmentFiles)
	}
}

func TestASeriesCopiesEachSegmentOnceAndKeepsTheNewest(t *testing.T) {
	s := newSite(t)
	s.must(os.WriteFile(filepath.Join(s.dir, "notes.txt"), nil, 0o600))
	s.take(2, 1, 2)
	s.take(2, 2, 3)
	if !slices.Equal(s.sent, []uint64{3}) {
		t.Errorf("the second backup copied %v", s.sent)
	}
	s.want(3, "[2 3]: 2 3", "[1 2]: 1 2")
	s.take(2, 4, 2)
	s.want(3, "[4 2]: 4 2", "[2 3]: 2 3")
	if left, _ := os.ReadDir(s.dir); len(left) != 4 {
		t.Errorf("beside two backups, the segments and the notes, there is %v", left)
	}
	newest, err := s.Newest()
	s.must(err)
	if _, err := Open(t.Context(), s.dir); err == nil || !strings.HasSuffix(err.Error(), "the newest, "+newest.Location()) {
		t.Errorf("opening the series as a backup gives %v", err)
	}
}

func TestAnotherClustersBackupsAreNeitherUsedNorPushedOut(t *testing.T) {
	s := newSite(t)
	s.take(1, 1)
	s.history = "b/1"
	s.take(1, 1)
	s.want(2, "[1]: 1", "[1]: 1")
	s.take(1)
	s.want(1, "[]:", "[1]: 1")
}

// A dying place takes so many changes, and then no more.
type dying struct {
	place.Place
	left *int
}

var errDead = errors.New("dead")

func (d dying) At(path string) place.Place { return dying{d.Place.At(path), d.left} }

func (d dying) change(do func() error) error {
	if *d.left--; *d.left < 0 {
		return errDead
	}
	return do()
}

func (d dying) Put(name string, fill func(io.Writer) error) error {
	return d.change(func() error { return d.Place.Put(name, fill) })
}

func (d dying) Remove(name string) error {
	return d.change(func() error { return d.Place.Remove(name) })
}

func TestABackupThatDiesAtAnyPointHarmsNoOtherAndIsClearedAway(t *testing.T) {
	for changes, died := 0, true; died; changes++ {
		s := newSite(t)
		s.take(1, 1, 2)
		sound := s.at
		s.at = dying{sound, new(changes)}
		died = s.try(1, 2, 3, 4) != nil
		s.at = sound

		before, after := "[1 2]: 1 2", "[2 3 4]: 2 3 4"
		if got := strings.Join(s.contents(), ""); got != before && got != after+before && got != after {
			t.Fatalf("after %d changes it holds %s", changes, got)
		}
		s.now = s.now.Add(abandonedAfter)
		s.take(1, 2, 5)
		s.want(2, "[2 5]: 2 5")
		if files, _ := sound.List(); len(files) != 5 {
			t.Fatalf("after %d changes, a day later it has %v", changes, slices.Sorted(maps.Keys(files)))
		}
	}
}

func TestABackupThatIsOvertakenKeepsWhatItReliesOn(t *testing.T) {
	s := newSite(t)
	s.take(1, 1, 2)
	slow, err := s.begin()
	s.must(err)
	s.take(1, 7)
	b, err := s.finish(slow, 1, 3)
	s.must(err)
	s.must(s.Prune(b, 1, s.now, s.losses))
	s.want(3, "[7]: 7", "[1 3]: 1 3")
}

func TestABackupThatIsDiscardedHoldsUpNoPruning(t *testing.T) {
	s := newSite(t)
	s.take(1, 1)
	failed, err := s.begin()
	s.must(err)
	s.must(s.Discard(failed))
	s.take(1, 2)
	s.want(1, "[2]: 2")
}

func TestADamagedSegmentIsNamedAndCopiedAgainOnceItIsDeleted(t *testing.T) {
	for i := range 3 {
		s := newSite(t)
		s.take(1, 1, 2, 3)
		damaged := s.segmentFiles()[i]
		s.must(os.WriteFile(damaged, []byte(" 9"), 0o600))
		s.want(3, fmt.Sprintf("cannot use %s: %v", damaged, errDamaged))
		s.must(os.Remove(damaged))
		s.want(2, damaged+" is missing, or does not have 2 bytes; copy the backup again, or use another")
		s.take(1, 1, 2, 3)
		s.want(3, "[1 2 3]: 1 2 3")
	}
}

func TestASeriesIsOnlyForServersThatCanRestoreIt(t *testing.T) {
	if older, first := CheckSeries(5), CheckSeries(6); older == nil || first != nil {
		t.Errorf("format 5 gets %v, and format 6 %v", older, first)
	}
}

func TestTheLastBackupFromBeforeALossStays(t *testing.T) {
	s := newSite(t)
	for _, segments := range [][]uint64{{1}, {1, 2}, {101, 2}, {101, 2, 3}, {101, 102, 3}, {101, 102, 4}} {
		s.take(1, segments...)
	}
	if got := s.contents(); !slices.Equal(got, []string{"[101 102 4]: 101 102 4", "[101 2 3]: 101 2 3", "[1 2]: 1 2"}) {
		t.Errorf("after two losses, the series has %q", got)
	}
	s.take(1, 4)
	if got := s.contents(); len(got) != 1 {
		t.Errorf("once the retention has passed them, it has %q", got)
	}
}
