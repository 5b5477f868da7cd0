package filestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"vouch/internal/storage/rawstore"
)

type upkeep struct {
	missing atomic.Int64
	// These belong to Tend.
	scrubbed int
	lacking  map[string]bool // at the last call, like the next
	unlisted map[string]bool
}

// Missing counts the listed files that Tend could not get a sound copy of.
func (s *Store) Missing() int { return int(s.missing.Load()) }

// Tend scrubs one file, fetches those that are listed and not here, and deletes those that will never be
// listed again. The names must keep their order, and now is the time of the state that lists them. One goroutine may call it.
// The spared files are neither fetched nor deleted.
func (s *Store) Tend(ctx context.Context, listed []string, now int64, spared ...string) (failure error) {
	entries, err := os.ReadDir(s.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	here := map[string]bool{}
	for _, e := range entries {
		here[e.Name()] = true
	}
	if s.scrubbed == 0 { // So that restarts starve no file.
		s.scrubbed = rand.IntN(1 << 30)
	}
	s.scrubbed++
	lacking := map[string]bool{}
	for i, name := range listed {
		if !here[name] || (s.lacking[name] || i == s.scrubbed%len(listed)) && !s.soundOnDisk(ctx, name) {
			data, err := s.fetch(ctx, name)
			if err == nil {
				err = s.Install(name, data)
			}
			if err != nil {
				lacking[name], failure = true, fmt.Errorf("cannot fetch %s: %w", name, err)
			}
		}
		delete(here, name)
	}
	for _, name := range spared {
		delete(here, name)
	}
	s.lacking = lacking
	s.missing.Store(int64(len(lacking)))
	// A file gets a second call's grace, for the queries that are reading it. And it stays while any is
	// missing, since that may be the one that took over its contents.
	for name := range here {
		undrafted, _, _ := strings.Cut(name, ".")
		if deadline := Deadline(undrafted); s.unlisted[name] && len(lacking) == 0 && deadline != 0 && deadline < now {
			failure = errors.Join(failure, os.Remove(filepath.Join(s.Dir, name)))
		}
	}
	s.unlisted = here
	return failure
}

// Unlisted is the folder within Dir that KeepUnlisted fills. Nothing in it is ever deleted.
const Unlisted = "unlisted"

// KeepUnlisted saves from Tend the files that are not listed, up to a deadline. They stay where they are too, so it may be repeated at any time.
func (s *Store) KeepUnlisted(listed []string, deadline int64) (kept int, failure error) {
	entries, err := os.ReadDir(s.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	listed = slices.Sorted(slices.Values(listed))
	for _, e := range entries {
		name := e.Name()
		aside := filepath.Join(s.Dir, Unlisted)
		if _, found := slices.BinarySearch(listed, name); found || Deadline(name) == 0 || Deadline(name) > deadline {
			continue
		}
		if err := cmp.Or(os.MkdirAll(aside, 0o700), os.Link(filepath.Join(s.Dir, name), filepath.Join(aside, name))); err == nil {
			kept++
		} else if !errors.Is(err, fs.ErrExist) {
			failure = err
		}
	}
	return kept, failure
}

func (s *Store) soundOnDisk(ctx context.Context, name string) bool {
	_, want := parse(name)
	sum, err := rawstore.Checksum(ctx, filepath.Join(s.Dir, name), func(int) {})
	return err == nil && sum == want
}
