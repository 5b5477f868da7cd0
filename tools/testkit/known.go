package testkit

import (
	"fmt"
	"testing"
)

// KnownIssue marks a test as expected to fail. symptom is how the bug shows, or nil if it does not, and entry is the
// name of the bug's file in journal/bugs/open. Once the bug is gone the test fails, so that the known issues stay true.
func KnownIssue(t testing.TB, entry string, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Errorf("the known issue %s no longer shows; make this an ordinary test, and take the issue out of README.md", entry)
		return
	}
	t.Logf("known issue %s: %v", entry, symptom)
}

// SymptomIf returns a symptom for KnownIssue, or nil if it does not show.
func SymptomIf(shows bool, format string, args ...any) error {
	if shows {
		return fmt.Errorf(format, args...)
	}
	return nil
}
