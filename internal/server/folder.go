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
	"vouch/internal/wire/format"
)

// An identity is what a folder's data was written under, and can only be read under.
type identity struct {
	Format  int    `json:"format"`
	Name    string `json:"name"`
	Servers int    `json:"servers"` // when it was last started; only whether it was alone must stay
	apiv1.Settings
}

func (c Config) identity(f int) identity {
	if c.Joined != nil {
		return identity{f, c.Name, len(c.Joined.Members), c.Settings}
	}
	return identity{f, c.Name, len(c.Members), c.Settings}
}

func (c Config) identityFile() string { return filepath.Join(c.Dir, "server.json") }

// lockFolder takes the folder for this process, if it is new or was this server's, and returns its format.
func (c Config) lockFolder() (fileutil.Releaser, int, error) {
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return nil, 0, fmt.Errorf("cannot use --dir: %w", err)
	}
	lock, _, err := fileutil.Flock(filepath.Join(c.Dir, "lock"))
	if err != nil {
		return nil, 0, fmt.Errorf("cannot lock %s (%w); stop the server that uses it, or choose another --dir", c.Dir, err)
	}
	was := c.identity(format.Oldest())
	if err := c.checkIdentity(&was); err != nil {
		return nil, 0, errors.Join(err, lock.Release())
	}
	return lock, was.Format, nil
}

// checkIdentity replaces was with the folder's identity, if it has one.
func (c Config) checkIdentity(was *identity) error {
	text, err := os.ReadFile(c.identityFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	*was = identity{Format: 1} // The first was not always written down.
	if err == nil {
		err = json.Unmarshal(text, was)
	}
	switch {
	case err != nil:
		return fmt.Errorf("cannot read %s (%w); if the flags are those that the folder was made with, delete that file", c.identityFile(), err)
	case was.Name != c.Name || (was.Servers == 1) != c.alone():
		return fmt.Errorf("%s belongs to %s in a cluster of %d, not to %s in one of %d; correct --name and --members or --join, or choose another --dir",
			c.Dir, was.Name, was.Servers, c.Name, c.identity(0).Servers)
	}
	whose := "the data in " + c.Dir
	return cmp.Or(format.Check(format.Newest(), was.Format, whose), agree(c.Settings, was.Settings, whose))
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
func (c Config) markFolder(f int) error { return writeJSON(c.identityFile(), c.identity(f)) }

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
