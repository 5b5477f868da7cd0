package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A timestamp that comes straight from the wall clock would be believed however wrong that is.
func TestTimestampsComeFromTheClustersClock(t *testing.T) {
	wallTimestamp := regexp.MustCompile(`time\.Now\(\)(\.Add\([^\n]*?\))?\.Unix`)
	err := filepath.WalkDir("../internal", func(path string, _ fs.DirEntry, err error) error {
		folder := filepath.Base(filepath.Dir(path))
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(folder, "test") || folder == "clock" {
			return err
		}
		source, err := os.ReadFile(path)
		if found := wallTimestamp.Find(source); found != nil {
			t.Errorf("%s has %s; use the Now of a clock.Clock", path, found)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
