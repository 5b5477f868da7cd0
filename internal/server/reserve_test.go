package server

import (
	"path/filepath"
	"testing"
)

func TestManyStartsOnAFullDiskEachFindRoom(t *testing.T) {
	others := int64(0) // What the other files take, of a disk of 64 MiB.
	r := reserve{path: filepath.Join(t.TempDir(), "reserve")}
	r.free = func() int64 { return 64<<20 - others - r.size() }
	for range 2 {
		others = 0
		r.refill()
		r.draw()
		if r.size() != reserveBytes {
			t.Fatalf("a disk with room has a reserve of %d", r.size())
		}
		for start := range 10 {
			others += r.free()
			r.draw()
			r.refill()
			if r.free() < reserveSlice {
				t.Fatalf("start %d finds %d bytes", start, r.free())
			}
		}
	}
}
