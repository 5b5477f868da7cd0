package backup

import (
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"vouch/internal/storage/backup/place"
)

const (
	nameLayout  = "20060102T150405.000Z"
	segmentsDir = "segments"
	// beganFile is written before anything else, so that no other command prunes what this backup is about to rely on.
	beganFile = "began"
	// abandonedAfter is when a backup that has not finished is taken to have crashed.
	abandonedAfter = 24 * time.Hour
)

// A Series is a folder of backups that share their segments.
type Series struct{ at place.Place }

// CheckSeries fails unless servers of a format can restore a backup of a series. One from before an upgrade is the only way back.
func CheckSeries(format int) error {
	const firstWithSeries = 6
	if format < firstWithSeries {
		return fmt.Errorf("the cluster has format %d, and its version of Vouch cannot restore an incremental backup; leave out --keep until the servers are upgraded", format)
	}
	return nil
}

// OpenSeries returns the series in a folder or at an s3:// URL. It need have no backup yet.
func OpenSeries(ctx context.Context, location string) (Series, error) {
	at, err := place.Of(ctx, location)
	return Series{at}, err
}

// Newest opens the series' newest backup. If the place is one backup and no series, it opens that.
func (s Series) Newest() (*Backup, error) {
	files, err := s.at.List()
	if err != nil {
		return nil, err
	}
	if names := finished(files); len(names) > 0 {
		return open(s.at.At(names[0]))
	}
	return open(s.at)
}

// Begin starts a backup, which will use the segments of the newest one from the same history of the log.
func (s Series) Begin(history string, now time.Time) (*Writer, error) {
	if _, err := readFile(s.at, manifestFile); err == nil {
		return nil, fmt.Errorf("%s is a single backup, and no series; give --keep a folder of its own", s.at)
	}
	name := now.UTC().Format(nameLayout)
	w := &Writer{at: s.at.At(name), name: name, segments: s.at.At(segmentsDir)}
	if found, err := w.at.List(); err != nil {
		return nil, err
	} else if len(found) > 0 {
		return nil, fmt.Errorf("%s is not empty; try again", w.at)
	}
	if err := w.at.Put(beganFile, func(io.Writer) error { return nil }); err != nil {
		return nil, err
	}
	files, err := s.at.List()
	if err != nil {
		return nil, err
	}
	for _, earlier := range finished(files) {
		if m, err := readManifest(s.at.At(earlier)); err == nil && m.History == history {
			w.previous, w.reusable = &Backup{m, s.at.At(earlier)}, stillThere(m, files)
			break
		}
	}
	return w, nil
}

// stillThere returns a backup's segments, but for those that have been deleted or cut short.
func stillThere(m Manifest, files map[string]int64) map[string]map[uint64]Segment {
	there := map[string]map[uint64]Segment{}
	for _, p := range m.Pieces {
		there[p.Stream] = map[uint64]Segment{}
		for _, s := range p.Segments {
			if size, ok := files[s.path()]; ok && size == s.Bytes {
				there[p.Stream][s.ID] = s
			}
		}
	}
	return there
}

func (s Segment) path() string { return path.Join(segmentsDir, s.Name) }

// Discard deletes what a backup that failed has written.
func (s Series) Discard(w *Writer) error {
	files, err := s.at.List()
	if _, whole := files[path.Join(w.name, manifestFile)]; err != nil || whole { // Only the last reply was lost.
		return err
	}
	return s.remove(files, func(file string) bool { return writerOf(file) == w.name })
}

// Prune deletes all but keep of the backups up to newest, and then the files that no backup needs. It leaves the backups
// of other histories alone: a cluster that was founded anew by mistake must not push out the last good one. Nor must one that has lost
// data, so a backup also stays while all newer ones have lost something that it has not.
func (s Series) Prune(newest *Backup, keep int, now time.Time, losses ReadLosses) error {
	files, err := s.at.List()
	if err != nil {
		return err
	}
	lostInAll, err := losses(newest)
	if err != nil {
		return err
	}
	last := path.Base(newest.Location())
	kept := map[string]bool{} // names of backups, and paths of segments
	var doomed []string
	counted := 0
	for _, name := range finished(files) {
		m, err := readManifest(s.at.At(name))
		if err != nil {
			return fmt.Errorf("%w; or delete its folder", err) // Nothing says which segments it needs.
		}
		if m.History == newest.History && name <= last {
			counted++
			isLastCopy := lostInAll.narrow(&Backup{m, s.at.At(name)}, losses)
			if counted > keep && !isLastCopy {
				doomed = append(doomed, name)
				continue
			}
		}
		kept[name] = true
		for _, p := range m.Pieces {
			for _, segment := range p.Segments {
				kept[segment.path()] = true
			}
		}
	}
	// In this order, an interruption leaves nothing that looks like a backup, or like one under way.
	for _, name := range doomed {
		for _, file := range []string{beganFile, manifestFile} {
			if err := s.at.At(name).Remove(file); err != nil {
				return err
			}
		}
	}
	running := underWay(files, now)
	return s.remove(files, func(file string) bool {
		name := writerOf(file)
		if name == "" || name > last {
			return false
		}
		if path.Dir(file) == segmentsDir {
			return !kept[file] && len(running) == 0
		}
		return !kept[name] && !slices.Contains(running, name)
	})
}

func (s Series) remove(files map[string]int64, unwanted func(file string) bool) error {
	for file := range files {
		if !unwanted(file) {
			continue
		}
		if err := s.at.Remove(file); err != nil {
			return err
		}
	}
	return nil
}

// writerOf names the backup that wrote a file of a series. It returns "" for a file that somebody else put there.
func writerOf(file string) string {
	name := path.Dir(file)
	if name == segmentsDir {
		name, _, _ = strings.Cut(path.Base(file), "-")
	}
	if _, err := time.Parse(nameLayout, name); err != nil {
		return ""
	}
	return name
}

// having names the backups that have some file, the newest first.
func having(base string, files map[string]int64) (names []string) {
	for file := range files {
		if name := writerOf(file); name != "" && path.Base(file) == base {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	slices.Reverse(names)
	return names
}

func finished(files map[string]int64) []string { return having(manifestFile, files) }

func underWay(files map[string]int64, now time.Time) []string {
	oldest := now.Add(-abandonedAfter).UTC().Format(nameLayout)
	done := finished(files)
	return slices.DeleteFunc(having(beganFile, files), func(name string) bool { return name < oldest || slices.Contains(done, name) })
}
