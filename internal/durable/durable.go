// Package durable makes folders that outlast a power cut.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// MkdirAll is os.MkdirAll, and also syncs each new folder into its parent. Syncing the files in
// a folder does not do that, and on some file systems they would all be lost with it.
func MkdirAll(dir string, perm fs.FileMode) error { return mkdirAll(dir, perm, syncFolder) }

func mkdirAll(dir string, perm fs.FileMode, sync func(folder string) error) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	parent := filepath.Dir(dir)
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := mkdirAll(parent, perm, sync); err != nil {
			return err
		}
	}
	_, missing := os.Stat(dir)
	if err := os.MkdirAll(dir, perm); err != nil {
		return err
	}
	// One that exists may have been made a moment ago. It may also be a mount point, in a parent that cannot be synced.
	if err := sync(parent); missing != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

func syncFolder(folder string) error {
	f, err := os.Open(folder)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
