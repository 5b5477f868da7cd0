package scraper

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderKeepsItsHomeInANewPodButNotInACopy(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "data")
	if err := os.Mkdir(folder, 0o700); err != nil {
		t.Fatal(err)
	}
	dir := filepath.Join(folder, "targets")
	home := homeOn("pod-1", "boot-1", dir)
	for _, start := range [][2]string{{"pod-2", "boot-1"}, {"pod-2", "boot-2"}, {"pod-3", "boot-2"}} {
		if homeOn(start[0], start[1], dir) != home {
			t.Errorf("%v disowns the folder", start)
		}
	}
	if err := os.Rename(folder, folder+".old"); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(folder, os.DirFS(folder+".old")); err != nil {
		t.Fatal(err)
	}
	copied := homeOn("pod-4", "boot-2", dir)
	if copied == home {
		t.Error("a copy in another container has the same home")
	}
	if homeOn("clone", "boot-3", dir) == copied {
		t.Error("a machine that was cloned from a disk image has the same home")
	}
}
