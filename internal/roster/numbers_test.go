package roster

import "testing"

// A reader that takes one number too many soon falls into step again, so a released format's count is pinned here.
func TestReleasedCheckpointsKeepTheirCountOfNumbers(t *testing.T) {
	for _, format := range []byte{checkpointOfFormat6, checkpointOfFormat7} {
		if n := len(new(Producer).numbers(format)); n != 16 {
			t.Errorf("format %d is read with %d numbers, and was written with 16", format, n)
		}
	}
}
