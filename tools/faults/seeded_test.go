package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

// Playing the seeded bugs takes too long for every change, and a patch that has rotted would go unseen.
func TestEverySeededBugStillApplies(t *testing.T) {
	t.Chdir("../..")
	patches, _ := filepath.Glob("tools/faults/testdata/*.patch")
	if len(patches) == 0 {
		t.Fatal("there are no patches")
	}
	for _, patch := range patches {
		t.Run(filepath.Base(patch), func(t *testing.T) {
			text, _ := os.ReadFile(patch)
			match := caughtBy.FindStringSubmatch(string(text))
			if match == nil || !slices.ContainsFunc(scenarios, func(s scenario) bool { return s.name == match[1] }) {
				t.Errorf("it names no scenario that catches it: %q", match)
			}
			// git, unlike patch, allows no fuzz, by which a bug could land in the wrong place.
			if output, err := exec.Command("git", "apply", "--check", patch).CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
}
