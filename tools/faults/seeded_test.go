package main

import (
	"slices"
	"testing"

	"vouch/tools/testkit"
)

// Playing the seeded bugs takes too long for every change, and a patch that has rotted would go unseen.
func TestEverySeededBugStillApplies(t *testing.T) {
	t.Chdir("../..")
	testkit.EachSeededBug(t, "tools/faults/testdata", caughtBy, func(t *testing.T, _ string, match []string) {
		if !slices.ContainsFunc(scenarios, func(s scenario) bool { return s.name == match[1] }) {
			t.Errorf("it names no scenario that catches it: %q", match)
		}
	})
}
