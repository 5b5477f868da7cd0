// Package testkit is what tests with real sockets and real time share: ports, and waiting.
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
