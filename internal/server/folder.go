package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/durable"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/format"
)

// firstReleaseFormat is that of 0.1, whose folders no later version opens.
const firstReleaseFormat = 2

// An identity is what a folder's data was written under, and can only be read under.
type identity struct {
	Format  int    `json:"format"`           // the newest that the server has consented to, which the folder may therefore hold
	InUse   int    `json:"in_use,omitempty"` // the one that it writes; missing before format 8
	Skips   bool   `json:"skips,omitempty"`  // as in apiv1.Formats. The last release drops it, as it should
	Name    string `json:"name"`
	Servers int    `json:"servers"` // when it was last started; only whether it was alone must stay
	apiv1.Settings
}

// identity leaves out the formats.
func (c Config) identity() identity {
	id := identity{Name: c.Name, Servers: len(c.Members), Settings: c.Settings}
	if c.Joined != nil {
		id.Servers = len(c.Joined.Members)
	}
	return id
}

func (c Config) identityFile() string { return filepath.Join(c.Dir, "server.json") }

// lockFolder takes the folder for this process, if it is new or was this server's, and returns its identity, or zero if that is unknown.
func (c Config) lockFolder(log *slog.Logger) (_ fileutil.Releaser, was identity, _ error) {
	if err := durable.MkdirAll(c.Dir, 0o755); err != nil {
		return nil, was, fmt.Errorf("cannot use --dir: %w", err)
	}
	lock, _, err := fileutil.Flock(filepath.Join(c.Dir, "lock"))
	if err != nil {
		return nil, was, fmt.Errorf("cannot lock %s (%w); stop the server that uses it, or choose another --dir", c.Dir, err)
	}
	if err := c.checkIdentity(&was, log); err != nil {
		return nil, was, errors.Join(err, lock.Release())
	}
	return lock, was, nil
}

// checkIdentity replaces was with the folder's identity, if it has one.
func (c Config) checkIdentity(was *identity, log *slog.Logger) error {
	found := identity{Format: 1} // The first was not always written down.
	err := readJSON(c.identityFile(), &found)
	if err == nil {
		*was = found
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil && !c.alone(): // The log checks the name and the members, and the peers check the rest.
		log.Warn("the file that says whose folder this is cannot be read, and is written anew from the flags; check the disk", "file", c.identityFile(), "err", err)
		return nil
	case err != nil:
		return fmt.Errorf("cannot read %s (%w); if the flags are those that the folder was made with, delete that file", c.identityFile(), err)
	case was.Name != c.Name || (was.Servers == 1) != c.alone():
		return fmt.Errorf("%s belongs to %s in a cluster of %d, not to %s in one of %d; correct --name and --members or --join, or choose another --dir",
			c.Dir, was.Name, was.Servers, c.Name, c.identity().Servers)
	}
	if was.Format <= firstReleaseFormat {
		return fmt.Errorf("%s was written by Vouch 0.1, which no later version opens; stop the collectors and gateways, take a backup with 0.1, and start on an empty --dir with --restore", c.Dir)
	}
	whose := "the data in " + c.Dir
	return cmp.Or(checkLive(was.Format, whose), agree(c.Settings, was.Settings, whose))
}

// hasLostIdentity reports whether the folder has data, and nothing that says what that was written under.
// The flags may be wrong then, and must not be written down before the server has worked with them.
func (c Config) hasLostIdentity() bool {
	_, err := os.Stat(filepath.Join(c.Dir, "log"))
	return err == nil && readJSON(c.identityFile(), new(identity)) != nil
}

// agree explains a difference between our settings and those of whose.
func agree(ours, theirs apiv1.Settings, whose string) error {
	if ours == theirs {
		return nil
	}
	return fmt.Errorf("%s has %d shards by the label %q, and this server was given %d by %q; they cannot change, so start it with --shards %[2]d --producer-label %[3]s",
		whose, theirs.Shards, theirs.ProducerLabel, ours.Shards, ours.ProducerLabel)
}

// checkLive is format.Check for a folder or a peer, with the remedy for a release that has come back too late.
func checkLive(found int, whose string) error {
	err := format.Check(found, format.Oldest, whose)
	if found > format.Current {
		return fmt.Errorf("%w. After `vouch upgrade finalize`, this release can only restore a backup from before, onto empty folders", err)
	}
	return err
}

// markFolderOnceServed writes a lost identity anew.
func (s *server) markFolderOnceServed(ctx context.Context) {
	for pause.For(ctx, probeEvery) {
		if s.served.Load() && s.markFolder(0, 0) == nil {
			return
		}
	}
}
