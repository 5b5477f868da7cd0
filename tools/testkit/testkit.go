// Package testkit is what the tests of several packages share.
package testkit

import (
	"testing"
	"time"
)

// Within returns a function that waits until something holds, and ends the test if that takes longer than patience.
func Within(patience time.Duration) func(t testing.TB, what string, holds func() bool) {
	return func(t testing.TB, what string, holds func() bool) {
		t.Helper()
		for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("gave up waiting until %s", what)
			}
		}
	}
}
