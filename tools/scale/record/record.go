// Package record is what each program of a run writes down, and how those parts merge.
package record

import (
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"vouch/tools/scale/api"
	"vouch/tools/scale/world"
)

const suffix = ".record"

// A Run is what all parts of one run agree on.
type Run struct {
	Seed   uint64
	Scale  float64
	Shapes world.Shapes
	world.Schedule
}

// Fleet returns the run's fleet.
func (r Run) Fleet() *world.Fleet {
	f := world.NewFleet(r.Seed, r.Scale)
	f.Shapes = r.Shapes
	return f
}

// A Record is one program's part of a run, or all of them together. It is not safe for concurrent use.
type Record struct {
	Run
	Timeline
	Ledgers  []Ledger
	Answers  []Answer
	Readings []Reading
	Marks    []Mark
	Slow     map[int][]Refresh // by tick
	Skews    []api.Skew        // of the machines that send and ask
	Broken   []string          // promises, with the evidence
}

// A Mark is something that happened to the cluster.
type Mark struct {
	Name     string
	From, To time.Time
}

// New returns an empty record.
func New(run Run) *Record {
	return &Record{Run: run, Slow: map[int][]Refresh{}, Timeline: Timeline{Origin: run.Start, Sums: map[Cell]float64{}, Histograms: map[Cell]Histogram{}}}
}

// Write replaces the named part in dir, all at once.
func (r *Record) Write(dir, name string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	path := filepath.Join(dir, name+suffix)
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	zip := gzip.NewWriter(file)
	if err := errors.Join(gob.NewEncoder(zip).Encode(r), zip.Close(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// Read merges all the parts in some folders, at any depth. A name that is there twice counts once.
func Read(dirs ...string) (all *Record, err error) {
	seen := map[string]bool{}
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, suffix) || seen[entry.Name()] {
			return err
		}
		seen[entry.Name()] = true
		part, err := readPart(path)
		if err != nil {
			return fmt.Errorf("cannot read %s: %w", path, err)
		}
		if all = cmp.Or(all, New(part.Run)); !part.Start.Equal(all.Start) || part.Seed != all.Seed || part.Scale != all.Scale {
			return fmt.Errorf("%s is from another run; keep each run's parts in folders of their own", path)
		}
		all.Merge(part)
		return nil
	}
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, visit); err != nil {
			return nil, err
		}
	}
	if all == nil {
		return nil, fmt.Errorf("there is no %s file in %v", suffix, dirs)
	}
	return all, nil
}

func readPart(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	var part Record
	return &part, gob.NewDecoder(zip).Decode(&part)
}

// Merge adds a part of the same run.
func (r *Record) Merge(part *Record) {
	if len(part.Shapes.Alerts) > 0 { // Only the load needs them.
		r.Shapes = part.Shapes
	}
	r.Timeline.merge(part.Timeline)
	r.Ledgers = append(r.Ledgers, part.Ledgers...)
	r.Answers = append(r.Answers, part.Answers...)
	r.Readings = append(r.Readings, part.Readings...)
	r.Skews = append(r.Skews, part.Skews...)
	r.Marks = append(r.Marks, part.Marks...)
	r.Broken = append(r.Broken, part.Broken...)
	for tick, refreshes := range part.Slow {
		r.Slow[tick] = slowest(append(r.Slow[tick], refreshes...))
	}
}
