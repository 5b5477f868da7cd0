package server

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/wire/apiv1"
)

// An identity is what a folder's data was written under, and can only be read under.
type identity struct {
	Format  int    `json:"format"`
	Name    string `json:"name"`
	Servers int    `json:"servers"` // when it was last started; only whether it was alone must stay
	apiv1.Settings
}

func (c Config) identity() identity {
	if c.Joined != nil {
		return identity{apiv1.Format, c.Name, len(c.Joined.Members), c.Settings}
	}
	return identity{apiv1.Format, c.Name, len(c.Members), c.Settings}
}

func (c Config) identityFile() string { return filepath.Join(c.Dir, "server.json") }

// lockFolder takes the folder for this process, if it is new or was this server's.
func (c Config) lockFolder() (fileutil.Releaser, error) {
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return nil, fmt.Errorf("cannot use --dir: %w", err)
	}
	lock, _, err := fileutil.Flock(filepath.Join(c.Dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s (%w); stop the server that uses it, or choose another --dir", c.Dir, err)
	}
	if err := c.checkIdentity(); err != nil {
		return nil, errors.Join(err, lock.Release())
	}
	return lock, nil
}

func (c Config) checkIdentity() error {
	text, err := os.ReadFile(c.identityFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var was identity
	if err == nil {
		err = json.Unmarshal(text, &was)
	}
	switch {
	case err != nil:
		return fmt.Errorf("cannot read %s (%w); if the flags are those that the folder was made with, delete that file", c.identityFile(), err)
	case was.Name != c.Name || (was.Servers == 1) != c.alone():
		return fmt.Errorf("%s belongs to %s in a cluster of %d, not to %s in one of %d; correct --name and --members or --join, or choose another --dir",
			c.Dir, was.Name, was.Servers, c.Name, c.identity().Servers)
	}
	whose := "the data in " + c.Dir
	return cmp.Or(sameFormat(was.Format, whose), agree(c.Settings, was.Settings, whose))
}

// sameFormat takes none for the first, which was not always written down.
func sameFormat(theirs int, whose string) error {
	if theirs = cmp.Or(theirs, 1); theirs != apiv1.Format {
		return fmt.Errorf("%s has format %d, and this version of Vouch has %d; run a version with format %[2]d", whose, theirs, apiv1.Format)
	}
	return nil
}

// agree explains a difference between our settings and those of whose.
func agree(ours, theirs apiv1.Settings, whose string) error {
	if ours == theirs {
		return nil
	}
	return fmt.Errorf("%s has %d shards by the label %q, and this server was given %d by %q; they cannot change, so start it with --shards %[2]d --producer-label %[3]s",
		whose, theirs.Shards, theirs.ProducerLabel, ours.Shards, ours.ProducerLabel)
}

// markFolder makes the identity durable. It must precede any data.
func (c Config) markFolder() error { return writeJSON(c.identityFile(), c.identity()) }

// writeJSON replaces a file, atomically and durably.
func writeJSON(path string, v any) error {
	f, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(f).Encode(v), f.Sync(), f.Close()); err != nil {
		return err
	}
	return fileutil.Rename(f.Name(), path)
}
