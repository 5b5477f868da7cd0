package durable

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestEachNewFolderIsSyncedIntoItsParent(t *testing.T) {
	top := t.TempDir()
	var synced []string
	err := mkdirAll(filepath.Join(top, "a", "b"), 0o700, func(folder string) error {
		if entries, _ := os.ReadDir(folder); len(entries) != 1 {
			t.Errorf("%s is synced with %d entries", folder, len(entries))
		}
		synced = append(synced, folder)
		return syncFolder(folder)
	})
	if want := []string{top, filepath.Join(top, "a")}; err != nil || !slices.Equal(synced, want) {
		t.Errorf("synced %q (%v), want %q", synced, err, want)
	}
}
