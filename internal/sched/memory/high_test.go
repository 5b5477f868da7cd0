package memory

import (
	"testing"
	"testing/fstest"
)

func TestTheLowestHighMarkAboveTheProcessCounts(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":                {Data: []byte("0::/a/b/c\n")},
		"sys/fs/cgroup/a/memory.high":     {Data: []byte("2000\n")},
		"sys/fs/cgroup/a/b/memory.high":   {Data: []byte("3000\n")},
		"sys/fs/cgroup/a/b/c/memory.high": {Data: []byte("max\n")},
		"sys/fs/cgroup/other/memory.high": {Data: []byte("1000\n")},
	}
	if got := highMark(root); got != 2000 {
		t.Errorf("got %d, want 2000", got)
	}
}
