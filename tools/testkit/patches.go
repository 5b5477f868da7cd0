package testkit

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// EachSeededBug has a subtest for each patch in a folder. The patch must apply to the working directory, and say what catches it.
// check gets what caughtBy has matched.
func EachSeededBug(t *testing.T, folder string, caughtBy *regexp.Regexp, check func(t *testing.T, patch string, match []string)) {
	patches, _ := filepath.Glob(filepath.Join(folder, "*.patch"))
	if len(patches) == 0 {
		t.Fatal("there are no patches")
	}
	for _, patch := range patches {
		t.Run(filepath.Base(patch), func(t *testing.T) {
			text, err := os.ReadFile(patch)
			match := caughtBy.FindStringSubmatch(string(text))
			if match == nil {
				t.Fatalf("it does not say what catches it: %v", err)
			}
			// git, unlike patch, allows no fuzz, by which a bug could land in the wrong place.
			if output, err := exec.Command("git", "apply", "--check", patch).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			check(t, patch, match)
		})
	}
}
